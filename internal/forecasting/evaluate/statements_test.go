package evaluate

import (
	"strings"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/policy/sizing"
)

func TestNoiseIsThatOfThePlan(t *testing.T) {
	o := newQuickOptions()
	network, _ := models.SelectParameters(0)
	plan, err := sizing.SizePolicy(sizing.Request{
		Model:     network.DescribeModel(),
		FleetSize: o.FleetSize, OnlineCount: o.OnlineCount, RoundCount: o.RoundCount, Policy: policy.Request{EligibleFraction: 1, MaxParticipations: o.MaxParticipations},
	})
	if err != nil {
		t.Fatal(err)
	}
	if actual := o.computeNoiseMultiplier(o.Epsilon); actual != plan.Policy.NoiseMultiplier {
		t.Errorf("the noise multiplier is %v, expected the plan's %v", actual, plan.Policy.NoiseMultiplier)
	}
	o.Epsilon = 1000
	if err := o.Validate(); err == nil || !strings.Contains(err.Error(), "epsilon is 1000, expected") {
		t.Errorf("error is %v, expected the range of epsilon", err)
	}
}

func TestReportCountsUsableHomesAndNamesFolds(t *testing.T) {
	homes := newPilotHomes(9)
	for index := range homes[0].KWh {
		homes[0].KWh[index], homes[1].KWh[index], homes[2].KWh[index], homes[3].KWh[index] = 200, 200, 200, 200
	}
	d, err := NewPilot("pilot", homes, nil)
	if err != nil {
		t.Fatal(err)
	}
	report := newReport(d, newQuickOptions())
	if text := strings.Join(report.describeMethod(), " "); report.TestHomeCount != 5 || report.TrainingHomeCount > 5 || !strings.Contains(text, "3 folds") {
		t.Errorf("the report of 5 usable homes in 3 folds says: %s", text)
	}
}

func TestUntrainedModelsAreNotReported(t *testing.T) {
	d, err := NewPilot("pilot", newPilotHomes(3), nil)
	if err != nil {
		t.Fatal(err)
	}
	options := newQuickOptions()
	options.FleetSize, options.OnlineCount = 250, 250
	if _, err := Run(t.Context(), d, options); err == nil || !strings.Contains(err.Error(), "release threshold") {
		t.Errorf("error is %v, expected that no round reaches the release threshold", err)
	}
	options.FleetSize, options.OnlineCount, options.SweepEpsilons = 700, 700, []float64{0.5}
	if _, output := runShortPilot(t, options); strings.Count(output, "At epsilon 0.5 no round") != 2 {
		t.Errorf("the text and the page do not both name the untrained models:\n%.3000s", output)
	}
}
