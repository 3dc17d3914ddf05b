package policy

import (
	"encoding/binary"
	"math/bits"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const (
	// Quorum is the number of key holders that must sign a round certificate or an endorsement.
	Quorum = 60
	// AttestationQuorum is the number of a range's verifiers that must attest to its records.
	AttestationQuorum = 18
	// ConfirmationQuorum is the number of key holders that must confirm to a meter that a Quorum has signed
	// the certificate. It exceeds the stolen tickets of a round that is not captured.
	ConfirmationQuorum = lattice.Threshold
	// MaxRangeCount is the most ranges that a roster is split into.
	MaxRangeCount = 256
	// MaxRangeSize is the most roster entries that a verifier accepts in one range.
	MaxRangeSize = 48_000

	// ExpectedKeyHolderCount is the mean number of key-holder tickets among MinEligibleCount meters.
	ExpectedKeyHolderCount = 140
	// ExpectedVerifierCount is the mean number of tickets per range among MinEligibleCount meters.
	ExpectedVerifierCount = 64
)

// RoleKind is the duty for which sortition draws a meter.
type RoleKind uint8

// A meter has at most one duty per round.
const (
	RoleNone RoleKind = iota
	RoleKeyHolder
	RoleVerifier
)

// Role is the result of sortition for one meter and round.
type Role struct {
	Kind       RoleKind
	RangeIndex int // in [0, RangeLimit) for RoleVerifier, otherwise 0
}

// GetSortitionInput returns the VRF input of a round number. It contains nothing that a server can choose
// except the number's draw.
func (p *Policy) GetSortitionInput(number uint32) []byte { return p.HashDraw(p.GetDraw(number)) }

// HashDraw returns the VRF input of a draw.
func (p *Policy) HashDraw(draw uint32) []byte {
	digest := wire.Hash("sortition", wire.Func(func(c *wire.Codec) {
		c.Fixed(p.Seed[:])
		wire.Uint32(c, &p.Sequence)
		wire.Uint32(c, &draw)
	}))
	return digest[:]
}

// IsEligible reports whether the holder of a credential may be drawn under p. A meter enrolled after
// p was signed may not: knowing Seed, it could have generated VRF keys until one won a chosen round.
func (p *Policy) IsEligible(credential *identity.Credential) bool {
	return credential.Eligible && credential.FirstSequence <= p.Sequence
}

// GetRangeLimit returns the number of ranges for which sortition draws verifiers.
func (p *Policy) GetRangeLimit() int {
	return min(MaxRangeCount, (p.MinEligibleCount-ExpectedKeyHolderCount)/ExpectedVerifierCount)
}

// DrawRole maps the VRF output of an eligible meter of the sample to its role.
//
// The first eight bytes, a big-endian fraction of 2^64, select an index in [0, MinEligibleCount).
// The first ExpectedKeyHolderCount indexes are key holders. Each following ExpectedVerifierCount
// are the verifiers of one range, up to RangeLimit.
func (p *Policy) DrawRole(output vrf.Output) Role {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(output[:]), uint64(p.MinEligibleCount))
	if index < ExpectedKeyHolderCount {
		return Role{Kind: RoleKeyHolder}
	}
	if rangeIndex := int(index-ExpectedKeyHolderCount) / ExpectedVerifierCount; rangeIndex < p.GetRangeLimit() {
		return Role{Kind: RoleVerifier, RangeIndex: rangeIndex}
	}
	return Role{}
}
