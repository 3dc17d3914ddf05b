package coordinator

import (
	"testing"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
)

func TestSpendingCountsOnlyRoundsThatMayHaveCharged(t *testing.T) {
	for _, test := range []struct {
		phase    protocol.Phase
		outcome  control.Outcome
		expected int
	}{{protocol.PhaseCertify, control.Abandoned, 0}, {protocol.PhaseUpload, control.Abandoned, 1}, {protocol.PhaseIdle, control.Unknown, 1}} {
		s := newPhaseState(test.phase)
		if s.newFinish(test.outcome, "").endRound(s); s.spending.UploadRoundCount != test.expected {
			t.Errorf("%+v: UploadRoundCount is %d", test, s.spending.UploadRoundCount)
		}
	}
}

func TestSpendingOutlastsTaskButNotBudgetEpoch(t *testing.T) {
	s := newPhaseState(protocol.PhaseIdle)
	s.spending.UploadRoundCount = 1
	for _, step := range []struct {
		addedSequence, addedEpoch uint32
		expected                  control.Spending
	}{{0, 0, s.spending}, {1, 0, control.Spending{EarlierRho: s.task.Policy.ParticipationCost()}}, {1, 1, control.Spending{}}} {
		next := &publishChanges{inRound: inRound{s.bundle.Version}, PendingRevision: s.pending.revision, Task: *s.task, Bundle: s.bundle}
		next.Task.Policy.Sequence += step.addedSequence
		next.Task.Policy.BudgetEpoch += step.addedEpoch
		next.Bundle.Version++
		if requireNoError(next.Apply(s, nil)); s.spending != step.expected {
			t.Errorf("%+v: the spending is %+v", step, s.spending)
		}
	}
}

func TestSpendingOfEarlierReleaseFollowsFromItsHistory(t *testing.T) {
	s := newPhaseState(protocol.PhaseIdle)
	s.task = new(*s.task)
	s.task.Policy.Sequence, s.task.Policy.BudgetEpoch = 2, 1
	rosterSize := s.task.Policy.MinRosterSize
	listRounds := func(sequence, firstNumber uint32, count, rosterSize int) (history []control.RoundSummary) {
		for index := range uint32(count) {
			history = append(history, control.RoundSummary{Round: protocol.NewRoundID(sequence, firstNumber+index), RosterCount: rosterSize})
		}
		return history
	}
	for name, test := range map[string]struct {
		history  []control.RoundSummary
		expected int
	}{
		"rounds without a roster":   {listRounds(2, 1, 3, rosterSize-1), 0},
		"an earlier task":           {append(listRounds(1, 1, 5, rosterSize), listRounds(2, 4, 2, rosterSize)...), 2},
		"rounds before the history": {listRounds(2, 11, maxHistoryCount, rosterSize), 10 + maxHistoryCount},
	} {
		s.history, s.hasVersion4Rules = test.history, false
		expected := control.Spending{EarlierRho: s.task.Policy.Budget(), UploadRoundCount: test.expected, HasUnknownTasks: true}
		if requireNoError(new(adoptVersion4Rules).Apply(s, nil)); s.spending != expected {
			t.Errorf("%s: the spending is %+v, expected %+v", name, s.spending, expected)
		}
	}
}

func TestForgottenRoundsMayHaveSpentTheWholeBudget(t *testing.T) {
	for nextEpoch, isSpent := range map[uint32]bool{1: true, 2: true, 3: false} {
		s := newOpenState()
		s.task.Policy.BudgetEpoch = 1
		requireNoError((&recordLossOfVersions{MinTaskSequence: 3}).Apply(s, nil))
		next := s.task.Policy
		next.Sequence, next.BudgetEpoch = 3, nextEpoch
		if s.spending.EarlierRho != s.task.Policy.Budget() {
			t.Errorf("the spending is %+v after the loss, expected the whole budget", s.spending)
		}
		if s.carrySpendingInto(&next); (s.spending.EarlierRho == s.task.Policy.Budget()) != isSpent {
			t.Errorf("the spending is %+v in budget epoch %d", s.spending, nextEpoch)
		}
	}
}

func TestSpendingCountsForgottenRoundsThatNoShardHasSealed(t *testing.T) {
	for name, test := range map[string]struct {
		shardRound    uint32
		shardPhase    protocol.Phase
		expectedCount int
	}{
		"no round has opened":                        {5, protocol.PhaseIdle, 0},
		"check-in is open":                           {5, protocol.PhaseCheckIn, 0},
		"the shard may have missed the upload phase": {5, protocol.PhaseRoster, 1},
		"the uploads are open":                       {5, protocol.PhaseUpload, 1},
		"two rounds have ended without a receipt":    {7, protocol.PhaseIdle, 2},
		"the uploads are open after two such rounds": {7, protocol.PhaseUpload, 3},
	} {
		s := newOpenState()
		s.round = roundState{}
		loss, err := s.newOwnLoss([]*control.Comparison{{
			Round: protocol.NewRoundID(1, test.shardRound), Revision: 9, Current: control.Checkpoint{Phase: test.shardPhase},
		}})
		requireNoError(err)
		if requireNoError(loss.Apply(s, nil)); s.spending.UploadRoundCount != test.expectedCount || len(s.history) != test.expectedCount {
			t.Errorf("%s: UploadRoundCount is %d with %d summaries, expected %d", name, s.spending.UploadRoundCount, len(s.history), test.expectedCount)
		}
	}
}

func expectUnknownSpending(t *testing.T, s *State) {
	t.Helper()
	if !s.spending.HasUnknownTasks || s.spending.UploadRoundCount < s.task.Policy.MaxParticipations {
		t.Errorf("the spending is %+v, expected unknown tasks and all %d participations", s.spending, s.task.Policy.MaxParticipations)
	}
}

// Both groups have fallen back by more rounds than the coordinator refuses before it halts.
func TestRoundsThatAPresentedReceiptRefusesCountAsSpent(t *testing.T) {
	f, _ := newTrainedFixture(t)
	for range maxFailureCount {
		f.openRound()
		requireNoError(f.applyCommand(f.service.getState().findShardLoss(0, &control.Comparison{IsRoundLost: true})))
		expectUnknownSpending(t, f.service.getState())
	}
	if f.service.getState().haltReason == "" {
		t.Error("haltReason is empty, expected a halt")
	}
	requireNoError(f.AllowRounds(t.Context(), 1))
	f.trainModels(2)
}

func TestReceiptPresentedBetweenRoundsIsRecordedOnceAndCountsAsSpent(t *testing.T) {
	s, comparison := newPhaseState(protocol.PhaseIdle), &control.Comparison{IsRoundLost: true}
	s.round = roundState{}
	loss := s.findShardLoss(0, comparison)
	if loss == nil {
		t.Fatal("findShardLoss is nil, expected the presented receipt")
	}
	requireNoError(loss.Apply(s, nil))
	expectUnknownSpending(t, s)
	if repeated := s.findShardLoss(0, comparison); repeated != nil || len(s.history) != 0 {
		t.Errorf("findShardLoss is %+v and the history is %+v, expected neither", repeated, s.history)
	}
	s.task = new(*s.task)
	if s.task.Policy.Sequence++; s.findShardLoss(0, comparison) == nil {
		t.Error("findShardLoss is nil in the next task, expected its presented receipt")
	}
}

func TestFirstTaskOfAnEpochHasNoUnknownTasksAfterTheUpgrade(t *testing.T) {
	for _, sequence := range []uint32{1, 2} {
		s := newPhaseState(protocol.PhaseIdle)
		s.task = new(*s.task)
		s.task.Policy.Sequence, s.task.Policy.BudgetEpoch = sequence, sequence
		s.history, s.hasVersion4Rules = nil, false
		if requireNoError(new(adoptVersion4Rules).Apply(s, nil)); s.spending != (control.Spending{}) {
			t.Errorf("the spending is %+v in task and budget epoch %d, expected none", s.spending, sequence)
		}
	}
}

// The coordinator's disks are older than the shard's, which lack a presented receipt.
func TestShardThatLacksAPresentedReceiptBoundsNoForgottenRounds(t *testing.T) {
	s := newPhaseState(protocol.PhaseIdle)
	s.round = roundState{}
	loss, err := s.newOwnLoss([]*control.Comparison{{
		Round: s.bundle.Version, Revision: s.revision + 1, Current: control.Checkpoint{Phase: protocol.PhaseCheckIn}, IsRoundLost: true,
	}})
	requireNoError(err)
	requireNoError(loss.Apply(s, nil))
	expectUnknownSpending(t, s)
	if s.mayPublishTask(s.task) {
		t.Error("mayPublishTask is true, expected that a new task is required")
	}
}

// The shard's disks are older than the coordinator's. A receipt before the uploads shows that those are old too.
func TestOnlyAShardLossWithAnUnexpectedReceiptEndsTheAccount(t *testing.T) {
	for phase, expected := range map[protocol.Phase]bool{protocol.PhaseCheckIn: true, protocol.PhaseUpload: false} {
		s := newPhaseState(phase)
		requireNoError(s.findShardLoss(0, &control.Comparison{IsReopened: true, IsRoundLost: true}).Apply(s, nil))
		if s.spending.HasUnknownTasks != expected {
			t.Errorf("HasUnknownTasks is %t after a loss in phase %v, expected %t", s.spending.HasUnknownTasks, phase, expected)
		}
	}
}
