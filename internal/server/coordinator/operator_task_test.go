package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

func (f *operatorFixture) signTask(sequence uint32) policy.Task {
	taskPolicy := protocoltest.NewTask(sequence).Policy
	taskPolicy.Seed, taskPolicy.ReceiptKey = policy.NewSeed(), f.authority.GetReceiptKey()
	taskPolicy.SigningUnixNano = time.Now().UnixNano()
	task, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	return *task
}

func (f *operatorFixture) queueChange(change control.TaskChange) error {
	change.InitialWeights = newTaskChange(&change.Task).InitialWeights
	return f.ChangeTask(f.t.Context(), &change)
}

// newTaskChange returns the change that publishes task, with initial weights of zero.
func newTaskChange(task *policy.Task) *control.TaskChange {
	return &control.TaskChange{Task: *task, InitialWeights: make([]float32, task.Policy.Recipe.WeightCount)}
}

func (f *operatorFixture) getBackup() *control.Backup {
	requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
	backup, err := f.GetBackup(f.t.Context())
	requireNoError(err)
	return backup
}

// publishChanges queues changes, publishes all queued ones, and returns the models.
func (f *operatorFixture) publishChanges(changes ...control.TaskChange) *control.Backup {
	for _, change := range changes {
		requireNoError(f.queueChange(change))
	}
	publication, err := f.service.getState().preparePublication()
	requireNoError(err)
	requireNoError(f.applyCommand(publication))
	return f.getBackup()
}

func (f *operatorFixture) openRound() protocol.RoundID {
	round := f.service.getState().bundle.Version
	requireNoError(f.applyCommand(&openRound{inRound{round}}))
	return round
}

// trainModels publishes a round whose first slot has the given total, and returns the models.
func (f *operatorFixture) trainModels(value int32) *control.Backup {
	f.openRound()
	finish := machine.Query(f.service.machine, func(s *State) *finishRound {
		s.round.phase, s.round.key, s.round.tally = protocol.PhaseDecrypt, new(protocol.RoundKey), new(protocol.Tally)
		next, finish := s.optimizer.Clone(), s.newFinish(control.Published, "")
		total := optimizer.Total{Values: make([]int32, next.GetRecipe().GetDimension()), Count: 1}
		total.Values[0] = value
		next.Apply(s.bundle.Step, []optimizer.Total{total}, optimizer.Mechanism{ClipNorm: 1})
		finish.Result = &roundResult{Optimizer: *next, Models: next.EncodeModels()}
		return finish
	})
	requireNoError(f.applyCommand(finish))
	return f.getBackup()
}

// newTrainedFixture returns an idle coordinator with one shard after one round of task 1, and its models.
func newTrainedFixture(t *testing.T) (*operatorFixture, *control.Backup) {
	f := newOperatorFixture(t)
	for _, group := range []string{control.CoordinatorGroup, "shard-0"} {
		requireNoError(f.applyCommand(&setMembers{group, []replica.Member{{ID: 1, PublicAddress: group + ".example:7400"}}}))
	}
	f.publishChanges(control.TaskChange{Task: f.signTask(1)})
	return f, f.trainModels(1)
}

func expectConflict(t *testing.T, err error, expected string) {
	t.Helper()
	if protocol.GetCode(err) != protocol.Conflict || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected a conflict with %q", err, expected)
	}
}

func expectModels(t *testing.T, actual, expected *control.Backup) {
	t.Helper()
	if control.HashModels(&actual.Optimizer) != control.HashModels(&expected.Optimizer) {
		t.Errorf("version %v has other models than version %v", actual.Version, expected.Version)
	}
}

func TestBackupDescendsOnlyFromTheModelsThatItWasTrainedFrom(t *testing.T) {
	f, first := newTrainedFixture(t)
	second := f.trainModels(2)
	f.publishChanges(control.TaskChange{Task: f.signTask(2)})
	continued := f.trainModels(3)
	f.publishChanges(control.TaskChange{Task: f.signTask(3), DiscardModels: true})
	retrained := f.trainModels(4)
	f.publishChanges(control.TaskChange{Task: f.signTask(4), Backup: second})
	f.trainModels(-5)
	forked := f.trainModels(-6)
	for _, test := range []struct {
		later, earlier *control.Backup
		expected       bool
	}{
		{second, first, true}, {continued, first, true}, {continued, second, true}, {forked, first, true}, {forked, second, true},
		{first, second, false}, {retrained, first, false}, {retrained, continued, false}, {forked, continued, false}, {forked, retrained, false},
	} {
		if actual := test.later.DescendsFrom(test.earlier); actual != test.expected {
			t.Errorf("version %v descends from %v: %v, expected %v", test.later.Version, test.earlier.Version, actual, test.expected)
		}
	}
}

func TestLaterTaskDoesNotInheritAQueuedDiscard(t *testing.T) {
	f, trained := newTrainedFixture(t)
	task := f.signTask(2)
	requireNoError(f.queueChange(control.TaskChange{Task: task, DiscardModels: true}))
	if changes := f.getStatus().QueuedChanges; len(changes) != 1 || !strings.Contains(changes[0], "discards the models") {
		t.Errorf("the queued changes are %q, expected the discard", changes)
	}
	expectConflict(t, f.queueChange(control.TaskChange{Task: task}), "already queued with --discard-models")
	expectModels(t, f.publishChanges(control.TaskChange{Task: f.signTask(3)}), trained)
}

func TestQueuedRestoreIsNeitherDroppedNorPassedOn(t *testing.T) {
	f, backup := newTrainedFixture(t)
	f.trainModels(2)
	task := f.signTask(2)
	requireNoError(f.queueChange(control.TaskChange{Task: task, Backup: backup}))
	expectConflict(t, f.queueChange(control.TaskChange{Task: task}), "already queued with --restore")
	expectConflict(t, f.queueChange(control.TaskChange{Task: f.signTask(3)}), "pass --restore for task 3")
	revoking, err := f.authority.SignRevocations(&task, policy.Revocations{Sequence: task.Revocations.Sequence + 1})
	requireNoError(err)
	expectModels(t, f.publishChanges(control.TaskChange{Task: *revoking}), backup)
}

func TestPublishedTaskRefusesToReplaceTheModels(t *testing.T) {
	f, backup := newTrainedFixture(t)
	restore, retrying := control.TaskChange{Task: f.signTask(2), Backup: backup}, f.WithNewRequestID()
	requireNoError(retrying.ChangeTask(t.Context(), &restore))
	f.publishChanges()
	requireNoError(retrying.ChangeTask(t.Context(), &restore))
	requireNoError(f.queueChange(control.TaskChange{Task: restore.Task}))
	expectConflict(t, f.queueChange(restore), "already runs this task")
	expectConflict(t, f.queueChange(control.TaskChange{Task: restore.Task, DiscardModels: true}), "already runs this task")
}

func TestTaskOfAnotherShapeNamesARemedyThatKeepsTheModels(t *testing.T) {
	f, trained := newTrainedFixture(t)
	task := f.signTask(2)
	task.Policy.Recipe.SlotCount++
	expectConflict(t, f.applyCommand(&queueTask{control.TaskChange{Task: task}}), "sign the previous policy file again")
	expectModels(t, f.publishChanges(control.TaskChange{Task: f.signTask(3)}), trained)
}
