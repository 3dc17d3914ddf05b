package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/identity"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

// badDealTimeout limits how long an honest deal waits for the bad ones.
const badDealTimeout = time.Minute

// badDealers corrupts key holders once the coordinator has drawn the committee. A ticket commits to its
// key but not to its flooding noise, so they can still choose that. The coordinator reviews the first
// 20 deals that arrive, so honest deals wait until it has stored the bad ones.
type badDealers struct {
	roundSessions []population.Session // of all processes; nil if the scenario has no bad dealer
	released      chan struct{}        // closed by the driver

	mutex    sync.Mutex
	sessions []*session // this process's bad dealers
	isKnown  bool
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
		if slices.Contains(selected, s.home.ID) {
			s.updateResult(func(result *MeterResult) { result.Dishonesty = scenario.BehaviorBadDeal })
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

func (s *session) isBadDealer() bool { return s.getResult().Dishonesty == scenario.BehaviorBadDeal }

// editDealSecrets is the meter's EditDealSecrets.
func (s *session) editDealSecrets(parameters *lattice.Parameters, secrets *keyshare.Secrets) {
	if s.isBadDealer() {
		keysharetest.OversizeFlooding(parameters, secrets)
	}
}

// waitForBadDeals delays the deal of an honest key holder.
func (s *session) waitForBadDeals(ctx context.Context) {
	if dealers := &s.round.badDealers; dealers.roundSessions != nil && !s.isBadDealer() {
		select {
		case <-dealers.released:
		case <-time.After(badDealTimeout):
		case <-ctx.Done():
		}
	}
}
