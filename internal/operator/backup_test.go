package operator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// newBackup returns a backup of task 1 whose models depend only on slotCount.
func newBackup(t *testing.T, slotCount int, roundNumber uint32) *control.Backup {
	t.Helper()
	training, err := models.NewRecipe(slotCount, 8, 1000)
	releasedtest.Check(t, err)
	return &control.Backup{Version: protocol.NewRoundID(1, roundNumber), Optimizer: *optimizer.NewState(training, [32]byte{}, nil)}
}

func expectBackupRound(t *testing.T, path string, expected uint32) {
	t.Helper()
	backup, err := LoadBackup(path)
	releasedtest.Check(t, err)
	if backup.Version.GetNumber() != expected {
		t.Errorf("%s has version %v, expected round %d", path, backup.Version, expected)
	}
}

func expectRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestSaveBackupNeverReplacesNewerBackup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "models.backup")
	for _, number := range []uint32{5, 5, 9} {
		releasedtest.Check(t, SaveBackup(t.Context(), path, newBackup(t, 2, number)))
	}
	expectRefusal(t, SaveBackup(t.Context(), path, newBackup(t, 2, 1)), "newer")
	expectBackupRound(t, path, 9)
}

// The test acts as another backup that is between its check and its rename.
func TestSaveBackupWaitsForAnOverlappingBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "models.backup")
		lock, err := vfs.OS.Lock(filepath.Dir(path))
		releasedtest.Check(t, err)
		older, result := newBackup(t, 2, 5), make(chan error, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := SaveBackup(ctx, path, older); !errors.Is(err, vfs.ErrLocked) {
			t.Errorf("error at the timeout is %v, expected %v", err, vfs.ErrLocked)
		}
		go func() { result <- SaveBackup(t.Context(), path, older) }()
		synctest.Wait()
		releasedtest.Check(t, vfs.WriteFileAtomic(vfs.OS, path, wire.Marshal(newBackup(t, 2, 9))))
		releasedtest.Check(t, lock.Close())
		expectRefusal(t, <-result, "newer")
		expectBackupRound(t, path, 9)
	})
}

func TestSaveBackupFollowsASymbolicLink(t *testing.T) {
	linkPath, targetPath := filepath.Join(t.TempDir(), "link.backup"), filepath.Join(t.TempDir(), "models.backup")
	releasedtest.Check(t, os.Symlink(targetPath, linkPath))
	expectRefusal(t, SaveBackup(t.Context(), linkPath, newBackup(t, 2, 1)), targetPath)
	releasedtest.Check(t, SaveBackup(t.Context(), targetPath, newBackup(t, 2, 1)))
	releasedtest.Check(t, SaveBackup(t.Context(), linkPath, newBackup(t, 2, 2)))
	expectBackupRound(t, targetPath, 2)
}

func TestSaveBackupReplacesOnlyAnAncestor(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		path := filepath.Join(t.TempDir(), "models.backup")
		releasedtest.Check(t, os.WriteFile(path, release.ReadFile(t, "models.backup"), 0o600))
		released, err := LoadBackup(path)
		releasedtest.Check(t, err)
		next := newBackup(t, 2, 1)
		for _, next.Version = range []protocol.RoundID{released.Version, protocol.NewRoundID(released.Version.GetSequence()+1, 77)} {
			expectRefusal(t, SaveBackup(t.Context(), path, next), "no record that its models")
			expectRefusal(t, SaveBackup(t.Context(), path, next), "sign a new task with `blindcohort authority task`")
		}
		releasedtest.Check(t, SaveBackup(t.Context(), path, released))
		next.Ancestors = []wire.Digest{control.HashModels(&released.Optimizer)}
		releasedtest.Check(t, SaveBackup(t.Context(), path, next))
		expectBackupRound(t, path, 77)
	})
}
