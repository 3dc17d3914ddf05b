package overview

import (
	"testing"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// newIdleStatus returns the status between two rounds of task 2, which has 8 steps and 300 participations.
func newIdleStatus(t *testing.T) *control.Status {
	training, err := models.NewRecipe(2, 8, 1000)
	if err != nil {
		t.Fatal(err)
	}
	taskPolicy, err := policy.Plan(policy.Request{
		MinRosterSize: 10_000, MaxRosterSize: 20_000, EligibleFraction: 1, Recipe: training, Sequence: 2, ReceiptKey: [32]byte{1}, MaxParticipations: 300,
	})
	if err != nil {
		t.Fatal(err)
	}
	return &control.Status{Phase: "idle", Step: 1, RemainingRoundCount: 1, Policy: &taskPolicy, Schedule: control.Schedule{RoundInterval: time.Minute}}
}

func mustNewReport(t *testing.T, status *control.Status) *Report {
	report, err := NewReport(status)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestStateSaysWhetherTrainingNeedsAttention(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*control.Status)
		expected State
	}{
		"within the round interval": {func(s *control.Status) { s.PhaseSeconds = 61 }, StateRunning},
		"overdue after new weather": {func(s *control.Status) { s.PhaseSeconds, s.IdleSeconds = 1, 70 }, StateBlocked},
		"round is overdue":          {func(s *control.Status) { s.PhaseSeconds = 70 }, StateBlocked},
		"no task":                   {func(s *control.Status) { s.Policy = nil }, StateSetup},
		"no shard":                  {func(s *control.Status) { s.Groups = []control.GroupStatus{{IsAvailable: true}} }, StateSetup},
		"shard is down":             {func(s *control.Status) { s.Phase, s.Groups = "upload", []control.GroupStatus{{IsAvailable: true}, {}} }, StateOutage},
		"shard is down when due":    {func(s *control.Status) { s.PhaseSeconds, s.Groups = 70, []control.GroupStatus{{IsAvailable: true}, {}} }, StateOutage},
		"paused for long":           {func(s *control.Status) { s.RemainingRoundCount, s.PhaseSeconds = 0, 1e6 }, StatePaused},
		"paused during a round":     {func(s *control.Status) { s.RemainingRoundCount, s.Phase = 0, "upload" }, StateRunning},
		"halted":                    {func(s *control.Status) { s.HaltReason = "three failures" }, StateHalted},
		"complete and halted":       {func(s *control.Status) { s.Step, s.HaltReason = 9, "lost state" }, StateHalted},
		"before the last step":      {func(s *control.Status) { s.Step = 8 }, StateRunning},
		"after the last step":       {func(s *control.Status) { s.Step, s.PhaseSeconds = 9, 1e6 }, StateComplete},
	} {
		status := newIdleStatus(t)
		test.edit(status)
		if actual := mustNewReport(t, status).State; actual != test.expected {
			t.Errorf("%s: state is %q, expected %q", name, actual, test.expected)
		}
	}
}
