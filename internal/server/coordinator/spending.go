package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// This file keeps State.spending and State.earlierBudgetRho, which only the status uses.

// recordRoundSpending accounts for the open round, which ends with outcome.
func (s *State) recordRoundSpending(outcome control.Outcome) {
	if s.round.phase >= protocol.PhaseUpload && !s.isProfileCounted() || outcome == control.Unknown {
		s.spending.UploadRoundCount++
	}
}

// recordUnknownSpending accounts for forgotten rounds whose number no shard can bound.
func (s *State) recordUnknownSpending() {
	if s.task != nil {
		s.spending = control.Spending{EarlierRho: max(s.spending.EarlierRho, s.task.Policy.ComputeBudget()), UploadRoundCount: s.task.Policy.MaxParticipations, HasUnknownTasks: true}
	}
}

// carrySpendingInto accounts for the start of task.
func (s *State) carrySpendingInto(task *policy.Task) {
	next := &task.Policy
	if s.hasVersion5Rules {
		s.earlierBudgetRho = s.boundEpochBudgets(task)
	}
	switch {
	case s.task == nil || next.BudgetEpoch != s.task.Policy.BudgetEpoch:
		s.spending = control.Spending{}
	case next.Sequence != s.task.Policy.Sequence:
		s.spending.EarlierRho, s.spending.UploadRoundCount = s.spending.BoundRho(&s.task.Policy), 0
	}
	// A cluster without a task cannot tell whether it has been rebuilt.
	if s.task == nil && next.MayContinueEpoch() || s.mayHaveForgottenTaskIn(next.BudgetEpoch) {
		s.spending.EarlierRho, s.spending.HasUnknownTasks = max(s.spending.EarlierRho, next.ComputeBudget()), true
	}
}

// boundEpochBudgets returns State.earlierBudgetRho for task. Its chain states the budgets of the latest tasks, including those
// that never reached the cluster, and the cluster's own record must cover the others.
func (s *State) boundEpochBudgets(task *policy.Task) float64 {
	summary, recordedRho := task.Chain.MergeSummaries(task.Policy.BudgetEpoch), s.boundBudgetsBefore(&task.Policy)
	if summary.LargestBudget == 0 {
		return recordedRho
	}
	isKnown := recordedRho > 0 || summary.LastUnknownSequence == 0
	if s.task != nil {
		current, isCovered := &s.task.Policy, true
		if current.BudgetEpoch == task.Policy.BudgetEpoch {
			recordedRho, isCovered = max(s.earlierBudgetRho, current.ComputeBudget()), control.FindLargestBudget(current, s.earlierBudgetRho) > 0
		}
		isKnown = isKnown || isCovered && current.Sequence >= summary.LastUnknownSequence
	}
	if !isKnown {
		return 0
	}
	return max(recordedRho, summary.LargestBudget)
}

// boundBudgetsBefore bounds the budgets before the policy next by the cluster's own record, or returns 0. A task that the
// cluster has forgotten leaves a gap in the sequence numbers, so the result holds after any rollback.
func (s *State) boundBudgetsBefore(next *policy.Policy) float64 {
	if s.task == nil {
		return 0
	}
	current := &s.task.Policy
	switch addedTaskCount := next.Sequence - current.Sequence; addedTaskCount {
	case 0:
		return s.earlierBudgetRho
	case next.BudgetEpoch - current.BudgetEpoch: // each of those tasks has started an epoch
		return next.ComputeBudget()
	case 1:
		return control.FindLargestBudget(current, s.earlierBudgetRho)
	}
	return 0
}

// mayHaveForgottenTaskIn reports whether a recorded loss shows a task that may share budgetEpoch and is not in State.spending.
func (s *State) mayHaveForgottenTaskIn(budgetEpoch uint32) bool {
	return !s.mayPublishTask(s.task) && budgetEpoch < s.minTaskSequence
}

// countReservedUploads returns the uploads that a home which has taken part in every measurement keeps for later ones.
func (s *State) countReservedUploads() int {
	if s.task == nil {
		return 0
	}
	count := s.task.Policy.ProfileYears
	for index := range s.measurement.records {
		if record := &s.measurement.records[index]; record.BudgetEpoch == s.task.Policy.BudgetEpoch && len(record.Rounds) > 0 {
			count--
		}
	}
	return max(count, 0)
}

// mayHaveSpentBudgets reports whether a home may lack the budget for the open round.
func (s *State) mayHaveSpentBudgets() bool {
	reservedCount := s.countReservedUploads()
	if s.bundle.IsMeasurement() {
		reservedCount = 0
	}
	return s.spending.CountRemainingUploads(&s.task.Policy, reservedCount) == 0
}
