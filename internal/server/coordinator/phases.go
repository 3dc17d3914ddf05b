package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
)

// dealerTimeout is how long no deal may arrive before more members are asked. It doubles each time.
// While deals do arrive, asking more members would only compete with them.
const dealerTimeout = 1500 * time.Millisecond

// decide returns the next transition or, if there is none yet, what the round is waiting for.
func (d *driver) decide(ctx context.Context, state *State) (next command, waitingFor string) {
	if len(state.losses.own) > 0 {
		return nil, fmt.Sprintf("the coordinator to recover from lost state: %v", d.recordOwnLoss(ctx))
	}
	if state.round.phase == protocol.PhaseIdle {
		return d.decidePhase(ctx, state)
	}
	if state.task.Policy.IsObsolete() {
		return state.abandonObsoleteRound(), ""
	}
	if finish := state.abandonIfExpired(time.Now(), d.roundAge); finish != nil {
		return finish, ""
	}
	next, waitingFor = d.decidePhase(ctx, state)
	if next == nil && d.roundAge > state.schedule.RoundTimeout {
		next = state.newFinish(control.Abandoned, fmt.Sprintf("it timed out after %v, waiting for %s%s",
			state.schedule.RoundTimeout, waitingFor, state.round.describeDisputes()))
	}
	if next == nil && state.round.openingUnixNano == 0 {
		next = &recordOpeningTime{inRound{state.bundle.Version}, time.Now().Add(-d.roundAge).UnixNano()}
	}
	return next, waitingFor
}

func (d *driver) decidePhase(ctx context.Context, state *State) (next command, waitingFor string) {
	switch counts := state.round.countResponses(); state.round.phase {
	case protocol.PhaseIdle:
		next, waitingFor = d.decideIdle(state)
		// A loss that precedes a round must not refuse it.
		if _, isOpening := next.(*openRound); isOpening {
			if err := d.verifyShards(ctx, state); err != nil {
				return nil, fmt.Sprintf("a check of %v", err)
			}
		}
	case protocol.PhaseCheckIn:
		next, waitingFor = d.decideCheckIn(state)
	case protocol.PhaseRoster:
		next, waitingFor = d.collectRosters(ctx, state)
	case protocol.PhaseDeal:
		next, waitingFor = d.decideDeal(state)
	case protocol.PhaseReview:
		waitingFor = fmt.Sprintf("key holders to accept the deals (%d of %d)", counts.ReviewCount, policy.Quorum)
	case protocol.PhaseCertify:
		waitingFor = fmt.Sprintf("key holders to sign the certificate (%d of %d)", counts.SignatureCount, policy.Quorum)
	case protocol.PhaseUpload:
		next, waitingFor = d.decideUpload(state)
	case protocol.PhaseSeal:
		next, waitingFor = d.collectSums(ctx, state)
	case protocol.PhaseAttest:
		waitingFor = fmt.Sprintf("verifiers to attest to the ranges (%d of %d)", counts.AttestedRangeCount, counts.RangeCount)
		if counts.AttestedRangeCount == counts.RangeCount {
			next = state.prepareTally()
		}
	case protocol.PhaseEndorse:
		waitingFor = fmt.Sprintf("key holders to endorse the manifest (%d of %d)", counts.EndorsementCount, policy.Quorum)
	case protocol.PhaseDecrypt:
		waitingFor = fmt.Sprintf("key holders to decrypt (%d gate shares and %d releases; %d of each must agree)",
			counts.GateCount, counts.ReleaseCount, lattice.AgreementQuorum)
		if counts.ReleaseCount >= lattice.AgreementQuorum && counts.ReleaseCount > d.releaseCount {
			// A shard that has forgotten the seal may have issued receipts that the sum lacks.
			if err := d.verifyShards(ctx, state); err != nil {
				waitingFor = fmt.Sprintf("a check of %v", err)
			} else if next = state.prepareResult(); next == nil {
				d.releaseCount = counts.ReleaseCount
			}
		}
	}
	return next, waitingFor
}

func describeOutage(shards shardTotals) string {
	return "a leader and a majority of replicas in " + strings.Join(shards.unavailable, ", ")
}

func (d *driver) decideIdle(state *State) (command, string) {
	if state.pending.task != nil || state.pending.hasWeather && state.task != nil {
		publication, err := state.preparePublication()
		if err != nil {
			return nil, fmt.Sprintf("a usable task: %v", err)
		}
		return publication, ""
	}
	if obstacle := state.findObstacle(); obstacle != "" {
		return nil, obstacle
	}
	if obstacle := cmp.Or(state.findLeaseObstacle(time.Now()), state.findLifetimeObstacle()); obstacle != "" {
		return nil, obstacle
	}
	if shards := d.monitor.addShards(len(state.shards), state.bundle.Version); len(shards.unavailable) > 0 {
		return nil, describeOutage(shards)
	}
	if remaining := state.schedule.RoundInterval - d.phaseAge; remaining > 0 {
		return nil, fmt.Sprintf("the next round, in %v", remaining.Round(time.Second))
	}
	return &openRound{inRound{state.bundle.Version}}, ""
}

// observeShards feeds the arrival tracker and returns the shards' figures.
func (d *driver) observeShards(state *State, selectCount func(shardTotals) int) shardTotals {
	shards := d.monitor.addShards(state.round.shardCount, state.bundle.Version)
	d.arrivals.observe(time.Now(), selectCount(shards), len(shards.unavailable) == 0, shards.silentCount)
	return shards
}

func (d *driver) decideCheckIn(state *State) (command, string) {
	shards := d.observeShards(state, func(totals shardTotals) int { return totals.rosterCount })
	terms, schedule, shardCount := &state.task.Policy, &state.schedule, state.round.shardCount
	switch isEnough := shards.rosterCount >= terms.MinRosterSize && shards.ticketCount >= lattice.CommitteeSize; {
	case len(shards.unavailable) > 0:
		return nil, describeOutage(shards)
	case d.arrivals.openTime >= schedule.CheckInWindow:
	case !isEnough:
		return nil, fmt.Sprintf("meters to check in (%d of at least %d, with %d of %d committee tickets)",
			shards.rosterCount, terms.MinRosterSize, shards.ticketCount, lattice.CommitteeSize)
	case d.arrivals.openTime < schedule.CheckInMinimum || !d.arrivals.hasCheckInStalled(schedule.StallTimeout):
		return nil, fmt.Sprintf("check-ins to stall (%d so far)", shards.rosterCount)
	}
	rangesPerShard := min(shards.rosterCount/shardCount/protocol.TargetRangeSize+1, terms.RangeLimit()/shardCount)
	return &closeCheckIn{inRound{state.bundle.Version}, rangesPerShard * shardCount}, ""
}

func (d *driver) decideDeal(state *State) (command, string) {
	r, id := &state.round, inRound{state.bundle.Version}
	if missingCount := lattice.Threshold - len(r.dealings); missingCount > 0 {
		d.arrivals.observe(time.Now(), len(r.dealings), true, 0)
		if r.dealerCount < lattice.CommitteeSize && d.arrivals.hasStalled(dealerTimeout<<d.askCount, 0) {
			d.askCount++
			d.arrivals = arrivalTracker{}
			return &askDealers{id, min(r.dealerCount+missingCount+spareDealerCount, lattice.CommitteeSize)}, ""
		}
		return nil, fmt.Sprintf("key holders to deal (%d of %d; %d were asked)", len(r.dealings), lattice.Threshold, r.dealerCount)
	}
	deals := r.listDeals()
	key, err := r.session.NewRoundKey(deals)
	if err != nil {
		return state.newFinish(control.Abandoned, fmt.Sprintf("its deals give no key: %v", err)), ""
	}
	proposal := &proposeKey{inRound: id, Key: *key}
	for _, deal := range deals {
		proposal.Dealers = append(proposal.Dealers, deal.DealerIndex)
	}
	return proposal, ""
}

func (d *driver) decideUpload(state *State) (command, string) {
	shards := d.observeShards(state, func(totals shardTotals) int { return totals.receiptCount })
	rosterSize, minCount := state.round.committee.RosterSize, state.round.session.Parameters.MinContributorCount()
	toFraction := func(count int) float64 { return float64(count) / float64(rosterSize) }
	switch {
	case shards.receiptCount == rosterSize:
	case len(shards.unavailable) > 0:
		return nil, describeOutage(shards)
	case d.arrivals.openTime >= state.schedule.UploadWindow:
	case shards.receiptCount < minCount:
		return nil, fmt.Sprintf("meters to upload (%d of at least %d)", shards.receiptCount, minCount)
	case !d.arrivals.hasUploadStalled(state.schedule.StallTimeout, 1-toFraction(shards.receiptCount), toFraction(shards.activeUploadCount)):
		return nil, fmt.Sprintf("uploads to stall (%d of %d so far)", shards.receiptCount, rosterSize)
	}
	return &closeUpload{inRound{state.bundle.Version}}, ""
}
