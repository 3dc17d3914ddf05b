package overview

import (
	"math"
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
)

// newIdleStatus returns the status between two rounds of task 2, which has 8 steps and 300 participations.
func newIdleStatus(t *testing.T) *control.Status {
	training, err := recipe.New(2, 8, 1000)
	if err != nil {
		t.Fatal(err)
	}
	terms, err := policy.Plan(policy.Request{
		MinRosterSize: 10_000, MaxRosterSize: 20_000, EligibleFraction: 1, Recipe: training, Sequence: 2, ReceiptKey: [32]byte{1}, MaxParticipations: 300,
	})
	if err != nil {
		t.Fatal(err)
	}
	return &control.Status{Phase: "idle", Step: 1, Allowance: 1, Policy: &terms, Schedule: control.Schedule{RoundInterval: time.Minute}}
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
		"round is overdue":          {func(s *control.Status) { s.PhaseSeconds = 70 }, StateBlocked},
		"no task":                   {func(s *control.Status) { s.Policy = nil }, StateSetup},
		"no shard":                  {func(s *control.Status) { s.Groups = []control.GroupStatus{{IsAvailable: true}} }, StateSetup},
		"shard is down":             {func(s *control.Status) { s.Phase, s.Groups = "upload", []control.GroupStatus{{IsAvailable: true}, {}} }, StateOutage},
		"paused for long":           {func(s *control.Status) { s.Allowance, s.PhaseSeconds = 0, 1e6 }, StatePaused},
		"paused during a round":     {func(s *control.Status) { s.Allowance, s.Phase = 0, "upload" }, StateRunning},
		"halted":                    {func(s *control.Status) { s.HaltReason = "three failures" }, StateHalted},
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

func TestPrivacyBoundCountsRoundsThatMayHaveUploads(t *testing.T) {
	listRounds := func(sequence, firstNumber uint32, count, rosterSize int) (history []control.RoundSummary) {
		for index := range uint32(count) {
			history = append(history, control.RoundSummary{Round: protocol.NewRoundID(sequence, firstNumber+index), RosterCount: rosterSize})
		}
		return history
	}
	for name, test := range map[string]struct {
		phase    string
		history  []control.RoundSummary
		expected int
	}{
		"before any upload":           {"certify", nil, 0},
		"the open round":              {"upload", nil, 1},
		"rounds without a roster":     {"idle", listRounds(2, 1, 3, 9_999), 0},
		"an earlier task":             {"idle", append(listRounds(1, 1, 5, 10_000), listRounds(2, 4, 2, 10_000)...), 2},
		"rounds before the history":   {"idle", listRounds(2, 11, HistoryCount, 10_000), 10 + HistoryCount},
		"more rounds than the budget": {"decrypt", listRounds(2, 100, HistoryCount, 10_000), 300},
	} {
		status := newIdleStatus(t)
		status.Phase, status.History = test.phase, test.history
		bound := mustNewReport(t, status).Privacy
		isWholeBudget := math.Abs(bound.MaxEpsilonSpent-status.Policy.Epsilon) < 0.01
		if bound.MaxUploadCount != test.expected || (bound.MaxEpsilonSpent == 0) != (test.expected == 0) || isWholeBudget != (test.expected == 300) {
			t.Errorf("%s: bound is %+v, expected %d uploads", name, bound, test.expected)
		}
	}
}
