package coordinator

import (
	"testing"

	"blindcohort/internal/protocol/control"
)

func TestTaskOfEarlierBudgetEpochIsRefused(t *testing.T) {
	f, _ := newTrainedFixture(t)
	terms := f.signTask(2).Policy
	terms.BudgetEpoch++
	reset, err := f.authority.SignPolicy(terms)
	requireNoError(err)
	f.publishChanges(control.TaskChange{Task: *reset})
	expectConflict(t, f.queueChange(control.TaskChange{Task: f.signTask(3)}), "budget epoch")
}
