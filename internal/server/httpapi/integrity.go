package httpapi

import (
	"hash/crc32"

	"blindcohort/internal/protocol"
)

// The task and the round key are signed, but a meter forecasts with a bundle before any signature covers it. A publisher keeps
// the last bundle of a task for months, so it compares a checksum before it passes the bundle on.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrCorruptedBundle is the refusal of a publisher whose bundle has changed since [DirectivePublisher.Publish].
var ErrCorruptedBundle = protocol.Errorf(protocol.Unavailable,
	"the bundle is corrupted in memory; check this machine's memory, and restart the replica, which rebuilds its state from the log")

// ChecksumBundle returns the CRC32C of an encoded bundle.
func ChecksumBundle(bundle []byte) uint32 { return crc32.Checksum(bundle, castagnoli) }

// CheckBundle returns ErrCorruptedBundle if the published bundle does not match its checksum.
func (b *DirectivePublisher) CheckBundle() error {
	current, _ := b.watch.Get()
	return b.checkBundle(current)
}

func (b *DirectivePublisher) checkBundle(p *publication) error {
	if ChecksumBundle(p.directive.Bundle) == p.bundleChecksum {
		return nil
	}
	b.corruptionOnce.Do(func() { close(b.corrupted) })
	return ErrCorruptedBundle
}

// WatchCorruption returns a channel that is closed when the publisher has found a corrupted bundle.
func (b *DirectivePublisher) WatchCorruption() <-chan struct{} { return b.corrupted }
