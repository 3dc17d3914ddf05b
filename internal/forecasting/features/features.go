// Package features turns a home's readings and the public weather into the model's inputs.
//
// Every input describes the 28 days before the forecast day, in units of the home's mean load over
// those days. Gaps, missing days and implausible readings are filled, so the inputs are always
// finite and bounded, and building them takes the same steps for every home.
//
// The package handles plaintext readings, so servers must never import it.
package features

import (
	"math"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const (
	maxFeature = 4
	maxContext = 1
)

// Example is one day of one home.
type Example struct {
	Input models.Input
	// Base is the forecast that the model corrects: the window's quantiles and mean.
	Base models.Output
	// Scale is the unit of Base and Target, in kWh.
	Scale float32
	// HistoryDayCount is the number of usable days in the window.
	HistoryDayCount int
	// Target is the day's load. Valid is 1 where the load is known and the window has a usable day,
	// and 0 elsewhere.
	Target, Valid kernel.Row
}

// Builder builds examples. The zero value is ready; it must not be used concurrently.
type Builder struct {
	// Holidays count as Sundays.
	Holidays calendar.Holidays

	window     window
	statistics statistics
	climate    climate
}

// Build fills example for the day at dayIndex of home, which may lie outside the readings. It looks
// back at most historyDayCount days. series may be nil.
func (b *Builder) Build(example *Example, home *readings.Hourly, series *weather.Series, dayIndex, historyDayCount int) {
	date := weather.ConvertToDate(home.Start) + weather.Date(dayIndex)
	weekday := b.Holidays.GetWeekday(date)
	b.window.read(home, dayIndex, historyDayCount, date)
	b.statistics.compute(&b.window, date, b.Holidays)
	b.climate.compute(&b.window, &b.statistics.mean, series, date)

	b.fillFeatures(example.Input.Features[:])
	b.fillContext(example.Input.Context[:], weekday)
	*example.Base.GetRow(models.OutputLow) = b.statistics.low
	*example.Base.GetRow(models.OutputMedian) = b.statistics.median
	*example.Base.GetRow(models.OutputHigh) = b.statistics.high
	*example.Base.GetRow(models.OutputExpected) = b.statistics.mean
	example.Scale, example.HistoryDayCount = b.window.scale, b.window.usableDayCount

	readDay(home, dayIndex, &example.Target, &example.Valid)
	hasHistory := float32(min(example.HistoryDayCount, 1))
	for hour := range example.Target {
		example.Target[hour] /= example.Scale
		example.Valid[hour] *= hasHistory
	}
	kernel.Clamp(example.Target[:], -maxLoad, maxLoad)
}

// Constant rows.
var (
	zeros kernel.Row
	ones  = newPowers(1)
	// fastDecay is the influence of the last reading on each hour of the next day.
	fastDecay = newPowers(0.7)
)

func newPowers(base float64) (row kernel.Row) {
	for hour := range row {
		row[hour] = float32(math.Pow(base, float64(hour)))
	}
	return row
}

// fillFeatures writes the hourly features. Each is factor * (value - reference); the factors bring
// them to similar magnitudes.
func (b *Builder) fillFeatures(features []float32) {
	w, s, c := &b.window, &b.statistics, &b.climate
	yesterday := w.getDay(0)
	adjacentWeekMean, adjacentMedian := averageAdjacentHours(&s.weekMean), averageAdjacentHours(&s.midMean)
	const eveningStart = 17
	eveningChange := computeMean(yesterday[eveningStart:]) - computeMean(s.mean[eveningStart:])

	for index, feature := range [models.FeatureCount]struct {
		factor           float32
		value, reference *kernel.Row
	}{
		{0.5, &ones, &zeros},
		{0.5, &s.median, &zeros},
		{0.5, yesterday, &s.median},
		{0.5, w.getDay(1), &s.median},
		{0.5, w.getDay(s.sameWeekdayAge), &s.median},
		{1, &s.mean, &s.median},
		{1, &s.weekMean, &s.median},
		{0.5, &s.weekdayMean, &s.median},
		{1, &s.recentMean, &s.median},
		{1, &s.weekMedian, &s.median},
		{1, &s.dayTypeMedian, &s.median},
		{2, &s.midMean, &s.median},
		{1, &s.low, &s.median},
		{0.5, &s.high, &s.median},
		{1, &s.deviation, &zeros},
		{1, &adjacentWeekMean, &s.weekMean},
		{1, &adjacentMedian, &s.midMean},
		{yesterday[hourCount-1] - s.median[hourCount-1], &fastDecay, &zeros},
		{0.5 * eveningChange, &s.midMean, &zeros},
		{0.5 * c.heating.weekChange, &ones, &zeros},
		{2, &c.heating.effect, &zeros},
		{2, &c.cooling.effect, &zeros},
		{4, &c.irradianceChange, &zeros},
		{2, &c.solarEffect, &zeros},
	} {
		kernel.ScaleDifference(kernel.GetRow(features, index), feature.factor, feature.value, feature.reference)
	}
	kernel.Clamp(features, -maxFeature, maxFeature)
}

// fillContext writes the whole-day inputs, the most useful first: a small model drops the last ones.
func (b *Builder) fillContext(context []float32, weekday time.Weekday) {
	w, s, c := &b.window, &b.statistics, &b.climate
	yesterday, level := w.getDay(0), computeMean(s.mean[:])
	sine, cosine := math.Sincos(2 * math.Pi * float64(weekday) / daysPerWeek)
	var weekend float32
	if isWeekend(weekday) {
		weekend = 1
	}
	context = append(context[:0],
		0.5*c.isKnown,
		0.5*weekend,
		0.25*float32(sine),
		0.25*float32(cosine),
		0.25*c.heating.level,
		0.5*c.heating.dayChange,
		0.5*c.cooling.weekChange,
		3*c.meanIrradiance,
		0.5*(float32(math.Log(float64(w.scale)))+0.7),
		(w.computeRepetition()-1)/(w.computeRepetition()+3),
		computeMean(yesterday[:])-level,
		computeMean(s.weekMean[:])-level,
	)
	for hour := range hourCount {
		context = append(context, 0.15*(s.median[hour]-0.7))
	}
	for hour := range hourCount {
		context = append(context, 0.15*(yesterday[hour]-s.median[hour]))
	}
	for hour := 0; hour < hourCount; hour += 2 {
		context = append(context, 0.2*(s.deviation[hour]+s.deviation[hour+1]-0.8))
	}
	kernel.Clamp(context, -maxContext, maxContext)
}
