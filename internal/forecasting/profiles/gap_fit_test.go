package profiles

import (
	"math"
	"math/rand/v2"
	"testing"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/learning/measurement"
)

// measureBesideLargeGroup returns the estimate of three rounds with the default noise. Slot 0 has 700 uploads of homes in each,
// and slot 1 has 30,000 with complete histories and no load. It adds the noise only to the gaps, so that every error is theirs.
func (f *fixture) measureBesideLargeGroup(seed uint64, homes ...*readings.Hourly) *Estimate {
	random := rand.New(rand.NewPCG(seed, 0))
	f.record.Rounds = nil
	for range 3 {
		slots := []measurement.Slot{{Size: 700, Mean: f.computeMeanUpload(homes)}, {Size: 30_000, Mean: make([]float32, ValueCount)}}
		for _, slot := range slots {
			for index := gapOffset; index < probeOffset; index++ {
				slot.Mean[index] += float32(noiseSigma * random.NormFloat64() / slot.Size)
			}
		}
		f.record.Rounds = append(f.record.Rounds, measurement.Round{ReceiptCount: 30_700, NoiseSigma: noiseSigma, Slots: slots})
	}
	estimate, err := NewEstimate(&f.record)
	requireNoError(f.t, err)
	return estimate
}

func TestNewHomesOfASmallGroupDoNotCountAsComplete(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 245)
	home := f.newHeatedHome(DefaultDayCount)
	for seed := range uint64(5) {
		expected := f.measureBesideLargeGroup(seed, home).DescribeGroups()[0]
		actual := f.measureBesideLargeGroup(seed, home, home, home, removeDays(home, 0, 305)).DescribeGroups()[0]
		expectNear(t, "the ratio to the daily load of complete histories", actual.DailyKWh/expected.DailyKWh, 1, 0.05)
		expectNear(t, "that ratio on cold days", actual.ColdShape.ComputeSum()/expected.ColdShape.ComputeSum(), 1, 0.05)
	}
}

func TestLongOutagesOfASmallGroupAreRefused(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 245)
	home := f.newHeatedHome(DefaultDayCount)
	for seed := range uint64(5) {
		if f.measureBesideLargeGroup(seed, home, home, home, removeDays(home, 100, DefaultDayCount)).CheckOutages() == nil {
			t.Errorf("seed %d: a group in which a quarter has no readings after 100 days is accepted", seed)
		}
	}
}

func TestNoiseRarelyGivesCompleteHistoriesAGap(t *testing.T) {
	const trialCount, maxCount = 2000, 14
	random, count := rand.New(rand.NewPCG(1, 0)), 0
	for range trialCount {
		slot := measurement.Slot{Size: 2100, Mean: make([]float32, ValueCount)}
		for index := range slot.Mean {
			slot.Mean[index] = float32(math.Sqrt(3) * noiseSigma * random.NormFloat64() / slot.Size)
		}
		if fitGaps([]measurement.Round{{NoiseSigma: math.Sqrt(3) * noiseSigma, Slots: []measurement.Slot{slot}}}, 0) != (gaps{}) {
			count++
		}
	}
	if count > maxCount {
		t.Errorf("%d of %d groups have a gap, expected at most %d", count, trialCount, maxCount)
	}
}
