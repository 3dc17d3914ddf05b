package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

func (f *operatorFixture) recordOwnLoss(comparisons ...*control.Comparison) {
	requireNoError(f.applyCommand(&noteOwnLoss{replica.StateLoss{MemberIDs: []uint64{2, 3}, Incarnations: []uint64{22, 23}}}))
	loss, err := f.service.getState().newOwnLoss(comparisons)
	requireNoError(err)
	loss.UnixNano = time.Now().UnixNano()
	requireNoError(f.applyCommand(loss))
	requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
}

func (f *operatorFixture) expectServedVersion(expected protocol.RoundID) {
	f.t.Helper()
	if directive, _ := f.service.board.GetDirective(); directive.Announcement.Round != expected {
		f.t.Fatalf("version %v is served, expected %v", directive.Announcement.Round, expected)
	}
}

func TestLossWithoutVersionBoundNeedsANewTask(t *testing.T) {
	for name, test := range map[string]struct {
		comparisons  []*control.Comparison
		isTaskQueued bool
		lastSequence uint32
	}{
		"the shard has lost a majority":  {[]*control.Comparison{{Round: protocol.NewRoundID(1, 2), Losses: []replica.StateLoss{testLoss}}}, false, 1},
		"the shard is bootstrapped anew": {[]*control.Comparison{{}}, false, 1},
		"no shard is known":              {nil, false, 1},
		"the shard has a later task":     {[]*control.Comparison{{Round: protocol.NewRoundID(3, 1)}}, false, 3},
		"a queued task may be published": {[]*control.Comparison{{Round: protocol.NewRoundID(1, 2)}}, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f, trained := newTrainedFixture(t)
			f.openRound()
			lastTask := *f.service.getState().task
			if test.lastSequence > 1 {
				lastTask = f.signTask(test.lastSequence)
			}
			if test.isTaskQueued {
				requireNoError(f.queueChange(control.TaskChange{Task: lastTask}))
			}
			f.recordOwnLoss(test.comparisons...)
			requireNoError(f.AllowRounds(t.Context(), 1))
			requireNoError(f.applyCommand(&queueWeather{[]byte{1}}))
			f.runPlanner(&observations{now: time.Now()})
			f.expectServedVersion(0)
			if obstacle := f.service.getState().findObstacle(); !strings.HasPrefix(obstacle, "a new task") {
				t.Errorf("the obstacle is %q, expected a new task", obstacle)
			}
			expectConflict(t, f.queueChange(control.TaskChange{Task: lastTask}), "sign a later task")

			requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(test.lastSequence + 1)}))
			f.runPlanner(&observations{now: time.Now(), isVersionUnstored: true})
			f.expectServedVersion(protocol.NewRoundID(test.lastSequence+1, 1))
			expectModels(t, f.getBackup(), trained)
		})
	}
}

func TestCoordinatorStaysWithinOneVersionOfTheShard(t *testing.T) {
	f, trained := newTrainedFixture(t)
	seen := &observations{now: time.Now(), phaseAge: time.Minute, isVersionUnstored: true}
	f.runPlanner(seen)
	requireNoError(f.applyCommand(&queueWeather{[]byte{1}}))
	f.runPlanner(seen)
	if cursor := f.service.getState().getCursor(); cursor != (protocol.Cursor{Round: trained.Version}) {
		t.Fatalf("the coordinator is at %v before the shard has stored version %v", cursor, trained.Version)
	}
	f.runPlanner(&observations{now: time.Now()})
	f.expectServedVersion(trained.Version + 1)
}

// No server remembers task 2. An intact shard lacks it if it was down while the coordinator served version 2.1.
func TestTaskSignedBeforeALossIsRefused(t *testing.T) {
	for _, shardLosses := range [][]replica.StateLoss{{testLoss}, nil} {
		f, _ := newTrainedFixture(t)
		survivingCopy, change := f.service.machine.Snapshot(), control.TaskChange{Task: f.signTask(2)}
		f.trainModels(2)
		f.publishChanges(change)
		requireNoError(f.service.machine.Restore(survivingCopy))
		f.recordOwnLoss(&control.Comparison{Round: protocol.NewRoundID(1, 2), Losses: shardLosses})
		expectConflict(t, f.queueChange(change), "sign a later task than 2")
		f.publishChanges(control.TaskChange{Task: f.signTask(3)})
		f.expectServedVersion(protocol.NewRoundID(3, 1))
	}
}

// After a breach, the remaining models are newer than the backup, and must not be kept.
func TestRemedyForATaskSignedBeforeALossKeepsItsFlag(t *testing.T) {
	_, backup := newTrainedFixture(t)
	for expected, change := range map[string]control.TaskChange{
		"`blindcohort operator task --restore` and the same backup": {Backup: backup},
		"pass --discard-models again":                               {DiscardModels: true},
	} {
		for _, isQueued := range []bool{false, true} {
			f, _ := newTrainedFixture(t)
			if change.Task = f.signTask(2); isQueued {
				requireNoError(f.queueChange(change))
			}
			f.recordOwnLoss(&control.Comparison{Round: backup.Version})
			expectConflict(t, f.queueChange(change), expected)
			if obstacle := f.service.getState().findObstacle(); isQueued && !strings.Contains(obstacle, expected) {
				t.Errorf("the obstacle is %q, expected %q", obstacle, expected)
			}
		}
	}
}

// The coordinator cannot tell a first deployment from a rebuild, after which `operator task` needs one of the flags.
func TestObstacleOfAClusterWithoutATaskCoversARebuild(t *testing.T) {
	obstacle := newOperatorFixture(t).service.getState().findObstacle()
	if !strings.Contains(obstacle, "--restore") || !strings.Contains(obstacle, "--discard-models") {
		t.Errorf("the obstacle is %q, expected --restore and --discard-models", obstacle)
	}
}
