package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A writer holds a lock on its temporary file until the rename. The kernel releases the lock of a killed process,
// so an unlocked file is abandoned.

// ownerSuffix ends a [NewTemporaryPath], and distinguishes it from the temporary files of other programs.
const ownerSuffix = ".blindcohort" + TemporarySuffix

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
	name, ok = strings.CutSuffix(name, ownerSuffix)
	return strings.TrimSuffix(name, filepath.Ext(name)), ok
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

// createLockedFile creates an empty temporary file for path, which [RemoveAbandonedFiles] keeps until it is closed.
// The writer must use this file, because a lock on an SMB mount refuses the writes of any other.
func createLockedFile(path string, mode Mode) (temporaryPath string, file File, err error) {
	for {
		temporaryPath = NewTemporaryPath(path)
		if file, err = OS.Create(temporaryPath, mode); err != nil {
			return "", nil, err
		}
		// Another writer may find the file before it is locked. On a file system without locks, none removes it.
		lockErr := syscall.Flock(int(file.(osFile).Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if _, err := os.Lstat(temporaryPath); !errors.Is(lockErr, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return temporaryPath, file, nil
		}
		_ = file.Close()
	}
}
