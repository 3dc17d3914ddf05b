package authority

import (
	"cmp"
	"fmt"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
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
	return Summary{
		EnrolledCount: len(enrollments), RevokedCount: len(tasks.revocations.MeterIDs),
		EligibleCount: tasks.countPopulation(enrollments, nil).EligibleCount,
	}, nil
}

// GetPilotMeters returns the PilotMeters of the latest task, which are empty before the first one.
func (r *Registry) GetPilotMeters() (policy.MeterRanges, error) {
	var tasks taskState
	err := r.loadState(tasksFileName, &tasks)
	return tasks.pilotMeters, err
}

// CountPopulation counts the unrevoked meters that a task with pilotMeters admits.
func (r *Registry) CountPopulation(pilotMeters policy.MeterRanges) (policy.Population, error) {
	var tasks taskState
	var enrollments enrollmentList
	if err := cmp.Or(r.loadState(tasksFileName, &tasks), r.loadState(enrollmentsFileName, &enrollments)); err != nil {
		return policy.Population{}, err
	}
	return tasks.countPopulation(enrollments, pilotMeters), nil
}

// CountRefusingMeters counts the unrevoked meters in the scope of task that refuse it because of their enrollment.
func (r *Registry) CountRefusingMeters(task *policy.Task) (count int, err error) {
	var enrollments enrollmentList
	err = r.loadState(enrollmentsFileName, &enrollments)
	for _, e := range enrollments {
		credential := identity.Credential{MeterID: e.MeterID, FirstSequence: e.firstSequence, MinRevocationSequence: e.minRevocationSequence}
		if task.PilotMeters.Admits(e.MeterID) && !task.Revocations.Contains(e.MeterID) && task.CheckEnrollment(&credential) != nil {
			count++
		}
	}
	return count, err
}

// CheckCapacity returns an error if rounds under p are likely to stall for lack of meters. Such a
// policy is still safe.
func CheckCapacity(p *policy.Policy, population policy.Population) error {
	if population.MeterCount < p.MinRosterSize {
		return fmt.Errorf("the task admits %d meters that are enrolled and not revoked, fewer than min_roster_size %d: no round can start "+
			"until more are enrolled, and those serve on committees only once the task is signed again",
			population.MeterCount, p.MinRosterSize)
	}
	eligibleFraction := float64(population.EligibleCount) / float64(population.MeterCount)
	if eligibleFraction*float64(p.MinRosterSize) < float64(p.MinEligibleCount) {
		return fmt.Errorf("%d of %d meters are eligible, too few for min_eligible_count %d in a roster of %d: rounds "+
			"may stall without a committee, so plan again with an eligible fraction of %.2g",
			population.EligibleCount, population.MeterCount, p.MinEligibleCount, p.MinRosterSize, eligibleFraction)
	}
	return nil
}
