package vfs

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"testing"
)

func TestRewriteByAnotherUserLeavesTheFileUnchanged(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	t.Chdir(t.TempDir())
	err := errors.Join(os.Chmod(".", 0o777), os.WriteFile("shared", []byte("old"), 0o600))
	original, statErr := os.Stat("shared")
	if err := errors.Join(err, statErr); err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // the user ID applies to this thread, which ends with the goroutine
		result <- errors.Join(syscall.Setfsuid(4711), RewriteFile("shared", []byte("new"), original))
	}()
	if err := <-result; !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the error is %v, expected a denied permission", err)
	}
	current, statErr := os.Stat("shared")
	entries, err := os.ReadDir(".")
	if err := errors.Join(err, statErr); err != nil || !os.SameFile(original, current) || len(entries) != 1 {
		t.Errorf("the directory has %v with the error %v, expected only the original file", entries, err)
	}
}
