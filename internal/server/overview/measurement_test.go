package overview

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol/control"
)

func TestMeasurementIsDescribedByItsOwnResults(t *testing.T) {
	const firstUnix, secondUnix = 0, 365 * 86400
	first := &control.MeasurementResults{StartUnix: firstUnix, RoundCount: 1}
	for expected, status := range map[string]control.Status{
		"measured on 1970-01-01, with 340 uploads": {Measurement: &control.MeasurementStatus{RoundCount: 1, ReceiptCount: 340, Results: first}},
		"1971-01-01 has stopped after 340 uploads, without releasing a group; the latest profiles were measured on 1970-01-01": {
			Measurement: &control.MeasurementStatus{StartUnix: secondUnix, RoundCount: 1, ReceiptCount: 340, Results: first},
		},
		"may differ from the current slots": {Measurement: &control.MeasurementStatus{Results: &control.MeasurementResults{RoundCount: 1, HasEarlierGroups: true}}},
		"measurement round 1 is open":       {IsMeasurementRound: true, Measurement: new(control.MeasurementStatus)},
	} {
		status.Plots = &control.Plots{StartUnix: firstUnix, RoundCount: 1}
		if report := (&Report{Status: &status}); !strings.Contains(report.DescribeMeasurement(), expected) || report.LacksPlots() {
			t.Errorf("the description is %q and LacksPlots is %v, expected %q and false", report.DescribeMeasurement(), report.LacksPlots(), expected)
		}
	}
}
