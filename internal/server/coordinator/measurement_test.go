package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/machine"
)

const measuredReceiptCount = 1000

// signProfileTask is signTask with a budget for load profiles.
func (f *operatorFixture) signProfileTask(sequence uint32) policy.Task {
	taskPolicy := f.signTask(sequence).Policy
	taskPolicy.ProfileYears, taskPolicy.FleetSize = 2, 100*measuredReceiptCount
	task, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	return *task
}

func newMeasurableFixture(t *testing.T) *operatorFixture {
	f, _ := newTrainedFixture(t)
	f.publishChanges(control.TaskChange{Task: f.signProfileTask(2)})
	return f
}

// startMeasurementAt bypasses the route, which compares start with the clock.
func (f *operatorFixture) startMeasurementAt(start time.Time, roundCount int) error {
	record := measurement.Record{StartUnix: start.Unix(), HomeCount: 100 * measuredReceiptCount, ValueCount: 3}
	return f.applyCommand(&startMeasurement{control.MeasurementRequest{Record: record, RoundCount: roundCount}})
}

// openNextRound publishes the bundle again if it must, as the planner would.
func (f *operatorFixture) openNextRound() {
	if state := f.service.getState(); state.hasOutdatedMeasurement() {
		expectConflict(f.t, f.applyCommand(&openRound{inRound{state.bundle.Version}}), "a measurement has started or stopped")
		requireNoError(f.applyCommand(&renumberBundle{inRound{state.bundle.Version}}))
	}
	f.openRound()
}

// runMeasurementRound publishes a round that releases the first slot.
func (f *operatorFixture) runMeasurementRound() *control.Backup {
	f.openNextRound()
	requireNoError(f.applyCommand(machine.Query(f.service.machine, func(s *State) *finishRound {
		parameters, err := lattice.Derive(s.task.Policy.GetLatticeSpec(s.task.Policy.MinRosterSize))
		requireNoError(err)
		r := &s.round
		r.phase, r.key, r.tally = protocol.PhaseDecrypt, new(protocol.RoundKey), new(protocol.Tally)
		r.committeeContext, r.sum = &protocol.CommitteeContext{Parameters: parameters}, &control.Sum{ContributorCount: measuredReceiptCount}
		s.digest = nil // the sum is a guarded value
		totals := make(control.Totals, s.task.Policy.Recipe.SlotCount)
		totals[0] = control.Total{Values: make([]int32, s.task.Policy.Recipe.GetDimension()), Count: int64(500 * parameters.GetClipNorm())}
		finish := s.newFinish(control.Published, "")
		finish.Result = &roundResult{Totals: totals, Optimizer: *s.optimizer}
		return finish
	})))
	return f.getBackup()
}

// abandonForSmallRoster ends a round as the planner does when too few meters have checked in.
func (f *operatorFixture) abandonForSmallRoster() {
	f.openNextRound()
	requireNoError(f.applyCommand(&closeCheckIn{inRound{f.service.getState().bundle.Version}, 1}))
	requireNoError(f.applyCommand(f.service.getState().newFinish(control.Abandoned, "too few meters checked in")))
}

func countMeasuredRounds(backup *control.Backup) (counts []int) {
	for _, record := range backup.Measurements {
		counts = append(counts, len(record.Rounds))
	}
	return counts
}

func expectMeasuredRounds(t *testing.T, backup *control.Backup, expected ...int) {
	t.Helper()
	if actual := countMeasuredRounds(backup); !slices.Equal(actual, expected) {
		t.Errorf("the measurements have %v rounds, expected %v", actual, expected)
	}
}

func TestMeasurementNeedsReservedBudget(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	expectConflict(t, f.startMeasurementAt(time.Now(), 1), "--profile-years")
}

func TestMeasurementLeavesTrainingUnchanged(t *testing.T) {
	t.Parallel()
	for _, remainingRoundCount := range []int{0, 3} {
		f := newMeasurableFixture(t)
		requireNoError(f.AllowRounds(t.Context(), remainingRoundCount))
		before, step := f.getBackup(), f.getStatus().Step
		requireNoError(f.startMeasurementAt(time.Now(), 2))
		f.runMeasurementRound()
		if record, err := measurement.Decode(f.service.getState().bundle.Measurement); err != nil || record.Rounds[0].Slots[0].Size != 500 || record.Rounds[0].Slots[1].Mean != nil {
			t.Fatalf("the second round's bundle has the record %+v with error %v, expected only slot 0 of the first round", record, err)
		}
		after, status := f.runMeasurementRound(), f.getStatus()
		expectModels(t, after, before)
		expectMeasuredRounds(t, after, 2)
		if status.Step != step || status.RemainingRoundCount != remainingRoundCount || status.IsMeasuring() || f.service.getState().bundle.IsMeasurement() || !status.History[0].IsMeasurement {
			t.Errorf("the status is %+v, expected step %d and allowance %d after a complete measurement", status, step, remainingRoundCount)
		}
		if !after.HasMeasurementsOf(before) || before.HasMeasurementsOf(after) {
			t.Error("only the later backup should have the other's measurements")
		}
	}
}

func TestOnlyALaterRoundEndsTheMeasurementForLackOfMeters(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	requireNoError(f.startMeasurementAt(time.Now(), 4))
	if f.abandonForSmallRoster(); !f.getStatus().IsMeasuring() || f.service.getState().failureCount != 1 {
		t.Error("a first round without enough meters should fail, and be repeated")
	}
	f.runMeasurementRound()
	if f.abandonForSmallRoster(); f.getStatus().IsMeasuring() || f.service.getState().failureCount != 0 {
		t.Error("a later round without enough meters should complete the measurement")
	}
}

func TestMeasurementAndWindowClearNoHalt(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	for range maxFailureCount {
		f.abandonForSmallRoster()
	}
	requireNoError(f.startMeasurementAt(time.Now(), 1))
	requireNoError(f.ChangeWindow(t.Context(), &control.WindowChange{Values: control.Window{RoundsPerDay: 9}, HasRoundsPerDay: true}))
	if blockingReason := f.service.getState().findBlockingReason(); !strings.Contains(blockingReason, "training halted") {
		t.Errorf("the next round waits for %q, expected the halt", blockingReason)
	}
}

func TestMeasurementContinuesOnlyWithItsGroupsAndRestartsOnlyAfterAYear(t *testing.T) {
	t.Parallel()
	f, start := newMeasurableFixture(t), time.Now()
	requireNoError(f.startMeasurementAt(start, 4))
	f.runMeasurementRound()
	requireNoError(f.AllowRounds(t.Context(), 0))
	if blockingReason := f.service.getState().findBlockingReason(); !strings.Contains(blockingReason, "paused") {
		t.Fatalf("the next round waits for %q, expected the pause", blockingReason)
	}
	requireNoError(f.startMeasurementAt(start.Add(time.Hour), 4))
	expectMeasuredRounds(t, f.runMeasurementRound(), 2)

	f.publishChanges(control.TaskChange{Task: f.signProfileTask(3), DiscardModels: true})
	if f.getStatus().IsMeasuring() || f.service.getState().bundle.IsMeasurement() {
		t.Error("the measurement continues with other models")
	}
	expectConflict(t, f.startMeasurementAt(start.Add(2*time.Hour), 4), "have changed")
	requireNoError(f.startMeasurementAt(start.Add(measurement.MinInterval), 4))
	expectMeasuredRounds(t, f.runMeasurementRound(), 2, 1)
}

func TestRestoreAddsLostMeasurementsAndRemovesNone(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	unmeasured := f.getBackup()
	requireNoError(f.startMeasurementAt(time.Now(), 2))
	partial, complete := f.runMeasurementRound(), f.runMeasurementRound()
	expectMeasuredRounds(t, f.publishChanges(control.TaskChange{Task: f.signProfileTask(3), Backup: unmeasured}), 2)
	expectMeasuredRounds(t, f.publishChanges(control.TaskChange{Task: f.signProfileTask(4), Backup: partial}), 2)

	rebuilt, _ := newTrainedFixture(t)
	expectMeasuredRounds(t, rebuilt.publishChanges(control.TaskChange{Task: rebuilt.signProfileTask(5), Backup: partial}), 1)
	expectMeasuredRounds(t, rebuilt.publishChanges(control.TaskChange{Task: rebuilt.signProfileTask(6), Backup: complete}), 2)
}
