// Package spool keeps live readings in a CSV file of the state directory, which the worker reads like any other readings
// file. The worker is stopped most of the time, so it could not take them from their source.
//
// The source calls [AppendRows] or [CopyStream], and the worker calls [RecordMerge]. The package handles plaintext
// readings, so the process that uses the network may call only [GetPath].
package spool

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/platform/vfs"
)

const (
	// DirectoryName is the spool's directory in the state directory.
	DirectoryName = "spool"
	rowsName      = "readings.csv"
	mergeName     = "merge.json"

	// Rows are dropped in units of at least keptSize bytes, and that many remain. They hold two hours of three registers
	// that are read every second, which is the overlap that a rotation needs.
	keptSize = 1 << 20
	// maxSize limits the rows that the worker has not merged, as under wrong settings.
	maxSize = 64 << 20
)

// merge says that the history has the first Size bytes of the file with Inode.
type merge struct {
	Inode uint64 `json:"inode"`
	Size  int64  `json:"size"`
}

func describeFile(info fs.FileInfo) merge {
	return merge{Inode: info.Sys().(*syscall.Stat_t).Ino, Size: info.Size()}
}

// GetPath returns the readings file of the spool in stateDirectory.
func GetPath(stateDirectory string) string {
	return filepath.Join(stateDirectory, DirectoryName, rowsName)
}

func getMergePath(stateDirectory string) string {
	return filepath.Join(stateDirectory, DirectoryName, mergeName)
}

// RecordMerge allows the rows of the file that info describes to be dropped. Call it when the history has stored them.
func RecordMerge(stateDirectory string, info fs.FileInfo) error {
	if info.Size() < 2*keptSize {
		return nil
	}
	return store.SaveJSONWithoutSync(getMergePath(stateDirectory), new(describeFile(info)))
}

// runLocked calls work while no other process changes the rows.
func runLocked(ctx context.Context, stateDirectory string, work func(path string) error) error {
	path := GetPath(stateDirectory)
	if err := vfs.OS.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	lock, err := vfs.WaitForLock(ctx, filepath.Dir(path))
	if err != nil {
		return err
	}
	defer lock.Close()
	return work(path)
}

// EraseRows durably removes all rows.
func EraseRows(ctx context.Context, stateDirectory string) error {
	if _, err := os.Stat(filepath.Dir(GetPath(stateDirectory))); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return runLocked(ctx, stateDirectory, func(path string) error {
		vfs.RemoveAbandonedFiles(path)
		return errors.Join(os.RemoveAll(getMergePath(stateDirectory)), os.RemoveAll(path), vfs.OS.SyncDirectory(filepath.Dir(path)))
	})
}

// AppendRows durably adds rows, which are whole lines. It replaces a file that does not start with header.
func AppendRows(ctx context.Context, stateDirectory string, header, rows []byte) error {
	return runLocked(ctx, stateDirectory, func(path string) error {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return replaceFile(stateDirectory, header, rows)
		} else if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.Size() < int64(len(header)) {
			return replaceFile(stateDirectory, header, rows)
		}
		start, lastByte := make([]byte, len(header)), make([]byte, 1)
		_, startErr := file.ReadAt(start, 0)
		_, endErr := file.ReadAt(lastByte, info.Size()-1)
		droppedSize := countDroppedBytes(stateDirectory, describeFile(info))
		switch {
		case startErr != nil || endErr != nil:
			return errors.Join(startErr, endErr)
		case !bytes.Equal(start, header):
			return replaceFile(stateDirectory, header, rows)
		case droppedSize > 0 || lastByte[0] != '\n': // the latter after an interrupted write
			offset := max(droppedSize, int64(len(header))) - 1
			kept := make([]byte, info.Size()-offset)
			if _, err := file.ReadAt(kept, offset); err != nil {
				return err
			}
			return replaceFile(stateDirectory, header, kept[bytes.IndexByte(kept, '\n')+1:bytes.LastIndexByte(kept, '\n')+1], rows)
		}
		if _, err := file.Write(rows); err != nil {
			return errors.Join(err, file.Truncate(info.Size()))
		}
		return file.Sync()
	})
}

func replaceFile(stateDirectory string, parts ...[]byte) error {
	path := GetPath(stateDirectory)
	vfs.RemoveAbandonedFiles(path)
	if err := os.RemoveAll(getMergePath(stateDirectory)); err != nil { // a later file may get its inode
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, path, parts...)
}

// countDroppedBytes returns how much of the start of the current file is due to be dropped.
func countDroppedBytes(stateDirectory string, current merge) int64 {
	if current.Size > maxSize {
		return current.Size - maxSize/2
	}
	merged, _ := store.LoadJSON[merge](getMergePath(stateDirectory)) // after damage, the worker's next merge counts
	if merged == nil || merged.Inode != current.Inode || merged.Size > current.Size {
		return 0
	}
	return merged.Size - keptSize
}
