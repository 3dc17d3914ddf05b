package report

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/scenario"
)

const (
	invalidMeterID = 499
	dealerID       = 100
)

// newDishonestFixture passes with one refused upload, one refused deal and one upload at its bounds.
func newDishonestFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	f.scenario.Dishonest = []scenario.Dishonest{{Behavior: scenario.BehaviorBadDeal, Count: 1}}
	f.removeReceipts(1)
	meters := f.result.Meters
	meters[invalidMeterID].Dishonesty, meters[invalidMeterID].HasInvalidUpload = scenario.BehaviorGarbage, true
	meters[dealerID].Dishonesty, meters[dealerID].HasStoredDeal = scenario.BehaviorBadDeal, true
	meters[101].Dishonesty, meters[101].Weight = scenario.BehaviorAtBound, 0
	f.MeterFaults = control.MeterFaults{{MeterID: dealerID, Kind: control.FaultInvalidDeal}, {MeterID: invalidMeterID, Kind: control.FaultInvalidUpload}}
	return f
}

func TestDishonestMetersAreCountedApart(t *testing.T) {
	f := newDishonestFixture(t)
	f.Servers.VerificationCount, f.Servers.VerificationSeconds = 500, 1
	report := f.finish()
	if len(report.Violations)+len(report.Warnings) > 0 {
		t.Fatalf("violations are %q, warnings %q", report.Violations, report.Warnings)
	}
	r := report.Rounds[0]
	if r.DishonestReceiptCount != 2 || r.InvalidUploadCount != 1 || r.InvalidDealCount != 1 || r.Receipts != (Receipts{meterCount - 3, 1}) || r.ServerVerifyMs != 2 {
		t.Errorf("round is %+v", r)
	}
}

func TestSuspicionOfAnHonestMeterWithoutReceiptIsAWarning(t *testing.T) {
	f := newFixture(t)
	f.removeReceipts(1)
	f.MeterFaults = control.MeterFaults{{MeterID: invalidMeterID, Kind: control.FaultAbandonedAttempts}}
	if report := f.finish(); len(report.Violations) > 0 || !strings.Contains(strings.Join(report.Warnings, "\n"), "is suspected of abandoned_attempts") {
		t.Errorf("violations are %q and warnings %q, expected only a warning", report.Violations, report.Warnings)
	}
}

func TestEachDishonestyCheckCanFail(t *testing.T) {
	accuse := func(id identity.MeterID, kind control.FaultKind) func(*fixture) {
		return func(f *fixture) { f.MeterFaults = append(f.MeterFaults, control.MeterFault{MeterID: id, Kind: kind}) }
	}
	for expected, edit := range map[string]func(*fixture){
		"meter 499 got a receipt for an invalid upload":         func(f *fixture) { f.result.Meters[invalidMeterID].HasReceipt = true },
		"without a proved complaint about the bad deal":         func(f *fixture) { f.MeterFaults = f.MeterFaults[1:] },
		"meter 7 is falsely accused of forbidden_attempt":       accuse(7, control.FaultForbiddenAttempt),
		"meter 7 is falsely accused of abandoned_attempts":      accuse(7, control.FaultAbandonedAttempts),
		"meter 7 is falsely accused of disputed_deal":           accuse(7, control.FaultDisputedDeal),
		"meter 101 is falsely accused of invalid_upload":        accuse(101, control.FaultInvalidUpload),
		"meter 100 is falsely accused of invalid_upload":        accuse(dealerID, control.FaultInvalidUpload),
		"slot 0 was released with 199 contributors, fewer than": func(f *fixture) { f.editMeters(300, func(m *load.MeterResult) { m.Weight = 0 }) },
	} {
		f := newDishonestFixture(t)
		edit(f)
		if violations := f.finish().Violations; !strings.Contains(strings.Join(violations, "\n"), expected) {
			t.Errorf("violations are %q, expected one with %q", violations, expected)
		}
	}
}

func TestGroupFilledByDishonestMetersIsAWarning(t *testing.T) {
	f := newFixture(t)
	f.editMeters(350, func(meter *load.MeterResult) { meter.Dishonesty, meter.Weight = scenario.BehaviorAtBound, 0 })
	if report := f.finish(); len(report.Violations) > 0 || !strings.Contains(strings.Join(report.Warnings, ""), "150 honest and 350 dishonest") {
		t.Errorf("violations are %q, warnings %q", report.Violations, report.Warnings)
	}
}
