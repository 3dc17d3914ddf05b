package authority

import (
	"testing"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func expectBudgetSummary(t *testing.T, task *policy.Task, lastUnknownSequence uint32, largestBudget float64) {
	t.Helper()
	if summary := task.Chain.MergeSummaries(task.Policy.BudgetEpoch); summary.LastUnknownSequence != lastUnknownSequence || summary.LargestBudget != largestBudget {
		t.Errorf("task %d has the summary %+v, expected the budget %v after task %d", task.Policy.Sequence, summary, largestBudget, lastUnknownSequence)
	}
}

func TestTaskStatesTheLargestBudgetOfItsEpoch(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	small, large := newPolicy(2, 1e-7), newPolicy(8, 1e-7)
	mustSucceed(original.StartTask(large, TaskOptions{Budget: BudgetRaise}))
	published := mustSucceed(original.StartTask(small, TaskOptions{}))
	expectBudgetSummary(t, published, 0, large.ComputeBudget())
	if repeated := mustSucceed(original.RepeatTask()); len(repeated.Chain.Ancestors) != len(published.Chain.Ancestors)+1 {
		t.Errorf("a repeated task lists %d ancestors after %d, expected no further summary", len(repeated.Chain.Ancestors), len(published.Chain.Ancestors))
	}
	mustSucceed(older.RecoverTask(published, false))
	expectBudgetSummary(t, mustSucceed(older.StartTask(small, TaskOptions{})), 0, large.ComputeBudget())
	expectBudgetSummary(t, mustSucceed(older.StartTask(small, TaskOptions{Budget: BudgetReset})), 0, small.ComputeBudget())
}

func TestLostTasksHaveUnknownBudgets(t *testing.T) {
	registry, p := newRegistry(t), newPolicy(4, 1e-7)
	for _, step := range []struct {
		options             TaskOptions
		lastUnknownSequence uint32
	}{
		{TaskOptions{AfterPolicySequence: 7}, 7},
		{TaskOptions{}, 7},
		{TaskOptions{Budget: BudgetReset}, 0},
		{TaskOptions{OverridesLostTasks: true}, 10},
		{TaskOptions{Budget: BudgetReset}, 11},
	} {
		expectBudgetSummary(t, mustSucceed(registry.StartTask(p, step.options)), step.lastUnknownSequence, p.ComputeBudget())
	}
}

func TestReleasedDirectoryKnowsOnlyItsLatestBudget(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		registry := mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority")))
		defer registry.Close()
		released, next := mustSucceed(registry.GetCurrentTask()).Policy, newPolicy(3, 1e-7)
		var lastUnknownSequence uint32
		if released.MayContinueEpoch() {
			lastUnknownSequence = released.Sequence - 1
		}
		task := mustSucceed(registry.StartTask(next, TaskOptions{Budget: BudgetRaise}))
		expectBudgetSummary(t, task, lastUnknownSequence, max(released.ComputeBudget(), next.ComputeBudget()))
	})
}

// A simulation signs without a registry, so its task inherits summaries that omit its own budget.
func TestRecoveredTaskAddsItsOwnBudget(t *testing.T) {
	registry, large := newRegistry(t), newPolicy(8, 1e-7)
	first := startTask(registry)
	large.Sequence, large.BudgetEpoch, large.ReceiptKey, large.SigningUnixNano = 2, 1, first.Policy.ReceiptKey, first.Policy.SigningUnixNano
	mustSucceed(registry.RecoverTask(mustSucceed(registry.authority.SignSuccessor(policy.Task{Policy: large, Lease: first.Lease}, first)), false))
	expectBudgetSummary(t, startTask(registry), 1, large.ComputeBudget())
}
