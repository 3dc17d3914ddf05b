package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestMakeDirectorySyncsEveryEntry(t *testing.T) {
	root := t.TempDir()
	if err := os.Mkdir(filepath.Join(root, "unsynced"), 0o700); err != nil {
		t.Fatal(err)
	}
	var syncedPaths []string
	err := makeDirectory(filepath.Join(root, "unsynced/a/b"), func(path string) error {
		syncedPaths = append(syncedPaths, strings.TrimPrefix(path, root))
		return nil
	})
	if expected := []string{"", "/unsynced", "/unsynced/a"}; err != nil || !slices.Equal(syncedPaths, expected) {
		t.Errorf("synced %q with error %v, expected %q", syncedPaths, err, expected)
	}
	for cause, isReported := range map[error]bool{syscall.EIO: true, syscall.EACCES: false, syscall.EINVAL: false} {
		if err := makeDirectory(root, func(string) error { return cause }); (err != nil) != isReported {
			t.Errorf("the error for an existing directory is %v after the sync failed with %v", err, cause)
		}
	}
}

// Only output that can be produced again may live in a directory that a power loss could remove.
func TestDurableDirectoriesUseMakeDirectory(t *testing.T) {
	call := regexp.MustCompile(`os\.Mkdir(All)?\(`)
	exempt := regexp.MustCompile(`^(platform/vfs|simulate|tests)/|^operator/export\.go$|_test\.go$`)
	packages := os.DirFS("../..")
	err := fs.WalkDir(packages, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || exempt.MatchString(path) {
			return err
		}
		source, err := fs.ReadFile(packages, path)
		if call.Match(source) {
			t.Errorf("%s creates a directory without syncing its parent; call vfs.OS.MakeDirectory", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
