// Package vfs is the file system interface of all durable state, so that tests can discard unsynced
// writes or fail any operation. [OS] is the real file system.
//
// The durability model is that of POSIX: file content survives a power loss only after [File.Sync],
// and a creation, rename or removal only after [FS.SyncDirectory] on the parent directory.
package vfs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"unsafe"
)

// BlockSize is the alignment of the offset, length and buffer of a write to a [Direct] file.
const BlockSize = 4096

// ErrLocked is wrapped by the error of [FS.Lock] if the lock has another holder.
var ErrLocked = errors.New("locked by another process")

// Mode selects the kind of I/O of a file being written.
type Mode uint8

const (
	// Buffered writes go through the page cache.
	Buffered Mode = iota
	// Direct writes bypass the page cache where the file system supports it. They must be aligned to
	// [BlockSize]; see [NewAlignedBuffer].
	Direct
)

// FS is a file system. Errors for missing paths wrap [io/fs.ErrNotExist]. It is safe for concurrent use.
type FS interface {
	// Create creates or truncates a file with permissions 0600 and opens it for writing.
	Create(path string, mode Mode) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// Rename atomically replaces newPath, which must be in the directory of oldPath.
	Rename(oldPath, newPath string) error
	// Remove removes a file. Open handles remain readable.
	Remove(path string) error
	// MakeDirectory durably creates a directory and its missing parents with permissions 0700.
	MakeDirectory(path string) error
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the creations, renames and removals in a directory durable.
	SyncDirectory(path string) error
	// SyncFile makes an existing file's content durable, whichever process wrote it.
	SyncFile(path string) error
	// Lock takes an exclusive lock on a directory until Close or the end of the process.
	Lock(path string) (io.Closer, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length of the file in bytes.
	Size() (int64, error)
	// Allocate extends the file with zeros to at least size bytes and reserves the disk space.
	Allocate(size int64) error
	// Sync makes the content and size durable. After an error the content is unknown.
	Sync() error
}

// NewAlignedBuffer returns size zero bytes whose address is a multiple of [BlockSize].
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	offset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockSize)
	return buffer[offset : offset+size : offset+size]
}

// ReadFile returns the content of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), data); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// TemporarySuffix ends the name of the file that an interrupted [WriteFileAtomic] leaves behind.
// On [OS], the next call for the same path removes it.
const TemporarySuffix = ".tmp"

// NewTemporaryPath returns an unpredictable path in the directory of path, so that no two writers share
// a file, and no existing file or link lends its permissions or its target.
func NewTemporaryPath(path string) string { return path + "." + rand.Text() + ownerSuffix }

// WriteFileAtomic durably replaces the file at path with the concatenation of parts. After a power
// loss the file has either its previous or its new content. Of overlapping calls, the last to finish wins.
func WriteFileAtomic(fs FS, path string, parts ...[]byte) error {
	return ReplaceFile(fs, path, Buffered, func(file File) error { return writeAndSync(file, parts) })
}

// ReplaceFile is [WriteFileAtomic] for a caller that writes and syncs the new content itself.
func ReplaceFile(fs FS, path string, mode Mode, writeContent func(File) error) error {
	if fs != OS {
		temporaryPath := NewTemporaryPath(path)
		file, err := fs.Create(temporaryPath, mode)
		if err != nil {
			return err
		}
		return renameIfWritten(fs, temporaryPath, path, errors.Join(writeContent(file), file.Close()))
	}
	RemoveAbandonedFiles(path)
	temporaryPath, file, err := createLockedFile(path, mode)
	if err != nil {
		return err
	}
	defer file.Close() // The lock must last until the rename, and the sync has reported any failed write.
	return renameIfWritten(fs, temporaryPath, path, writeContent(file))
}

func renameIfWritten(fs FS, temporaryPath, path string, writeErr error) error {
	if writeErr != nil {
		return errors.Join(writeErr, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

func writeAndSync(file File, parts [][]byte) error {
	writer := io.NewOffsetWriter(file, 0)
	for _, part := range parts {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return file.Sync()
}
