package coordinator

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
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
	}{{0, 0, s.spending}, {1, 0, control.Spending{EarlierRho: s.task.Policy.ComputeParticipationCost()}}, {1, 1, control.Spending{}}} {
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
		expected := control.Spending{EarlierRho: s.task.Policy.ComputeBudget(), UploadRoundCount: test.expected, HasUnknownTasks: true}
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
		if s.spending.EarlierRho != s.task.Policy.ComputeBudget() {
			t.Errorf("the spending is %+v after the loss, expected the whole budget", s.spending)
		}
		if s.carrySpendingInto(&policy.Task{Policy: next}); (s.spending.EarlierRho == s.task.Policy.ComputeBudget()) != isSpent {
			t.Errorf("the spending is %+v in budget epoch %d", s.spending, nextEpoch)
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

func TestEarlierBudgetIsKnownOnlyWithoutAGapInTheTasks(t *testing.T) {
	s := newPhaseState(protocol.PhaseIdle)
	s.task, s.hasVersion5Rules = new(*s.task), true
	s.task.Policy.Sequence, s.task.Policy.BudgetEpoch, s.task.Policy.Epsilon = 1, 1, 8
	for _, step := range []struct {
		sequence, budgetEpoch    uint32
		epsilon, expectedEpsilon float64
	}{{2, 1, 2, 8}, {2, 1, 2, 8}, {3, 1, 4, 8}, {4, 2, 1, 1}, {6, 2, 1, 0}, {7, 2, 1, 0}, {9, 3, 1, 0}, {11, 5, 3, 3}} {
		next, expected := s.task.Policy, 0.0
		if next.Epsilon = step.expectedEpsilon; next.Epsilon > 0 {
			expected = next.ComputeBudget()
		}
		next.Sequence, next.BudgetEpoch, next.Epsilon = step.sequence, step.budgetEpoch, step.epsilon
		if s.carrySpendingInto(&policy.Task{Policy: next}); s.earlierBudgetRho != expected {
			t.Errorf("%+v: earlierBudgetRho is %v, expected %v", step, s.earlierBudgetRho, expected)
		}
		s.task.Policy = next
	}
}
