package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// This file detects a long absence of many meters, of which few may lack an upload. The key holders are a sample of the eligible meters that check in first, and poll the
// coordinator throughout the uploads. Only a recent request shows that one is present, so no deferral, restart or proxy can hide its absence.
// The other meters show only at the shards; see [roundState.countUnconnectedMeters].
// journal/bugs/absence-without-socket-evidence.md has the options and the measurements.

const (
	// memberPollInterval limits the hold of a key holder's request for the next checkpoint. It is present for [protocol.SilenceTimeout] after each.
	memberPollInterval = protocol.SilenceTimeout / 2
	// longAbsenceFraction of the roster has a quiet period of 100 s if it lacks uploads. It also separates the sample of an absent quarter from that of dropouts.
	longAbsenceFraction = 0.13
	// maxAbsenceTime covers an absence of maxAbsenceLength, and the retries after it.
	maxAbsenceLength = 100 * time.Second
	maxAbsenceTime   = maxAbsenceLength + protocol.MaxRetryGap
)

// memberSample holds the counts of key holders in the uploads.
type memberSample struct {
	// uploadedCount have an upload and were active when the uploads opened, or later. absentCount of them have no recent request.
	uploadedCount, absentCount int
	missingCount               int // of those without an upload
	// unconnectedCount is the result of [roundState.countUnconnectedMeters], which replaces a lower estimate from the sample.
	unconnectedCount int
}

func (r *roundState) countMemberSample(observed *observations) (sample memberSample) {
	sample.unconnectedCount = r.countUnconnectedMeters(&observed.shards)
	for index := range r.committee.Tickets {
		meterID := r.committee.Tickets[index].Vote.Credential.MeterID
		isOwnVote := func(vote protocol.Vote) bool { return vote.Credential.MeterID == meterID }
		if slices.Contains(observed.shards.missingTicketHolderIDs, meterID) {
			sample.missingCount++
		} else if r.chain.members[index].sequence > 0 || slices.ContainsFunc(r.key.Confirmations, isOwnVote) {
			if sample.uploadedCount++; !observed.members.presentMembers.Contains(index) {
				sample.absentCount++
			}
		}
	}
	return sample
}

// countUnconnectedMeters returns how many ineligible meters with an upload may be absent, because no replica has their polls for the result. Key holders,
// deferred meters and those that run one round send none either, so that counts only after a shard's restart, or while other meters are unreachable.
func (r *roundState) countUnconnectedMeters(shards *shardTotals) int {
	pending := &shards.pending
	if pending.restartedShardCount == 0 && float64(pending.unreachableCount) <= maxIgnoredFraction*float64(r.committee.RosterSize) {
		return 0
	}
	// A verifier presents no receipt before the seal, so only the connection of its check-in shows it, and a restart has closed that.
	verifierCount := r.verifierCount * r.rangeCount * pending.restartedShardCount / max(r.shardCount, 1)
	return max(min(pending.ineligibleCount, shards.receiptCount-lattice.CommitteeSize-verifierCount-pending.finishedCount+pending.unreachableCount), 0)
}

// computeAbsenceHold returns for how long an absence of key holders holds the uploads. They can return before the charged meters have redialed,
// so that is the time for which it has stopped the uploads, up to [protocol.MaxRetryGap]. A loss of key holders alone holds nothing.
func (p *planner) computeAbsenceHold(sample memberSample, missingCount, rosterSize int) time.Duration {
	age, absentCount := p.clock.PhaseAge, (rosterSize-missingCount)*sample.absentCount/max(sample.uploadedCount, 1)
	absentCount = max(absentCount, sample.unconnectedCount)
	if absentCount == 0 || float64(missingCount+absentCount) <= longAbsenceFraction*float64(rosterSize) ||
		float64(missingCount-sample.missingCount) <= maxIgnoredFraction*float64(rosterSize) {
		p.uploads.presenceAge = age
		return 0
	}
	absenceTime := age - max(p.uploads.presenceAge, p.clock.ArrivalAge)
	return min(absenceTime+pollInterval, protocol.MaxRetryGap, maxAbsenceTime-absenceTime)
}

// computeAbsenceDeadline returns the age at which the hold of [planner.computeAbsenceHold] ends at the latest. Stolen key holders can
// repeat an absence, so it passes window only until the uploads have stalled for maxAbsenceTime. turnDeadline is 0 without turns.
func (p *planner) computeAbsenceDeadline(window, turnDeadline time.Duration, rosterSize int) time.Duration {
	if p.hasQuietPeriodPassed(maxAbsenceTime, rosterSize, true) {
		return window
	}
	return cmp.Or(turnDeadline, p.clock.PhaseAge+protocol.MaxRetryGap)
}

// describeAbsence returns a suffix for [transition.waitingFor], which is empty while uploads arrive or no absence holds them.
func (s memberSample) describeAbsence(holdTime time.Duration) string {
	if holdTime < memberPollInterval {
		return ""
	}
	if s.unconnectedCount > 0 {
		return fmt.Sprintf(", and for absent meters (%d with an upload do not poll)", s.unconnectedCount)
	}
	return fmt.Sprintf(", and for absent meters (%d of %d key holders do not poll)", s.absentCount, s.uploadedCount)
}
