package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
)

// formatVersion is the first byte of every record's header. Version 1, which is still read, has no
// history, no entry digest and no link from a batch to the previous one. Version 2 has no starts.
const formatVersion = 3

// prefixSize covers the checksum, the header size and the payload size, four bytes each.
const prefixSize = 12

// kindOffset is the offset of a record's kind in its header.
const kindOffset = 1

// ErrCorrupt is wrapped by the error for a record that is truncated or fails its checksum.
var ErrCorrupt = errors.New("corrupt record")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type recordKind uint8

const (
	kindEntry    recordKind = 1 + iota // payload: the command
	kindReset                          // discards all earlier entries
	kindTrailer                        // ends a batch
	kindSnapshot                       // payload: the state machine's data
	kindWitness
)

// Identity names the replica that owns a directory.
type Identity struct {
	Group string
	ID    uint64
}

// Code implements [wire.Message].
func (i *Identity) Code(c *wire.Codec) {
	c.String(&i.Group)
	wire.Uint64(c, &i.ID)
}

// batchID identifies a batch even among the diverging histories of a disk that was rolled back.
type batchID struct {
	incarnation uint64 // of the writer
	sequence    uint64 // one more than that of the previous batch
}

func (b *batchID) Code(c *wire.Codec) {
	wire.Uint64(c, &b.incarnation)
	wire.Uint64(c, &b.sequence)
}

// trailer is the replica's state after a batch.
type trailer struct {
	batch     batchID
	previous  batchID // the batch that this one continues; zero in version 1
	state     core.HardState
	lastIndex uint64
}

// header is the part of a record before the payload. Its kind determines which fields are used.
type header struct {
	isVersion1 bool
	kind       recordKind
	entry      core.Entry
	identity   Identity
	trailer    trailer
	snapshot   core.Snapshot
	bootID     string
}

func (h *header) Code(c *wire.Codec) {
	version := uint8(formatVersion)
	if h.isVersion1 {
		version = 1
	}
	c.VersionUpTo(&version, formatVersion)
	h.isVersion1 = version == 1
	wire.Uint8(c, &h.kind)
	switch h.kind {
	case kindEntry:
		h.entry.CodeVersion(c, h.isVersion1)
	case kindReset:
	case kindTrailer:
		h.identity.Code(c)
		h.trailer.batch.Code(c)
		h.trailer.state.Code(c)
		if wire.Uint64(c, &h.trailer.lastIndex); !h.isVersion1 {
			h.trailer.previous.Code(c)
			h.trailer.state.History.Code(c)
		}
		if version >= 3 {
			h.trailer.state.Starts.Code(c)
		}
	case kindSnapshot:
		h.identity.Code(c)
		if h.snapshot.CodeVersion(c, h.isVersion1); !h.isVersion1 {
			h.snapshot.History.Code(c)
		}
	case kindWitness:
		c.String(&h.bootID)
		h.trailer.batch.Code(c)
	default:
		c.Failf("record kind %d is unknown", h.kind)
	}
}

// encodeRecordStart returns the bytes of a record that precede its payload. It reuses buffer.
func encodeRecordStart(buffer []byte, h *header, payload []byte) []byte {
	return sealRecord(wire.Append(append(buffer[:0], make([]byte, prefixSize)...), h), payload)
}

// sealRecord fills in the prefix at the start of buffer, whose other bytes are the header.
func sealRecord(buffer, payload []byte) []byte {
	binary.BigEndian.PutUint32(buffer[4:], uint32(len(buffer)-prefixSize))
	binary.BigEndian.PutUint32(buffer[8:], uint32(len(payload)))
	binary.BigEndian.PutUint32(buffer, crc32.Update(crc32.Checksum(buffer[4:], castagnoli), castagnoli, payload))
	return buffer
}

type record struct {
	header
	payload []byte
	size    int64 // on disk
}

// recordReader reads the records of one file.
type recordReader struct {
	file     io.ReaderAt
	fileSize int64
	buffer   []byte // backs the last record's payload
}

// readRecord returns io.EOF at the end of the file or of its written part. A record that passes its
// checksum but cannot be decoded is from another format version, and is not reported as ErrCorrupt.
func (r *recordReader) readRecord(offset int64) (record, error) {
	var prefix [prefixSize]byte
	if offset+prefixSize > r.fileSize {
		return record{}, io.EOF
	}
	if _, err := r.file.ReadAt(prefix[:], offset); err != nil {
		return record{}, err
	}
	if prefix == [prefixSize]byte{} {
		return record{}, io.EOF
	}
	headerSize := int64(binary.BigEndian.Uint32(prefix[4:]))
	bodySize := headerSize + int64(binary.BigEndian.Uint32(prefix[8:]))
	if headerSize == 0 || bodySize > min(r.fileSize-offset-prefixSize, core.MaxSnapshotSize+core.MaxCommandSize) {
		return record{}, fmt.Errorf("%w: invalid size %d at offset %d", ErrCorrupt, bodySize, offset)
	}
	if int64(cap(r.buffer)) < bodySize {
		r.buffer = make([]byte, bodySize)
	}
	body := r.buffer[:bodySize]
	if _, err := r.file.ReadAt(body, offset+prefixSize); err != nil {
		return record{}, err
	}
	result := record{payload: body[headerSize:], size: prefixSize + bodySize}
	if headerSize > kindOffset && recordKind(body[kindOffset]) == kindSnapshot {
		result.snapshot.SetData(result.payload) // before the check, which thus proves that the digest is of intact data
	}
	if crc32.Update(crc32.Checksum(prefix[4:], castagnoli), castagnoli, body) != binary.BigEndian.Uint32(prefix[:]) {
		return record{}, fmt.Errorf("%w: checksum mismatch at offset %d", ErrCorrupt, offset)
	}
	return result, wire.Unmarshal(body[:headerSize], &result.header)
}

// isUnreadable reports whether err, from readRecord, means that there is no intact record.
func isUnreadable(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, ErrCorrupt) }
