package simulate

import (
	"os"
	"strings"
	"testing"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/report"
)

// The test passes only while the scenario misses its min_gap_closure. It trains without encryption, and a sample
// stands for each round's meters, with the noise of all of them. journal/gap-closure.md compares it with a full run.
func TestKnownIssueLearnedScenarioMissesGapClosure(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("trains three sets of models for 50 rounds")
	}
	const sampleCount = 1000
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
	_, terms, err := planScenario(text)
	checkError(err)
	s.task, s.report.Policy = &policy.Task{Policy: terms}, terms
	scoreMethod := func(method baseline) float64 {
		method.sampleCount = sampleCount
		mae, err := s.scoreBaseline(t.Context(), method)
		checkError(err)
		return mae
	}
	mae := &report.ForecastMAE{
		Shared: scoreMethod(baseline{slotCount: 1}),
		Oracle: scoreMethod(baseline{slotCount: len(s.scenario.Groups), usesTrueGroups: true}),
		System: scoreMethod(baseline{slotCount: s.scenario.SlotCount, isPrivate: true}),
	}
	s.report.ForecastMAE = mae
	violations := s.report.Finish().Violations
	t.Logf("violations: %q", violations)
	if mae.System >= mae.Shared {
		t.Errorf("the errors are %+v, expected the private group models to beat the shared model", *mae)
	}
	if len(violations) != 1 || !strings.HasSuffix(violations[0], "below min_gap_closure 0.5") {
		t.Errorf("the errors are %+v, expected only the known miss of min_gap_closure 0.5; if it is fixed, remove it from the known issues", *mae)
	}
}
