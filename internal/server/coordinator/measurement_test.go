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

// abandonForSmallRoster lets the planner end a round in which rosterSize of onlineCount meters have checked in.
func (f *operatorFixture) abandonForSmallRoster(rosterSize, onlineCount int) string {
	f.openNextRound()
	requireNoError(f.applyCommand(&closeCheckIn{inRound{f.service.getState().bundle.Version}, 1}))
	observed := &observations{rosters: []*control.Roster{{Size: rosterSize}}, shards: shardTotals{bundleRequestCount: onlineCount}}
	requireNoError(f.applyCommand(new(planner).chooseCommittee(f.service.getState(), observed).command))
	return f.service.getState().getLastSummary().Reason
}

// failAfterUploads refuses a round that has receiptCount receipts.
func (f *operatorFixture) failAfterUploads(receiptCount int) {
	f.openNextRound()
	requireNoError(f.applyCommand(machine.Query(f.service.machine, func(s *State) *finishRound {
		s.round.phase, s.round.sum, s.digest = protocol.PhaseSeal, &control.Sum{ContributorCount: receiptCount}, nil
		return s.newFinish(control.Refused, "too few meters have uploaded")
	})))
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

func TestOnlyOnlineMetersThatStayOutEndTheMeasurement(t *testing.T) {
	t.Parallel()
	const lostState, usualCount = -1, measuredReceiptCount
	minSize := newMeasurableFixture(t).service.getState().task.Policy.MinRosterSize
	for name, test := range map[string]struct {
		rounds     [][2]int // the roster and the online meters of each round after the first
		isComplete bool
	}{
		"an outage":                          {[][2]int{{0, 0}, {0, 0}}, false},
		"an outage after the bundle's fetch": {[][2]int{{0, usualCount}, {0, 0}}, false},
		"a partial outage":                   {[][2]int{{minSize - 1, minSize}, {minSize - 1, minSize}}, false},
		"more absent meters than uploads":    {[][2]int{{0, usualCount + minSize}, {0, usualCount + minSize}}, false},
		"a shard's loss":                     {[][2]int{{0, usualCount}, {lostState}}, false},
		"the same homes online":              {[][2]int{{0, usualCount}, {1, usualCount}}, true},
	} {
		f := newMeasurableFixture(t)
		requireNoError(f.startMeasurementAt(time.Now(), 4))
		f.runMeasurementRound()
		for _, counts := range test.rounds {
			if counts[0] == lostState {
				f.openNextRound()
				requireNoError(f.applyCommand(&closeCheckIn{inRound{f.service.getState().bundle.Version}, 1}))
				requireNoError(f.applyCommand(f.service.getState().newFinish(control.Refused, "a shard has lost state")))
			} else if reason := f.abandonForSmallRoster(counts[0], counts[1]); f.getStatus().IsMeasuring() && !strings.Contains(reason, "operator pause") {
				t.Errorf("%s: the reason %q does not say how to stop the measurement", name, reason)
			}
		}
		if state := f.service.getState(); state.measurement.isActive() == test.isComplete || (state.failureCount < 2) != test.isComplete {
			t.Errorf("%s: isActive is %v after %d failures, expected isComplete %v", name, state.measurement.isActive(), state.failureCount, test.isComplete)
		}
	}
}

func TestUploadsOfAFailedRoundCountAsMeasured(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	requireNoError(f.startMeasurementAt(time.Now(), 4))
	f.openNextRound()
	bundled := f.service.getState().bundle.Measurement
	requireNoError(f.applyCommand(f.service.getState().newFinish(control.Abandoned, "")))
	if f.failAfterUploads(measuredReceiptCount); !slices.Equal(f.service.getState().bundle.Measurement, bundled) {
		t.Error("a failed round has changed the bundle's record, from which meters conclude that it was decrypted")
	}
	if f.failAfterUploads(99 * measuredReceiptCount); f.getStatus().IsMeasuring() {
		t.Error("the measurement is active after all homes have uploaded")
	}
	expectConflict(t, f.startMeasurementAt(time.Now(), 4), "have uploaded in rounds without a result")
}

func TestMeasurementCountsAsOneUploadPerTask(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	requireNoError(f.startMeasurementAt(time.Now(), 4))
	for sequence := uint32(3); sequence <= 4; sequence++ {
		f.failAfterUploads(1)
		if f.runMeasurementRound(); f.getStatus().Spending.UploadRoundCount != 1 {
			t.Errorf("the spending is %+v after two measurement rounds of task %d, expected one upload", f.getStatus().Spending, sequence-1)
		}
		f.publishChanges(control.TaskChange{Task: f.signProfileTask(sequence)})
	}
}

func TestOtherParametersTakeEffectOrAreRefused(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	start := func(parameters string, homeCount int) error {
		record := measurement.Record{StartUnix: time.Now().Unix(), HomeCount: homeCount, ValueCount: 3, Parameters: parameters}
		return f.applyCommand(&startMeasurement{control.MeasurementRequest{Record: record, RoundCount: 3}})
	}
	requireNoError(start("mistaken", 90_000))
	requireNoError(start("corrected", 80_000))
	f.openNextRound()
	expectConflict(t, start("other", 80_000), "operator abandon")
	requireNoError(f.applyCommand(f.service.getState().newFinish(control.Abandoned, "")))
	earlier := f.runMeasurementRound()
	expectConflict(t, start("other", 80_000), "has results with other parameters")
	requireNoError(start("corrected", 70_000))
	backup := f.getBackup()
	if record := backup.Measurements[0]; len(backup.Measurements) != 1 || record.Parameters != "corrected" || record.HomeCount != 70_000 || !backup.HasMeasurementsOf(earlier) {
		t.Errorf("the measurements are %+v, expected one with the corrected parameters, 70,000 homes and the earlier round", backup.Measurements)
	}
}

func TestRecordFollowsATrainingRoundThatWasOpenAtItsStart(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	f.openRound()
	requireNoError(f.startMeasurementAt(time.Now(), 2))
	requireNoError(f.applyCommand(machine.Query(f.service.machine, func(s *State) *finishRound {
		s.round.phase, s.round.key, s.round.tally = protocol.PhaseDecrypt, new(protocol.RoundKey), new(protocol.Tally)
		finish := s.newFinish(control.Published, "")
		finish.Result = &roundResult{Optimizer: *s.optimizer, Models: s.bundle.Models}
		return finish
	})))
	if state := f.service.getState(); state.measurement.getLast().Step != state.bundle.Step || !state.measurement.isActive() {
		t.Errorf("the record has step %d, expected an active one with step %d", state.measurement.getLast().Step, state.bundle.Step)
	}
}

func TestMeasurementAndWindowClearNoHalt(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	for range maxFailureCount {
		f.abandonForSmallRoster(0, 0)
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
	if !f.getStatus().Measurement.Results.HasEarlierGroups {
		t.Error("the status does not say that the results have the groups of other models")
	}
	requireNoError(f.startMeasurementAt(f.getBackup().Measurements[0].GetExpiryTime(), 4))
	expectMeasuredRounds(t, f.runMeasurementRound(), 2, 1)
}

func TestOnlyAMeasurementThatTrainingWouldEndIsInterrupted(t *testing.T) {
	t.Parallel()
	runRound := func(f *operatorFixture) { f.runMeasurementRound() }
	for name, test := range map[string]struct {
		roundCount    int
		beforePause   func(*operatorFixture)
		isInterrupted bool
	}{
		"no round":            {2, func(*operatorFixture) {}, false},
		"an open first round": {2, (*operatorFixture).openNextRound, true},
		"an open last round":  {1, (*operatorFixture).openNextRound, false},
		"one of two rounds":   {2, runRound, true},
		"all rounds":          {1, runRound, false},
		"no homes left": {2, func(f *operatorFixture) {
			runRound(f)
			f.abandonForSmallRoster(0, measuredReceiptCount)
			f.abandonForSmallRoster(0, measuredReceiptCount)
		}, false},
		"other models": {2, func(f *operatorFixture) {
			runRound(f)
			f.publishChanges(control.TaskChange{Task: f.signProfileTask(3), DiscardModels: true})
		}, false},
	} {
		f := newMeasurableFixture(t)
		requireNoError(f.startMeasurementAt(time.Now(), test.roundCount))
		test.beforePause(f)
		if f.getStatus().Measurement.IsInterrupted {
			t.Errorf("%s: the measurement is interrupted before the pause", name)
		}
		requireNoError(f.AllowRounds(t.Context(), 0))
		state := f.service.getState()
		reason := state.findOpeningBlockingReason(time.Now())
		if actual := f.getStatus().Measurement.IsInterrupted; actual != test.isInterrupted || strings.Contains(reason, "operator measure") != test.isInterrupted {
			t.Errorf("%s: IsInterrupted is %v, expected %v; the next round waits for %q", name, actual, test.isInterrupted, reason)
		}
		if state.isMeasurementInterrupted(time.Now().AddDate(1, 0, 0)) {
			t.Errorf("%s: the measurement is still interrupted after a year", name)
		}
	}
}

func TestStoppedMeasurementIsInterruptedAfterCompleteTraining(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	machine.Query(f.service.machine, func(s *State) bool { s.bundle.Step = uint32(s.task.Policy.Recipe.RoundCount) + 1; return true })
	requireNoError(f.startMeasurementAt(time.Now(), 2))
	f.runMeasurementRound()
	requireNoError(f.AllowRounds(t.Context(), 0))
	if !f.getStatus().Measurement.IsInterrupted {
		t.Error("IsInterrupted is false after a pause that followed 1 of 2 rounds")
	}
	requireNoError(f.AllowRounds(t.Context(), control.Unlimited))
	f.publishChanges(control.TaskChange{Task: f.signProfileTask(3), TrainsFurther: true})
	if status := f.getStatus(); status.Step != 1 || status.RemainingRoundCount != 0 {
		t.Errorf("further training has step %d and the allowance %d, expected a pause at step 1", status.Step, status.RemainingRoundCount)
	}
}

// The operator's program checks the period against the result of GetPublicData.
func TestCorrectedMeasurementGetsTheQueuedWeather(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	f.openRound()
	requireNoError(f.startMeasurementAt(time.Now(), 2))
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(1, 30)))
	expected, err := f.GetPublicData(t.Context())
	requireNoError(err)
	requireNoError(f.startMeasurementAt(time.Now(), 2))
	if actual := f.getBackup().Measurements[0].PublicData; len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the measurement has %d bytes of weather, expected the %d queued ones", len(actual), len(expected))
	}
}

func TestRestoreOfAnUnfinishedMeasurementPausesTraining(t *testing.T) {
	t.Parallel()
	for roundCount, expectedCount := range map[int]int{1: control.Unlimited, 2: 0} {
		original, rebuilt := newMeasurableFixture(t), newMeasurableFixture(t)
		requireNoError(original.startMeasurementAt(time.Now(), roundCount))
		requireNoError(rebuilt.AllowRounds(t.Context(), control.Unlimited))
		rebuilt.publishChanges(control.TaskChange{Task: rebuilt.signProfileTask(3), Backup: original.runMeasurementRound()})
		if actual := rebuilt.getStatus().RemainingRoundCount; actual != expectedCount {
			t.Errorf("after 1 of %d measurement rounds, the restore leaves the allowance %d, expected %d", roundCount, actual, expectedCount)
		}
		requireNoError(rebuilt.AllowRounds(t.Context(), 1))
		if rebuilt.publishChanges(control.TaskChange{Task: rebuilt.signProfileTask(4)}); rebuilt.getStatus().RemainingRoundCount != 1 {
			t.Errorf("after 1 of %d measurement rounds, a later task has undone the resume", roundCount)
		}
	}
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

// newHalvedTaskFixture has published a task with shorter uploads during a measurement that fills those of the earlier task.
func newHalvedTaskFixture(t *testing.T, hasVersion6Rules bool) *operatorFixture {
	f := newMeasurableFixture(t)
	taskPolicy := f.signProfileTask(3).Policy
	record := measurement.Record{StartUnix: time.Now().Unix(), HomeCount: taskPolicy.FleetSize, ValueCount: taskPolicy.Recipe.GetUploadDimension()}
	requireNoError(f.applyCommand(&startMeasurement{control.MeasurementRequest{Record: record, RoundCount: 2}}))
	taskPolicy.Recipe.HalvesGradients = true
	task, err := f.authority.SignPolicy(taskPolicy)
	requireNoError(err)
	requireNoError(f.queueChange(control.TaskChange{Task: *task}))
	machine.Query(f.service.machine, func(s *State) bool { s.hasVersion6Rules = hasVersion6Rules; return true })
	publication, err := f.service.getState().preparePublication()
	requireNoError(err)
	requireNoError(f.applyCommand(publication))
	requireNoError(f.applyCommand(new(adoptVersion6Rules)))
	return f
}

func TestTaskWithShorterUploadsStopsTheMeasurement(t *testing.T) {
	t.Parallel()
	if state := newHalvedTaskFixture(t, true).service.getState(); state.measurement.isActive() || state.bundle.IsMeasurement() {
		t.Error("the measurement is active under a task whose uploads are shorter than its ValueCount")
	}
}

func TestMeasurementThatAnEarlierReleaseKeptUnderShorterUploadsEnds(t *testing.T) {
	t.Parallel()
	for _, phase := range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseDecrypt} {
		f := newHalvedTaskFixture(t, false)
		f.openNextRound()
		machine.Query(f.service.machine, func(s *State) bool {
			s.round.phase, s.round.key, s.round.tally = phase, new(protocol.RoundKey), new(protocol.Tally)
			return true
		})
		finish, isFinish := chooseCommand(f.service.getState(), 0).(*finishRound)
		if !isFinish || finish.Summary.Outcome != control.Abandoned || !strings.Contains(finish.Summary.Reason, "--halve-gradients") {
			t.Fatalf("the next command in phase %v is %+v, expected the round's abandonment", phase, finish)
		}
		if requireNoError(f.applyCommand(finish)); f.getStatus().IsMeasuring() {
			t.Errorf("the measurement is active after its round has ended in phase %v", phase)
		}
	}
}

func TestHomesCanUploadAgain330DaysAfterTheLastRound(t *testing.T) {
	t.Parallel()
	f, start := newMeasurableFixture(t), time.Now().AddDate(0, 0, -20)
	requireNoError(f.startMeasurementAt(start, 1))
	f.runMeasurementRound()
	requireNoError(f.startMeasurementAt(start.Add(measurement.MinInterval).AddDate(0, 0, 19), 1))
	expectMeasuredRounds(t, f.getBackup(), 1)
}

func TestHaltedMeasurementResumesWithoutATrainingRound(t *testing.T) {
	t.Parallel()
	f := newMeasurableFixture(t)
	expectConflict(t, f.ResumeMeasurement(t.Context()), "none is running")
	requireNoError(f.startMeasurementAt(time.Now(), 1))
	for range maxFailureCount {
		f.abandonForSmallRoster(0, 0)
	}
	f.expectBlockingReason("resume --rounds 0")
	requireNoError(f.ResumeMeasurement(t.Context()))
	expectMeasuredRounds(t, f.runMeasurementRound(), 1)
	f.expectBlockingReason("training is paused")
}
