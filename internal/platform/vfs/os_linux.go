package vfs

import (
	"errors"
	"os"
	"syscall"
)

const directFlag = syscall.O_DIRECT

func (f osFile) Allocate(size int64) error {
	err := f.call("fallocate", func(descriptor int) error { return syscall.Fallocate(descriptor, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.extend(size)
	}
	return err
}

func (f osFile) Sync() error { return f.call("fdatasync", syscall.Fdatasync) }

// call runs a system call on the file's descriptor, and again if a signal interrupted it.
func (f osFile) call(name string, systemCall func(descriptor int) error) error {
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		err = systemCall(int(f.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
