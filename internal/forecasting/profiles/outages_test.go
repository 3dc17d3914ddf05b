package profiles

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// outagePattern reports whether a copy of a home lacks an hour of the measured period.
type outagePattern func(copyIndex, dayIndex, hour int) bool

// newSeparateOutages gives each of 12 copies an outage of dayCount days, which starts a month after that of the previous one.
func newSeparateOutages(dayCount int) outagePattern {
	return func(copyIndex, dayIndex, _ int) bool {
		return (dayIndex+DefaultDayCount-copyIndex*DefaultDayCount/12)%DefaultDayCount < dayCount
	}
}

func removeHours(home *readings.Hourly, copyIndex int, isMissing outagePattern) *readings.Hourly {
	kWh := slices.Clone(home.KWh)
	for index := range DefaultDayCount * hourCount {
		if isMissing(copyIndex, index/hourCount, index%hourCount) {
			kWh[index] = float32(math.NaN())
		}
	}
	return &readings.Hourly{Start: home.Start, KWh: kWh}
}

// computeOutageError returns the largest error of an hour's forecast for copies of a heated home, as a fraction of its load.
func computeOutageError(t *testing.T, startDayOfYear, copyCount int, isMissing outagePattern) (maxError float64) {
	f := newSeasonFixture(t, startDayOfYear)
	home, copies, forecastCount := f.newHeatedHome(2*DefaultDayCount), make([]*readings.Hourly, copyCount), 0
	for copyIndex := range copies {
		copies[copyIndex] = removeHours(home, copyIndex, isMissing)
	}
	estimate := f.addMeanRound(copies...)
	for dayIndex := DefaultDayCount; dayIndex < 2*DefaultDayCount; dayIndex++ {
		demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, estimate.LastDay+1+weather.Date(dayIndex-DefaultDayCount))
		if errors.Is(err, ErrNotMeasured) {
			continue
		}
		requireNoError(t, err)
		forecastCount++
		for hour, kWh := range home.GetDay(dayIndex) {
			maxError = max(maxError, math.Abs(demands[0].Expected[hour]/float64(kWh)-1))
		}
	}
	if forecastCount < 60 {
		t.Errorf("%d days have a forecast, expected at least 60", forecastCount)
	}
	return maxError
}

func TestOutagesBiasNoForecast(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		copyCount int
		isMissing outagePattern
	}{
		"30 days at different times": {12, newSeparateOutages(30)},
		"90 days at different times": {12, newSeparateOutages(90)},
		"one hour for 180 days":      {1, func(_, day, hour int) bool { return day >= 100 && day < 280 && hour == 12 }},
		"one reading before 90 days": {1, func(_, day, hour int) bool { return day < 275 && (day != 2 || hour != 3) }},
		"an end before most starts":  {5, func(index, day, _ int) bool { return index < 3 && day < 215 || index >= 3 && day >= 200 }},
		"an end after the start":     {4, func(index, day, _ int) bool { return day < 185 || index == 0 && day >= 215 }},
	} {
		for _, startDayOfYear := range []int{20, 202} {
			if maxError := computeOutageError(t, startDayOfYear, test.copyCount, test.isMissing); !(maxError <= 0.02) {
				t.Errorf("%s, from day %d: an hour has an error of %.3f, expected at most 0.02", name, startDayOfYear, maxError)
			}
		}
	}
}

func TestImputedSeasonHasNoForecast(t *testing.T) {
	f := newSeasonFixture(t, 20)
	estimate := f.addMeanRound(removeDays(f.newHeatedHome(DefaultDayCount), 120, 180))
	if estimate.groups[0].gaps[imputedOffset+estimate.basis.findSegment(150)] != 1 {
		t.Errorf("the gaps are %v, expected an imputed outage", estimate.groups[0].gaps)
	}
	if _, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, estimate.LastDay+150); !errors.Is(err, ErrNotMeasured) {
		t.Errorf("the error is %v, expected %v", err, ErrNotMeasured)
	}
}

func TestHomeThatLacksEverySundayHasNoUpdate(t *testing.T) {
	f := newFixture(t)
	home := f.newHeatedHome(DefaultDayCount)
	home = removeHours(home, 0, func(_, dayIndex, _ int) bool { return home.GetDate(dayIndex).Weekday() == time.Sunday })
	if _, err := f.computeUpdate(t.Context(), home); !errors.Is(err, ErrNoReadings) {
		t.Errorf("the error is %v, expected %v", err, ErrNoReadings)
	}
}

func TestDaysThatLongSeparateOutagesBiasAreRefused(t *testing.T) {
	t.Parallel()
	for _, startDayOfYear := range []int{20, 202} {
		f := newSeasonFixture(t, startDayOfYear)
		home := f.newHeatedHome(2 * DefaultDayCount)
		for _, test := range []struct{ dayCount, completeCount int }{{90, 0}, {140, 0}, {160, 0}, {180, 0}, {180, 12}, {180, 48}, {180, 96}, {240, 12}, {240, 96}} {
			homes := slices.Repeat([]*readings.Hourly{home}, test.completeCount)
			for copyIndex := range 12 {
				homes = append(homes, removeHours(home, copyIndex, newSeparateOutages(test.dayCount)))
			}
			f.record.Rounds = nil
			acceptedCount, maxError := summarizeAcceptedDays(f.listDayErrors(f.addMeanRound(homes...), home))
			if !(maxError <= 0.05) || test.dayCount == 90 && acceptedCount != DefaultDayCount {
				t.Errorf("%+v from day %d: %d days are accepted, with errors up to %.3f", test, startDayOfYear, acceptedCount, maxError)
			}
		}
	}
}
