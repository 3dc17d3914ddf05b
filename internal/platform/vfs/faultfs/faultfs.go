// Package faultfs wraps a file system to inject faults. Only tests and the simulator import it.
//
// Unsynced writes exist only in the memory of the process, so killing the process discards them as a
// power loss would. Creations, renames and removals take effect at once; package memfs models the
// loss of those.
package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/vfs"
)

// FS implements [vfs.FS]. Its setters may be called at any time.
type FS struct {
	vfs.FS
	syncLatency           atomic.Int64
	writeError, syncError atomic.Pointer[error]

	mutex  sync.Mutex
	caches map[string]*cache // of the files that are open for writing or have unsynced writes
}

// New returns a file system that writes to base only when a file is synced.
func New(base vfs.FS) *FS { return &FS{FS: base, caches: map[string]*cache{}} }

// SetSyncLatency delays every sync of a file or directory. Data becomes durable after the delay.
func (f *FS) SetSyncLatency(latency time.Duration) { f.syncLatency.Store(int64(latency)) }

// SetWriteError makes every write and allocation fail with err, such as syscall.ENOSPC. A nil err
// ends the fault.
func (f *FS) SetWriteError(err error) { f.writeError.Store(&err) }

// SetSyncError makes every sync fail with err and discard the file's unsynced writes, as Linux
// does. A nil err ends the fault.
func (f *FS) SetSyncError(err error) { f.syncError.Store(&err) }

func checkFault(fault *atomic.Pointer[error], operation, path string) error {
	if err := fault.Load(); err != nil && *err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: *err}
	}
	return nil
}

func (f *FS) beginSync(path string) error {
	time.Sleep(time.Duration(f.syncLatency.Load()))
	return checkFault(&f.syncError, "sync", path)
}

// replaceCache sets the cache of path, which may be nil, and releases the previous one. The caller
// holds f.mutex.
func (f *FS) replaceCache(path string, next *cache) error {
	previous := f.caches[path]
	if delete(f.caches, path); next != nil {
		f.caches[path] = next
	}
	if previous == nil {
		return nil
	}
	return previous.release()
}

// Create implements [vfs.FS].
func (f *FS) Create(path string, mode vfs.Mode) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	base, err := f.FS.Create(path, mode)
	if err != nil {
		return nil, err
	}
	c := &cache{writer: base, referenceCount: 2} // the map and the handle
	return &file{File: base, fs: f, path: path, cache: c, isWriter: true}, f.replaceCache(path, c)
}

// Open implements [vfs.FS]. The file shows the unsynced writes.
func (f *FS) Open(path string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	base, err := f.FS.Open(path)
	if err != nil || f.caches[path] == nil {
		return base, err
	}
	return &file{File: base, fs: f, path: path, cache: f.caches[path]}, nil
}

// Rename implements [vfs.FS].
func (f *FS) Rename(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	moved := f.caches[oldPath]
	delete(f.caches, oldPath)
	return f.replaceCache(newPath, moved)
}

// Remove implements [vfs.FS].
func (f *FS) Remove(path string) error {
	if err := f.FS.Remove(path); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.replaceCache(path, nil)
}

// SyncDirectory implements [vfs.FS].
func (f *FS) SyncDirectory(path string) error {
	if err := f.beginSync(path); err != nil {
		return err
	}
	return f.FS.SyncDirectory(path)
}

// SyncFile implements [vfs.FS].
func (f *FS) SyncFile(path string) error {
	f.mutex.Lock()
	c := f.caches[path]
	f.mutex.Unlock()
	if c != nil {
		return c.sync(f.beginSync(path))
	}
	return errors.Join(f.beginSync(path), f.FS.SyncFile(path))
}

// file is a handle of a file that has a cache.
type file struct {
	vfs.File
	fs       *FS
	path     string
	cache    *cache
	isWriter bool
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isWriter {
		return f.File.WriteAt(data, offset) // fails as the base file system does
	}
	if err := checkFault(&f.fs.writeError, "write", f.path); err != nil {
		return 0, err
	}
	f.cache.add(data, offset)
	return len(data), nil
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.cache.mutex.RLock()
	defer f.cache.mutex.RUnlock()
	count, err := f.File.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	clear(data[count:])
	if count = max(count, f.cache.overlay(data, offset)); count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Size() (int64, error) {
	f.cache.mutex.RLock()
	defer f.cache.mutex.RUnlock()
	size, err := f.File.Size()
	return max(size, f.cache.getEnd()), err
}

func (f *file) Allocate(size int64) error {
	if err := checkFault(&f.fs.writeError, "allocate", f.path); err != nil {
		return err
	}
	return f.File.Allocate(size)
}

func (f *file) Sync() error { return f.cache.sync(f.fs.beginSync(f.path)) }

func (f *file) Close() error {
	if !f.isWriter {
		return f.File.Close()
	}
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	err := f.cache.release()
	for path, c := range f.fs.caches { // the file may have been renamed
		if c == f.cache && c.isClean() {
			err = f.fs.replaceCache(path, nil)
		}
	}
	return err
}
