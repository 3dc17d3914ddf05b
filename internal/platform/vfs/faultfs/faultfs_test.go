package faultfs_test

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/faultfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireContent(t *testing.T, fs vfs.FS, path, expected string) {
	t.Helper()
	if actual, err := vfs.ReadFile(fs, path); err != nil || string(actual) != expected {
		t.Fatalf("content = %q, %v; expected %q", actual, err, expected)
	}
}

func writeAt(t *testing.T, file vfs.File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	requireNoError(t, err)
}

func TestUnsyncedWritesStayInMemory(t *testing.T) {
	fs, path := faultfs.New(vfs.OS), filepath.Join(t.TempDir(), "file")
	file, err := fs.Create(path, vfs.Buffered)
	requireNoError(t, err)
	writeAt(t, file, "durable", 0)
	requireContent(t, vfs.OS, path, "")
	requireNoError(t, file.Sync())
	writeAt(t, file, "LE", 5)
	writeAt(t, file, "tail", 8)
	requireNoError(t, file.Close())

	renamedPath := path + "2"
	requireNoError(t, fs.Rename(path, renamedPath))
	requireContent(t, fs, renamedPath, "durabLE\x00tail")
	requireContent(t, vfs.OS, renamedPath, "durable")
	requireNoError(t, fs.SyncFile(renamedPath))
	requireContent(t, vfs.OS, renamedPath, "durabLE\x00tail")
}

func TestInjectedErrorsLeaveThePreviousContent(t *testing.T) {
	fs, path := faultfs.New(vfs.OS), filepath.Join(t.TempDir(), "file")
	for _, setError := range []func(error){fs.SetWriteError, fs.SetSyncError} {
		requireNoError(t, vfs.WriteFileAtomic(fs, path, []byte("old")))
		setError(syscall.EIO)
		if err := vfs.WriteFileAtomic(fs, path, []byte("new")); !errors.Is(err, syscall.EIO) {
			t.Fatalf("error = %v, expected EIO", err)
		}
		setError(nil)
		requireContent(t, fs, path, "old")
	}
}

func TestSyncLatencyAppliesToFileAndDirectory(t *testing.T) {
	const latency = 20 * time.Millisecond
	fs := faultfs.New(vfs.OS)
	fs.SetSyncLatency(latency)
	start := time.Now()
	requireNoError(t, vfs.WriteFileAtomic(fs, filepath.Join(t.TempDir(), "file"), []byte("data")))
	if elapsed := time.Since(start); elapsed < 2*latency {
		t.Fatalf("two syncs took %v, expected at least %v", elapsed, 2*latency)
	}
}
