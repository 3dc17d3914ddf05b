package coordinator

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

func TestChainBoundsTheBudgetsOfUnpublishedTasks(t *testing.T) {
	const recordedRho, smallRho, largeRho = 100, 50, 200 // above the budget of the fixture's policy
	for name, test := range map[string]struct {
		earlierRho  float64 // of the cluster's task 3 in epoch 1; negative for a cluster without a task
		summary     policy.ChainSummary
		expectedRho float64
	}{
		"no summary":                         {recordedRho, policy.ChainSummary{BudgetEpoch: 1}, 0},
		"whole epoch":                        {0, policy.ChainSummary{BudgetEpoch: 1, LargestBudget: smallRho}, smallRho},
		"whole epoch, without a task it ran": {recordedRho, policy.ChainSummary{BudgetEpoch: 1, LargestBudget: smallRho}, recordedRho},
		"whole epoch, new cluster":           {-1, policy.ChainSummary{BudgetEpoch: 1, LargestBudget: smallRho}, smallRho},
		"smaller than the recorded budgets":  {recordedRho, policy.ChainSummary{BudgetEpoch: 1, LastUnknownSequence: 3, LargestBudget: smallRho}, recordedRho},
		"larger than the recorded budgets":   {recordedRho, policy.ChainSummary{BudgetEpoch: 1, LastUnknownSequence: 3, LargestBudget: largeRho}, largeRho},
		"task that neither knows":            {recordedRho, policy.ChainSummary{BudgetEpoch: 1, LastUnknownSequence: 4, LargestBudget: largeRho}, 0},
		"earlier task that neither knows":    {0, policy.ChainSummary{BudgetEpoch: 1, LastUnknownSequence: 3, LargestBudget: largeRho}, 0},
		"part of the epoch, new cluster":     {-1, policy.ChainSummary{BudgetEpoch: 1, LastUnknownSequence: 3, LargestBudget: largeRho}, 0},
		"later epoch":                        {0, policy.ChainSummary{BudgetEpoch: 2, LastUnknownSequence: 3, LargestBudget: smallRho}, smallRho},
	} {
		s := newPhaseState(protocol.PhaseIdle)
		s.task, s.hasVersion5Rules, s.earlierBudgetRho = new(*s.task), true, test.earlierRho
		s.task.Policy.Sequence, s.task.Policy.BudgetEpoch = 3, 1
		next := policy.Task{Policy: s.task.Policy}
		next.Policy.Sequence, next.Policy.BudgetEpoch = 6, test.summary.BudgetEpoch
		next.Chain.AddSummary(test.summary)
		if test.earlierRho < 0 {
			s.task, s.earlierBudgetRho = nil, 0
		}
		if s.carrySpendingInto(&next); s.earlierBudgetRho != test.expectedRho {
			t.Errorf("%s: earlierBudgetRho is %v, expected %v", name, s.earlierBudgetRho, test.expectedRho)
		}
	}
}
