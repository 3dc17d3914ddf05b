package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
)

// A file name is one of these prefixes and 16 hexadecimal digits.
const (
	segmentPrefix  = "log-"
	snapshotPrefix = "snapshot-"
)

// ErrReleased is wrapped by the error for an entry or snapshot that the log has released.
var ErrReleased = core.ErrReleased

func (o *Options) formatPath(prefix string, number uint64) string {
	return filepath.Join(o.Directory, fmt.Sprintf("%s%016x", prefix, number))
}

// listNumbers returns, in ascending order, the numbers of the files whose names have prefix.
func (o *Options) listNumbers(prefix string) ([]uint64, error) {
	names, err := o.FS.ListDirectory(o.Directory)
	var numbers []uint64
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok {
			if number, err := strconv.ParseUint(digits, 16, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers, err
}

func (o *Options) checkIdentity(actual Identity) error {
	if actual != o.Identity {
		return fmt.Errorf("directory %s belongs to member %d of group %q, not to member %d of group %q",
			o.Directory, actual.ID, actual.Group, o.Identity.ID, o.Identity.Group)
	}
	return nil
}

// readFile calls read with a reader of the file at path.
func readFile(fileSystem vfs.FS, path string, read func(*recordReader) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = read(&recordReader{file: file, fileSize: size})
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// readRecordAt returns the record at offset, which must be of expectedKind.
func readRecordAt(fileSystem vfs.FS, path string, offset int64, expectedKind recordKind) (result record, err error) {
	err = readFile(fileSystem, path, func(reader *recordReader) (err error) {
		result, err = reader.readRecord(offset)
		if errors.Is(err, io.EOF) || (err == nil && result.kind != expectedKind) {
			return fmt.Errorf("%w: no record of kind %d at offset %d", ErrCorrupt, expectedKind, offset)
		}
		return err
	})
	return result, err
}

// writeSnapshot uses direct I/O: flushing a large snapshot from the page cache at once would stall the
// log's fsyncs.
func (o *Options) writeSnapshot(snapshot *core.Snapshot) error {
	return vfs.ReplaceFile(o.FS, o.formatPath(snapshotPrefix, snapshot.Index), vfs.Direct, func(file vfs.File) error {
		writer := blockWriter{file: file, buffer: newWriteBuffer(int64(len(snapshot.Data)))}
		writer.writeRecord(&header{kind: kindSnapshot, identity: o.Identity, snapshot: *snapshot}, snapshot.Data)
		// The check follows the copy, so it also covers the bytes that the record's checksum was computed from.
		if err := snapshot.CheckDigest(); err != nil {
			return err
		}
		return writer.sync()
	})
}

func (o *Options) readSnapshot(index uint64) (core.Snapshot, error) {
	result, err := readRecordAt(o.FS, o.formatPath(snapshotPrefix, index), 0, kindSnapshot)
	if err != nil {
		return core.Snapshot{}, err
	}
	return result.snapshot, o.checkIdentity(result.identity)
}

// removeSnapshots removes the snapshot files for whose indexes isObsolete is true.
func (o *Options) removeSnapshots(isObsolete func(index uint64) bool) error {
	indexes, err := o.listNumbers(snapshotPrefix)
	for _, index := range indexes {
		if isObsolete(index) {
			err = errors.Join(err, o.FS.Remove(o.formatPath(snapshotPrefix, index)))
		}
	}
	return err
}

// removeTemporaryFiles removes what interrupted snapshot writes have left behind.
func (o *Options) removeTemporaryFiles() error {
	names, err := o.FS.ListDirectory(o.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, snapshotPrefix) && strings.HasSuffix(name, vfs.TemporarySuffix) {
			err = errors.Join(err, o.FS.Remove(filepath.Join(o.Directory, name)))
		}
	}
	return err
}
