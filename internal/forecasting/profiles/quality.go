package profiles

import (
	"context"
	"errors"
	"math"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// The metrics of an upload, in order.
const (
	metricError = iota
	metricBaselineError
	metricBias
	metricCoverage
	metricStaleness
	metricCount
)

const (
	// QualityDayCount is the number of its latest days on which a home scores its forecasts.
	QualityDayCount = 14
	// baselineDayCount is the number of earlier days whose mean at the same hour is the baseline.
	baselineDayCount = 7
	// maxLagDayCount is the most days by which current readings end before the last measured day.
	maxLagDayCount = 2
)

// ErrNoScoredHours means that a home contributes nothing to a measurement, because it has no forecast to score.
var ErrNoScoredHours = errors.New("the latest days have no readings with a usable day before them")

// metricAmplitude is the largest magnitude of an encoded metric.
var metricAmplitude = math.Sqrt((1 - profileShare) / metricCount)

// listMetricRanges returns the lowest and the highest value of each metric. A home's value is clipped to them.
func (p Parameters) listMetricRanges() [metricCount][2]float64 {
	load := p.MeanLoadKW
	return [metricCount][2]float64{
		metricError: {0, 3 * load}, metricBaselineError: {0, 3 * load}, metricBias: {-load, load}, metricCoverage: {0, 1}, metricStaleness: {0, 1},
	}
}

// encodeQuality writes the quality of the published models' day-ahead forecasts for home to the start of values.
func (p Parameters) encodeQuality(ctx context.Context, values []float32, home *readings.Hourly, input forecast.Input) error {
	var (
		scores      forecast.Errors
		metrics     [metricCount]float64
		forecaster  = forecast.NewForecaster(input.Models, home, input.Weather)
		endDayIndex = findEndDayIndex(home)
	)
	for dayIndex := max(endDayIndex-QualityDayCount, 0); dayIndex < endDayIndex && ctx.Err() == nil; dayIndex++ {
		day, err := forecaster.Predict(dayIndex)
		if err != nil {
			continue // the day has no history
		}
		scores.AddDay(&day, home.GetDay(dayIndex))
		for hour, kWh := range home.GetDay(dayIndex) {
			if features.IsPlausible(kWh) {
				metrics[metricBias] += float64(day.Hours[hour].Expected - kWh)
				metrics[metricBaselineError] += math.Abs(float64(computeBaseline(home, dayIndex, hour) - kWh))
			}
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if scores.HourCount == 0 {
		return ErrNoScoredHours
	}
	metrics[metricBias] /= float64(scores.HourCount)
	metrics[metricBaselineError] /= float64(scores.HourCount)
	metrics[metricError], metrics[metricCoverage] = scores.ComputeMAE(), scores.ComputeCoverage()
	if weather.ConvertToDate(home.GetDate(endDayIndex-1)) < p.LastDay-maxLagDayCount {
		metrics[metricStaleness] = 1
	}
	for index, limits := range p.listMetricRanges() {
		fraction := min(max((metrics[index]-limits[0])/(limits[1]-limits[0]), 0), 1)
		values[index] = float32(metricAmplitude * (2*fraction - 1))
	}
	return nil
}

// findEndDayIndex returns the index after the last day with a reading.
func findEndDayIndex(home *readings.Hourly) int {
	count := len(home.KWh)
	for count > 0 && !features.IsPlausible(home.KWh[count-1]) {
		count--
	}
	return (count + hourCount - 1) / hourCount
}

func computeBaseline(home *readings.Hourly, dayIndex, hour int) float32 {
	var sum, count float32
	for pastIndex := max(dayIndex-baselineDayCount, 0); pastIndex < dayIndex; pastIndex++ {
		if kWh := home.GetDay(pastIndex)[hour]; features.IsPlausible(kWh) {
			sum, count = sum+kWh, count+1
		}
	}
	return sum / max(count, 1)
}

// NoisedValue is a mean over homes, with the standard deviation of its noise.
type NoisedValue struct {
	Value   float64 `json:"value"`
	NoiseSD float64 `json:"noise_sd"`
}

// Quality describes the hourly forecasts of one group's homes, on their latest [QualityDayCount] days.
type Quality struct {
	Group     int `json:"group"`
	HomeCount int `json:"home_count"`
	// Error is the mean absolute error of the median, and BaselineError that of the mean of the previous seven days.
	Error         NoisedValue `json:"error_kwh"`
	BaselineError NoisedValue `json:"baseline_error_kwh"`
	// Bias is the expected value minus the reading.
	Bias NoisedValue `json:"bias_kwh"`
	// Coverage is the fraction of readings between the 10% and 90% quantiles.
	Coverage NoisedValue `json:"coverage"`
	// StaleFraction is the fraction of homes whose readings end more than two days before the last measured day.
	StaleFraction NoisedValue `json:"stale_fraction"`
}

// ListQualities returns the quality of each released group.
func (e *Estimate) ListQualities() (qualities []Quality) {
	ranges := e.listMetricRanges()
	for slotIndex, homeCount := range e.listReleasedGroups {
		g := &e.groups[slotIndex]
		decodeMetric := func(index int) NoisedValue {
			lowest, highest := ranges[index][0], ranges[index][1]
			scale := (highest - lowest) / (2 * metricAmplitude * g.sizeSum)
			return NoisedValue{min(max((lowest+highest)/2+scale*g.metricSums[index], lowest), highest), scale * math.Sqrt(g.varianceSum)}
		}
		qualities = append(qualities, Quality{
			slotIndex, int(math.Round(homeCount)),
			decodeMetric(metricError), decodeMetric(metricBaselineError), decodeMetric(metricBias), decodeMetric(metricCoverage), decodeMetric(metricStaleness),
		})
	}
	return qualities
}
