package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/meter/keyholder/keyholdertest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

const (
	// badDealTimeout limits how long an honest deal waits for the bad ones, and a late review for the key.
	badDealTimeout = time.Minute
	// cheatedCount is the most members that a selective dealer can cheat without being proved faulty.
	cheatedCount = lattice.Threshold - 1
	// maxCheatedSetCount disjoint sets of cheated members fit outside the quorum that fixes the deals.
	maxCheatedSetCount = (lattice.CommitteeSize - policy.Quorum) / cheatedCount
)

// badDealers corrupts key holders once the coordinator has drawn the members. A ticket commits to its
// key but not to its flooding noise, so they can still choose that. The coordinator reviews the first
// 20 deals that arrive, so honest deals wait until it has stored the bad ones.
type badDealers struct {
	roundSessions []population.Session // of all processes; nil if the scenario has no bad dealer
	released      chan struct{}        // closed by the driver
	certified     chan struct{}        // closed when a meter of this process has the round key

	mutex    sync.Mutex
	sessions []*session // this process's bad dealers
	isKnown  bool
}

func (d *badDealers) start(roundSessions []population.Session) {
	d.roundSessions, d.released, d.certified = roundSessions, make(chan struct{}), make(chan struct{})
}

// selectBadDealers marks this process's bad dealers in committee. All processes select the same meters.
func (r *round) selectBadDealers(committee []identity.MeterID) {
	dealers := &r.badDealers
	dealers.mutex.Lock()
	defer dealers.mutex.Unlock()
	if dealers.isKnown {
		return
	}
	dealers.isKnown = true
	selected := r.population.SelectBadDealers(dealers.roundSessions, committee)
	for _, s := range r.sessions {
		if rank := slices.Index(selected, s.home.ID); rank >= 0 {
			behavior := scenario.BehaviorBadDeal
			if rank < r.scenario.CountDishonest(scenario.BehaviorSelectiveDeal) {
				behavior, s.cheatedSetIndex = scenario.BehaviorSelectiveDeal, rank%maxCheatedSetCount
			}
			s.updateResult(func(result *MeterResult) { result.Dishonesty = behavior })
			dealers.sessions = append(dealers.sessions, s)
		}
	}
}

// countFinished returns the number of bad dealers whose deal is stored, or that a fault keeps from dealing.
func (d *badDealers) countFinished() (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, s := range d.sessions {
		if s.getResult().HasStoredDeal || s.hasDroppedOut.Load() || s.home.outageCount.Load() > 0 {
			count++
		}
	}
	return count
}

// editDealSecrets is the meter's EditDealSecrets.
func (s *session) editDealSecrets(parameters *lattice.Parameters, secrets *keyshare.Secrets) {
	if s.getResult().Dishonesty == scenario.BehaviorBadDeal {
		keysharetest.OversizeFlooding(parameters, secrets)
	}
}

// applyBadDealers delays or edits the request of a key holder. It returns nil if the member withholds it.
// Selective dealers cheat the last members of the committee, which review after the key is certified.
func (s *session) applyBadDealers(ctx context.Context, kind protocol.MessageKind, request *client.Request) *client.Request {
	dealers, behavior := &s.round.badDealers, s.getResult().Dishonesty
	if dealers.roundSessions == nil {
		return request
	}
	switch isSelective := behavior == scenario.BehaviorSelectiveDeal; {
	case (kind == protocol.KindShares || kind == protocol.KindDeal) && isSelective:
		end := lattice.CommitteeSize - s.cheatedSetIndex*cheatedCount
		return keyholdertest.CorruptShares(request, end-cheatedCount, end)
	case kind == protocol.KindDeal && !behavior.ChangesDeal():
		waitForSignal(ctx, dealers.released)
	case kind == protocol.KindFetchDeals:
		setCount := min(s.round.scenario.CountDishonest(scenario.BehaviorSelectiveDeal), maxCheatedSetCount)
		var envelope protocol.Envelope
		if wire.Unmarshal(request.Body[0], &envelope) == nil && envelope.MemberIndex >= lattice.CommitteeSize-setCount*cheatedCount {
			waitForSignal(ctx, dealers.certified)
		}
	case isSelective && (kind == protocol.KindEndorse || kind == protocol.KindGate || kind == protocol.KindRelease):
		return nil
	}
	return request
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-time.After(badDealTimeout):
	case <-ctx.Done():
	}
}
