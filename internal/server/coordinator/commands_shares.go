package coordinator

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// This file holds the commands that store the dealers' encrypted shares, 9.1 MB per dealer. They arrive during check-in,
// and the deals that they belong to after it. Only earlier releases have logged whole sets; see [addShareSet].
//
// Logs of wire version 2 have no [fixMembers]. Their rounds keep every share until they end.

const (
	// spareDealerCount leaves room for members that have dropped out since check-in. Each costs the servers
	// 15 MB of traffic, which competes with the check-ins.
	spareDealerCount   = 2
	initialDealerCount = lattice.Threshold + spareDealerCount
	// maxShareSetCount bounds the number of dealers whose shares are stored, with or without their deal.
	maxShareSetCount = initialDealerCount
	// releasedDealerCount members were asked first in a round without [fixMembers].
	releasedDealerCount = 26
)

// fixMembers draws the key holders, as soon as the shards have enough tickets.
type fixMembers struct {
	inRound
	Members protocol.Members
}

func (f *fixMembers) Code(c *wire.Codec) {
	f.inRound.Code(c)
	f.Members.Code(c)
}

func (f *fixMembers) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: f.Round, Phase: protocol.PhaseCheckIn}); err != nil {
		return err
	}
	r := &s.round
	if r.memberList != nil || r.committee != nil {
		return protocol.Errorf(protocol.Closed, "round %v has its members", f.Round)
	}
	membership, err := r.context.NewMembership(&f.Members)
	if err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	r.memberList, r.membership, r.dealerCount = &f.Members, membership, initialDealerCount
	r.progress++
	return nil
}

// requireMembers returns an error unless the round is open and has its members.
func (s *State) requireMembers(round protocol.RoundID) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn}); err != nil || s.round.memberList != nil {
		return err
	}
	return protocol.Errorf(protocol.Unavailable, "round %v has no members yet", round)
}

// addShares stores the encrypted shares in its payload, until their deal follows.
type addShares struct{ fromMember }

func (a *addShares) Apply(s *State, payload []byte) error {
	if isPresent, err := s.checkShares(a.Round, a.MemberIndex); isPresent || err != nil {
		return err
	}
	var shares protocol.Sealed
	if err := wire.Unmarshal(payload, &shares); err != nil || len(shares) == 0 {
		return protocol.Errorf(protocol.Malformed, "the payload has %d shares, with error %v", len(shares), err)
	}
	_, err := s.storeShares(a.fromMember, shares)
	return err
}

// storeShares changes nothing if the sender's shares are present.
func (s *State) storeShares(sender fromMember, shares protocol.Sealed) (isPresent bool, err error) {
	if isPresent, err := s.checkShares(sender.Round, sender.MemberIndex); isPresent || err != nil {
		return isPresent, err
	}
	r := &s.round
	r.members[sender.MemberIndex].shares = shares
	r.isDealingPaused = r.isDealingPaused || r.countShareSets() == maxShareSetCount
	r.progress++
	return false, nil
}

// checkShares reports whether the member's shares are stored, or why they are not needed.
func (s *State) checkShares(round protocol.RoundID, memberIndex int) (isPresent bool, err error) {
	if err := s.requireMembers(round); err != nil {
		return false, err
	}
	r := &s.round
	if r.phase >= protocol.PhaseDeal {
		if _, isPresent, err := s.checkDealing(round, memberIndex); isPresent || err != nil {
			return isPresent, err
		}
	}
	if isPresent = hasEarlyShares(&r.members[memberIndex]); !isPresent && r.countShareSets() >= maxShareSetCount {
		err = protocol.Errorf(protocol.Closed, "round %v has the shares of %d dealers", round, maxShareSetCount)
	}
	return isPresent, err
}

// addDeal completes a dealing whose shares are stored.
type addDeal struct {
	fromMember
	Deal protocol.Deal
}

func (a *addDeal) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	a.Deal.Code(c)
}

func (a *addDeal) Apply(s *State, _ []byte) error {
	index, isPresent, err := s.checkDealing(a.Round, a.MemberIndex)
	if isPresent || err != nil {
		return err
	}
	shares := s.round.members[a.MemberIndex].shares
	if shares == nil {
		return protocol.Errorf(protocol.Closed, "the shares of member %d are not stored", a.MemberIndex)
	}
	s.round.insertDealing(index, a.MemberIndex, protocol.Dealing{Deal: a.Deal, Shares: shares})
	return nil
}

// addDealing stores the dealing in its payload: a deal together with its shares.
type addDealing struct{ fromMember }

func (a *addDealing) Apply(s *State, payload []byte) error {
	if _, isPresent, err := s.checkDealing(a.Round, a.MemberIndex); isPresent || err != nil {
		return err
	}
	var dealing protocol.Dealing
	if err := wire.Unmarshal(payload, &dealing); err != nil {
		return protocol.Errorf(protocol.Malformed, "%v", err)
	}
	_, err := s.storeDealing(a.fromMember, dealing)
	return err
}

// storeDealing changes nothing if the sender's dealing is present.
func (s *State) storeDealing(sender fromMember, dealing protocol.Dealing) (isPresent bool, err error) {
	index, isPresent, err := s.checkDealing(sender.Round, sender.MemberIndex)
	if !isPresent && err == nil {
		s.round.insertDealing(index, sender.MemberIndex, dealing)
	}
	return isPresent, err
}

func (r *roundState) searchDealings(dealerIndex int) (index int, isPresent bool) {
	return slices.BinarySearchFunc(r.dealings, dealerIndex, func(d protocol.Dealing, target int) int { return d.Deal.DealerIndex - target })
}

// checkDealing returns the index of the member's dealing, or why it is not needed.
func (s *State) checkDealing(round protocol.RoundID, memberIndex int) (index int, isPresent bool, err error) {
	if err := s.require(round, protocol.PhaseDeal); err != nil {
		return 0, false, err
	}
	r := &s.round
	index, isPresent = r.searchDealings(memberIndex)
	switch {
	case r.members[memberIndex].isDealDiscarded:
		err = protocol.Errorf(protocol.Conflict, "the deal of member %d was discarded after a complaint, or the loss of its shares", memberIndex)
	case !isPresent && len(r.dealings) == lattice.Threshold:
		err = protocol.Errorf(protocol.Closed, "round %v has its %d deals", round, lattice.Threshold)
	}
	return index, isPresent, err
}

// insertDealing makes room, if necessary, by dropping shares whose deal has not followed. Their dealer may be
// lost; if not, it sends both.
func (r *roundState) insertDealing(index, memberIndex int, dealing protocol.Dealing) {
	r.members[memberIndex].shares = nil
	r.dealings = slices.Insert(slices.Clone(r.dealings), index, dealing)
	if r.countShareSets() > maxShareSetCount {
		r.members[slices.IndexFunc(r.members[:], func(member memberState) bool { return hasEarlyShares(&member) })].shares = nil
		r.progress++
	}
}

// dropAcceptedShares frees the spare dealers' shares, and those of the members that have stored their key
// share. It requires that the deals are fixed. The other members can still catch up.
func (r *roundState) dropAcceptedShares() {
	r.dealings = slices.Clone(r.dealings)
	for index := range r.dealings {
		r.dealings[index].Shares = slices.Clone(r.dealings[index].Shares)
		for memberIndex := range r.dealings[index].Shares {
			if r.members[memberIndex].hasAccepted {
				r.dealings[index].Shares[memberIndex] = nil
			}
		}
	}
	for index := range r.members {
		r.members[index].shares = nil
	}
}

// hasDroppedShares reports whether [roundState.dropAcceptedShares] has dropped a member's shares.
func (r *roundState) hasDroppedShares(memberIndex int) bool {
	return r.phase > protocol.PhaseReview && r.members[memberIndex].hasAccepted
}

func hasEarlyShares(member *memberState) bool { return member.shares != nil }

func (r *roundState) countShareSets() int { return len(r.dealings) + r.countMembers(hasEarlyShares) }

// listShareSets returns [protocol.Progress.HasShares].
func (r *roundState) listShareSets() []bool {
	if r.memberList == nil || r.phase > protocol.PhaseDeal {
		return nil
	}
	hasShares := make([]bool, lattice.CommitteeSize)
	for index := range r.members {
		hasShares[index] = hasEarlyShares(&r.members[index])
	}
	for _, deal := range r.listDeals() {
		hasShares[deal.DealerIndex] = true
	}
	return hasShares
}

// codeShares codes the fields that snapshot format version 3 has for this file.
func (r *roundState) codeShares(c *wire.Codec) {
	wire.Optional(c, &r.memberList)
	c.Bool(&r.isDealingPaused)
	for index := range r.members {
		r.members[index].shares.Code(c)
	}
	if c.IsDecoding() && r.memberList != nil && r.context != nil {
		var err error
		if r.membership, err = r.context.NewMembership(r.memberList); err != nil {
			c.Failf("%w", err)
		}
	}
}
