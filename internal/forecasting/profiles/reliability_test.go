package profiles

import (
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
)

func TestHistoriesOfDifferentLengthsBiasNoMeasuredSeason(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{1, 90, 180, 270} {
		for _, dayCounts := range [][]int{{365, 365, 365, 15}, {20, 66, 112, 158, 204, 250, 296, 342}} {
			f := newSeasonFixture(t, startDayOfYear)
			home, shortened := f.newHeatedHome(2*DefaultDayCount), []*readings.Hourly(nil)
			for _, dayCount := range dayCounts {
				shortened = append(shortened, removeDays(home, 0, DefaultDayCount-dayCount))
			}
			if dayCount := len(f.checkForecasts(f.addMeanRound(shortened...), home)); dayCount < 180 {
				t.Errorf("%d days have a forecast with histories of %v days, expected at least 180", dayCount, dayCounts)
			}
		}
	}
}

func TestMonthOfReadingsGivesALevelAndNoForecast(t *testing.T) {
	f := newSeasonFixture(t, 241)
	home := f.newHeatedHome(2 * DefaultDayCount)
	estimate := f.addMeanRound(removeDays(home, 0, DefaultDayCount-30))
	group := estimate.DescribeGroups()[0]
	expectNear(t, "the ratio to the true daily load", group.DailyKWh*30/sumDays(home, DefaultDayCount-30, DefaultDayCount), 1, 0.01)
	if dayIndexes := f.checkForecasts(estimate, home); len(dayIndexes) > 0 || group.Heating != nil {
		t.Errorf("the days %v have a forecast and the heating response is %v, expected neither", dayIndexes, group.Heating)
	}
}

func TestShortHistoriesWithoutFrostGiveNoForecastOfFrost(t *testing.T) {
	f := newFixture(t)
	temperatures := slices.Concat(slices.Repeat([]float32{-5}, 100*hourCount), slices.Repeat([]float32{6}, 265*hourCount), slices.Repeat([]float32{2}, hourCount))
	series := weather.NewSeriesFromHourly(f.fleet.GetDate(0), temperatures, nil)
	f.record.PublicData = series.Encode()
	estimate := f.addMeanRound(removeDays(f.newHeatedHome(365), 0, 275))
	if _, err := estimate.ForecastDemand(series, nil, estimate.LastDay+1); !errors.Is(err, ErrNotMeasured) {
		t.Errorf("the error at 2 °C is %v, expected %v", err, ErrNotMeasured)
	}
}

func TestClippedGroupIsOmittedUntilARoundCorrectsIt(t *testing.T) {
	f := newFixture(t)
	home := &readings.Hourly{Start: f.fleet.GetDate(0), KWh: slices.Repeat([]float32{8}, 365*hourCount)}
	if estimate := f.addMeanRound(home); estimate.CoversFleet() || len(estimate.DescribeGroups()) > 0 || !slices.Equal(estimate.ListClippedGroups(), []int{0}) {
		t.Errorf("the groups are %+v, expected slot 0 to be omitted as clipped", estimate.DescribeGroups())
	}
	f.record.Rounds[0].NoiseSigma = 1e-4 // so that pooling would give the first round most of the weight
	expectNear(t, "the daily load", f.addMeanRound(home).DescribeGroups()[0].DailyKWh, 8*hourCount, 0.1)
}

func TestOnlyHomesOfSmallRefusedSlotsAreCountedAmongTheOthers(t *testing.T) {
	for name, test := range map[string]struct{ size, receiptCount, refusedCount, expected int }{
		"most homes in refused slots": {450, 1200, 5, 375},
		"few homes in refused slots":  {1160, 1200, 5, 1000},
		"homes without readings":      {1000, 1200, 0, 1000},
		"the same, and an empty slot": {30_000, 40_000, 1, 1000},
	} {
		f := newFixture(t)
		slots := append(make([]measurement.Slot, test.refusedCount), measurement.Slot{Size: float64(test.size), Mean: make([]float32, ValueCount)})
		f.record.Rounds = []measurement.Round{{ReceiptCount: test.receiptCount, NoiseSigma: 2, Slots: slots}}
		estimate, err := NewEstimate(&f.record)
		requireNoError(t, err)
		if actual := estimate.DescribeGroups()[0].HomeCount; actual != test.expected || estimate.CoversFleet() != (test.expected == 1000) {
			t.Errorf("%s: the group has %d homes and CoversFleet is %v, expected %d of 1000 homes", name, actual, estimate.CoversFleet(), test.expected)
		}
	}
}

// measureAbsentDaysAsZero approximates a record of version 1 in which shortCount of four homes have only their last dayCount days.
func (f *fixture) measureAbsentDaysAsZero(shortCount, dayCount int) *Estimate {
	homes := slices.Repeat([]*readings.Hourly{f.newHeatedHome(DefaultDayCount)}, 4)
	for index := range shortCount {
		homes[index] = f.newHeatedHome(DefaultDayCount)
		clear(homes[index].KWh[:(DefaultDayCount-dayCount)*hourCount])
	}
	return f.addMeanRound(homes...)
}

func TestAbsentDaysThatCountAsZeroGiveImplausibleSeasons(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{1, 90, 180, 270} {
		for _, dayCount := range []int{30, 90, 180} {
			if !newSeasonFixture(t, startDayOfYear).measureAbsentDaysAsZero(4, dayCount).HasImplausibleSeasons() {
				t.Errorf("histories of %d days before day %d of the year have plausible seasons", dayCount, startDayOfYear)
			}
		}
		for profile := range synthetic.SolarBattery { // a fleet of only batteries needs --assume-full-histories
			f := newSeasonFixture(t, startDayOfYear)
			if f.addMeanRound(f.generateHomes(profile, 10)...).HasImplausibleSeasons() {
				t.Errorf("complete histories of the kind %s have implausible seasons", profile)
			}
		}
	}
}

func (f *fixture) generateHomes(profile synthetic.Profile, count uint32) (homes []*readings.Hourly) {
	for id := range count {
		homes = append(homes, f.fleet.Generate(synthetic.Home{MeterID: id, Profile: profile}, 0, DefaultDayCount))
	}
	return homes
}

func TestKnownIssueFewShortHistoriesOfAnEarlierReleaseAreUndetected(t *testing.T) {
	f := newSeasonFixture(t, 1)
	estimate := f.measureAbsentDaysAsZero(1, 60)
	ratio := estimate.DescribeGroups()[0].DailyKWh * DefaultDayCount / sumDays(f.newHeatedHome(DefaultDayCount), 0, DefaultDayCount)
	if estimate.HasImplausibleSeasons() || ratio > 0.95 {
		t.Errorf("the issue no longer shows: the ratio to the true load is %.2f, or the seasons are implausible", ratio)
	}
}

func TestKnownIssueShortHistoriesOfAnotherKindMoveAForecast(t *testing.T) {
	f := newSeasonFixture(t, 240)
	heated := f.newHeatedHome(2 * DefaultDayCount)
	constant := &readings.Hourly{Start: heated.Start, KWh: slices.Repeat([]float32{0.5}, len(heated.KWh))}
	const dayIndex = DefaultDayCount + 140 // in January
	demands, err := f.addMeanRound(constant, constant, constant, removeDays(heated, 0, 305)).ForecastDemand(f.fleet.GetWeather(), nil, weather.ConvertToDate(f.fleet.GetDate(dayIndex)))
	requireNoError(t, err)
	if ratio := 4 * demands[0].Expected.ComputeSum() / (3*0.5*hourCount + sumDays(heated, dayIndex, dayIndex+1)); ratio > 0.95 {
		t.Errorf("the issue no longer shows: the ratio to the true load is %.2f", ratio)
	}
}
