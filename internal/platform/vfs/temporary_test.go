package vfs_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
)

func TestReplacementRemovesTheFileOfAKilledWriter(t *testing.T) {
	const pathVariable = "BLINDCOHORT_TEST_KILLED_WRITER_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		t.Fatal(vfs.ReplaceFile(vfs.OS, path, vfs.Buffered, func(vfs.File) error { return syscall.Kill(os.Getpid(), syscall.SIGKILL) }))
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "key")
	writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	writer.Env = append(os.Environ(), pathVariable+"="+path)
	output, _ := writer.CombinedOutput()
	if names, err := vfs.OS.ListDirectory(directory); len(names) != 1 {
		t.Fatalf("the killed writer has left %q with error %v, expected its temporary file; it printed %s", names, err, output)
	}
	expected := []string{"key", "key.OLD.tmp", "key.tmp", vfs.NewTemporaryPath("other")}
	for _, name := range expected[1:] {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeErr := vfs.WriteFileAtomic(vfs.OS, path, []byte("secret"))
	if names, err := vfs.OS.ListDirectory(directory); !slices.Equal(names, expected) {
		t.Errorf("the directory has %q with error %v, expected %q", names, errors.Join(writeErr, err), expected)
	}
}

func TestReplacementKeepsTheFilesOfRunningWriters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 20 {
				if err := vfs.ReplaceFile(vfs.OS, path, vfs.Buffered, func(vfs.File) error { return vfs.WriteFileAtomic(vfs.OS, path) }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
}

// A timer that names each backup by its date never writes a path again.
func TestReplacementRemovesOldTemporaryFilesOfOtherPaths(t *testing.T) {
	const otherName = "other-program.ABCDEFGHIJKLMNOPQRSTUVWXYZ.tmp"
	directory, oldTime := t.TempDir(), time.Now().Add(-2*time.Hour)
	for _, name := range []string{vfs.NewTemporaryPath("monday.backup"), "notes.OLD.tmp", otherName} {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, oldTime, oldTime)); err != nil {
			t.Fatal(err)
		}
	}
	writeErr, expected := vfs.WriteFileAtomic(vfs.OS, filepath.Join(directory, "tuesday.backup")), []string{"notes.OLD.tmp", otherName, "tuesday.backup"}
	if names, err := vfs.OS.ListDirectory(directory); !slices.Equal(names, expected) {
		t.Errorf("the directory has %q with error %v, expected %q", names, errors.Join(writeErr, err), expected)
	}
}

// On an SMB mount, a lock refuses the writes of every other open file description.
func TestReplacementWritesThroughTheLockedFile(t *testing.T) {
	for _, mode := range []vfs.Mode{vfs.Buffered, vfs.Direct} {
		err := vfs.ReplaceFile(vfs.OS, filepath.Join(t.TempDir(), "backup"), mode, func(file vfs.File) error {
			return syscall.Flock(int(file.(interface{ Fd() uintptr }).Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		})
		if err != nil {
			t.Errorf("mode %d: another file description holds the lock: %v", mode, err)
		}
	}
}
