package keyshare

import (
	"bytes"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/internal/dealproof"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/protocol/wire"
)

// This file holds the form in which a share is sent. A polynomial of degree 19 through a given secret has 19
// free values, so the dealer derives the witness shares of the first lattice.SeededShareCount members from
// seeds, and sends those members the seed and their masks. The others get their whole share.

// deriveShareSeed returns the seed of a member's witness share, which the caller must clear.
func (d *Deal) deriveShareSeed(memberIndex int) Seed {
	return Seed(wire.Hash("lattice dealer share seed", (*wire.Digest)(&d.seed), &d.context, wire.Func(func(c *wire.Codec) { c.Int(&memberIndex) })))
}

// expandWitness fills witness with the uniform residues that s determines, and clears s.
func (s *Seed) expandWitness(scheme *header.Scheme, witness header.Residues) {
	stream := s.newStream("lattice seeded share")
	defer stream.Erase()
	clear(s[:])
	for primeIndex, prime := range scheme.Primes {
		stream.FillUniform(witness[primeIndex], prime)
	}
}

// EncodeCompactShare is like [Deal.EncodeShare], but returns the form that [ExpandShare] takes.
func (d *Deal) EncodeCompactShare(memberIndex int) []byte {
	if memberIndex >= lattice.SeededShareCount {
		return d.EncodeShare(memberIndex)
	}
	masks, seed := d.computeShare(memberIndex).Masks, d.deriveShareSeed(memberIndex)
	defer clear(seed[:])
	return d.scheme.Deal.MaskFormat.Append(append(d.encodedShare[:0], seed[:]...), masks)
}

// ExpandShare returns the share that an untrusted compact share stands for, or nil if its size is wrong. The
// result is a new buffer, which the caller must verify and clear.
func ExpandShare(p *lattice.Parameters, memberIndex int, compact []byte) []byte {
	if len(compact) != p.CompactShareSize(memberIndex) {
		return nil
	}
	if memberIndex >= lattice.SeededShareCount {
		return bytes.Clone(compact)
	}
	scheme, seed := p.GetHeaderScheme(), Seed(compact)
	witness := header.NewResidues(scheme.Deal.WitnessFormat.GetLength())
	defer witness.Erase()
	seed.expandWitness(scheme, witness)
	return append(dealproof.AppendWitness(&scheme.Deal, make([]byte, 0, p.GetDealShareSize()), witness), compact[len(seed):]...)
}
