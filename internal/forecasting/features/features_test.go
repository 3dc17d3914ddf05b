package features

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
)

const dayCount = 60

var fleet = synthetic.NewFleet(1, 1, dayCount+1)

func newHome(getKWh func(day, hour int) float64) *readings.Hourly {
	home := &readings.Hourly{Start: fleet.GetDate(0), KWh: make([]float32, dayCount*hourCount)}
	for index := range home.KWh {
		home.KWh[index] = float32(getKWh(index/hourCount, index%hourCount))
	}
	return home
}

func buildExample(home *readings.Hourly, dayIndex, historyDayCount int) (example Example) {
	new(Builder).Build(&example, home, fleet.GetWeather(), dayIndex, historyDayCount)
	return example
}

func TestBaseIsWindowStatistics(t *testing.T) {
	// The window of day 40 has the values 12 to 39 in every hour, divided by 10.
	example := buildExample(newHome(func(day, _ int) float64 { return float64(day) / 10 }), 40, WindowDayCount)
	for index, expected := range []float64{models.OutputLow: 1.4, models.OutputMedian: 2.55, models.OutputHigh: 3.7, models.OutputExpected: 2.55} {
		if actual := float64(example.Base.GetRow(index)[7] * example.Scale); math.Abs(actual-expected) > 1e-4 {
			t.Errorf("base %d is %v kWh, expected %v", index, actual, expected)
		}
	}
	if math.Abs(float64(example.Scale)-2.6) > 1e-4 || math.Abs(float64(example.Target[0])-4/2.6) > 1e-4 {
		t.Errorf("scale is %v and target %v, expected 2.6 and 4/2.6", example.Scale, example.Target[0])
	}
}

func TestInputsIgnoreForecastDayAndHiddenHistory(t *testing.T) {
	home := fleet.Generate(synthetic.Home{Profile: synthetic.HeatPump}, 0, dayCount)
	for _, historyDayCount := range []int{1, 5, WindowDayCount} {
		altered := newHome(func(day, hour int) float64 {
			if day >= 40 || day < 40-historyDayCount {
				return 9
			}
			return float64(home.GetDay(day)[hour])
		})
		expected, actual := buildExample(home, 40, historyDayCount), buildExample(altered, 40, historyDayCount)
		if actual.Input != expected.Input || actual.Base != expected.Base || actual.HistoryDayCount != historyDayCount {
			t.Errorf("with %d days of history the inputs depend on other days", historyDayCount)
		}
	}
}

func TestGapsAndOutliersAreFilled(t *testing.T) {
	example := buildExample(newHome(func(day, hour int) float64 {
		switch {
		case day%3 == 0 || (day+hour)%5 == 0:
			return math.NaN()
		case (day+hour)%11 == 0:
			return 1000
		}
		return float64(hour) / 10
	}), 40, WindowDayCount)
	for hour, median := range example.Base.GetRow(models.OutputMedian) {
		if math.Abs(float64(median*example.Scale)-float64(hour)/10) > 1e-3 {
			t.Errorf("median of hour %d is %v kWh", hour, median*example.Scale)
		}
	}
	if example.Valid[0] != 0 || example.Valid[1] != 1 || example.Valid[4] != 0 {
		t.Errorf("valid hours are %v, expected 0 at hours 0 and 4, and 1 at hour 1", example.Valid)
	}
}

func TestInputsAreBoundedForAnyReadings(t *testing.T) {
	for _, kWh := range []float64{math.NaN(), math.Inf(1), 0, 1e-44, -maxKWh, math.MaxFloat32} {
		home := newHome(func(day, hour int) float64 { return kWh * float64((day+hour)%2) })
		for _, dayIndex := range []int{-5, 0, 1, 30, dayCount, 1000} {
			example := buildExample(home, dayIndex, WindowDayCount)
			values := slices.Concat(example.Input.Context[:], example.Input.Features[:], example.Base[:], example.Target[:])
			if !(slices.Min(values) > -maxLoad-1 && slices.Max(values) < maxLoad+1 && example.Scale >= scaleFloor) {
				t.Errorf("reading %v, day %d: a value is out of range", kWh, dayIndex)
			}
			if hasHistory := example.HistoryDayCount > 0; hasHistory != HasHistory(home, dayIndex) || !hasHistory && example.Valid != (kernel.Row{}) {
				t.Errorf("reading %v, day %d: history has %d days, valid hours are %v", kWh, dayIndex, example.HistoryDayCount, example.Valid)
			}
		}
	}
}
