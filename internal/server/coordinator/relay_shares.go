package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/congestion"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// This file relays the dealers' shares.

const dealRetryInterval = 500 * time.Millisecond

func (s *Service) serveMembers(ctx context.Context, call *httpapi.Call) error {
	round := call.GetRound()
	if call.Err() != nil {
		return call.Err()
	}
	state, err := s.waitForMembers(ctx, round, protocol.PhaseCheckIn)
	if err != nil {
		return err
	}
	return call.WriteMessage(state.round.memberList)
}

// waitForMembers is [Service.waitForState] for a round that must also have its members.
func (s *Service) waitForMembers(ctx context.Context, round protocol.RoundID, phase protocol.Phase) (*State, error) {
	if _, err := s.waitForState(ctx, round, phase); err != nil {
		return nil, err
	}
	state := s.state.WaitBriefly(ctx, func(state *State) bool { return state.bundle.Version != round || state.round.memberList != nil })
	return state, state.requireMembers(round)
}

func (s *Service) storeShares(ctx context.Context, r *memberRequest) error {
	if isPresent, err := r.state.checkShares(r.Round, r.MemberIndex); isPresent || err != nil {
		return err
	}
	return s.storeTransfer(ctx, r, &addShareSet{fromMember: r.fromMember}, func(ctx context.Context) (shares protocol.Sealed, err error) {
		err = r.readBody(ctx, r.membership.GetSharesSize(), emptyMessage, &shares)
		return shares, err
	})
}

// storeDealing stores a deal. The size of the body tells whether its shares follow.
func (s *Service) storeDealing(ctx context.Context, r *memberRequest) error {
	size, err := r.call.GetBodySize(protocol.EnvelopeSize + r.committeeContext.GetDealingSize())
	if err != nil {
		return err
	}
	var dealing protocol.Dealing
	if size < r.committeeContext.GetSharesSize() {
		r.state = nil // a slow sender must not keep dropped shares in memory
		if err := r.readDealing(ctx, r.committeeContext.GetComplaintSize(), &dealing); err != nil {
			return err
		}
		return s.proposeChange(ctx, &addDeal{r.fromMember, dealing.Deal})
	}
	_, isPresent, err := r.state.checkDealing(r.Round, r.MemberIndex)
	if err == nil && hasEarlyShares(&r.state.round.members[r.MemberIndex]) {
		err = protocol.Errorf(protocol.Closed, "the shares of member %d are stored; expected only its deal", r.MemberIndex)
	}
	if isPresent || err != nil {
		return err
	}
	return s.storeTransfer(ctx, r, &addShareSet{fromMember: r.fromMember, Deal: &dealing.Deal}, func(ctx context.Context) (protocol.Sealed, error) {
		err := r.readDealing(ctx, r.committeeContext.GetDealingSize(), &dealing)
		return dealing.Shares, err
	})
}

// readDealing decodes a body of at most maxSize bytes, and verifies its deal.
func (r *memberRequest) readDealing(ctx context.Context, maxSize int, dealing *protocol.Dealing) error {
	if err := r.readBody(ctx, maxSize, &dealing.Deal, &dealing.Shares); err != nil {
		return err
	}
	if dealing.Deal.DealerIndex != r.MemberIndex {
		return protocol.Errorf(protocol.Unauthorized, "member %d sent the deal of member %d", r.MemberIndex, dealing.Deal.DealerIndex)
	}
	return r.committeeContext.VerifyDeal(&dealing.Deal)
}

// storeTransfer calls read for a body with a dealer's shares, and proposes command with their reference.
func (s *Service) storeTransfer(ctx context.Context, r *memberRequest, command *addShareSet, read func(context.Context) (protocol.Sealed, error)) error {
	r.state = nil // a slow sender must not keep dropped shares in memory
	if !s.dealTransfers.TryAcquire(1) {
		return protocol.Errorf(protocol.Overloaded, "%d deals are in transit", maxDealTransferCount)
	}
	defer s.dealTransfers.Release(1)

	// A slow sender must not hold its buffer after the deals are fixed.
	readContext, cancel := s.limitToPhase(ctx, r.Round, protocol.PhaseReview)
	defer cancel()
	slot, err := s.admitShares(readContext)
	if err != nil {
		return err
	}
	r.call.InviteBody()
	r.transfers = &s.shareTransfers
	shares, err := read(readContext)
	if slot.Release(); err != nil {
		return err
	}
	if err := shares.CheckSizes(r.membership.GetDealShareSize); err != nil {
		return err
	}
	s.queuedSharesCount.Add(1)
	defer s.queuedSharesCount.Add(-1)
	// A dealer that timed out would send its megabytes again.
	return r.call.SignalDuring(protocol.QueueSignalInterval, func() error { return s.proposeShareSet(ctx, command, shares) })
}

// admitShares waits only briefly for the link, because any interim response would invite the body.
func (s *Service) admitShares(ctx context.Context) (*congestion.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.QueueSignalInterval)
	defer cancel()
	slot, err := s.publisher.Inbound.Acquire(ctx, false, 0)
	if err != nil {
		return nil, protocol.NewDeferral(dealRetryInterval, "the link has no room for further shares")
	}
	return slot, nil
}

// sendDeals answers with the latest proposal. An earlier one would make a member that has rebooted replace
// the key share that it has accepted, whose shares the coordinator then drops.
func (s *Service) sendDeals(ctx context.Context, r *memberRequest) error {
	r.state = nil // a slow reader must not keep the spare dealers' shares in memory
	slot, err := r.call.AcquireSlot(ctx, s.publisher.Outbound, 0)
	if err != nil {
		return err
	}
	defer slot.Release()
	if err := s.getLog().Barrier(ctx); err != nil {
		return machine.ConvertLogError(err)
	}
	state := s.getState()
	switch {
	case state.bundle.Version > r.Round || state.round.key == nil:
		return protocol.Errorf(protocol.Closed, "no deals of round %v are proposed", r.Round)
	case state.round.hasDroppedShares(r.MemberIndex):
		return protocol.Errorf(protocol.Closed, "the shares of member %d were dropped after it had accepted them", r.MemberIndex)
	}
	var inbox protocol.DealInbox
	err = r.call.SignalDuring(protocol.QueueSignalInterval, func() (err error) {
		inbox, err = s.collectInbox(ctx, state, r.MemberIndex)
		return err
	})
	if err != nil {
		// After the review, a member that kept trying would withhold its confirmation and its endorsement.
		code := protocol.Closed
		if state.round.phase == protocol.PhaseReview {
			code = protocol.Unavailable
		}
		return protocol.Errorf(code, "the replica cannot collect the shares of member %d: %v", r.MemberIndex, err)
	}
	return r.call.WriteMessageUntil(ctx, &inbox)
}
