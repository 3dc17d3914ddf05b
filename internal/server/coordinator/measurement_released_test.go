package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/releasedtest"
)

// restoreReleasedMeasurement returns the state of a released snapshot after the upgrade and a snapshot of this build.
func restoreReleasedMeasurement(t *testing.T, name string) *State {
	authority := identity.PublicKey(releasedtest.Fifth.ReadFile(t, "measurement/authority.key"))
	m := machine.New(newDefinition(authority), func(*State) {})
	requireNoError(m.Restore(releasedtest.Fifth.ReadFile(t, "measurement/"+name)))
	requireNoError(m.Apply(m.Encode(new(adoptVersion6Rules))))
	requireNoError(m.Restore(m.Snapshot()))
	return machine.Query(m, func(s *State) *State { return s })
}

func TestReleasedActiveMeasurementContinues(t *testing.T) {
	t.Parallel()
	s := restoreReleasedMeasurement(t, "active.snapshot")
	expectMeasuredRounds(t, s.newBackup(), 2, 1)
	if !s.measurement.isActive() || s.hasOutdatedMeasurement() || s.plots.RoundCount != 2 || s.plots.Plots[0].Lines[0].Values[1] != 1 {
		t.Fatalf("the status is %+v and the plots are %+v, expected an active measurement with its bundle, and the earlier one's plots", s.newMeasurementStatus(time.Now()), s.plots)
	}
	requireNoError((&setRemainingRoundCount{}).Apply(s, nil))
	request := control.MeasurementRequest{Record: *s.measurement.getLast(), RoundCount: 4}
	request.Record.StartUnix, request.Record.Rounds = request.Record.GetStartTime().Add(time.Hour).Unix(), nil
	requireNoError((&startMeasurement{request}).Apply(s, nil))
	if expectMeasuredRounds(t, s.newBackup(), 2, 1); !s.measurement.isActive() || s.hasOutdatedMeasurement() {
		t.Error("the measurement does not continue with its released record after a pause")
	}
}

func TestReleasedRoundUnderShorterUploadsIsAbandoned(t *testing.T) {
	t.Parallel()
	s := restoreReleasedMeasurement(t, "halved.snapshot")
	finish := s.abandonImpossibleMeasurement()
	if finish == nil || !strings.Contains(finish.Summary.Reason, "--halve-gradients") {
		t.Fatalf("the round ends with %+v, expected its abandonment", finish)
	}
	requireNoError(finish.Apply(s, nil))
	if expectMeasuredRounds(t, s.newBackup(), 2, 1); s.measurement.isActive() || s.bundle.IsMeasurement() {
		t.Error("the measurement is still active")
	}
}
