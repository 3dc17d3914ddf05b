package wal

import "blindcohort/internal/platform/vfs"

const (
	// maxWriteSize is the size of the buffer through which records are written.
	maxWriteSize = 2 << 20
	// allocationFactor is the largest number of buffers by which a file is preallocated at a time.
	allocationFactor = 2
)

// alignToBlock rounds offset up to a multiple of the block size.
func alignToBlock(offset int64) int64 { return (offset + vfs.BlockSize - 1) &^ (vfs.BlockSize - 1) }

// blockWriter appends records to a file in whole blocks. No block is written twice, so a torn write
// cannot damage an earlier batch.
type blockWriter struct {
	file        vfs.File
	fileSize    int64
	offset      int64  // of buffer[0] in the file
	buffer      []byte // aligned for direct I/O
	scratch     []byte
	writtenSize int64 // in all files; it limits the preallocation, so that a crash loop does not fill the disk
	err         error // the first one
}

// newWriteBuffer returns the buffer of a blockWriter that will write about expectedSize bytes.
func newWriteBuffer(expectedSize int64) []byte {
	return vfs.NewAlignedBuffer(int(min(alignToBlock(max(expectedSize, 1)), maxWriteSize)))[:0]
}

// writeRecord returns the offset of the record.
func (w *blockWriter) writeRecord(h *header, payload []byte) int64 {
	offset := w.offset + int64(len(w.buffer))
	w.scratch = encodeRecordStart(w.scratch, h, payload)
	w.write(w.scratch)
	w.write(payload)
	return offset
}

func (w *blockWriter) write(data []byte) {
	for len(data) > 0 {
		size := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
		if len(w.buffer) == cap(w.buffer) {
			w.flush()
		}
	}
}

func (w *blockWriter) flush() {
	blocks := w.buffer[:alignToBlock(int64(len(w.buffer)))]
	clear(blocks[len(w.buffer):])
	if w.err == nil && w.offset+int64(len(blocks)) > w.fileSize {
		w.fileSize = w.offset + int64(len(blocks)) + min(w.writtenSize, allocationFactor*int64(cap(w.buffer)))
		w.err = w.file.Allocate(w.fileSize)
	}
	if w.err == nil && len(blocks) > 0 {
		_, w.err = w.file.WriteAt(blocks, w.offset)
	}
	w.writtenSize += int64(len(blocks))
	w.offset, w.buffer = w.offset+int64(len(blocks)), w.buffer[:0]
}

// sync pads the batch to a whole block and makes it durable.
func (w *blockWriter) sync() error {
	if w.flush(); w.err == nil {
		w.err = w.file.Sync()
	}
	return w.err
}
