package coordinator

import (
	"context"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server/congestion"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// This file relays the dealers' shares.

const (
	// maxDealProposalCount bounds the shares that one replica has in the log's queue, ahead of small commands.
	maxDealProposalCount = 2
	dealRetryInterval    = 500 * time.Millisecond
)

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
	check := func(state *State) (bool, error) { return state.checkShares(r.Round, r.MemberIndex) }
	return s.storeTransfer(ctx, r, &addShares{r.fromMember}, check, func(ctx context.Context, prefix []byte) ([]byte, error) {
		var shares protocol.Sealed
		entry, err := r.readBody(ctx, prefix, r.membership.GetSharesSize(), emptyMessage, &shares)
		if err != nil {
			return nil, err
		}
		return entry, shares.CheckSizes(r.membership.GetDealShareSize)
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
		if _, err := r.readDealing(ctx, nil, r.committeeContext.GetComplaintSize(), &dealing); err != nil {
			return err
		}
		return s.proposeChange(ctx, &addDeal{r.fromMember, dealing.Deal})
	}
	check := func(state *State) (bool, error) {
		_, isPresent, err := state.checkDealing(r.Round, r.MemberIndex)
		if err == nil && hasEarlyShares(&state.round.members[r.MemberIndex]) {
			err = protocol.Errorf(protocol.Closed, "the shares of member %d are stored; expected only its deal", r.MemberIndex)
		}
		return isPresent, err
	}
	return s.storeTransfer(ctx, r, &addDealing{r.fromMember}, check, func(ctx context.Context, prefix []byte) ([]byte, error) {
		entry, err := r.readDealing(ctx, prefix, r.committeeContext.GetDealingSize(), &dealing)
		if err != nil {
			return nil, err
		}
		return entry, dealing.Shares.CheckSizes(r.committeeContext.GetDealShareSize)
	})
}

// readDealing decodes a body of at most maxSize bytes, verifies its deal, and returns prefix followed by its encoding.
func (r *memberRequest) readDealing(ctx context.Context, prefix []byte, maxSize int, dealing *protocol.Dealing) ([]byte, error) {
	entry, err := r.readBody(ctx, prefix, maxSize, &dealing.Deal, &dealing.Shares)
	if err != nil {
		return nil, err
	}
	if dealing.Deal.DealerIndex != r.MemberIndex {
		return nil, protocol.Errorf(protocol.Unauthorized, "member %d sent the deal of member %d", r.MemberIndex, dealing.Deal.DealerIndex)
	}
	return entry, r.committeeContext.VerifyDeal(&dealing.Deal)
}

// storeTransfer reads a body with a dealer's shares, and proposes it as the payload of command. check reports
// whether a state has it, or why it is not needed. read appends the body to prefix, which gives the log entry without a copy.
func (s *Service) storeTransfer(ctx context.Context, r *memberRequest, command command,
	check func(*State) (isPresent bool, err error), read func(ctx context.Context, prefix []byte) ([]byte, error),
) error {
	if isPresent, err := check(r.state); isPresent || err != nil {
		return err
	}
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
	entry, err := read(readContext, s.machine.Encode(command))
	if slot.Release(); err != nil {
		return err
	}
	s.queuedSharesCount.Add(1)
	defer s.queuedSharesCount.Add(-1)
	// The log holds fewer pending deals than arrive at once. A refusal would make the dealer send its megabytes again.
	return r.call.SignalDuring(protocol.QueueSignalInterval, func() error {
		if err := s.dealProposals.Acquire(ctx, 1); err != nil {
			return protocol.Errorf(protocol.Unavailable, "the shares of member %d were not proposed: %v", r.MemberIndex, err)
		}
		defer s.dealProposals.Release(1)
		for {
			if isPresent, err := check(s.getState()); isPresent || err != nil {
				return err
			}
			err := machine.ConvertLogError(s.getLog().Propose(ctx, entry))
			if protocol.GetCode(err) != protocol.Overloaded || ctxtime.Sleep(ctx, dealRetryInterval) != nil {
				return err
			}
		}
	})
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
	for _, dealing := range state.round.dealings {
		inbox = append(inbox, protocol.Dealing{Deal: dealing.Deal, Shares: protocol.Sealed{dealing.Shares[r.MemberIndex]}})
	}
	return r.call.WriteMessageUntil(ctx, &inbox)
}
