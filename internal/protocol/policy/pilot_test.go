package policy

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/protocol/identity"
)

func TestCheckPopulation(t *testing.T) {
	for _, test := range []struct {
		name                      string
		minRosterSize             int
		eligibleFraction          float64
		meterCount, eligibleCount int
		refusal                   string
	}{
		{"40,000 online of 300,000", 15_407, 1, 300_000, 300_000, ""},
		{"the same with half of them eligible", 15_407, 0.5, 300_000, 150_000, ""},
		{"planned for half, but all are eligible", 15_407, 0.5, 300_000, 300_000, "eligible meters over max_round"},
		{"a small fleet that is all online", 450, 1, 600, 600, ""},
		{"450 of 40,000", 450, 1, 40_000, 40_000, "protects at most 11250 meters, not 40000"},
		{"900 of 40,000", 900, 1, 40_000, 40_000, "protects at most 22500 meters"},
		{"900 of 40,000, and no others are eligible", 900, 1, 40_000, 900, "protects at most 22500 meters"},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := newPolicy(t, test.minRosterSize)
			p.MinEligibleCount, p.MaxRound = int(eligibleMargin*test.eligibleFraction*float64(test.minRosterSize)), 960
			err := p.CheckPopulation(Population{MeterCount: test.meterCount, EligibleCount: test.eligibleCount})
			if test.refusal != "" {
				expectError(t, err, test.refusal)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestPopulationLimitFollowsCaptureBound(t *testing.T) {
	p := newPolicy(t, 28_000)
	p.StolenKeyBound = p.ComputePopulationLimit().EligibleCount / MetersPerStolenKey
	atLimit := p.ComputeCaptureProbability()
	p.StolenKeyBound++
	if aboveLimit := p.ComputeCaptureProbability(); atLimit > MaxCaptureProbability || aboveLimit <= MaxCaptureProbability {
		t.Errorf("capture probability is %g at the limit and %g above it, expected %g in between", atLimit, aboveLimit, MaxCaptureProbability)
	}
}

func TestMeterRanges(t *testing.T) {
	merged := MergeMeterRanges([]MeterRange{{20, math.MaxUint32}, {5, 6}, {30, 40}, {2, 4}, {9, 9}, {3, 3}})
	if expected := (MeterRanges{{2, 6}, {9, 9}, {20, math.MaxUint32}}); !slices.Equal(merged, expected) || merged.Validate() != nil {
		t.Fatalf("merged ranges are %v, expected %v", merged, expected)
	}
	for id := range identity.MeterID(25) {
		if expected := id >= 2 && id <= 6 || id == 9 || id >= 20; merged.Admits(id) != expected || !MeterRanges(nil).Admits(id) {
			t.Errorf("meter %d is admitted: %v, expected %v, and always by an empty list", id, merged.Admits(id), expected)
		}
	}
	if merged[:2].Admits(10) {
		t.Error("a meter above the last range is admitted")
	}
	expectError(t, MeterRanges{{2, 1}}.Validate(), "at range 2-1")
	expectError(t, MeterRanges{{1, 5}, {5, 5}}.Validate(), "at range 5")
	expectError(t, make(MeterRanges, MaxMeterRangeCount+1).Validate(), "above the limit")
}
