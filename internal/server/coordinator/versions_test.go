package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// observeNextSecond returns seen at a time that is after the second of the state's version.
func (s *State) observeNextSecond(observed observations) *observations {
	if queued := s.pending.task; queued != nil && observed.now.Unix() <= queued.Task.Policy.GetStartTime().Unix() {
		observed.now = observed.now.Add(time.Second)
	}
	if s.task != nil {
		if next := s.task.Policy.GetRoundTime(s.bundle.Version.GetNumber()).Add(time.Second); next.After(observed.now) {
			observed.now = next
		}
	}
	return &observed
}

// prepareOwnLoss returns the record of a loss that the leader finds a minute from now.
func (s *State) prepareOwnLoss(comparisons ...*control.Comparison) lossCommand {
	loss, err := s.newOwnLoss(comparisons, observations{now: time.Now().Add(time.Minute)})
	requireNoError(err)
	return loss
}

func (f *operatorFixture) recordOwnLoss(comparisons ...*control.Comparison) {
	requireNoError(f.applyCommand(&noteOwnLoss{replica.StateLoss{MemberIDs: []uint64{2, 3}, Incarnations: []uint64{22, 23}}}))
	requireNoError(f.applyCommand(f.service.getState().prepareOwnLoss(comparisons...)))
	requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
}

// expectServedTask expects no bundle if sequence is 0.
func (f *operatorFixture) expectServedTask(sequence uint32) {
	f.t.Helper()
	if directive, _ := f.service.publisher.GetDirective(); directive.Announcement.Round.GetSequence() != sequence {
		f.t.Fatalf("version %v is served, expected one of task %d", directive.Announcement.Round, sequence)
	}
}

func TestLossOfBothGroupsNeedsNoNewTask(t *testing.T) {
	for name, comparisons := range map[string][]*control.Comparison{
		"the shard has lost a majority":  {{Round: protocol.NewRoundID(1, 2), Losses: []replica.StateLoss{testLoss}}},
		"the shard is bootstrapped anew": {{}},
	} {
		t.Run(name, func(t *testing.T) {
			f, trained := newTrainedFixture(t)
			f.openRound()
			f.recordOwnLoss(comparisons...)
			f.expectServedTask(1)
			state := f.service.getState()
			if versionTime := state.task.Policy.GetRoundTime(state.bundle.Version.GetNumber()); !versionTime.After(time.Now()) {
				t.Errorf("version %v has the time %v, at which a forgotten one may have been published", state.bundle.Version, versionTime)
			}
			expectUnknownSpending(t, state)
			expectModels(t, f.getBackup(), trained)
		})
	}
}

func TestLossOfALaterTaskNeedsANewTask(t *testing.T) {
	f, trained := newTrainedFixture(t)
	f.openRound()
	lastTask := f.signTask(3)
	f.recordOwnLoss(&control.Comparison{Round: protocol.NewRoundID(3, 1)})
	requireNoError(f.AllowRounds(t.Context(), 1))
	requireNoError(f.applyCommand(&queueWeather{[]byte{1}}))
	f.runPlanner(&observations{now: time.Now()})
	f.expectServedTask(0)
	if blockingReason := f.service.getState().findBlockingReason(); !strings.HasPrefix(blockingReason, "a new task") {
		t.Errorf("the blocking reason is %q, expected a new task", blockingReason)
	}
	expectConflict(t, f.queueChange(control.TaskChange{Task: lastTask}), "sign a later task")

	requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(4)}))
	f.runPlanner(&observations{now: time.Now()})
	f.expectServedTask(4)
	expectModels(t, f.getBackup(), trained)
}

// No server remembers task 2. The leader's clock is a minute ahead when it records the loss.
func TestTaskSignedBeforeALossIsPublishedUnderNewVersions(t *testing.T) {
	f, _ := newTrainedFixture(t)
	requireNoError(f.AllowRounds(t.Context(), 0))
	survivingCopy, change := f.service.machine.Snapshot(), control.TaskChange{Task: f.signTask(2)}
	publishAt := func(now time.Time) protocol.RoundID {
		requireNoError(f.queueChange(change))
		f.runPlanner(&observations{now: now})
		f.expectServedTask(2)
		return f.service.getState().bundle.Version
	}
	forgotten := publishAt(time.Now())
	requireNoError(f.service.machine.Restore(survivingCopy))
	f.recordOwnLoss(&control.Comparison{Round: protocol.NewRoundID(1, 2)})
	if version := publishAt(time.Now().Add(time.Second)); version <= forgotten {
		t.Errorf("version %v follows the forgotten %v", version, forgotten)
	}
}

// After a breach, the remaining models are newer than the backup, and must not be kept.
func TestRemedyForAForgottenTaskKeepsItsFlag(t *testing.T) {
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
			f.recordOwnLoss(&control.Comparison{Round: protocol.NewRoundID(2, 1)})
			expectConflict(t, f.queueChange(change), expected)
			if blockingReason := f.service.getState().findBlockingReason(); isQueued && !strings.Contains(blockingReason, expected) {
				t.Errorf("the blocking reason is %q, expected %q", blockingReason, expected)
			}
		}
	}
}

// The coordinator cannot tell a first deployment from a rebuild, after which `operator task` needs one of the flags.
func TestBlockingReasonOfAClusterWithoutATaskCoversARebuild(t *testing.T) {
	blockingReason := newOperatorFixture(t).service.getState().findBlockingReason()
	if !strings.Contains(blockingReason, "--restore") || !strings.Contains(blockingReason, "--discard-models") {
		t.Errorf("the blocking reason is %q, expected --restore and --discard-models", blockingReason)
	}
}
