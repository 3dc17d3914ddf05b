package coordinator

import (
	"bytes"
	"strings"
	"testing"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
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
		isContinued bool
	}{
		"the same policy": {func(_, _ *policy.Task) {}, true},
		"another recipe":  {func(_, next *policy.Task) { next.Policy.Recipe.RoundCount++ }, false},
		"another roster":  {func(_, next *policy.Task) { next.Policy.MinRosterSize-- }, true},
		"reset budgets":   {func(_, next *policy.Task) { next.Policy.BudgetEpoch++ }, true},
		"an upgrade":      {func(current, _ *policy.Task) { current.Policy.IsVersion1 = true }, true},
		"a new receipt key": {func(_, next *policy.Task) {
			next.Keyring.ReceiptKeys = make([]identity.RetiredReceiptKey, 1)
		}, true},
	} {
		for _, step := range []uint32{2, completeStep} {
			for _, trainsFurther := range []bool{false, true} {
				state := *f.service.getState()
				state.task, state.bundle.Step = new(*state.task), step
				change := control.TaskChange{Task: *state.task, TrainsFurther: trainsFurther}
				test.editTasks(state.task, &change.Task)
				expected := step
				if !test.isContinued || trainsFurther && step == completeStep {
					expected = 0
				}
				if actual := state.findContinuedStep(&change); actual != expected {
					t.Errorf("%s with TrainsFurther %v: the continued step is %d after step %d, expected %d", name, trainsFurther, actual, step, expected)
				}
			}
		}
	}
}

// signRecipe returns a task whose recipe editRecipe has changed.
func (f *operatorFixture) signRecipe(sequence uint32, editRecipe func(*recipe.Recipe)) policy.Task {
	taskPolicy := f.signTask(sequence).Policy
	editRecipe(&taskPolicy.Recipe)
	task, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	return *task
}

func setTwoSteps(r *recipe.Recipe) { r.RoundCount, r.SharedRoundCount = 2, 1 }

// newCompleteFixture returns a coordinator whose task 2 is complete and whose allowance is unlimited. Its last round released no slot.
func newCompleteFixture(t *testing.T) (*operatorFixture, *control.Backup) {
	f, _ := newTrainedFixture(t)
	f.publishChanges(control.TaskChange{Task: f.signRecipe(2, setTwoSteps)})
	f.trainModels(2)
	return f, f.finishOpenRound(f.openRound())
}

// finishOpenRound ends round with a result that releases no slot, and returns the models.
func (f *operatorFixture) finishOpenRound(round protocol.RoundID) *control.Backup {
	requireNoError(f.applyCommand(machine.Query(f.service.machine, func(s *State) *finishRound {
		s.round.phase, s.round.key, s.round.tally = protocol.PhaseDecrypt, new(protocol.RoundKey), new(protocol.Tally)
		return &finishRound{
			Summary: control.RoundSummary{Round: round, Outcome: control.Refused},
			Result:  &roundResult{Optimizer: *s.optimizer, Models: s.bundle.Models},
		}
	})))
	return f.getBackup()
}

func (f *operatorFixture) expectBlockingReason(expected string) {
	f.t.Helper()
	if reason := f.service.getState().findBlockingReason(); !strings.Contains(reason, expected) || expected == "" && reason != "" {
		f.t.Errorf("the next round waits for %q, expected %q", reason, expected)
	}
}

func TestCompleteTrainingStaysCompleteUntilTheOperatorAsksForMore(t *testing.T) {
	t.Parallel()
	f, complete := newCompleteFixture(t)
	task := f.signRecipe(3, setTwoSteps)
	f.publishChanges(control.TaskChange{Task: task})
	f.expectBlockingReason("steps are complete")
	expectConflict(t, f.queueChange(control.TaskChange{Task: task, TrainsFurther: true}), "already runs this task")

	task = f.signRecipe(4, setTwoSteps)
	revoking, err := f.authority.SignRevocations(&task, policy.Revocations{Sequence: task.Revocations.Sequence + 1})
	requireNoError(err)
	requireNoError(f.queueChange(control.TaskChange{Task: task, TrainsFurther: true}))
	f.getBackup() // through a snapshot
	expectModels(t, f.publishChanges(control.TaskChange{Task: *revoking}), complete)
	f.expectBlockingReason("")
}

func TestTaskThatIsQueuedDuringTheLastStepLeavesTrainingComplete(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	f.publishChanges(control.TaskChange{Task: f.signRecipe(2, setTwoSteps)})
	f.trainModels(2)
	round := f.openRound()
	requireNoError(f.queueChange(control.TaskChange{Task: f.signRecipe(3, setTwoSteps)}))
	f.finishOpenRound(round)
	f.publishChanges()
	f.expectBlockingReason("steps are complete")
}

func TestAnotherRecipePausesCompleteTrainingAndARestoreCompletesItAgain(t *testing.T) {
	t.Parallel()
	f, complete := newCompleteFixture(t)
	f.publishChanges(control.TaskChange{Task: f.signTask(3)})
	f.expectBlockingReason("training is paused")
	f.publishChanges(control.TaskChange{Task: f.signRecipe(4, setTwoSteps), Backup: complete})
	f.expectBlockingReason("steps are complete")

	requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(5)}))
	requireNoError(f.AllowRounds(t.Context(), 1))
	f.publishChanges()
	f.expectBlockingReason("")
}

func TestRestoreOfAnEarlierStepPausesCompleteTraining(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	f.publishChanges(control.TaskChange{Task: f.signRecipe(2, setTwoSteps)})
	incomplete := f.trainModels(2)
	f.trainModels(3)
	f.publishChanges(control.TaskChange{Task: f.signRecipe(3, setTwoSteps), Backup: incomplete})
	f.expectBlockingReason("training is paused")
}

func TestDiscardedModelsPauseCompleteTraining(t *testing.T) {
	t.Parallel()
	f, _ := newCompleteFixture(t)
	task := f.signTask(3)
	f.publishChanges(control.TaskChange{Task: task, DiscardModels: true, InitialWeights: make([]float32, task.Policy.Recipe.WeightCount)})
	f.expectBlockingReason("training is paused")
}
