package coordinator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// This file holds the planner's choice of the members, and of how many of them deal.

const (
	// sharesTimeout is how long no dealer may start or finish before more members are asked. It doubles each
	// time. While shares do arrive, asking more members would only compete with them.
	sharesTimeout = 3 * time.Second
	// dealTimeout replaces it while enough shares are stored, and no member is sending the small deal that they lack.
	dealTimeout = time.Second
	// dealersPerMissingDeal further members are asked. On slow links the fastest of them then set the time.
	dealersPerMissingDeal = 3
)

// prepareDealers draws the members and asks for their shares, unless next ends the check-in.
func (p *planner) prepareDealers(state *State, observed *observations, next transition) transition {
	switch next.command = cmp.Or(next.command, state.prepareTrainingEnd(observed)); {
	case next.command != nil:
	case state.round.memberList != nil:
		next.command = p.dealers.askIfStalled(state, observed)
	case observed.shards.ticketCount < lattice.CommitteeSize || len(observed.shards.unavailable) > 0:
	case observed.tickets == nil:
		next.fetch = fetchTickets
	default:
		var tickets []protocol.Ticket
		for _, shardTickets := range observed.tickets {
			tickets = append(tickets, *shardTickets...)
		}
		next.command = state.drawMembers(tickets, p.random)
	}
	return next
}

// drawMembers returns the command that fixes the members, or nil if there are too few tickets. Privacy holds
// for any choice. A random one keeps the dealers from sharing a shard or a region.
func (s *State) drawMembers(tickets []protocol.Ticket, random *rand.Rand) command {
	if len(tickets) < lattice.CommitteeSize {
		return nil
	}
	tickets = slices.Clone(tickets)
	random.Shuffle(len(tickets), func(i, j int) { tickets[i], tickets[j] = tickets[j], tickets[i] })
	return &fixMembers{inRound{s.bundle.Version}, protocol.Members{BundleDigest: s.bundle.ComputeDigest(), Tickets: tickets[:lattice.CommitteeSize]}}
}

// dealerTimer measures for how long no dealer has started or finished, within one phase.
type dealerTimer struct {
	arrivalCount int
	maxOpenCount int // of requests, up to the number of dealers
	startTime    time.Time
	askCount     int
	askTime      time.Time // of the last request for further dealers
	members      memberTracker
}

// askIfStalled returns the command that asks more members to deal, or nil.
func (t *dealerTimer) askIfStalled(state *State, observed *observations) command {
	r := &state.round
	setCount, openCount := r.countShareSets(), min(observed.members.openRequestCount, r.dealerCount)
	if arrivalCount := setCount + len(r.dealings); t.startTime.IsZero() || arrivalCount != t.arrivalCount || openCount > t.maxOpenCount {
		t.arrivalCount, t.maxOpenCount, t.startTime = arrivalCount, max(t.maxOpenCount, openCount), observed.now
	}
	if observed.members.hasQueuedShares { // the servers are the bottleneck, and further dealers would only compete
		t.startTime = observed.now
	}
	missingCount, timeout := lattice.Threshold-setCount, sharesTimeout
	if r.phase == protocol.PhaseDeal {
		if missingCount = lattice.Threshold - len(r.dealings); setCount >= lattice.Threshold && openCount == 0 {
			timeout = dealTimeout
		}
	}
	silence := t.members.measureSilence(observed.now, observed.members, uint64(t.arrivalCount))
	timelyCount, slowCount := classifyTransfers(observed.members.shareTransfers)
	switch {
	case missingCount <= 0 || !r.canAskDealers():
		return nil
	case silence >= memberSilenceTimeout: // the committee can be replaced only after all members were asked
		return &askDealers{inRound{state.bundle.Version}, lattice.CommitteeSize}
	case timelyCount >= missingCount:
		return nil
	case observed.now.Sub(t.startTime) >= timeout<<t.askCount:
		missingCount -= timelyCount
		t.askCount++
	case observed.members.hasQueuedShares || observed.now.Sub(t.askTime) < dealerStartTime:
		return nil
	default:
		if missingCount = min(slowCount, lattice.Threshold-setCount-timelyCount); missingCount <= 0 {
			return nil
		}
	}
	t.startTime, t.askTime = observed.now, observed.now
	return &askDealers{inRound{state.bundle.Version}, min(r.dealerCount+dealersPerMissingDeal*missingCount+spareDealerCount, lattice.CommitteeSize)}
}

func (r *roundState) canAskDealers() bool {
	return r.dealerCount < lattice.CommitteeSize || r.isDealingPaused
}
