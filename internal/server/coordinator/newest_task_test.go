package coordinator

import (
	"testing"

	"blindcohort/internal/protocol/control"
)

func TestTaskOfEarlierBudgetEpochIsRefused(t *testing.T) {
	f, _ := newTrainedFixture(t)
	taskPolicy := f.signTask(2).Policy
	taskPolicy.BudgetEpoch++
	reset, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	f.publishChanges(control.TaskChange{Task: *reset})
	expectConflict(t, f.queueChange(control.TaskChange{Task: f.signTask(3)}), "budget epoch")
}
