package coordinator

import (
	"bytes"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

func TestTaskThatIsSignedAgainContinuesAtItsStep(t *testing.T) {
	t.Parallel()
	f, first := newTrainedFixture(t)
	second := f.trainModels(2)
	for index, test := range []struct {
		change         control.TaskChange
		expectedStep   uint32
		expectedModels *control.Backup
	}{
		{control.TaskChange{}, 3, second},
		{control.TaskChange{Backup: first}, 2, first},
		{control.TaskChange{DiscardModels: true}, 1, nil},
	} {
		test.change.Task = f.signTask(uint32(index) + 2)
		published := f.publishChanges(test.change)
		if step := f.getStatus().Step; step != test.expectedStep {
			t.Errorf("task %d starts at step %d, expected %d", index+2, step, test.expectedStep)
		}
		if test.expectedModels != nil && !bytes.Equal(wire.Marshal(&published.Optimizer), wire.Marshal(&test.expectedModels.Optimizer)) {
			t.Errorf("task %d has changed the optimizer's state", index+2)
		}
	}
}

func TestScheduleStartsAgainOnlyForFurtherTraining(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	completeStep := uint32(f.service.getState().task.Policy.Recipe.RoundCount) + 1
	for name, test := range map[string]struct {
		editTasks   func(current, next *policy.Task)
		step        uint32
		isContinued bool
	}{
		"another recipe":            {func(_, next *policy.Task) { next.Policy.Recipe.RoundCount++ }, 2, false},
		"another roster":            {func(_, next *policy.Task) { next.Policy.MinRosterSize-- }, 2, true},
		"reset budgets":             {func(_, next *policy.Task) { next.Policy.BudgetEpoch++ }, 2, true},
		"complete, with its policy": {func(_, _ *policy.Task) {}, completeStep, false},
		"complete, at an upgrade":   {func(current, _ *policy.Task) { current.Policy.IsVersion1 = true }, completeStep, true},
		"complete, at an upgrade with another roster": {func(current, next *policy.Task) {
			current.Policy.IsVersion1 = true
			next.Policy.MaxRosterSize++
		}, completeStep, false},
		"complete, at an upgrade with reset budgets": {func(current, next *policy.Task) {
			current.Policy.IsVersion1 = true
			next.Policy.BudgetEpoch++
		}, completeStep, false},
		"complete, with a new receipt key": {func(_, next *policy.Task) {
			next.Keyring.ReceiptKeys = make([]identity.RetiredReceiptKey, 1)
		}, completeStep, true},
	} {
		state := *f.service.getState()
		state.task, state.bundle.Step = new(*state.task), test.step
		change := control.TaskChange{Task: *state.task}
		test.editTasks(state.task, &change.Task)
		if step := state.findContinuedStep(&change); (step == test.step) != test.isContinued {
			t.Errorf("%s: the continued step is %d after step %d, expected isContinued = %v", name, step, test.step, test.isContinued)
		}
	}
}
