package coordinator

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// The final command is proposed after 122 s, and applied after 263 s, when its proposer no longer waits for it.
func TestSlowFinalCommitIsLoggedAndTimed(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	var output bytes.Buffer
	f.service.logger = slog.New(slog.NewTextHandler(&output, nil))
	f.service.hasServed.Store(true)
	requireNoError(f.applyCommand(&recordOpeningTime{inRound{f.openRound()}, time.Now().Add(-263 * time.Second).UnixNano()}))
	finish := f.service.getState().newFinish(control.Abandoned, "it timed out")
	finish.Summary.Phases = []control.PhaseDuration{{Phase: "check-in", Seconds: 100}, {Phase: "roster", Seconds: 22}}
	f.service.timeline.Set(timeline{{cursor: f.service.getState().getCursor(), time: time.Now().Add(-163 * time.Second)}})
	requireNoError(f.applyCommand(finish))
	if f.applyCommand(finish) == nil {
		t.Error("the repeated command was accepted")
	}
	end := prepareRoundEnd(f.service.getState(), f.service.getTimeline(), 0)
	for range 2 {
		requireNoError(f.applyCommand(end))
	}
	requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))

	if count := strings.Count(output.String(), "round finished"); count != 1 {
		t.Errorf("the log has %d lines for the round, expected 1: %s", count, &output)
	}
	summary := f.getStatus().History[0]
	duration := time.Duration(summary.EndUnixNano - summary.OpeningUnixNano)
	if summary.Step != 2 || duration < 263*time.Second || summary.Phases[0].Seconds != 100 || summary.Phases[1].Seconds < 163 || summary.Phases[1].Seconds > duration.Seconds()-99 {
		t.Errorf("the summary is %+v, expected step 2 and phases that add up to 263 s", summary)
	}
	if next := prepareRoundEnd(f.service.getState(), f.service.getTimeline(), 0); next != nil {
		t.Errorf("the leader proposes %+v after the end was recorded", next)
	}
}

// The round opened an hour ago by the wall clock, of which the coordinator has measured 122 s.
func TestOutageOrClockJumpIsAddedToNoPhase(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	requireNoError(f.applyCommand(&recordOpeningTime{inRound{f.openRound()}, time.Now().Add(-time.Hour).UnixNano()}))
	finish := f.service.getState().newFinish(control.Abandoned, "it timed out")
	finish.Summary.Phases = []control.PhaseDuration{{Phase: "check-in", Seconds: 100}, {Phase: "roster", Seconds: 22}}
	requireNoError(f.applyCommand(finish))
	if summary := f.getStatus().History[0]; summary.Phases[1].Seconds > 1800 {
		t.Errorf("the phases are %+v, expected them without the unmeasured hour", summary.Phases)
	}
}

func TestUpgradeAddsStepsToTheHistoryAndDatesOnlyLaterLosses(t *testing.T) {
	t.Parallel()
	s := newPhaseState(protocol.PhaseIdle)
	round := s.bundle.Version
	s.hasVersion5Rules, s.bundle.Step, s.losses.records = false, 4, make([]control.LossRecord, 1)
	s.history = []control.RoundSummary{
		{Round: round, Outcome: control.Published},
		{Round: round, Outcome: control.Refused, Reason: "5 meters uploaded, and the noise needs 400"},
		{Round: round, Outcome: control.Refused, Reason: "no slot's noised count reached 332"},
		{Round: round, Outcome: control.Published},
	}
	requireNoError(new(adoptVersion5Rules).Apply(s, nil))
	for index, expected := range []uint32{1, 2, 2, 3} {
		if step := s.history[index].Step; step != expected {
			t.Errorf("summary %d has step %d, expected %d", index, step, expected)
		}
	}
	s.losses.records = make([]control.LossRecord, 2)
	requireNoError(prepareLossTime(s, time.Unix(0, 7)).Apply(s, nil))
	if losses := s.listDatedLosses(); losses[0].UnixNano != 0 || losses[1].UnixNano != 7 || prepareLossTime(s, time.Now()) != nil {
		t.Errorf("the losses are %+v, expected the times 0 and 7 and no further command", losses)
	}
}

func TestStatusListsARoundOnlyWithItsEndTime(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	requireNoError(f.applyCommand(&recordOpeningTime{inRound{f.openRound()}, time.Now().UnixNano()}))
	requireNoError(f.applyCommand(f.service.getState().newFinish(control.Abandoned, "it timed out")))
	if summary := f.getStatus().History[0]; summary.EndUnixNano == 0 {
		t.Errorf("the summary is %+v, expected its final form with EndUnixNano", summary)
	}
}
