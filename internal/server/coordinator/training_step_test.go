package coordinator

import (
	"bytes"
	"testing"

	"blindcohort/internal/control"
	"blindcohort/internal/policy"
	"blindcohort/internal/wire"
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

func TestOnlyAnotherPolicyStartsANewSchedule(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	state := *f.service.getState()
	completeStep := uint32(state.task.Policy.Recipe.RoundCount) + 1
	for name, test := range map[string]struct {
		editPolicy  func(*policy.Policy)
		step        uint32
		isContinued bool
	}{
		"another recipe":                {func(p *policy.Policy) { p.Recipe.RoundCount++ }, 2, false},
		"another roster":                {func(p *policy.Policy) { p.MinRosterSize-- }, 2, true},
		"reset budgets":                 {func(p *policy.Policy) { p.BudgetEpoch++ }, 2, true},
		"complete, with its policy":     {func(*policy.Policy) {}, completeStep, true},
		"complete, with another roster": {func(p *policy.Policy) { p.MaxRosterSize++ }, completeStep, false},
		"complete, with reset budgets":  {func(p *policy.Policy) { p.BudgetEpoch++ }, completeStep, false},
	} {
		change := control.TaskChange{Task: *state.task}
		test.editPolicy(&change.Task.Policy)
		state.bundle.Step = test.step
		if step := state.findContinuedStep(&change); (step == test.step) != test.isContinued {
			t.Errorf("%s: the continued step is %d after step %d, expected isContinued = %v", name, step, test.step, test.isContinued)
		}
	}
}
