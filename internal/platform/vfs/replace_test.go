package vfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/platform/vfs"
)

func TestOverlappingReplacementsLeaveWholeFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	errInterrupted := errors.New("interrupted")
	err := vfs.ReplaceFile(vfs.OS, path, vfs.Buffered, func(file vfs.File) error {
		if err := vfs.WriteFileAtomic(vfs.OS, path, []byte("complete")); err != nil {
			return err
		}
		_, err := file.WriteAt([]byte("part"), 0)
		return errors.Join(err, errInterrupted)
	})
	if !errors.Is(err, errInterrupted) {
		t.Fatalf("ReplaceFile returned %v, expected the interruption", err)
	}
	if content, err := os.ReadFile(path); err != nil || string(content) != "complete" {
		t.Errorf("the file has %q with error %v, expected the content of the call that succeeded", content, err)
	}
}

func TestReplacementDoesNotWriteThroughExistingTemporaryFile(t *testing.T) {
	directory := t.TempDir()
	path, target := filepath.Join(directory, "key"), filepath.Join(directory, "target")
	if err := errors.Join(vfs.WritePublicFile(target, nil), os.Symlink(target, path+vfs.TemporarySuffix), vfs.WriteFileAtomic(vfs.OS, path, []byte("secret"))); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(target); err != nil || len(content) > 0 {
		t.Errorf("the link's target has %q with error %v, expected no content", content, err)
	}
	info, err := os.Lstat(path)
	if err != nil {
		t.Fatal(err)
	}
	if info.Mode() != 0o600 {
		t.Errorf("the file has mode %v, expected 0600", info.Mode())
	}
}
