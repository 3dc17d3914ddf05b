package coordinator

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// A dealer's set of shares stays in the memory of the replica that has received it, and the log has only a reference. The
// state has an empty entry for each share of such a set. A set that is lost before the deals are fixed is replaced by
// another dealer's. The shares of the members that miss the review are added to the log, so that they can catch up.

// shareReference locates a set of shares. It is zero for a set that an earlier release has logged.
type shareReference struct {
	ReplicaID uint64
	SetID     uint64 // random, and not zero
}

// Code implements [wire.Message].
func (r *shareReference) Code(c *wire.Codec) {
	wire.Uint64(c, &r.ReplicaID)
	wire.Uint64(c, &r.SetID)
}

// addShareSet stores the reference to a dealer's shares, and its deal if that came with them.
type addShareSet struct {
	fromMember
	Reference shareReference
	Deal      *protocol.Deal
}

func (a *addShareSet) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	a.Reference.Code(c)
	wire.Optional(c, &a.Deal)
}

func (a *addShareSet) Apply(s *State, _ []byte) (err error) {
	var isPresent bool
	shares := make(protocol.Sealed, lattice.CommitteeSize)
	if a.Deal == nil {
		isPresent, err = s.storeShares(a.fromMember, shares)
	} else {
		isPresent, err = s.storeDealing(a.fromMember, protocol.Dealing{Deal: *a.Deal, Shares: shares})
	}
	if !isPresent && err == nil {
		s.round.members[a.MemberIndex].shareReference = a.Reference
	}
	return err
}

// dropShareSets gives up sets that their replicas cannot serve, and asks as many further members to deal. It accuses no dealer.
type dropShareSets struct {
	inRound
	SetIDs []uint64
}

func (d *dropShareSets) Code(c *wire.Codec) {
	d.inRound.Code(c)
	wire.ListFunc(c, &d.SetIDs, wire.Uint64)
}

func (d *dropShareSets) Apply(s *State, _ []byte) error {
	if err := s.requireMembers(d.Round); err != nil {
		return err
	}
	r := &s.round
	if r.phase > protocol.PhaseReview {
		return protocol.Errorf(protocol.Closed, "the deals of round %v are fixed", d.Round)
	}
	for index := range r.members {
		if member := &r.members[index]; r.needsShareSet(index) && slices.Contains(d.SetIDs, member.shareReference.SetID) {
			// A revealed deal is not accepted again, because members review each certificate only once.
			if member.shares = nil; r.findDealing(index) != nil {
				r.removeDealing(index)
			}
			r.dealerCount, r.isDealingPaused = min(r.dealerCount+1, lattice.CommitteeSize), false
			r.progress++
		}
	}
	if r.phase == protocol.PhaseReview && r.key == nil {
		s.enterPhase(protocol.PhaseDeal)
	}
	return nil
}

// logLateShares adds the shares of members that have not accepted the deals to the dealing of its sender.
type logLateShares struct {
	fromMember
	SetID  uint64
	Shares protocol.Sealed // empty for the other members
}

func (l *logLateShares) Code(c *wire.Codec) {
	l.fromMember.Code(c)
	wire.Uint64(c, &l.SetID)
	if l.Shares.Code(c); len(l.Shares) != lattice.CommitteeSize {
		c.Failf("the command has %d shares, expected %d", len(l.Shares), lattice.CommitteeSize)
	}
}

func (l *logLateShares) Apply(s *State, _ []byte) error {
	if err := s.requireMembers(l.Round); err != nil {
		return err
	}
	r := &s.round
	if r.members[l.MemberIndex].shareReference.SetID != l.SetID || len(r.listUnloggedRecipients(l.MemberIndex)) == 0 {
		return protocol.Errorf(protocol.Closed, "round %v lacks no share of set %d", l.Round, l.SetID)
	}
	r.dealings = slices.Clone(r.dealings)
	dealing := r.findDealing(l.MemberIndex)
	dealing.Shares = slices.Clone(dealing.Shares)
	for _, recipientIndex := range r.listUnloggedRecipients(l.MemberIndex) {
		dealing.Shares[recipientIndex] = l.Shares[recipientIndex]
	}
	if !r.hasUnloggedShares() { // a member that could not get its shares tries again
		r.progress++
	}
	return nil
}

// findDealing returns nil unless the dealer's deal is stored.
func (r *roundState) findDealing(dealerIndex int) *protocol.Dealing {
	if index, isPresent := r.searchDealings(dealerIndex); isPresent {
		return &r.dealings[index]
	}
	return nil
}

// listUnloggedRecipients returns the members that have not accepted a stored deal, and whose share of it is not in the log.
func (r *roundState) listUnloggedRecipients(dealerIndex int) (memberIndexes []int) {
	if dealing := r.findDealing(dealerIndex); dealing != nil && r.members[dealerIndex].shareReference.SetID != 0 {
		for index, share := range dealing.Shares {
			if len(share) == 0 && !r.members[index].hasAccepted {
				memberIndexes = append(memberIndexes, index)
			}
		}
	}
	return memberIndexes
}

func (r *roundState) hasUnloggedShares() bool {
	return slices.ContainsFunc(r.listDeals(), func(deal *protocol.Deal) bool { return len(r.listUnloggedRecipients(deal.DealerIndex)) > 0 })
}

// needsShareSet reports whether the round may still need shares of the dealer from a replica's memory. Until the deals are
// fixed, a complaint makes every member review again.
func (r *roundState) needsShareSet(dealerIndex int) bool {
	switch member := &r.members[dealerIndex]; {
	case member.shareReference.SetID == 0:
		return false
	case r.phase > protocol.PhaseReview:
		return len(r.listUnloggedRecipients(dealerIndex)) > 0
	default:
		return hasEarlyShares(member) || r.findDealing(dealerIndex) != nil
	}
}

// listShareReferences returns the references of the dealers for which [roundState.needsShareSet] holds.
func (r *roundState) listShareReferences() (references []shareReference) {
	for index := range r.members {
		if r.needsShareSet(index) {
			references = append(references, r.members[index].shareReference)
		}
	}
	return references
}

// codeShareReferences codes the fields that snapshot format version 6 has for this file.
func (r *roundState) codeShareReferences(c *wire.Codec) {
	for index := range r.members {
		r.members[index].shareReference.Code(c)
	}
}
