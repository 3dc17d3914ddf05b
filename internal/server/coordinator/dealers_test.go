package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

func TestSilentCommitteeWithOneMissingDealIsReplaced(t *testing.T) {
	const timeout = 2*memberSilenceTimeout + time.Second
	s, p, start := newPhaseState(protocol.PhaseDeal), new(planner), time.Now()
	s.round.dealerCount, s.round.dealings = initialDealerCount, make([]protocol.Dealing, lattice.Threshold-1)
	for age := time.Duration(0); age < timeout; age += pollInterval {
		next := p.chooseTransition(s, &observations{now: start.Add(age), hasComparedShard: true}).command
		if _, isReplacement := next.(*replaceCommittee); isReplacement && s.round.dealerCount == lattice.CommitteeSize {
			return
		} else if next != nil {
			expectVerdict(t, s, next, 0)
		}
	}
	t.Errorf("after %v, %d members were asked to deal; expected all, and then a replacement", timeout, s.round.dealerCount)
}

func TestNoFurtherDealerIsAskedWhileSharesAreQueued(t *testing.T) {
	const queueTime = time.Minute
	s, timer, start := newCheckInState(t, 0), new(dealerTimer), time.Now()
	var age time.Duration
	for age < 2*queueTime && timer.askIfStalled(s, &observations{now: start.Add(age), members: memberActivity{openRequestCount: 1, hasQueuedShares: age <= queueTime}}) == nil {
		age += time.Second
	}
	if age != queueTime+sharesTimeout {
		t.Errorf("further dealers are asked after %v, expected %v", age, queueTime+sharesTimeout)
	}
}
