package profiles

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/learner"
)

// newSeasonFixture measures the first of two years that start on startDayOfYear.
func newSeasonFixture(t *testing.T, startDayOfYear int) *fixture {
	f := &fixture{t: t, fleet: synthetic.NewFleet(1, startDayOfYear, 2*DefaultDayCount), parameterCount: 1000}
	lastDay := weather.ConvertToDate(f.fleet.GetDate(DefaultDayCount - 1))
	var err error
	f.record, err = Parameters{lastDay, DefaultDayCount, nil, DefaultMeanLoadKW, 1}.NewRecord(time.Now())
	requireNoError(t, err)
	f.record.PublicData = f.fleet.GetWeather().TruncateAfter(lastDay).Encode()
	return f
}

// removeDays returns a copy of home without the readings from firstIndex to before endIndex.
func removeDays(home *readings.Hourly, firstIndex, endIndex int) *readings.Hourly {
	kWh := slices.Clone(home.KWh)
	copy(kWh[firstIndex*hourCount:], slices.Repeat([]float32{float32(math.NaN())}, (endIndex-firstIndex)*hourCount))
	return &readings.Hourly{Start: home.Start, KWh: kWh}
}

// computeMeanUpload returns the mean of what homes upload to slot 0 in the record's next round.
func (f *fixture) computeMeanUpload(homes []*readings.Hourly) []float32 {
	fitter, err := newFitter(&f.record)
	requireNoError(f.t, err)
	mean, values := make([]float32, ValueCount), make([]float32, ValueCount)
	for _, home := range homes {
		requireNoError(f.t, fitter.encodeProfile(values, home, 0))
		for index, value := range values {
			mean[index] += value / float32(len(homes))
		}
	}
	return mean
}

// addMeanRound releases the mean of homes in slot 0, with almost no noise.
func (f *fixture) addMeanRound(homes ...*readings.Hourly) *Estimate {
	slot := measurement.Slot{Size: 1000, Mean: f.computeMeanUpload(homes)}
	f.record.Rounds = append(f.record.Rounds, measurement.Round{ReceiptCount: 1000, NoiseSigma: 0.01, Slots: []measurement.Slot{slot}})
	estimate, err := NewEstimate(&f.record)
	requireNoError(f.t, err)
	return estimate
}

// checkForecasts compares each day of the second year that has a forecast with home, and returns their indexes.
func (f *fixture) checkForecasts(estimate *Estimate, home *readings.Hourly) (dayIndexes []int) {
	for dayIndex := DefaultDayCount; dayIndex < 2*DefaultDayCount; dayIndex++ {
		demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, weather.ConvertToDate(f.fleet.GetDate(dayIndex)))
		if errors.Is(err, ErrNotMeasured) {
			continue
		}
		requireNoError(f.t, err)
		dayIndexes = append(dayIndexes, dayIndex)
		expectNear(f.t, fmt.Sprintf("the ratio to the true load on day %d", dayIndex), demands[0].Expected.ComputeSum()/sumDays(home, dayIndex, dayIndex+1), 1, 0.05)
	}
	return dayIndexes
}

func sumDays(home *readings.Hourly, firstIndex, endIndex int) (sum float64) {
	for _, kWh := range home.KWh[firstIndex*hourCount : endIndex*hourCount] {
		sum += float64(kWh)
	}
	return sum
}

func TestHomesWith90DaysGiveTheirSeasonAndNoOther(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{1, 90, 180, 270} {
		f := newSeasonFixture(t, startDayOfYear)
		home := f.newHeatedHome(2 * DefaultDayCount)
		estimate := f.addMeanRound(removeDays(home, 0, DefaultDayCount-90))
		group := estimate.DescribeGroups()[0]
		expectNear(t, "the number of measured days", float64(group.DayCount), 90, 14)
		expectNear(t, "the ratio to the true daily load", group.DailyKWh*float64(group.DayCount)/sumDays(home, DefaultDayCount-group.DayCount, DefaultDayCount), 1, 0.01)
		dayIndexes := f.checkForecasts(estimate, home)
		if isInOtherSeason := func(index int) bool { return index >= 365+7 && index < 730-90-7 }; len(dayIndexes) < 90 || slices.ContainsFunc(dayIndexes, isInOtherSeason) {
			t.Errorf("the days %v have a forecast, expected those within 7 days of the measured season", dayIndexes)
		}
	}
}

func TestAQuarterOfHomesWithGapsBiasesNoSeason(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{1, 90, 180, 240} {
		for _, missing := range [][2]int{{0, 305}, {60, 365}, {100, 250}} {
			f := newSeasonFixture(t, startDayOfYear)
			home := f.newHeatedHome(2 * DefaultDayCount)
			estimate := f.addMeanRound(home, home, home, removeDays(home, missing[0], missing[1]))
			expectNear(t, "the ratio to the true daily load", estimate.DescribeGroups()[0].DailyKWh*DefaultDayCount/sumDays(home, 0, DefaultDayCount), 1, 0.02)
			if dayCount := len(f.checkForecasts(estimate, home)); dayCount != DefaultDayCount {
				t.Errorf("%d days have a forecast if a home lacks the days %v, expected all", dayCount, missing)
			}
		}
	}
}

func TestHomeThatLacksAnHourOfEveryDayHasNoUpdate(t *testing.T) {
	f := newFixture(t)
	home := f.newHeatedHome(365)
	for dayIndex := range 365 {
		home.GetDay(dayIndex)[19] = float32(math.NaN())
	}
	if _, err := f.computeUpdate(t.Context(), home); !errors.Is(err, ErrNoReadings) {
		t.Errorf("error is %v, expected %v", err, ErrNoReadings)
	}
}

// newSunnyWeather returns a year from start. Its first unknownCount days have darkValue instead of an irradiance.
func newSunnyWeather(start time.Time, unknownCount int, darkValue float64) *weather.Series {
	irradiance := make([]float32, DefaultDayCount*hourCount)
	for index := range irradiance {
		if dayIndex, hour := index/hourCount, index%hourCount; dayIndex < unknownCount {
			irradiance[index] = float32(darkValue)
		} else if hour >= 8 && hour < 16 {
			irradiance[index] = float32(100 + dayIndex%5*100)
		}
	}
	return weather.NewSeriesFromHourly(start, slices.Repeat([]float32{16}, len(irradiance)), irradiance)
}

func TestDaysWithoutIrradianceDoNotCountAsDark(t *testing.T) {
	f := newFixture(t)
	home, complete := &readings.Hourly{Start: f.fleet.GetDate(0)}, newSunnyWeather(f.fleet.GetDate(0), 0, 0)
	for dayIndex := range 365 {
		for _, irradiance := range complete.FindDay(weather.ConvertToDate(home.GetDate(dayIndex))).Irradiance {
			home.KWh = append(home.KWh, 0.5-4*irradiance)
		}
	}
	f.record.PublicData = newSunnyWeather(home.Start, 35, math.NaN()).Encode()
	expectNear(t, "the response to sunshine", *f.addRound(home).DescribeGroups()[0].Sunshine, -4, 0.05)
}

func TestPeriodMustBeStoredAndHaveWeather(t *testing.T) {
	now := time.Date(2027, 7, 19, 0, 0, 0, 0, time.UTC)
	today := weather.ConvertToDate(now)
	withEarlyGap := slices.Repeat([]float32{10}, 365*hourCount)
	copy(withEarlyGap[100*hourCount:], slices.Repeat([]float32{float32(math.NaN())}, 100*hourCount))
	for name, test := range map[string]struct {
		series   *weather.Series
		dayCount int
		expected string
	}{
		"no weather":            {nil, 365, ""},
		"last calendar year":    {newSunnyWeather(now.AddDate(0, 0, -564), 0, 0), 365, "--day-count 201"},
		"its stored part":       {newSunnyWeather(now.AddDate(0, 0, -564), 0, 0), 201, ""},
		"partial irradiance":    {newSunnyWeather(now.AddDate(0, 0, -365), 215, math.NaN()), 365, "irradiance on only 150 of the 365 days"},
		"polar night":           {newSunnyWeather(now.AddDate(0, 0, -365), 60, 0), 365, ""},
		"gap in the period":     {weather.NewSeriesFromHourly(now.AddDate(0, 0, -365), withEarlyGap, nil), 365, "has 265 of the 365 days"},
		"gap before the period": {weather.NewSeriesFromHourly(now.AddDate(0, 0, -365), withEarlyGap, nil), 90, ""},
	} {
		err := Parameters{LastDay: ChooseLastDay(test.series, today), DayCount: test.dayCount}.CheckPeriod(test.series, today)
		if (err == nil) != (test.expected == "") || !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestParametersOutOfRangeAreRefused(t *testing.T) {
	for _, fields := range []string{`"last_day":2147483647`, `"last_day":-2147483648`, `"day_count":2147483647`, `"mean_load_kw":1e300`} {
		f := newFixture(t)
		f.record.Parameters = strings.TrimSuffix(f.record.Parameters, "}") + "," + fields + "}"
		if _, err := ParseParameters(&f.record); err == nil {
			t.Errorf("the parameters %s are accepted", f.record.Parameters)
		}
	}
}

// recordingTrainer keeps its last input.
type recordingTrainer struct{ input forecast.Input }

func (r *recordingTrainer) ComputeUpdate(_ context.Context, input learner.Input) (update learner.Update, err error) {
	r.input, err = forecast.DecodeInput(input)
	return update, err
}

func TestSlotIsSelectedFromTheInputsOfTheRecord(t *testing.T) {
	f, trainer := newFixture(t), new(recordingTrainer)
	parameters, err := ParseParameters(&f.record)
	requireNoError(t, err)
	parameters.Holidays = calendar.Holidays{parameters.LastDay + 1}
	f.record, err = parameters.NewRecord(time.Now())
	requireNoError(t, err)
	f.record.PublicData, f.record.Step = f.fleet.GetWeather().Encode(), 51
	input := f.newInput()
	input.PublicData = nil // as in a rebuilt cluster
	_, err = NewLearner(f.newHeatedHome(365), trainer).ComputeUpdate(t.Context(), input)
	requireNoError(t, err)
	if actual := trainer.input; actual.Round != 51 || actual.Weather.GetCoverage().DayCount != 380 || !slices.Equal(actual.Models.Parameters.Holidays, parameters.Holidays) {
		t.Errorf("the trainer has the step %d, the weather %+v and the holidays %v, expected those of the record", actual.Round, actual.Weather.GetCoverage(), actual.Models.Parameters.Holidays)
	}
}
