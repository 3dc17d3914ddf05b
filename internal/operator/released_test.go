package operator_test

import (
	"testing"

	"blindcohort/internal/operator"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedBackup(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		backup, err := operator.LoadBackup(release.GetPath("models.backup"))
		releasedtest.Check(t, err)
		release.CheckFields(t, "backup", releasedtest.Fields{"backup": backup, "models": backup.Optimizer.CopyModels().EncodeAbsolute()})
	})
}
