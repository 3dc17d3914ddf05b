package core

import (
	"errors"
	"fmt"
	"hash/crc32"

	"blindcohort/internal/wire"
)

// ErrCorruptEntry is wrapped by the error for an entry that does not match its digest.
var ErrCorruptEntry = errors.New("the log entry is corrupted")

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
