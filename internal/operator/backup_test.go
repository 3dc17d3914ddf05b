package operator

import (
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/control"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
)

func TestSaveBackupNeverReplacesNewerBackup(t *testing.T) {
	training, err := recipe.New(2, 8, 1000)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "models.backup")
	saveRound := func(number uint32) error {
		return SaveBackup(path, &control.Backup{Version: protocol.NewRoundID(1, number), Optimizer: *optimizer.NewState(training, [32]byte{})})
	}
	for _, number := range []uint32{5, 5, 9} {
		if err := saveRound(number); err != nil {
			t.Fatal(err)
		}
	}
	if err := saveRound(1); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("error is %v, expected a refusal to replace a newer backup", err)
	}
	if backup, err := LoadBackup(path); err != nil || backup.Version.Number() != 9 {
		t.Errorf("the file fails with %v or is not of round 9", err)
	}
}
