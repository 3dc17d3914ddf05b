package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A writer holds a lock on its temporary file until the rename. The kernel releases the lock of a killed process,
// so an unlocked file is abandoned.

// The random part of a [NewTemporaryPath].
const (
	randomTextAlphabet  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	minRandomTextLength = 26
)

// abandonedAge is the age from which the temporary file of any path is abandoned, although not every writer takes the lock.
const abandonedAge = time.Hour

// RemoveAbandonedFiles removes the temporary files that killed writers of path have left on [OS], and the old ones of
// other paths in its directory, which may never be written again. It ignores errors, because another user's file or
// an unreadable directory must not prevent a write.
func RemoveAbandonedFiles(path string) {
	directory := filepath.Dir(path)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if targetName, ok := parseTemporaryName(entry.Name()); ok && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && (targetName == filepath.Base(path) || time.Since(info.ModTime()) > abandonedAge) {
				removeIfUnlocked(filepath.Join(directory, entry.Name()))
			}
		}
	}
}

// parseTemporaryName is the inverse of [NewTemporaryPath].
func parseTemporaryName(name string) (targetName string, ok bool) {
	name, hasSuffix := strings.CutSuffix(name, TemporarySuffix)
	extension := filepath.Ext(name)
	text := strings.TrimPrefix(extension, ".")
	return strings.TrimSuffix(name, extension), hasSuffix && len(text) >= minRandomTextLength && strings.Trim(text, randomTextAlphabet) == ""
}

func removeIfUnlocked(path string) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		_ = os.Remove(path)
	}
}

// createLockedFile creates an empty temporary file for path, which [RemoveAbandonedFiles] keeps until lock is closed.
func createLockedFile(path string) (temporaryPath string, lock io.Closer, err error) {
	for {
		temporaryPath = NewTemporaryPath(path)
		file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return "", nil, err
		}
		// Another writer may find the file before it is locked. On a file system without locks, none removes it.
		lockErr := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if _, err := os.Lstat(temporaryPath); !errors.Is(lockErr, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return temporaryPath, file, nil
		}
		_ = file.Close()
	}
}
