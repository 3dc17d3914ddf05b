package report

import (
	"maps"
	"slices"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/simulate/load"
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
