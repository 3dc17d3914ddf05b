package lattice

import (
	"blindcohort/internal/crypto/lattice/internal/dealproof"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/protocol/wire"
)

// ErrInvalidDeal is wrapped by an error of [Parameters.VerifyDealShare] that proves the dealer faulty:
// no share has that result with the piece and the commitment of an honest deal.
var ErrInvalidDeal = dealproof.ErrInvalid

// GetDealCommitmentSize returns the size of the public part of a deal.
func (p *Parameters) GetDealCommitmentSize() int { return p.header.Deal.GetCommitmentSize() }

// GetDealShareSize returns the size of one member's plaintext share of a deal.
func (p *Parameters) GetDealShareSize() int { return p.header.Deal.GetShareSize() }

// SeededShareCount is the number of members, from index 0 on, whose share of a deal is mostly derived from a seed.
const SeededShareCount = Threshold - 1

// CompactShareSize returns the size in which a dealer sends a member's share, before encryption.
func (p *Parameters) CompactShareSize(memberIndex int) int {
	const seedSize = 32
	if memberIndex < SeededShareCount {
		return seedSize + p.header.Deal.MaskFormat.GetSize()
	}
	return p.GetDealShareSize()
}

// VerifyDealShare returns an error unless share is the share of memberIndex that commitment describes,
// and satisfies the deal's proof. context identifies the round, the committee and the dealer.
//
// If [AgreementQuorum] members accept, their shares lie on polynomials of degree below [Threshold],
// whose secret matches piece and is within the bounds on the key, its error and the flooding. One
// member's acceptance shows none of that.
func (p *Parameters) VerifyDealShare(context wire.Digest, piece, commitment []byte, memberIndex int, share []byte) error {
	return dealproof.Verify(p.header, context, piece, commitment, memberIndex, share, header.Residues{})
}
