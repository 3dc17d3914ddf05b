package authority

import (
	"cmp"
	"fmt"

	"blindcohort/internal/policy"
)

// Summary counts a registry's meters.
type Summary struct {
	EnrolledCount int
	RevokedCount  int
	EligibleCount int // revoked meters excluded
}

// Summarize counts the enrolled, revoked and eligible meters.
func (r *Registry) Summarize() (Summary, error) {
	var tasks taskState
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(tasksFileName, &tasks), r.loadState(enrollmentsFileName, &enrollments)); err != nil {
		return Summary{}, err
	}
	summary := Summary{EnrolledCount: len(enrollments), RevokedCount: len(tasks.revocations.MeterIDs)}
	for index := range enrollments {
		if enrollment := &enrollments[index]; enrollment.Eligible && !tasks.revocations.Contains(enrollment.MeterID) {
			summary.EligibleCount++
		}
	}
	return summary, nil
}

// CheckCapacity returns an error if rounds under p are likely to stall for lack of meters. Such a
// policy is still safe.
func (s Summary) CheckCapacity(p *policy.Policy) error {
	activeCount := s.EnrolledCount - s.RevokedCount
	if activeCount < p.MinRosterSize {
		return fmt.Errorf("%d meters are enrolled and not revoked, fewer than min_roster_size %d: no round can start "+
			"until more are enrolled, and those serve on committees only once the task is signed again",
			activeCount, p.MinRosterSize)
	}
	eligibleFraction := float64(s.EligibleCount) / float64(activeCount)
	if eligibleFraction*float64(p.MinRosterSize) < float64(p.MinEligibleCount) {
		return fmt.Errorf("%d of %d meters are eligible, too few for min_eligible_count %d in a roster of %d: rounds "+
			"may stall without a committee, so plan again with an eligible fraction of %.2g",
			s.EligibleCount, activeCount, p.MinEligibleCount, p.MinRosterSize, eligibleFraction)
	}
	return nil
}
