package shard

import (
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/tests/releasedtest"
)

func TestUnlinkedFileReplacesThatOfAKilledProcess(t *testing.T) {
	directory := t.TempDir()
	releasedtest.Check(t, os.WriteFile(vfs.NewTemporaryPath(filepath.Join(directory, "counts")), nil, 0o600))
	file, err := createUnlinkedFile(directory, "counts")
	releasedtest.Check(t, err)
	defer file.Close()
	if names, err := vfs.OS.ListDirectory(directory); len(names) > 0 || err != nil {
		t.Errorf("the directory has %q with error %v, expected no file", names, err)
	}
}
