package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(path string, mode Mode) (File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	if mode == Direct {
		// EINVAL means that the file system does not support O_DIRECT.
		if file, err := openFile(path, flags|directFlag); !errors.Is(err, syscall.EINVAL) {
			return file, err
		}
	}
	return openFile(path, flags)
}

func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (o osFS) MakeDirectory(path string) error {
	return makeDirectory(filepath.Clean(path), o.SyncDirectory)
}

func makeDirectory(path string, syncDirectory func(path string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); err == nil {
		// Its creator may have crashed before the sync, or be a program that does not sync. A parent
		// that is unreadable or on a read-only file system cannot be synced.
		if err := syncDirectory(parent); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDirectory(parent, syncDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(parent)
}

// WritePublicFile is [WriteFileAtomic] on [OS] for a file that every user may read, whatever the umask.
func WritePublicFile(path string, content []byte) error {
	return WriteFileWithPermissions(path, content, 0o644)
}

// WriteFileWithPermissions is [WriteFileAtomic] on [OS] for a file with exactly these permissions.
func WriteFileWithPermissions(path string, content []byte, permissions os.FileMode) error {
	return ReplaceFile(OS, path, Buffered, func(file File) error {
		if err := file.(osFile).Chmod(permissions); err != nil {
			return err
		}
		return writeAndSync(file, [][]byte{content})
	})
}

func (osFS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (o osFS) SyncDirectory(path string) error { return o.SyncFile(path) }

func (osFS) SyncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return directoryLock{directory}, nil
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("lock directory %s: %w", path, err), directory.Close())
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly: a child process shares the descriptor, and so the lock, between fork and exec.
func (l directoryLock) Close() error {
	return errors.Join(syscall.Flock(int(l.directory.Fd()), syscall.LOCK_UN), l.directory.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// extend is Allocate without the reservation of disk space.
func (f osFile) extend(size int64) error {
	currentSize, err := f.Size()
	if err != nil || currentSize >= size {
		return err
	}
	return f.Truncate(size)
}
