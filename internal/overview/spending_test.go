package overview_test

import (
	"testing"

	"blindcohort/internal/control"
	"blindcohort/internal/overview"
	"blindcohort/internal/policy"
)

// The bound is 0 after a reset, although earlier tasks have spent the previous budget.
func TestSpendingAfterAResetDoesNotClaimAllEarlierTasks(t *testing.T) {
	report := &overview.Report{
		Status:  &control.Status{Policy: &policy.Policy{Epsilon: 4, BudgetEpoch: 2}},
		Privacy: &overview.Privacy{MaxEpochEpsilonSpent: new(0.0)},
	}
	if actual, expected := report.DescribeSpending(), "0.00 of 4, earlier tasks included back to the last reset of the budget"; actual != expected {
		t.Errorf("the text is %q, expected %q", actual, expected)
	}
}
