package core

import (
	"errors"
	"fmt"
	"hash/crc32"

	"blindcohort/internal/protocol/wire"
)

// ErrCorruptEntry is wrapped by the error for an entry that does not match its digest.
var ErrCorruptEntry = errors.New("the log entry is corrupted")

// ErrCorruptSnapshot is wrapped by the error for a snapshot that does not match its digest.
var ErrCorruptSnapshot = errors.New("the snapshot is corrupted")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChecksumCommand returns the CRC32C of the concatenation of parts.
func ChecksumCommand(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	return checksum
}

// ComputeDigest returns the value of Digest for an entry whose command has commandChecksum. It leaves out
// the position, which the leader assigns later.
func (e *Entry) ComputeDigest(commandChecksum uint32) uint32 {
	digest := commandChecksum
	if e.Request != (RequestID{}) {
		digest = crc32.Update(digest, castagnoli, wire.Marshal(&e.Request))
	}
	if e.Membership != nil {
		digest = crc32.Update(digest, castagnoli, wire.Marshal(e.Membership))
	}
	return digest
}

// CheckDigest returns an error that wraps ErrCorruptEntry unless the entry, with command, matches Digest.
func (e *Entry) CheckDigest(command []byte) error {
	if actual := e.ComputeDigest(ChecksumCommand(command)); actual != e.Digest {
		return fmt.Errorf("%w: at %s, its digest is %08x, expected %08x", ErrCorruptEntry, e.Position, actual, e.Digest)
	}
	return nil
}

// SetData sets Data, with its size and its digest, a CRC32C.
func (s *Snapshot) SetData(data []byte) {
	s.Data, s.Size, s.Digest = data, len(data), crc32.Checksum(data, castagnoli)
}

// CheckDigest returns an error that wraps ErrCorruptSnapshot unless Data matches Digest.
func (s *Snapshot) CheckDigest() error {
	if actual := crc32.Checksum(s.Data, castagnoli); actual != s.Digest {
		return fmt.Errorf("%w: at %s, its digest is %08x, expected %08x", ErrCorruptSnapshot, s.Position, actual, s.Digest)
	}
	return nil
}
