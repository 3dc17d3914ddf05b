// Package memfs is a deterministic in-memory file system for tests. It models the weakest behavior
// that [vfs.FS] allows: a power loss keeps any subset of the unsynced sectors and directory
// operations. Directories themselves exist implicitly.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"blindcohort/internal/platform/vfs"
)

// ErrInjected is the error of the operations that [FS.FailAfter] selects.
var ErrInjected = errors.New("injected I/O error")

// FS implements [vfs.FS].
type FS struct {
	mutex        sync.Mutex
	files        map[string]*inode
	durableFiles map[string]*inode
	operations   []operation // that lead from durableFiles to files
	locks        map[string]bool
	// remainingChanges counts the changes that still succeed. It is negative if there is no limit.
	remainingChanges int
}

// operation is an atomic creation, rename or removal.
type operation struct {
	oldPath, newPath string // either may be empty
	inode            *inode
}

func (o operation) apply(files map[string]*inode) {
	if delete(files, o.oldPath); o.newPath != "" {
		files[o.newPath] = o.inode
	}
}

// New returns an empty file system.
func New() *FS {
	return &FS{files: map[string]*inode{}, durableFiles: map[string]*inode{}, locks: map[string]bool{}, remainingChanges: -1}
}

// FailAfter lets changeCount more writes, syncs and directory operations succeed, and fails all later
// ones. A negative changeCount ends the fault.
func (f *FS) FailAfter(changeCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.remainingChanges = changeCount
}

// CloneAfterPowerLoss returns what a power loss at this moment could leave on the disk.
func (f *FS) CloneAfterPowerLoss(random *rand.Rand) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	files := maps.Clone(f.durableFiles)
	for _, o := range f.operations {
		if random.IntN(2) == 0 {
			o.apply(files)
		}
	}
	clone := New()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		clone.files[path] = files[path].cloneAfterPowerLoss(random)
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// FlipBit inverts one bit of the byte at offset, which must exist, in the file at path.
func (f *FS) FlipBit(path string, offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.files[path]
	node.data[offset] ^= 1
	if offset < int64(len(node.durableData)) {
		node.durableData[offset] ^= 1
	}
}

// change runs apply unless the failure set by FailAfter has begun.
func (f *FS) change(apply func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.remainingChanges == 0 {
		return ErrInjected
	}
	if f.remainingChanges > 0 {
		f.remainingChanges--
	}
	return apply()
}

func (f *FS) record(o operation) {
	o.apply(f.files)
	f.operations = append(f.operations, o)
}

func (f *FS) findInode(path string) (*inode, error) {
	if node := f.files[path]; node != nil {
		return node, nil
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
}

// Create implements [vfs.FS].
func (f *FS) Create(path string, mode vfs.Mode) (vfs.File, error) {
	node := &inode{}
	if err := f.change(func() error { f.record(operation{newPath: path, inode: node}); return nil }); err != nil {
		return nil, err
	}
	return &file{fs: f, inode: node, mode: mode}, nil
}

// Open implements [vfs.FS].
func (f *FS) Open(path string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findInode(path)
	if err != nil {
		return nil, err
	}
	return &file{fs: f, inode: node}, nil
}

// Rename implements [vfs.FS].
func (f *FS) Rename(oldPath, newPath string) error {
	return f.change(func() error {
		node, err := f.findInode(oldPath)
		if err == nil {
			f.record(operation{oldPath: oldPath, newPath: newPath, inode: node})
		}
		return err
	})
}

// Remove implements [vfs.FS].
func (f *FS) Remove(path string) error { return f.Rename(path, "") }

// MakeDirectory implements [vfs.FS].
func (*FS) MakeDirectory(string) error { return nil }

// ListDirectory implements [vfs.FS].
func (f *FS) ListDirectory(path string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var names []string
	for filePath := range f.files {
		if isInDirectory(filePath, path) {
			names = append(names, filepath.Base(filePath))
		}
	}
	slices.Sort(names)
	return names, nil
}

func isInDirectory(path, directory string) bool {
	return path != "" && filepath.Dir(path) == filepath.Clean(directory)
}

// SyncDirectory implements [vfs.FS].
func (f *FS) SyncDirectory(path string) error {
	return f.change(func() error {
		f.operations = slices.DeleteFunc(f.operations, func(o operation) bool {
			isSynced := isInDirectory(o.oldPath, path) || isInDirectory(o.newPath, path)
			if isSynced {
				o.apply(f.durableFiles)
			}
			return isSynced
		})
		return nil
	})
}

// SyncFile implements [vfs.FS].
func (f *FS) SyncFile(path string) error {
	handle, err := f.Open(path)
	if err != nil {
		return err
	}
	return handle.Sync()
}

// Lock implements [vfs.FS].
func (f *FS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.locks[path] {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: vfs.ErrLocked}
	}
	f.locks[path] = true
	return lock{f, path}, nil
}

type lock struct {
	fs   *FS
	path string
}

func (l lock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	delete(l.fs.locks, l.path)
	return nil
}
