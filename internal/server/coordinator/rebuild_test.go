package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
)

func (f *operatorFixture) addFirstShard() {
	for _, group := range []string{control.CoordinatorGroup, "shard-0"} {
		requireNoError(f.applyCommand(&setMembers{group, []replica.Member{{ID: 1, PublicAddress: group + ".example:7400"}}}))
	}
}

func TestFirstTaskWaitsForACheckOfTheShards(t *testing.T) {
	f, observed := newOperatorFixture(t), &observations{now: time.Now()}
	requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(1)}))
	if next := chooseOpening(f.service.getState(), observed); next.command != nil {
		t.Errorf("the planner proposes %T without a shard", next.command)
	}
	f.addFirstShard()
	if next := chooseOpening(f.service.getState(), observed); next.command == nil || !next.needsShardCheck {
		t.Errorf("the command is %T and needsShardCheck is %v, expected a publication after a check", next.command, next.needsShardCheck)
	}
}

func TestRebuiltCoordinatorRefusesTheTaskOfItsShard(t *testing.T) {
	for sequence, expectedSequence := range map[uint32]uint32{1: 0, 2: 2} {
		f := newOperatorFixture(t)
		f.addFirstShard()
		requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(sequence), DiscardModels: true}))
		loss := f.service.getState().prepareOwnLoss(&control.Comparison{Round: protocol.NewRoundID(1, 1)})
		requireNoError(f.applyCommand(loss))
		f.runPlanner(&observations{now: time.Now()})
		f.expectServedTask(expectedSequence)
	}
}

func TestRestoredBackupMayHaveSpentItsBudgetEpoch(t *testing.T) {
	for epoch, isSpent := range map[uint32]bool{1: true, 2: false} {
		s := newPhaseState(protocol.PhaseIdle)
		next := s.task.Policy
		next.Sequence, next.BudgetEpoch = 2, epoch
		s.task, s.pending.task = nil, &control.TaskChange{Backup: &control.Backup{Version: protocol.NewRoundID(1, 2)}}
		if s.carrySpendingInto(&policy.Task{Policy: next}); (s.spending.EarlierRho == next.ComputeBudget()) != isSpent {
			t.Errorf("the spending is %+v in budget epoch %d", s.spending, epoch)
		}
	}
}

func TestFirstTaskOfRebuiltClusterMayFollowUnknownTasks(t *testing.T) {
	for _, test := range []struct {
		sequence, epoch uint32
		isUnknown       bool
	}{{1, 0, false}, {1, 1, false}, {2, 1, true}, {2, 2, false}, {3, 2, true}} {
		s := newPhaseState(protocol.PhaseIdle)
		next := *s.task
		next.Policy.Sequence, next.Policy.BudgetEpoch, s.task = test.sequence, test.epoch, nil
		var expected control.Spending
		if test.isUnknown {
			expected = control.Spending{EarlierRho: next.Policy.ComputeBudget(), HasUnknownTasks: true}
		}
		for range 2 {
			if s.carrySpendingInto(&next); s.spending != expected {
				t.Errorf("%+v: the spending is %+v in task %d, expected %+v", test, s.spending, next.Policy.Sequence, expected)
			}
			s.task = new(next)
			next.Policy.Sequence++
		}
		next.Policy.BudgetEpoch++
		if s.carrySpendingInto(&next); s.spending != (control.Spending{}) {
			t.Errorf("%+v: the spending is %+v in the next budget epoch, expected none", test, s.spending)
		}
	}
}

func TestLostModelsAreDiscardedOnlyOnRequest(t *testing.T) {
	_, backup := newTrainedFixture(t)
	for _, change := range []control.TaskChange{{Backup: backup}, {DiscardModels: true}} {
		f := newOperatorFixture(t)
		f.addFirstShard()
		change.Task = f.signTask(2)
		requireNoError(f.queueChange(control.TaskChange{Task: change.Task}))
		loss := f.service.getState().prepareOwnLoss(&control.Comparison{Round: backup.Version})
		requireNoError(f.applyCommand(loss))
		f.runPlanner(&observations{now: time.Now()})
		f.expectServedTask(0)
		expectConflict(t, f.queueChange(control.TaskChange{Task: change.Task}), "has lost its models")
		f.publishChanges(change)
		f.expectServedTask(2)
	}
}
