package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFileIfAllowed is [WriteFileWithPermissions], except that it writes nothing if check fails. It lets another process
// remove the file for good without a lock, even while the writer is stopped.
//
// That process makes check fail, and then calls [RemoveWithTemporaryFiles]. A writer that has passed check has created its
// temporary file before. So either that file is removed and the rename fails, or the rename precedes the removal of path.
func WriteFileIfAllowed(path string, permissions os.FileMode, check func() error, parts ...[]byte) error {
	return ReplaceFile(OS, path, Buffered, func(file File) error {
		if err := errors.Join(check(), file.(osFile).Chmod(permissions)); err != nil {
			return err
		}
		return writeAndSync(file, parts)
	})
}

// RemoveTemporaryFiles removes the temporary files of path on [OS], including those of running writers.
func RemoveTemporaryFiles(path string) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // A writer needs no permission to list the directory.
		return nil
	}
	for _, entry := range entries {
		if targetName, ok := parseTemporaryName(entry.Name()); ok && targetName == filepath.Base(path) {
			err = errors.Join(err, removeIfExists(filepath.Join(filepath.Dir(path), entry.Name())))
		}
	}
	return err
}

// RemoveWithTemporaryFiles calls [RemoveTemporaryFiles], and then durably removes the file at path, if it exists.
func RemoveWithTemporaryFiles(path string) error {
	return errors.Join(RemoveTemporaryFiles(path), removeIfExists(path), OS.SyncDirectory(filepath.Dir(path)))
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
