package metercli

import (
	"strings"
	"testing"

	"blindcohort/internal/meter/daemon"
)

func TestMeterStatusLabelsAFailureWithoutARound(t *testing.T) {
	var output strings.Builder
	err := printMeterStatus(&output, &daemon.Status{LastOutcomes: []daemon.RoundOutcome{{Outcome: "failed"}, {Round: "1.2", Outcome: "failed"}}})
	if expected := "outside a round failed round 1.2 failed"; err != nil || !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
		t.Errorf("the output is %q with error %v, expected %q", output.String(), err, expected)
	}
}

func TestMeterStatusExplainsEpsilonAboveTheBudget(t *testing.T) {
	for spentEpsilon, expected := range map[float64]string{4: "4.000 of 4\n", 4.04: "4.040 of 4 (an earlier"} {
		var output strings.Builder
		if err := printMeterStatus(&output, &daemon.Status{SpentEpsilon: spentEpsilon, BudgetEpsilon: new(4.0)}); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("the output is %q with error %v, expected %q", output.String(), err, expected)
		}
	}
}

func TestMeterStatusLabelsAMeasurementRound(t *testing.T) {
	outcome := daemon.RoundOutcome{Round: "1.2", Outcome: "receipted"}
	outcome.IsMeasurement = true
	if actual, expected := formatRoundOutcome(outcome), "measurement\treceipted (round 1.2)"; actual != expected {
		t.Errorf("the row is %q, expected %q", actual, expected)
	}
}
