package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestRoundsOpenOnlyInTheWindowAndUpToItsCount(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	requireNoError(f.ChangeSchedule(t.Context(), &control.ScheduleChange{FieldMask: 1})) // no interval
	start := time.Now().UTC().Add(2 * time.Hour).Truncate(time.Hour)
	change := &control.WindowChange{Values: control.Window{TimeZone: "UTC", RoundsPerDay: 2}, HasRoundsPerDay: true}
	requireNoError(change.ParseHours(start.Format("15:04-") + start.Add(4*time.Hour).Format("15:04")))
	requireNoError(f.ChangeWindow(t.Context(), change))
	requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
	for _, step := range []struct {
		offset, expectedDelay time.Duration
	}{
		{-30 * time.Minute, 30 * time.Minute}, {0, 0}, {time.Hour, 0}, {2 * time.Hour, 22 * time.Hour}, {24 * time.Hour, 0}, {28 * time.Hour, 20 * time.Hour},
	} {
		observed := &observations{now: start.Add(step.offset)}
		if nextRound := predictOpening(f.service.getState(), observed); nextRound.OpeningDelay != step.expectedDelay {
			t.Errorf("%v after the window's start, meters are told to wait for %v, expected %v", step.offset, nextRound.OpeningDelay, step.expectedDelay)
		}
		f.runPlanner(observed)
		state := f.service.getState()
		if isOpen := state.round.phase == protocol.PhaseCheckIn; isOpen != (step.expectedDelay == 0) {
			t.Fatalf("%v after the window's start, the phase is %v", step.offset, state.round.phase)
		} else if isOpen {
			finish := state.newFinish(control.Abandoned, control.OperatorReason)
			finish.ByOperator = true
			requireNoError(f.applyCommand(finish))
		}
	}
}
