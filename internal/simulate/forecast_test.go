package simulate

import (
	"os"
	"testing"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/report"
)

// The test trains without encryption, and a sample stands for each round's meters, with the noise of all of them.
// journal/signature-clustering.md has the full runs.
func TestLearnedScenarioFindsGroupsAndClosesTheGap(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("trains three sets of models for 50 rounds")
	}
	const sampleCount = 400
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile("../../scenarios/learned.toml")
	checkError(err)
	s, err := newSimulation(Options{ScenarioText: text})
	checkError(err)
	_, taskPolicy, err := planScenario(text)
	checkError(err)
	s.task, s.report.Policy = &policy.Task{Policy: taskPolicy}, taskPolicy
	scoreMethod := func(method baseline) float64 {
		method.sampleCount = sampleCount
		mae, err := s.scoreBaseline(t.Context(), method)
		checkError(err)
		return mae
	}
	set, err := s.trainBaseline(t.Context(), baseline{slotCount: s.scenario.SlotCount, isPrivate: true, sampleCount: sampleCount})
	checkError(err)
	mae := &report.ForecastMAE{
		Shared: scoreMethod(baseline{slotCount: 1}),
		Oracle: scoreMethod(baseline{slotCount: len(s.scenario.Groups), usesTrueGroups: true}),
	}
	mae.System, err = s.scoreModels(t.Context(), set, false)
	checkError(err)
	agreement, err := s.scoreSlots(t.Context(), set)
	checkError(err)
	s.report.ForecastMAE = mae
	t.Logf("the errors are %+v and the agreement is %+v", *mae, *agreement)
	if violations := s.report.Finish().Violations; len(violations) > 0 || agreement.Purity < 0.83 || agreement.AdjustedRandIndex < 0.65 {
		t.Errorf("the violations are %q, expected none, with a purity of 0.83 and an adjusted Rand index of 0.65", violations)
	}
}
