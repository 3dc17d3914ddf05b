package daemon

import (
	"os"

	"golang.org/x/sys/unix"
)

// createCheckpointFile returns a file in memory, whose writes neither a full nor a stalled disk can stop.
func createCheckpointFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("checkpoint", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), "checkpoint"), nil
}
