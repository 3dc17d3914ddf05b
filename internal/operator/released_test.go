package operator_test

import (
	"testing"

	"blindcohort/internal/operator"
	"blindcohort/internal/releasedtest"
)

func TestReleasedBackup(t *testing.T) {
	backup, err := operator.LoadBackup(releasedtest.GetPath("models.backup"))
	releasedtest.Check(t, err)
	releasedtest.CheckFields(t, "backup", releasedtest.Fields{"backup": backup, "models": backup.Optimizer.EncodeModels()})
}
