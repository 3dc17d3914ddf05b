package overview

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// newPublishedRound returns a round of task 2 in which 10,000 meters upload to one slot.
func newPublishedRound(number int, loss float64) control.RoundSummary {
	return control.RoundSummary{
		Round: protocol.NewRoundID(2, uint32(number)), Step: uint32(number), Outcome: control.Published, RosterCount: 10_000, ReceiptCount: 10_000,
		Slots: []control.SlotSummary{{Released: true, Size: 10_000, Loss: loss}, {}},
	}
}

func TestTaskWithoutReleaseIsUntrained(t *testing.T) {
	status := newIdleStatus(t)
	status.Step, status.History = 9, []control.RoundSummary{
		{Round: protocol.NewRoundID(1, 1), Outcome: control.Published}, {Round: protocol.NewRoundID(2, 1), Outcome: control.Refused},
	}
	if report := mustNewReport(t, status); report.State != StateUntrained || !strings.Contains(strings.Join(report.Warnings, ""), "nothing was trained") {
		t.Errorf("state is %q with warnings %q, expected %q and a warning", report.State, report.Warnings, StateUntrained)
	}
	status.History = append(status.History, newPublishedRound(2, 0.5))
	if report := mustNewReport(t, status); report.State != StateComplete || len(report.Warnings) > 0 {
		t.Errorf("state is %q with warnings %q, expected %q and none", report.State, report.Warnings, StateComplete)
	}
}

func TestTrendSeparatesChangeFromNoise(t *testing.T) {
	for expected, lastLoss := range map[string]float64{"fell by 20.0%": 0.4, "rose by 20.0%": 0.6, "within the noise": 0.4999} {
		status := newIdleStatus(t)
		status.History = []control.RoundSummary{newPublishedRound(1, 0.5), newPublishedRound(2, lastLoss)}
		if trend := mustNewReport(t, status).Training.DescribeTrend(); !strings.Contains(trend, expected) {
			t.Errorf("the trend is %q, expected %q", trend, expected)
		}
	}
}

// The optimizer decodes totals that consist of noise alone, so the true loss is constant.
func TestLossMarginMatchesDecodedNoise(t *testing.T) {
	const trialCount = 400
	taskPolicy, summary := newIdleStatus(t).Policy, newPublishedRound(1, 0)
	parameters, err := lattice.Derive(taskPolicy.GetLatticeSpec(summary.RosterCount))
	if err != nil {
		t.Fatal(err)
	}
	random, state := rand.New(rand.NewPCG(1, 2)), optimizer.NewState(taskPolicy.Recipe, taskPolicy.Seed, nil)
	var sum, squareSum, margin float64
	for range trialCount {
		totals := make([]optimizer.Total, 2)
		for slot, size := range []int{7000, 3000} {
			totals[slot] = optimizer.Total{Values: make([]int32, taskPolicy.Recipe.GetDimension()), Count: int64(size * parameters.GetClipNorm())}
			for index := range totals[slot].Values {
				totals[slot].Values[index] = int32(random.NormFloat64() * parameters.GetNoiseSigma() * math.Sqrt(float64(summary.ReceiptCount)))
			}
		}
		for slot, metrics := range state.Apply(1, totals, optimizer.Mechanism{ClipNorm: parameters.GetClipNorm()}) {
			summary.Slots[slot] = control.SlotSummary(metrics)
		}
		estimate, _ := estimateLoss(&summary, parameters)
		sum, squareSum, margin = sum+estimate.Loss, squareSum+estimate.Loss*estimate.Loss, estimate.Margin
	}
	if expected := marginFactor * math.Sqrt(squareSum/trialCount-sum*sum/trialCount/trialCount); math.Abs(margin/expected-1) > 0.1 {
		t.Errorf("the margin is %v, expected %v within 10%%", margin, expected)
	}
}

func TestTurnoutSaysWhetherTrainingCanGoOn(t *testing.T) {
	for expected, last := range map[string]control.RoundSummary{
		"The latest roster had 10000":            {Outcome: control.Abandoned, Reason: control.OperatorReason},
		"Too few meters checked in last time: 0": {Outcome: control.Abandoned, Reason: "too few meters checked in"},
	} {
		status := newIdleStatus(t)
		last.Round = protocol.NewRoundID(2, 2)
		status.History = []control.RoundSummary{newPublishedRound(1, 0.5), last}
		if text := mustNewReport(t, status).DescribeTurnout(); !strings.HasPrefix(text, expected) {
			t.Errorf("the turnout is %q, expected %q", text, expected)
		}
	}
}

func TestEmptyCheckInOverridesLastRoster(t *testing.T) {
	status := newIdleStatus(t)
	status.Phase, status.PhaseSeconds, status.History = "check_in", 30, []control.RoundSummary{newPublishedRound(1, 0.5)}
	if text, expected := mustNewReport(t, status).DescribeTurnout(), "Too few meters have checked in so far: 0"; !strings.HasPrefix(text, expected) {
		t.Errorf("the turnout is %q, expected %q", text, expected)
	}
}

func TestUnavailableShardIsNamedAndMarksCounts(t *testing.T) {
	status := newIdleStatus(t)
	status.Phase, status.Groups = "upload", []control.GroupStatus{{Name: control.CoordinatorGroup, IsAvailable: true}, {Name: "shard-0"}}
	if report := mustNewReport(t, status); len(report.Outages) != 1 || !strings.HasPrefix(report.Outages[0], "shard-0 is unavailable") || !report.Progress[0].IsPartial {
		t.Errorf("the outages are %q and the first counter is %+v, expected shard-0 and a partial count", report.Outages, report.Progress[0])
	}
}

func TestSuggestedCommandsAreComplete(t *testing.T) {
	actual := CompleteCommands("run `blindcohort authority lease`, then `blindcohort operator task`", DefaultConnectionFlags, "")
	if expected := "run `blindcohort authority lease`, then `blindcohort operator task authority/task.bin --cluster cluster`"; actual != expected {
		t.Errorf("the text is %q, expected %q", actual, expected)
	}
}

func TestTrainingIncludesTheTasksThatItContinues(t *testing.T) {
	for step, expectedCount := range map[uint32]int{3: 2, 2: 0, 1: 0} {
		status := newIdleStatus(t)
		status.Policy.Sequence, status.Step, status.History = 3, step, []control.RoundSummary{newPublishedRound(1, 0.5), newPublishedRound(2, 0.4)}
		if count := mustNewReport(t, status).Training.PublishedRoundCount; count != expectedCount {
			t.Errorf("a task at step %d has %d published rounds, expected %d", step, count, expectedCount)
		}
	}
}

func TestEmptyUpdatesAreNamedAfterEarlierRoundsWerePublished(t *testing.T) {
	status := newIdleStatus(t)
	status.History = []control.RoundSummary{
		newPublishedRound(1, 0.5), {Round: protocol.NewRoundID(2, 2), Outcome: control.Refused, Reason: "no slot's noised count reached 229"},
	}
	if warnings := mustNewReport(t, status).Warnings; !strings.Contains(strings.Join(warnings, ""), "empty updates") {
		t.Errorf("the warnings are %q, expected one that names empty updates", warnings)
	}
}
