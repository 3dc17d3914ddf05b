package coordinator

import (
	"blindcohort/internal/control"
	"blindcohort/internal/policy"
)

// findContinuedStep returns the step at which the task of change continues the training schedule, or 0 if it starts its own.
// Homes have paid for the steps so far, so a schedule that started again could not finish on their budgets. Even a complete
// schedule therefore stays complete if its policy is merely signed again.
func (s *State) findContinuedStep(change *control.TaskChange) uint32 {
	next, source, step := &change.Task.Policy, s.optimizer, s.bundle.Step
	if change.Backup != nil {
		source = &change.Backup.Optimizer
		step = uint32(source.CountTrainedSteps()) + 1
	}
	if change.DiscardModels || source == nil || source.Recipe() != next.Recipe {
		return 0
	}
	if int(step) > next.Recipe.RoundCount && s.task != nil && !hasSameBudgetAndRoster(&s.task.Policy, next) {
		return 0
	}
	return step
}

func hasSameBudgetAndRoster(a, b *policy.Policy) bool {
	return a.BudgetEpoch == b.BudgetEpoch && a.Epsilon == b.Epsilon && a.Delta == b.Delta && a.MaxParticipations == b.MaxParticipations &&
		a.MinRosterSize == b.MinRosterSize && a.MaxRosterSize == b.MaxRosterSize
}
