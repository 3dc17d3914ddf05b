// Package spool keeps live readings in the state directory. The worker is stopped most of the time, so it could not take
// them from their source. docs/spec/storage.md has the formats.
//
// The source appends to one log, under a lock. That log has one of two forms:
//
//   - [Spool.AddReadings] writes intervals. A full log is folded into a table of the last value of each interval.
//   - [Spool.CopyStream] writes the source's own CSV. A full log becomes a segment, which records its settings. The worker
//     marks a segment as merged once the history has its rows, and only a merged segment is ever removed.
//
// The worker reads a [View]. It takes no lock, because it may be stopped at any time. The package handles plaintext
// readings, so the process that uses the network may call only [GetPath], [HasBacklog] and [Spool.LabelReleasedLog].
package spool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/platform/vfs"
)

const (
	// DirectoryName is the spool's directory in the state directory.
	DirectoryName = "spool"
	logName       = "readings.csv"

	// defaultLogSize holds two hours of three registers that are read every second, which is the overlap that a rotation needs.
	defaultLogSize = 1 << 20
	// defaultCapacity leaves room within 64 MiB for the log and the newest segment.
	defaultCapacity = 60 << 20
	// defaultRepairSize holds a window of 400 days of 5-minute rows, and two earlier segments.
	defaultRepairSize = 7 << 20
	// defaultBacklogCapacity is the size of a full spool, so a stream that outruns the disk loses no row that an empty spool would take.
	defaultBacklogCapacity = 64 << 20
	// maxMergedSize holds 400 days of rows of one minute.
	maxMergedSize = 24 << 20
)

// ErrFull means that the spool has no room for further readings.
var ErrFull = errors.New("the spool has reached its limit of 64 MiB")

// FS is the file system of a [Spool].
type FS interface {
	vfs.FS
	// OpenForWriting opens an existing file without truncating it.
	OpenForWriting(path string) (WritableFile, error)
	// WaitForLock is like [vfs.WaitForLock].
	WaitForLock(ctx context.Context, directory string) (io.Closer, error)
}

// WritableFile is the part of [vfs.File] that an append needs.
type WritableFile interface {
	io.WriterAt
	io.Closer
	Sync() error
}

type osFS struct{ vfs.FS }

func (osFS) OpenForWriting(path string) (WritableFile, error) {
	return os.OpenFile(path, os.O_WRONLY, 0)
}

func (osFS) WaitForLock(ctx context.Context, directory string) (io.Closer, error) {
	return vfs.WaitForLock(ctx, directory)
}

// Spool is the spool of one state directory. It is safe for concurrent use, also by several processes.
type Spool struct {
	FS        FS
	Directory string
	// LogSize is the size from which a log is full. Capacity limits the table, and the segments before the newest.
	LogSize, Capacity int64
	// MaxRepairSize limits the rows that the worker reads at once to join late rows with earlier ones.
	MaxRepairSize int64
	// BacklogCapacity limits the rows of a stream that wait in memory for a slow or stalled disk.
	BacklogCapacity int64
}

// New returns the spool of stateDirectory.
func New(stateDirectory string) *Spool {
	return &Spool{
		FS: osFS{vfs.OS}, Directory: filepath.Join(stateDirectory, DirectoryName),
		LogSize: defaultLogSize, Capacity: defaultCapacity, MaxRepairSize: defaultRepairSize, BacklogCapacity: defaultBacklogCapacity,
	}
}

// GetPath returns the log of the spool in stateDirectory. As a readings file, that path stands for the whole spool.
func GetPath(stateDirectory string) string {
	return filepath.Join(stateDirectory, DirectoryName, logName)
}

func (s *Spool) getPath(name string) string { return filepath.Join(s.Directory, name) }

// runLocked calls work while no other process appends or erases.
func (s *Spool) runLocked(ctx context.Context, work func() error) error {
	lock, err := s.FS.WaitForLock(ctx, s.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.FS.MakeDirectory(s.Directory); err == nil {
			lock, err = s.FS.WaitForLock(ctx, s.Directory)
		}
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	return work()
}

// EraseRows durably removes all rows. It then calls recordErasure, before any writer can add others.
func (s *Spool) EraseRows(ctx context.Context, recordErasure func() error) error {
	if _, err := s.FS.ListDirectory(s.Directory); errors.Is(err, fs.ErrNotExist) {
		return recordErasure()
	}
	return s.runLocked(ctx, func() error { return errors.Join(s.removeAllFiles(), recordErasure()) })
}

func (s *Spool) removeAllFiles() error {
	for { // The worker may rename a file after the listing.
		names, err := s.FS.ListDirectory(s.Directory)
		for index := 0; index < len(names) && err == nil; index++ {
			// The log goes first, because without its record it would get the next settings, and without the table it could
			// complete an hour with replaced values.
			if err = s.removeFile(logName); err == nil {
				err = s.removeFile(names[index])
			}
		}
		if err != nil {
			return err
		} else if len(names) == 0 {
			return s.FS.SyncDirectory(s.Directory)
		}
	}
}

// removeFile durably removes the file with name, if it exists.
func (s *Spool) removeFile(name string) error {
	if err := s.FS.Remove(s.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.FS.SyncDirectory(s.Directory)
}

// replaceFile is [vfs.ReplaceFile] for the file with name.
func (s *Spool) replaceFile(name string, writeContent func(io.Writer) error) error {
	// A killed writer may have left its last change to either directory unsynced, and this file must not outlast that change.
	if err := errors.Join(s.FS.MakeDirectory(s.Directory), s.FS.SyncDirectory(s.Directory)); err != nil {
		return err
	}
	var files vfs.FS = s.FS
	if system, isSystem := s.FS.(osFS); isSystem {
		files = system.FS // on which abandoned temporary files are removed
	}
	return vfs.ReplaceFile(files, s.getPath(name), vfs.Buffered, func(file vfs.File) error {
		if err := writeContent(io.NewOffsetWriter(file, 0)); err != nil {
			return err
		}
		return file.Sync()
	})
}

func (s *Spool) writeFile(name string, content []byte) error {
	return s.replaceFile(name, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// appendToLog durably writes content at the end of log.
func (s *Spool) appendToLog(log *openFile, content []byte) error {
	file, err := s.FS.OpenForWriting(s.getPath(logName))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(content, log.Size()); err != nil {
		return err
	}
	return errors.Join(file.Sync(), s.FS.SyncDirectory(s.Directory)) // The log's creator may have been killed before the latter.
}

// openFile is the content that a file had when it was opened.
type openFile struct {
	*io.SectionReader
	file vfs.File
	name string
}

// openFile returns nil if the file with name does not exist.
func (s *Spool) openFile(name string) (*openFile, error) {
	file, err := s.FS.Open(s.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &openFile{io.NewSectionReader(file, 0, size), file, name}, nil
}

// closeFile accepts a nil f.
func (f *openFile) closeFile() {
	if f != nil {
		_ = f.file.Close() // it was only read
	}
}

// readRange returns the bytes from start to end, as far as f has them.
func (f *openFile) readRange(start, end int64) ([]byte, error) {
	start = min(max(start, 0), f.Size())
	content := make([]byte, min(max(end, start), f.Size())-start)
	if _, err := io.ReadFull(f.openRange(start, end), content); err != nil {
		return nil, fmt.Errorf("read %s of the spool: %w", f.name, err)
	}
	return content, nil
}

func (f *openFile) openRange(start, end int64) *io.SectionReader {
	return io.NewSectionReader(f, start, max(end-start, 0))
}
