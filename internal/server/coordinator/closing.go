package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// This file holds the rules that close check-in and upload. The coordinator does not know how many meters
// are online, so the rules use only what the shards see. docs/architecture.md states them, and
// journal/closing-rules.md says where the constants come from.

const (
	// usualMissingFraction is the part of the meters that dropouts explain.
	usualMissingFraction = 0.035
	// negligibleFraction of the meters may be missing from each phase without delaying it. Twice this and
	// maxActiveFraction add up to the 2% of the eligible meters that may go without a receipt.
	negligibleFraction = 0.0025
	// maxQuietPeriod bounds the wait for missing meters, whose count includes unauthenticated requests.
	maxQuietPeriod = 30 * time.Second
	// deadConnectionTime is how long a meter may wait on a connection that has failed without a reset. No server sees it meanwhile.
	deadConnectionTime = 12 * time.Second
	// stragglerTimeout bounds what the straggler period adds to check-in. Meters that come online look like stragglers,
	// so steady churn would otherwise hold it open for its whole window.
	stragglerTimeout = 2 * deadConnectionTime
	// maxDeferralPeriod is the time within which every deferred meter has returned.
	maxDeferralPeriod = protocol.MaxReturnDelay + deadConnectionTime

	// Fractions of the roster.
	stalledFraction      = 0.003 // may arrive in a period that counts as a stall
	maxActiveFraction    = 0.015
	maxFinishingFraction = 0.005
	// minFinishingPeriod is the least period without progress after which uploads that seem about to end are cut off.
	minFinishingPeriod = 5 * time.Second
)

// computeQuietPeriod returns how long missingCount of totalCount meters get to appear. The more are missing
// beyond the usual dropouts, the likelier it is that they are only slow.
func computeQuietPeriod(stallTimeout time.Duration, missingCount, totalCount int) time.Duration {
	return scaleStallTimeout(stallTimeout, maxQuietPeriod, missingCount, usualMissingFraction*float64(max(totalCount, 1)))
}

// computeStragglerPeriod returns for how long arrivals must have stalled while missingCount of totalCount meters
// are missing. Only time tells a dropout from a meter that is computing, rebooting or waiting on a dead connection.
func computeStragglerPeriod(stallTimeout time.Duration, missingCount, totalCount int) time.Duration {
	return scaleStallTimeout(stallTimeout, deadConnectionTime, missingCount, negligibleFraction*float64(max(totalCount, 1)))
}

// scaleStallTimeout multiplies stallTimeout by the square of missingCount over baseCount, up to maxPeriod. It never shortens it.
func scaleStallTimeout(stallTimeout, maxPeriod time.Duration, missingCount int, baseCount float64) time.Duration {
	excess := max(float64(missingCount)/baseCount, 1)
	return max(stallTimeout, time.Duration(min(float64(stallTimeout)*excess*excess, float64(maxPeriod))))
}

// getPreviousRosterCount returns the size of the last roster, or zero. A round that ended during check-in has none.
func (s *State) getPreviousRosterCount() int {
	for index := range slices.Backward(s.history) {
		if count := s.history[index].RosterCount; count > 0 {
			return count
		}
	}
	return 0
}

// countAwaitedDeferrals returns the number of deferred meters that may delay the phase. The shards' count includes
// unauthenticated connections, so a phase that has enough meters ignores it once arrivals have stalled for maxDeferralPeriod.
func (p *planner) countAwaitedDeferrals(shards *shardTotals, isEnough bool, stalledCount float64) int {
	if isEnough && p.arrivals.hasStalled(maxDeferralPeriod, stalledCount) {
		return 0
	}
	return shards.deferredCount
}

func (p *planner) chooseCheckInEnd(state *State, seen *observations) transition {
	terms, schedule, shards := &state.task.Policy, &state.schedule, &seen.shards
	age := p.clock.PhaseAge
	p.arrivals.observe(age, shards.rosterCount)
	minAge := max(schedule.CheckInMinimum, computeQuietPeriod(schedule.StallTimeout, shards.bundleRequestCount-shards.rosterCount, shards.bundleRequestCount))
	if unseen := shards.unseenRequestCount; unseen > 0 {
		expectedCount := shards.bundleRequestCount + unseen
		minAge = max(minAge, min(computeQuietPeriod(schedule.StallTimeout, expectedCount-shards.rosterCount, expectedCount), deadConnectionTime))
	}
	if shards.hasSilentReplica { // meters that have drawn it have sent nothing yet
		minAge = max(minAge, silenceGrace)
	}
	isEnough, isOverdue := shards.rosterCount >= terms.MinRosterSize && shards.ticketCount >= lattice.CommitteeSize, age >= schedule.CheckInWindow
	onlineCount := max(shards.bundleRequestCount, state.getPreviousRosterCount())
	stragglerPeriod := limitIfOverdue(computeStragglerPeriod(schedule.StallTimeout, onlineCount-shards.rosterCount, onlineCount), isOverdue)
	// A fleet that takes a minute to arrive has longer gaps than one that takes a second.
	period := max(limitIfOverdue(schedule.StallTimeout, isOverdue), age/10)
	stalledCount := stalledFraction * float64(shards.rosterCount)
	deferredCount := p.countAwaitedDeferrals(shards, isEnough, stalledCount)
	isDisrupted := p.clock.HoldTime > 0 || shards.isFailingOver || len(shards.unavailable) > 0 || float64(deferredCount) > stalledCount
	awaitsOnlyStragglers := !isDisrupted && isEnough && age >= minAge && p.arrivals.hasStalled(period, stalledCount)
	hasTimedOut := p.arrivals.checkStragglerTimeout(awaitsOnlyStragglers, isDisrupted)
	hasStalled := hasTimedOut || !isDisrupted && p.arrivals.hasStalled(max(period, stragglerPeriod), stalledCount)
	switch {
	case len(shards.unavailable) > 0:
		return waitForShards(shards)
	case isOverdue && (isEnough || hasStalled):
	case !isEnough:
		return newWait("meters to check in (%d of at least %d, with %d of %d committee tickets)",
			shards.rosterCount, terms.MinRosterSize, shards.ticketCount, lattice.CommitteeSize)
	case age < minAge || !hasStalled:
		return newWait("check-ins to stall (%d so far)", shards.rosterCount)
	}
	shardCount := state.round.shardCount
	rangesPerShard := min(shards.rosterCount/shardCount/protocol.TargetRangeSize+1, terms.RangeLimit()/shardCount)
	return transition{command: &closeCheckIn{inRound{state.bundle.Version}, rangesPerShard * shardCount}}
}

// limitIfOverdue keeps a long stall timeout from extending a phase far beyond its window.
func limitIfOverdue(period time.Duration, isOverdue bool) time.Duration {
	if isOverdue {
		return min(period, maxQuietPeriod)
	}
	return period
}

// chooseUploadEnd never ends a phase in which receipts are flowing and the minimum is not reached: every
// meter has spent privacy budget on the round.
func (p *planner) chooseUploadEnd(state *State, seen *observations) transition {
	schedule, shards := &state.schedule, &seen.shards
	rosterSize, minCount := state.round.committee.RosterSize, state.round.session.Parameters.MinContributorCount()
	age := p.clock.PhaseAge
	p.arrivals.observe(age, shards.receiptCount+shards.startedUploadCount)
	isEnough, isOverdue := shards.receiptCount >= minCount, age >= schedule.UploadWindow

	stalledCount := stalledFraction * float64(rosterSize)
	deferredCount := min(p.countAwaitedDeferrals(shards, isEnough, stalledCount), rosterSize-shards.receiptCount)
	activeCount := shards.activeUploadCount + deferredCount
	missingCount := rosterSize - shards.receiptCount - activeCount
	stragglerPeriod := computeStragglerPeriod(schedule.StallTimeout, missingCount+activeCount, rosterSize)
	quietPeriod := limitIfOverdue(max(computeQuietPeriod(schedule.StallTimeout, missingCount, rosterSize), stragglerPeriod), isOverdue)
	period := max(quietPeriod, age/20)
	areManyFinishing := float64(shards.finishingUploadCount+deferredCount) > maxFinishingFraction*float64(rosterSize)
	if areManyFinishing {
		period = max(period, minFinishingPeriod, age/4)
	}
	hasStalled := p.arrivals.hasStalled(period, 0)
	if isEnough {
		hasStalled = p.arrivals.hasStalled(period, stalledCount) || !areManyFinishing && p.arrivals.hasStopped(quietPeriod, period, stalledCount)
	}
	hasStalled = hasStalled && p.clock.HoldTime == 0 && !shards.isFailingOver && !shards.awaitsRetransmissions
	hasFewActive := float64(activeCount) <= maxActiveFraction*float64(rosterSize)
	switch {
	case shards.receiptCount == rosterSize || state.computeRemainingUploadTime(seen) == 0:
	case len(shards.unavailable) > 0:
		return waitForShards(shards)
	case !isEnough && isOverdue && hasStalled && hasFewActive:
	case !isEnough:
		return newWait("meters to upload (%d of at least %d)", shards.receiptCount, minCount)
	case isOverdue && p.clock.TimeoutAge >= schedule.RoundTimeout/4*3:
	case !hasStalled || !hasFewActive && !isOverdue:
		return newWait("uploads to stall (%d of %d so far, and %d in progress)", shards.receiptCount, rosterSize, activeCount)
	}
	return transition{command: &closeUpload{inRound{state.bundle.Version}}}
}
