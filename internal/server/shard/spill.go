package shard

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
)

// readChunkSize is the memory that a spilled transfer uses while its body is read.
const readChunkSize = 16 << 10

// spillFile stores the transfers of one upload phase that found no buffer, in slots of equal size. It
// is unlinked and never synced, so its content ends with the process. The table's mutex guards the slots.
type spillFile struct {
	file        *os.File
	size        int64
	freeOffsets []int64
}

// spillSlot is the part of a spillFile that belongs to one transfer.
type spillSlot struct {
	owner  *spillFile
	offset int64
}

// readFunc fills buffer from a request body, and returns the byte count even with an error.
type readFunc func(ctx context.Context, buffer []byte) (int, error)

func newSpillFile(directory string) (*spillFile, error) {
	file, err := createUnlinkedFile(directory, "transfers")
	if err != nil {
		return nil, convertSpillError(err)
	}
	return &spillFile{file: file}, nil
}

// createUnlinkedFile also removes the files of processes that were killed before the unlink.
func createUnlinkedFile(directory, name string) (*os.File, error) {
	path := filepath.Join(cmp.Or(directory, os.TempDir()), name)
	vfs.RemoveAbandonedFiles(path)
	file, err := os.OpenFile(vfs.NewTemporaryPath(path), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) { // an overlapping call may have removed it
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func convertSpillError(err error) error {
	return protocol.Errorf(protocol.Unavailable, "the replica cannot keep the upload on disk: %v", err)
}

func (f *spillFile) allocateSlot(size int) *spillSlot {
	slot := &spillSlot{f, f.size}
	if last := len(f.freeOffsets) - 1; last >= 0 {
		slot.offset, f.freeOffsets = f.freeOffsets[last], f.freeOffsets[:last]
	} else {
		f.size += int64(size)
	}
	return slot
}

func (s *spillSlot) freeSlot() { s.owner.freeOffsets = append(s.owner.freeOffsets, s.offset) }

// readBody stores the transfer's bytes from offset on, and returns the offset after the last valid one.
// The caller holds the transfer.
func (t *transfer) readBody(ctx context.Context, read readFunc, offset int) (received int, err error) {
	if t.slot == nil {
		readSize, err := read(ctx, t.buffer[offset:])
		return offset + readSize, err
	}
	for chunk := make([]byte, readChunkSize); offset < t.getTotal() && err == nil; {
		var readSize int
		readSize, err = read(ctx, chunk[:min(readChunkSize, t.getTotal()-offset)])
		if _, err := t.slot.owner.file.WriteAt(chunk[:readSize], t.slot.offset+int64(offset)); err != nil {
			return offset, convertSpillError(err)
		}
		offset += readSize
	}
	return offset, err
}

// runLoaded calls work within the commit window, while the complete transfer is in its buffer. A spilled
// transfer borrows one for that time, which does not depend on the meter's link. The caller holds the transfer.
func (t *transferTable) runLoaded(ctx context.Context, entry *transfer, work func() error) error {
	weight := int64(getWindowWeight(entry.ciphertextSize))
	if err := t.commitWindow.Acquire(ctx, weight); err != nil {
		return protocol.Errorf(protocol.Unavailable, "the upload of meter %d was not verified: %v", entry.meterID, err)
	}
	defer t.commitWindow.Release(weight)
	if entry.slot == nil {
		return work()
	}
	entry.buffer = make([]byte, entry.getTotal())
	defer func() { entry.buffer = nil }()
	if _, err := entry.slot.owner.file.ReadAt(entry.buffer, entry.slot.offset); err != nil {
		return convertSpillError(err)
	}
	return work()
}
