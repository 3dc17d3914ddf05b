package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// SealOverhead is the number of bytes that HPKE adds to a message for one key holder.
const SealOverhead = 32 + 16

// Committee repeats the [Members] of a round, and fixes its roster.
type Committee struct {
	BundleDigest  wire.Digest
	RosterSize    int
	RosterDigests []wire.Digest // one per range; see [Round.HashRoster]
	Tickets       []Ticket
}

// Code implements [wire.Message].
func (m *Committee) Code(c *wire.Codec) {
	m.BundleDigest.Code(c)
	c.Int(&m.RosterSize)
	wire.List(c, &m.RosterDigests)
	wire.List(c, &m.Tickets)
}

// NewVote returns the vote of the member that made signature.
func (m *Committee) NewVote(memberIndex int, signature identity.Signature) Vote {
	vote := m.Tickets[memberIndex].Vote
	vote.Signature = signature
	return vote
}

// CommitteeContext is a round with its committee: the context of everything that follows the roster.
type CommitteeContext struct {
	*Membership // derived from Committee
	Committee   *Committee
	Digest      wire.Digest // of the committee
	Parameters  *lattice.Parameters
}

// NewCommitteeContext checks the committee's sizes against the policy. A key holder must also call
// [Membership.VerifyTickets].
func (r *Round) NewCommitteeContext(committee *Committee) (*CommitteeContext, error) {
	membership, err := r.NewMembership(&Members{BundleDigest: committee.BundleDigest, Tickets: committee.Tickets})
	if err != nil {
		return nil, err
	}
	if count, limit := len(committee.RosterDigests), r.Task.Policy.GetRangeLimit(); count < 1 || count > limit {
		return nil, fmt.Errorf("roster has %d ranges, expected 1 to %d", count, limit)
	}
	parameters, err := r.DeriveParameters(committee.RosterSize)
	if err != nil {
		return nil, err
	}
	return &CommitteeContext{Membership: membership, Committee: committee, Digest: r.Hash("committee", committee), Parameters: parameters}, nil
}

// Deal is the public part of a dealer's contribution to the round key. A dealer reveals it only after it has
// fixed the roster, so every c1 is committed before the key exists.
type Deal struct {
	DealerIndex int
	Piece       []byte             // opens the PieceHash of the dealer's ticket; see [Round.SplitPiece]
	Commitment  []byte             // lets each member verify its share and the deal's bounds
	Signature   identity.Signature // over [CommitteeContext.HashDeal]
}

// Code implements [wire.Message].
func (d *Deal) Code(c *wire.Codec) {
	c.Int(&d.DealerIndex)
	c.Bytes(&d.Piece)
	c.Bytes(&d.Commitment)
	d.Signature.Code(c)
}

// HashDeal returns the digest that a dealer signs. The committee's digest covers the piece and the roster.
func (s *CommitteeContext) HashDeal(deal *Deal) wire.Digest {
	commitmentHash := wire.Digest(sha256.Sum256(deal.Commitment))
	return s.HashSender("deal", deal.DealerIndex, &s.Digest, &commitmentHash)
}

// VerifyDeal checks the public part of a deal.
func (s *CommitteeContext) VerifyDeal(deal *Deal) error {
	if err := s.VerifyMember(deal.DealerIndex, s.HashDeal(deal), deal.Signature); err != nil {
		return err
	}
	if sha256.Sum256(deal.Piece) != s.Committee.Tickets[deal.DealerIndex].PieceHash {
		return Errorf(Unauthorized, "piece of dealer %d does not match its ticket", deal.DealerIndex)
	}
	if err := s.checkPiece(deal.Piece); err != nil {
		return Errorf(Malformed, "piece of dealer %d: %v", deal.DealerIndex, err)
	}
	return nil
}

// VerifyComplaint returns an error unless the dealer signed the complaint's deal. It reports whether the
// complaint of member memberIndex proves the dealer faulty, which no complaint about an honest one does.
func (s *CommitteeContext) VerifyComplaint(memberIndex int, complaint *Complaint) (isProved bool, err error) {
	deal := &complaint.Deal
	if err := s.VerifyDeal(deal); err != nil {
		return false, err
	}
	piece, _ := s.SplitPiece(deal.Piece)
	err = s.Parameters.VerifyDealShare(s.HashDealContext(deal.DealerIndex), piece, deal.Commitment, memberIndex, complaint.Share)
	return errors.Is(err, lattice.ErrInvalidDeal), nil
}
