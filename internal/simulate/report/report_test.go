package report

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

const (
	meterCount   = 600
	scenarioText = `
online_count = 600
slot_count = 2
links = [{ technology = "fiber", min_receipt_fraction = 0.9 }]
[pass]
max_round_s = 10
max_total_s = 20
min_receipt_fraction = 0.95
max_receipt_p99_s = 2
max_bytes_per_meter = 1000
required_release_count = 400
min_gap_closure = 0.5
min_purity = 0.8
max_epsilon = 4
`
)

// fixture is a run of one round that passes: slot 0 is released, and slot 1 is too small.
type fixture struct {
	*Builder
	Evidence
	result *load.RoundResult
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	parsed, err := scenario.Parse([]byte(scenarioText))
	checkError(err)
	fleet, err := population.New(parsed)
	checkError(err)
	training, err := models.NewRecipe(2, 1, 0)
	checkError(err)
	f := &fixture{Builder: NewBuilder(parsed, fleet), result: &load.RoundResult{BundleDigests: map[protocol.RoundID]wire.Digest{1: {1}}}}
	f.Policy, err = policy.Plan(policy.Request{
		MinRosterSize: meterCount, MaxRosterSize: 2 * meterCount, EligibleFraction: 1, Recipe: training, Sequence: 1, MaxParticipations: 1,
	})
	checkError(err)
	parameters, err := lattice.Derive(f.Policy.GetLatticeSpec(meterCount))
	checkError(err)

	for index := range meterCount {
		f.result.Meters = append(f.result.Meters, load.MeterResult{
			MeterID: identity.MeterID(index), HasCheckedIn: true, HasEncrypted: true, HasReceipt: true, Slot: index / 500, Weight: 1,
			HasSentRelease: index < lattice.AgreementQuorum, ReceiptWait: time.Second, ByteCount: 1000,
		})
	}
	random, total, sum := rand.New(rand.NewPCG(1, 2)), control.Total{Count: 77}, load.SlotSum{Count: 77}
	for index := range training.GetDimension() {
		value := int64(index) + int64(random.NormFloat64()*f.Policy.NoiseMultiplier*float64(parameters.GetClipNorm()))
		total.Values, sum.Noised, sum.Noise = append(total.Values, int32(value)), append(sum.Noised, value), append(sum.Noise, value-int64(index))
	}
	f.result.Sums = []load.SlotSum{sum, {}}
	f.Evidence = Evidence{
		Duration: 10 * time.Second,
		Summary:  control.RoundSummary{Outcome: control.Published, RosterCount: meterCount, ReceiptCount: meterCount},
		Totals:   control.Totals{total, {}},
		Loads:    []*load.RoundResult{f.result},
	}
	f.TotalSeconds, f.ForecastMAE = 20, &ForecastMAE{System: 0.24, Shared: 0.3, Oracle: 0.2}
	f.Agreement = &Agreement{Purity: 0.8}
	return f
}

// editMeters edits the last count meters of slot 0.
func (f *fixture) editMeters(count int, edit func(*load.MeterResult)) {
	for index := range count {
		edit(&f.result.Meters[499-index])
	}
}

func (f *fixture) removeReceipts(count int) {
	f.editMeters(count, func(meter *load.MeterResult) { meter.HasReceipt = false })
	f.Summary.ReceiptCount -= count
}

func (f *fixture) finish() *Report {
	f.AddRound(f.Evidence)
	return f.Finish()
}

func TestCorrectRoundPasses(t *testing.T) {
	report := newFixture(t).finish()
	if len(report.Violations) > 0 {
		t.Fatalf("violations: %q", report.Violations)
	}
	slots := report.Rounds[0].Slots
	if slots[0].TrueCount != 500 || !slots[0].Released || !slots[0].Exact || slots[1] != (Slot{TrueCount: 100}) {
		t.Errorf("slots are %+v", slots)
	}
	if report.EpsilonMax < 3.99 || report.EpsilonMax > 4 {
		t.Errorf("epsilon_max is %v, expected 4", report.EpsilonMax)
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*fixture)
		expected string
	}{
		"wrong value":        {func(f *fixture) { f.Totals[0].Values[9]++ }, "not the sum"},
		"wrong count":        {func(f *fixture) { f.Totals[0].Count-- }, "not the sum"},
		"lost receipt":       {func(f *fixture) { f.Summary.ReceiptCount-- }, "600 meters hold a receipt, but the round counts 599"},
		"extra upload":       {func(f *fixture) { f.AllowsOtherMeters = true; f.Summary.ReceiptCount++ }, "the round counts 601"},
		"thin release":       {func(f *fixture) { f.editMeters(301, func(m *load.MeterResult) { m.Weight = 0 }) }, "with 199 contributors"},
		"too little noise":   {func(f *fixture) { f.Policy.NoiseMultiplier *= 1.15 }, "of the variance"},
		"below quorum":       {func(f *fixture) { f.result.Meters[0].HasSentRelease = false }, "after 38 key holders"},
		"refused with total": {func(f *fixture) { f.Summary.Outcome = control.Refused }, "but it released totals"},
		"two bundles":        {func(f *fixture) { f.bundleDigests[1] = wire.Digest{2} }, "two contents"},
		"meter's violation":  {func(f *fixture) { f.result.Violations = []string{"meter 1 encrypted twice"} }, "round 1: meter 1"},
		"budget exceeded":    {func(f *fixture) { f.participationCounts[3] = 1 }, "above max_participations 1"},
		"max_epsilon":        {func(f *fixture) { f.scenario.Pass.MaxEpsilon = 3.9 }, "above max_epsilon"},
		"max_round_s":        {func(f *fixture) { f.Duration++ }, "above max_round_s"},
		"abandoned":          {func(f *fixture) { f.Summary.Outcome, f.Totals = control.Abandoned, nil }, "it was abandoned"},
		"max_total_s":        {func(f *fixture) { f.TotalSeconds++ }, "above max_total_s"},
		"receipt fraction":   {func(f *fixture) { f.removeReceipts(31) }, "below min_receipt_fraction 0.95"},
		"link's fraction":    {func(f *fixture) { f.removeReceipts(61) }, "meters on fiber"},
		"receipt wait":       {func(f *fixture) { f.editMeters(7, func(m *load.MeterResult) { m.ReceiptWait *= 3 }) }, "above max_receipt_p99_s"},
		"bytes":              {func(f *fixture) { f.editMeters(301, func(m *load.MeterResult) { m.ByteCount++ }) }, "above max_bytes_per_meter"},
		"no eligible meter":  {func(f *fixture) { f.Policy.MaxParticipations = 0 }, "0.0000 of the 0 eligible meters got a receipt"},
		"missing release":    {func(f *fixture) { f.Totals[0] = control.Total{} }, "required_release_count"},
		"min_gap_closure":    {func(f *fixture) { f.ForecastMAE.System = 0.26 }, "closes 0.40 of the gap"},
		"min_purity":         {func(f *fixture) { f.Purity = 0.79 }, "below min_purity 0.8"},
		"no purity":          {func(f *fixture) { f.Agreement = nil }, "no slots were compared"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.edit(f)
			if violations := f.finish().Violations; !strings.Contains(strings.Join(violations, "\n"), test.expected) {
				t.Errorf("violations are %q, expected one with %q", violations, test.expected)
			}
		})
	}
}

func TestIneligibleMetersDoNotLowerTheReceiptFraction(t *testing.T) {
	f := newFixture(t)
	f.removeReceipts(90)
	f.editMeters(90, func(meter *load.MeterResult) {
		meter.HasEncrypted = false
		switch meter.MeterID % 3 {
		case 0:
			meter.IsDisconnectedAtClose = true
		case 1:
			meter.HasRebootedEarly = true
		default:
			f.participationCounts[meter.MeterID] = f.Policy.MaxParticipations
		}
	})
	if report := f.finish(); len(report.Violations) > 0 || report.Rounds[0].Receipts != (Receipts{meterCount - 90, 1}) {
		t.Errorf("receipts are %+v, with violations %q", report.Rounds[0].Receipts, report.Violations)
	}
}

func TestOtherMetersLeaveTotalsUnchecked(t *testing.T) {
	f := newFixture(t)
	f.AllowsOtherMeters = true
	f.Summary.RosterCount++
	f.Summary.ReceiptCount++
	f.Totals[0].Values[0]++
	if report := f.finish(); len(report.Violations) > 0 || len(report.Warnings) != 1 || report.Rounds[0].Slots[0].Exact {
		t.Errorf("violations are %q, warnings %q, slots %+v", report.Violations, report.Warnings, report.Rounds[0].Slots)
	}
}

func TestReceiptRateLeavesOutStragglers(t *testing.T) {
	check := roundCheck{round: new(Round), meters: []load.MeterResult{{ReceiptTime: time.Hour}, {}}}
	for index := range 999 {
		check.meters = append(check.meters, load.MeterResult{ReceiptTime: time.Duration(1+index) * time.Second / 200})
	}
	check.measureUploads()
	if rate := check.round.ReceiptsPerSecond; rate < 199 || rate > 201 {
		t.Errorf("receipts_per_s is %v, expected 200", rate)
	}
}

func TestRefusalPassesOnlyIfLostDisksExplainIt(t *testing.T) {
	const lossReason = "shard-0 lost committed state: its log is shorter"
	for _, reason := range []string{lossReason, "a meter sent a malformed ciphertext"} {
		for _, mayHaveLostMajority := range []bool{false, true} {
			f := newFixture(t)
			f.scenario.Pass.RequiredReleaseCount = 0
			f.Summary.Outcome, f.Summary.Reason, f.Totals, f.MayHaveLostMajority = control.Refused, reason, nil, mayHaveLostMajority
			f.Summary.ReceiptCount--
			if violations := f.finish().Violations; (len(violations) == 0) != (mayHaveLostMajority && reason == lossReason) {
				t.Errorf("with reason %q and MayHaveLostMajority %t, the violations are %q", reason, mayHaveLostMajority, violations)
			}
		}
	}
}

func TestIdleTimeRunsFromTheLastArrivalBeforeEachEnd(t *testing.T) {
	f := newFixture(t)
	f.CheckInEnd, f.UploadEnd = 5*time.Second, 20*time.Second
	meters := f.result.Meters
	meters[0].CheckInTime, meters[1].CheckInTime = 4*time.Second, time.Second
	meters[0].ReceiptTime, meters[1].ReceiptTime = 18*time.Second, 21*time.Second // the second has asked again after the seal
	if idleSeconds := f.AddRound(f.Evidence).IdleSeconds; idleSeconds != 3 {
		t.Errorf("idle_s is %g, expected 3", idleSeconds)
	}
}
