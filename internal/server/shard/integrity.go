package shard

import (
	"bytes"
	"fmt"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// The coordinator takes a sum from a majority of the replicas, but a snapshot would copy one replica's memory fault to
// others. So each replica adds every entry to two sums, and compares the bundle with the coordinator's digest.

// requireIntact panics unless both sums are equal and the bundle matches its digest. It runs at each directive and snapshot.
func (s *State) requireIntact() {
	if s.sum != nil && !bytes.Equal(s.sum.Marshal(), s.duplicateSum.Marshal()) || len(s.directive.Bundle) > 0 && !s.directive.HasAnnouncedBundle() {
		panic(fmt.Sprintf("the shard's state at %v is corrupted in memory; check this machine's memory, "+
			"and restart the replica, which rebuilds its state from the log", s.getCursor()))
	}
}

var errCorruptedDirective = protocol.Errorf(protocol.Unavailable, "the directive is corrupted: its bundle does not match the coordinator's digest")

// followCheckedPublication is [followPublication] with the digest that the coordinator has computed. Each replica
// checks it before it stores the entry, and again before it applies it.
type followCheckedPublication struct {
	followPublication
	BundleDigest        wire.Digest
	KeyDeadlineUnixNano int64 // of the directive, whose stored form lacks it
}

func (f *followCheckedPublication) Code(c *wire.Codec) {
	f.followPublication.Code(c)
	f.BundleDigest.Code(c)
	wire.Uint64(c, &f.KeyDeadlineUnixNano)
}

// Apply also confirms the uploads of an endorsed round, which may have ended before its last checkpoint was sent back.
func (f *followCheckedPublication) Apply(s *State, payload []byte) error {
	if len(s.unconfirmed) > 0 && s.hasEndorsedUploads(&f.Publication) {
		clear(s.unconfirmed)
	}
	previous := s.directive
	err := f.followPublication.Apply(s, payload)
	if s.directive != previous {
		s.directive.KeyDeadlineUnixNano = f.KeyDeadlineUnixNano
	}
	return err
}

func (f *followCheckedPublication) CheckDigest(payload []byte) error {
	var directive control.Directive
	if wire.Unmarshal(payload, wire.Func(directive.CodeStored)) != nil || protocol.HashEncodedBundle(directive.Bundle) != f.BundleDigest {
		return errCorruptedDirective
	}
	return nil
}
