package report

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/scenario"
)

func TestMissedCountsGroupEligibleMetersByCause(t *testing.T) {
	f := newFixture(t)
	for index, result := range []load.MeterResult{
		{},
		{Outcome: meter.OutcomeMissed},
		{HasCheckedIn: true, Outcome: meter.OutcomeMissed},
		{HasCheckedIn: true, Outcome: meter.OutcomeSlowLink},
		{HasCheckedIn: true, HasEncrypted: true, Outcome: meter.OutcomeNotReceived},
		{HasCheckedIn: true, HasEncrypted: true, IsDisconnectedAtClose: true}, // not eligible
	} {
		result.MeterID = f.result.Meters[index].MeterID
		f.result.Meters[index] = result
	}
	expected := map[string]int{"late_for_check_in": 2, "late_for_key": 1, "slow_link": 1, "charged": 1}
	round := f.AddRound(f.Evidence)
	if !maps.Equal(round.MissedCounts, expected) {
		t.Errorf("MissedCounts is %v, expected %v", round.MissedCounts, expected)
	}
	if !slices.Equal(round.MissedCountsByLoad, []int{5}) {
		t.Errorf("MissedCountsByLoad is %v, expected [5]", round.MissedCountsByLoad)
	}
}

func TestChargesWithoutAReceiptAreCountedAndLimited(t *testing.T) {
	for name, test := range map[string]struct {
		limits            scenario.PerRound[float64]
		expectedViolation bool
	}{
		"no limit":        {nil, false},
		"at the limit":    {scenario.PerRound[float64]{0.005}, false},
		"above the limit": {scenario.PerRound[float64]{0.004}, true},
		"a limit of zero": {scenario.PerRound[float64]{0}, true},
	} {
		f := newFixture(t)
		f.scenario.Pass.MaxChargedWithoutReceiptFraction = test.limits
		f.removeReceipts(5)
		meters := f.result.Meters[495:500]
		meters[0].IsDisconnectedAtClose = true // not eligible, so min_receipt_fraction ignores it
		meters[1].HasEncrypted = false
		meters[2].Dishonesty = "garbage"
		report := f.finish()
		if count := report.Rounds[0].ChargedWithoutReceiptCount; count != 3 {
			t.Errorf("%s: ChargedWithoutReceiptCount is %d, expected 3", name, count)
		}
		if strings.Contains(strings.Join(report.Violations, "\n"), "3 of the roster's 600 meters were charged") != test.expectedViolation {
			t.Errorf("%s: the violations are %q", name, report.Violations)
		}
	}
}
