package features

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
)

var signatureFleet = synthetic.NewFleet(3, 1, 365)

func computeHomeSignature(home synthetic.Home) Signature {
	return ComputeSignature(signatureFleet.Generate(home, 0, 365), signatureFleet.GetWeather())
}

func computeDistance(a, b Signature) float64 {
	kernel.AddScaled(a[:], -1, b[:])
	return math.Sqrt(float64(computeDot(a[:], a[:])))
}

func TestSignatureSeparatesKindsOfHomeDespiteGaps(t *testing.T) {
	t.Parallel()
	const homeCount = 20
	var means []Signature
	for _, profile := range []synthetic.Profile{synthetic.Standard, synthetic.HeatPump, synthetic.RooftopSolar, synthetic.ElectricVehicle, synthetic.StorageHeater} {
		var mean, gappedMean Signature
		for id := range uint32(homeCount) {
			complete := computeHomeSignature(synthetic.Home{MeterID: id, Profile: profile})
			gapped := computeHomeSignature(synthetic.Home{MeterID: id, Profile: profile, Defects: synthetic.Defects{GapFraction: 0.2, GapMeanHours: 6}})
			kernel.AddScaled(mean[:], 1.0/homeCount, complete[:])
			kernel.AddScaled(gappedMean[:], 1.0/homeCount, gapped[:])
		}
		if distance := computeDistance(mean, gappedMean); distance > 0.15 {
			t.Errorf("gaps move the signature of %v by %v", profile, distance)
		}
		for index, other := range means {
			if distance := computeDistance(mean, other); distance < 0.3 {
				t.Errorf("%v is %v from profile %d, expected more than the distance at which groups merge", profile, distance, index)
			}
		}
		means = append(means, mean)
	}
}

func TestSignatureIsBoundedForAnyReadings(t *testing.T) {
	t.Parallel()
	nan := float32(math.NaN())
	for _, pattern := range [][]float32{nil, {0}, {nan}, {-maxKWh}, {maxKWh, -maxKWh}, {1e30, 1}, {1e-40}, {0, 0, 0, 0, 0, 0, maxKWh}} {
		for _, series := range []*weather.Series{nil, signatureFleet.GetWeather()} {
			signature := ComputeSignature(&readings.Hourly{Start: signatureFleet.GetDate(0), KWh: slices.Repeat(pattern, 24*30)}, series)
			if !(slices.Min(signature[:]) >= -2 && slices.Max(signature[:]) <= 2) {
				t.Errorf("readings %v have the signature %v", pattern, signature)
			}
		}
	}
}

// A home that uses 3 kWh per hour on Sundays, and 1 kWh on other days.
func TestHolidayGetsTheInputsOfASunday(t *testing.T) {
	t.Parallel()
	const firstSundayIndex, holidayIndex = 4, 36 // of 2025; the holiday is a Thursday
	home := &readings.Hourly{Start: signatureFleet.GetDate(0), KWh: slices.Repeat([]float32{1}, 24*40)}
	for dayIndex := firstSundayIndex; dayIndex < home.GetDayCount(); dayIndex += daysPerWeek {
		copy(home.GetDay(dayIndex), slices.Repeat([]float32{3}, 24))
	}
	firstDate := weather.ConvertToDate(home.Start)
	var sunday, holiday, workday Example
	new(Builder).Build(&sunday, home, nil, firstSundayIndex+5*daysPerWeek, WindowDayCount)
	new(Builder).Build(&workday, home, nil, holidayIndex, WindowDayCount)
	builder := Builder{Holidays: calendar.Holidays{firstDate + holidayIndex}}
	builder.Build(&holiday, home, nil, holidayIndex, WindowDayCount)
	for _, feature := range []int{4, 7, 10} { // the last such weekday, their mean, and the median of the day's type
		getValue := func(example *Example) float64 { return float64(example.Input.Features[feature*hourCount]) }
		// The two windows sum their days in different orders.
		if math.Abs(getValue(&holiday)-getValue(&sunday)) > 1e-5 || math.Abs(getValue(&holiday)-getValue(&workday)) < 0.1 {
			t.Errorf("feature %d is %v on the holiday, %v on a Sunday and %v on a Thursday", feature, getValue(&holiday), getValue(&sunday), getValue(&workday))
		}
	}
	if !slices.Equal(holiday.Input.Context[:4], sunday.Input.Context[:4]) {
		t.Errorf("context starts with %v, expected %v", holiday.Input.Context[:4], sunday.Input.Context[:4])
	}
	builder.Holidays = nil
	for dayIndex := range weather.Date(holidayIndex) {
		builder.Holidays = append(builder.Holidays, firstDate+dayIndex)
	}
	if builder.Build(&holiday, home, nil, holidayIndex, WindowDayCount); holiday.Input.Features[10*hourCount] != 0 {
		t.Error("after 28 holidays, the median of the workdays is not the window's")
	}
}

// The cases must take the same time.
func BenchmarkComputeSignature(b *testing.B) {
	for name, home := range map[string]synthetic.Home{
		"standard": {}, "solar": {Profile: synthetic.RooftopSolar}, "vehicle": {Profile: synthetic.ElectricVehicle},
		"empty": {Defects: synthetic.Defects{IsEmpty: true}}, "gaps": {Defects: synthetic.Defects{GapFraction: 0.4, GapMeanHours: 6, HasOutliers: true}},
	} {
		b.Run(name, func(b *testing.B) {
			readings := signatureFleet.Generate(home, 0, 365)
			for b.Loop() {
				ComputeSignature(readings, signatureFleet.GetWeather())
			}
		})
	}
}
