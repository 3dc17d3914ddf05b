package profiles

import (
	"errors"
	"math"
	"testing"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
)

// linearLoads return the kW of homes that the regressors describe exactly.
var linearLoads = map[string]func(day *weather.Day, hour int) float32{
	"sunshine": func(day *weather.Day, hour int) float32 { return 0.5 - 3*day.Irradiance[hour] },
	"heat":     func(day *weather.Day, _ int) float32 { return 0.5 + 0.12*max(0, day.TemperatureC-coolingCelsius) },
	"frost": func(day *weather.Day, _ int) float32 {
		return 0.5 + 0.02*max(0, heatingCelsius-day.TemperatureC) + 0.1*max(0, frostCelsius-day.TemperatureC)
	},
}

func (f *fixture) newLinearHome(computeLoad func(*weather.Day, int) float32) *readings.Hourly {
	home := &readings.Hourly{Start: f.fleet.GetDate(0), KWh: make([]float32, 2*DefaultDayCount*hourCount)}
	for index := range home.KWh {
		home.KWh[index] = computeLoad(f.fleet.GetWeather().FindDay(weather.ConvertToDate(home.GetDate(index/hourCount))), index%hourCount)
	}
	return home
}

// measureWithGaps starts the record again, with one copy of each home for each range of missing days.
func (f *fixture) measureWithGaps(missingRanges [][2]int, homes ...*readings.Hourly) *Estimate {
	var copies []*readings.Hourly
	for _, home := range homes {
		for _, missing := range missingRanges {
			copies = append(copies, removeDays(home, missing[0], missing[1]))
		}
	}
	f.record.Rounds = nil
	return f.addMeanRound(copies...)
}

// dayError is the error of a day's forecast and its stated standard deviation, as fractions of the sum of the hours' magnitudes.
type dayError struct {
	actual, statedSD float64
	isRefused        bool // by [CheckHistoryErrors]
	dayOffset        int  // from the last day of the period
}

// compareDays compares each day of the second year that has a forecast with that day of expected.
func (f *fixture) compareDays(estimate *Estimate, expected *readings.Hourly) (dayErrors []dayError) {
	for dayIndex := DefaultDayCount; dayIndex < 2*DefaultDayCount; dayIndex++ {
		demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, weather.ConvertToDate(f.fleet.GetDate(dayIndex)))
		if errors.Is(err, ErrNotMeasured) {
			continue
		}
		requireNoError(f.t, err)
		var magnitude float64
		for _, kWh := range expected.GetDay(dayIndex) {
			magnitude += math.Abs(float64(kWh))
		}
		difference := demands[0].Expected.ComputeSum() - sumDays(expected, dayIndex, dayIndex+1)
		dayErrors = append(dayErrors, dayError{
			math.Abs(difference) / magnitude, demands[0].NoiseSD.ComputeSum() / magnitude, CheckHistoryErrors(demands) != nil, dayIndex - DefaultDayCount + 1,
		})
	}
	return dayErrors
}

// listDayErrors is [fixture.compareDays] for an estimate that must have a forecast on 60 days.
func (f *fixture) listDayErrors(estimate *Estimate, expected *readings.Hourly) []dayError {
	dayErrors := f.compareDays(estimate, expected)
	if len(dayErrors) < 60 {
		f.t.Errorf("%d days have a forecast, expected at least 60", len(dayErrors))
	}
	return dayErrors
}

func TestShortHistoriesGiveTheResponsesToSunshineHeatAndFrost(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{20, 111, 202, 293} {
		f := newSeasonFixture(t, startDayOfYear)
		for name, computeLoad := range linearLoads {
			home := f.newLinearHome(computeLoad)
			for _, missingRanges := range [][][2]int{{{0, 275}}, {{}, {}, {}, {0, 305}}, {{}, {}, {0, 305}, {305, 365}}} {
				var maxError float64
				for _, e := range f.listDayErrors(f.measureWithGaps(missingRanges, home), home) {
					maxError = max(maxError, e.actual)
				}
				if !(maxError <= 0.05) {
					t.Errorf("%s from day %d without the days %v: a day has an error of %.3f, expected at most 0.05", name, startDayOfYear, missingRanges, maxError)
				}
			}
		}
	}
}

// checkStatedErrors requires that a day with an error above 5% is refused, and that its error is within three standard deviations.
func checkStatedErrors(t *testing.T, dayErrors []dayError) {
	t.Helper()
	for _, e := range dayErrors {
		if !(e.actual <= 0.05 || e.isRefused && e.actual <= 3*e.statedSD) {
			t.Fatalf("a day has an error of %.3f and states a standard deviation of %.3f, and isRefused is %v", e.actual, e.statedSD, e.isRefused)
		}
	}
}

func TestStatedErrorIncludesTheUnknownStartsOfHistories(t *testing.T) {
	t.Parallel()
	for startDayOfYear := 20; startDayOfYear < DefaultDayCount; startDayOfYear += 61 {
		f := newSeasonFixture(t, startDayOfYear)
		for _, computeLoad := range linearLoads {
			home := f.newLinearHome(computeLoad)
			checkStatedErrors(t, f.listDayErrors(f.measureWithGaps([][2]int{{0, 256}, {0, 263}, {0, 270}, {0, 277}}, home), home))
		}
	}
}

// forecastFromCompleteHistories returns the forecasts of the second year, none of which may be refused.
func (f *fixture) forecastFromCompleteHistories(homes []*readings.Hourly) *readings.Hourly {
	complete, expected := f.measureWithGaps([][2]int{{}}, homes...), &readings.Hourly{KWh: make([]float32, 2*DefaultDayCount*hourCount)}
	for dayIndex := DefaultDayCount; dayIndex < 2*DefaultDayCount; dayIndex++ {
		demands, err := complete.ForecastDemand(f.fleet.GetWeather(), nil, weather.ConvertToDate(f.fleet.GetDate(dayIndex)))
		requireNoError(f.t, errors.Join(err, CheckHistoryErrors(demands)))
		for hour, kWh := range demands[0].Expected {
			expected.GetDay(dayIndex)[hour] = float32(kWh)
		}
	}
	return expected
}

func TestDaysThatShortHistoriesMoveByOverFivePercentAreRefused(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		profile          synthetic.Profile
		missingRanges    [][2]int
		minAcceptedShare float64
	}{
		{synthetic.RooftopSolar, [][2]int{{0, 275}}, 0},
		{synthetic.SolarBattery, [][2]int{{0, 275}}, 0},
		{synthetic.HeatPump, [][2]int{{0, 275}}, 0},
		{synthetic.HeatPump, [][2]int{{}, {}, {}, {0, 305}}, 0.7},
		{synthetic.RooftopSolar, [][2]int{{}, {}, {}, {0, 305}}, 0.25},
	} {
		var dayCount, acceptedCount, maxError float64
		for _, startDayOfYear := range []int{62, 245} {
			f := newSeasonFixture(t, startDayOfYear)
			homes := f.generateHomes(test.profile, 20)
			expected := f.forecastFromCompleteHistories(homes)
			for _, e := range f.listDayErrors(f.measureWithGaps(test.missingRanges, homes...), expected) {
				if dayCount++; !e.isRefused {
					acceptedCount, maxError = acceptedCount+1, max(maxError, e.actual)
				}
			}
		}
		if !(maxError <= 0.05) || acceptedCount < test.minAcceptedShare*dayCount {
			t.Errorf("%s without the days %v: %v of %v days are accepted, with errors up to %.3f, expected a share of %v and at most 0.05",
				test.profile, test.missingRanges, acceptedCount, dayCount, maxError, test.minAcceptedShare)
		}
	}
}

// summarizeAcceptedDays returns the number of days that are not refused, and their largest error.
func summarizeAcceptedDays(dayErrors []dayError) (dayCount int, maxError float64) {
	for _, e := range dayErrors {
		if !e.isRefused {
			dayCount, maxError = dayCount+1, max(maxError, e.actual)
		}
	}
	return dayCount, maxError
}

func TestDaysThatAShortPeriodMovesByOverFivePercentAreRefused(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{1, 62, 123, 184, 245, 306} {
		for _, profile := range []synthetic.Profile{synthetic.RooftopSolar, synthetic.HeatPump} {
			f := newSeasonFixture(t, startDayOfYear)
			homes := f.generateHomes(profile, 20)
			expected := f.forecastFromCompleteHistories(homes)
			for _, test := range []struct{ periodDayCount, historyDayCount int }{{28, 16}, {60, 16}, {28, 28}, {60, 60}, {90, 90}} {
				f.setPeriodDayCount(test.periodDayCount)
				estimate := f.measureWithGaps([][2]int{{0, DefaultDayCount - test.historyDayCount}}, homes...)
				if dayCount, maxError := summarizeAcceptedDays(f.compareDays(estimate, expected)); !(maxError <= 0.05) {
					t.Errorf("%s, %+v from day %d: %d days are accepted, with errors up to %.3f", profile, test, startDayOfYear, dayCount, maxError)
				}
			}
		}
	}
}

func TestNinetyDaysOfLinearHomesGiveAMonthOfAcceptedDays(t *testing.T) {
	t.Parallel()
	f := newSeasonFixture(t, 111)
	for name, computeLoad := range linearLoads {
		home := f.newLinearHome(computeLoad)
		if dayCount, _ := summarizeAcceptedDays(f.listDayErrors(f.measureWithGaps([][2]int{{0, 275}}, home), home)); dayCount < 30 {
			t.Errorf("%s: %d days are accepted, expected at least 30", name, dayCount)
		}
	}
}

// The homes experience other sunshine than the published forecast, so 90 days do not determine their response within 5%.
func TestStatedErrorIncludesWhatTheDaysOfSolarRoofsLeaveUncertain(t *testing.T) {
	t.Parallel()
	var dayErrors []dayError
	for _, startDayOfYear := range []int{62, 123, 184, 245} {
		f := newSeasonFixture(t, startDayOfYear)
		homes := f.generateHomes(synthetic.RooftopSolar, 20)
		expected := f.forecastFromCompleteHistories(homes)
		dayErrors = append(dayErrors, f.listDayErrors(f.measureWithGaps([][2]int{{0, 275}}, homes...), expected)...)
	}
	checkStatedErrors(t, dayErrors)
	var meanSquare float64
	for _, e := range dayErrors {
		meanSquare += e.actual * e.actual / (e.statedSD * e.statedSD) / float64(len(dayErrors))
	}
	expectNear(t, "the root mean square of the errors in stated deviations", math.Sqrt(meanSquare), 0.8, 0.4)
}
