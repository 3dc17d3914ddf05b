package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/control"
)

func TestBudgetResetPermitsNoSecondMeasurementWithin330Days(t *testing.T) {
	t.Parallel()
	f, start := newMeasurableFixture(t), time.Now()
	requireNoError(f.startMeasurementAt(start, 1))
	f.runMeasurementRound()
	taskPolicy := f.signProfileTask(3).Policy
	taskPolicy.BudgetEpoch++
	task, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	f.publishChanges(control.TaskChange{Task: *task})
	expectConflict(t, f.startMeasurementAt(start.Add(time.Hour), 2), "the budgets have been reset; its homes can upload again from")
	requireNoError(f.startMeasurementAt(start.Add(measurement.MinInterval).AddDate(0, 0, 1), 1))
}
