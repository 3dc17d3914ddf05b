package vfs_test

import (
	"os/exec"
	"testing"

	"blindcohort/internal/platform/vfs"
)

// A child process holds a copy of the lock's descriptor from fork until exec has closed it.
func TestLockIsReleasedWhileChildProcessesStart(t *testing.T) {
	directory := t.TempDir()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 200 {
			if err := exec.CommandContext(t.Context(), "true").Run(); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	defer func() { <-done }()
	for attempt := 0; ; attempt++ {
		select {
		case <-done:
			return
		default:
		}
		lock, err := vfs.OS.Lock(directory)
		if err != nil {
			t.Fatalf("attempt %d: %v", attempt, err)
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
