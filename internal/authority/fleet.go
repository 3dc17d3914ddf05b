package authority

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol/policy"
)

// This file keeps a copy of the directory from admitting meters that it has not counted. The copy reaches any task number
// by signing, so the revocation list's number counts the fleet too: a new policy raises it to the fleet's size, and a
// credential that no policy protects yet demands the size that the fleet had at its enrollment.

// computeFleetSequence returns the least list number of a policy that has counted all enrollments. Every policy
// withstands the one stolen key of the first meters.
func (l enrollmentList) computeFleetSequence() uint32 {
	return uint32(max(len(l)-policy.MetersPerStolenKey, 0))
}

// getLast returns the latest enrollment, or the zero value.
func (l enrollmentList) getLast() Enrollment {
	if len(l) == 0 {
		return Enrollment{}
	}
	return l[len(l)-1]
}

func (l enrollmentList) countEligible() (count int) {
	for index := range l {
		if l[index].Eligible {
			count++
		}
	}
	return count
}

// precedesEnrollment reports whether a meter with firstSequence refuses every policy so far.
func (s *taskState) precedesEnrollment(firstSequence uint32) bool {
	return s.policy == nil || firstSequence > s.policy.Sequence+1
}

// selectMinRevocationSequence returns the list number that the credentials of the last enrollments demand.
func (s *taskState) selectMinRevocationSequence(enrollments enrollmentList, firstSequence uint32) uint32 {
	if fleetSequence := enrollments.computeFleetSequence(); fleetSequence > 0 && s.precedesEnrollment(firstSequence) {
		return max(s.revocations.Sequence+1, fleetSequence)
	}
	return s.revocations.Sequence
}

// needsLaterSeed reports whether the policy of signed must become a new task's for the directory's enrollments: because they demand a
// higher list number, or because it draws keys that may be later than its seed. That is false for a fleet that has outgrown the policy,
// which needs another. own is the directory's policy before the recovery, or nil.
func (s *taskState) needsLaterSeed(enrollments enrollmentList, own *policy.Policy, signed *policy.Task) bool {
	lastEarlierSequence := findLastEarlierSequence(own, signed)
	var isExcluded, isRefusing, hasLaterKeys bool
	for _, e := range enrollments {
		precedes, demandsList := s.precedesEnrollment(e.firstSequence), e.minRevocationSequence > s.revocations.Sequence
		isExcluded, isRefusing = isExcluded || !precedes && demandsList, isRefusing || precedes || demandsList
		hasLaterKeys = hasLaterKeys || s.policy.Seed == signed.Policy.Seed && lastEarlierSequence < e.firstSequence && e.firstSequence <= s.policy.Sequence
	}
	hasDoubled := len(enrollments) > 2*signed.Chain.MergeSummaries(signed.Policy.BudgetEpoch).EnrolledCount
	return (isExcluded || hasLaterKeys) && (!isRefusing || !hasDoubled) && s.checkPopulation(s.countPopulation(enrollments, s.pilotMeters), enrollments) == nil
}

// findLastEarlierSequence returns the number of own if the seed of signed is known to be no earlier than its seed, and otherwise 0.
// An ancestor with the signing time of own, in nanoseconds, is the task that started it. A task without a chain cannot show a fork.
func findLastEarlierSequence(own *policy.Policy, signed *policy.Task) uint32 {
	if own != nil && (own.Seed == signed.Policy.Seed || !signed.HasChain() || own.SigningUnixNano <= signed.Chain.OmittedUnixNano ||
		slices.ContainsFunc(signed.Chain.Ancestors, func(ancestor policy.Ancestor) bool { return ancestor.SigningUnixNano == own.SigningUnixNano })) {
		return own.Sequence
	}
	return 0
}

// recordFleet raises the list number to that of all enrollments, and states their counts in the chain.
func (s *taskState) recordFleet(enrollments enrollmentList, summary policy.ChainSummary) {
	s.revocations.Sequence = max(s.revocations.Sequence, enrollments.computeFleetSequence(), enrollments.getLast().minRevocationSequence)
	summary.BudgetEpoch, summary.LargestBudget = s.policy.BudgetEpoch, s.policy.ComputeBudget()
	summary.EnrolledCount, summary.EligibleCount = len(enrollments), enrollments.countEligible()
	s.chain.AddSummary(summary)
}

// checkPopulation returns an error unless the latest policy protects admitted, and the meters that a recovered task has
// counted beyond enrollments. Their IDs are unknown, so they may be any that the task admits.
func (s *taskState) checkPopulation(admitted policy.Population, enrollments enrollmentList) error {
	summary := s.chain.MergeSummaries(s.policy.BudgetEpoch)
	missingCount := max(summary.EnrolledCount-len(enrollments), 0)
	addedCount := missingCount
	if len(s.pilotMeters) > 0 {
		var idCount int64
		for _, meters := range s.pilotMeters {
			idCount += int64(meters.Last-meters.First) + 1
		}
		addedCount = int(min(int64(missingCount), idCount-int64(admitted.MeterCount)))
	}
	admitted.MeterCount += addedCount
	admitted.EligibleCount += min(addedCount, max(summary.EligibleCount-enrollments.countEligible(), 0))
	err := s.policy.CheckPopulation(admitted)
	if err != nil && addedCount > 0 {
		return fmt.Errorf("%w; a recovered task has counted %d meters that the directory lacks, so enroll their files again", err, missingCount)
	}
	return err
}
