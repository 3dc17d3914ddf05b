package coordinator

import (
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// findContinuedStep returns the step at which the task of change continues the training schedule, or 0 if it starts its own.
// Homes have paid for the steps so far, so a schedule that started again could not finish on their budgets.
func (s *State) findContinuedStep(change *control.TaskChange) uint32 {
	next, source, step := &change.Task.Policy, s.optimizer, s.bundle.Step
	if change.Backup != nil {
		source = &change.Backup.Optimizer
		step = uint32(source.CountTrainedSteps()) + 1
	}
	if change.DiscardModels || source == nil || source.GetRecipe() != next.Recipe {
		return 0
	}
	if int(step) > next.Recipe.RoundCount && s.task != nil && !isMaintenanceChange(s.task, change) {
		return 0
	}
	return step
}

// isMaintenanceChange reports whether change only repeats the policy of current for an upgrade, a restore or a new receipt key.
// Any other task that follows a complete schedule is meant to train further.
func isMaintenanceChange(current *policy.Task, change *control.TaskChange) bool {
	hasNewReceiptKey := len(change.Task.Keyring.ReceiptKeys) > len(current.Keyring.ReceiptKeys)
	return (current.Policy.IsObsolete() || change.Backup != nil || hasNewReceiptKey) && hasSameBudgetAndRoster(&current.Policy, &change.Task.Policy)
}

func hasSameBudgetAndRoster(a, b *policy.Policy) bool {
	return a.BudgetEpoch == b.BudgetEpoch && a.Epsilon == b.Epsilon && a.Delta == b.Delta && a.MaxParticipations == b.MaxParticipations &&
		a.MinRosterSize == b.MinRosterSize && a.MaxRosterSize == b.MaxRosterSize
}
