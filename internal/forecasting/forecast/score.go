package forecast

import (
	"math"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// Errors accumulates the errors of forecasts, in kWh. The zero value is empty; the means of an
// empty Errors are zero.
type Errors struct {
	// HourCount is the number of scored hours.
	HourCount int

	absoluteSum, squaredSum, pinballSum float64
	coveredCount                        int
}

// Score forecasts each day of home from firstDayIndex to before endDayIndex, one day ahead and
// without fine-tuning. Days without history and hours without a reading are skipped.
func Score(set *models.Set, home *readings.Hourly, series *weather.Series, firstDayIndex, endDayIndex int) Errors {
	var result Errors
	forecaster := NewForecaster(set, home, series)
	forecaster.CorrectBias = true
	for dayIndex := max(firstDayIndex, 0); dayIndex < min(endDayIndex, home.GetDayCount()); dayIndex++ {
		if day, err := forecaster.Predict(dayIndex); err == nil {
			result.AddDay(&day, home.GetDay(dayIndex))
		}
	}
	return result
}

// AddDay scores the hours of day for which actual has a reading.
func (e *Errors) AddDay(day *Day, actual []float32) {
	for hour, kWh := range actual {
		if features.IsPlausible(kWh) {
			e.addHour(day.Hours[hour], kWh)
		}
	}
}

func (e *Errors) addHour(forecast Hour, actual float32) {
	e.HourCount++
	e.absoluteSum += math.Abs(float64(forecast.Median - actual))
	e.squaredSum += float64((forecast.Expected - actual) * (forecast.Expected - actual))
	aboveLow, aboveHigh := float64(actual-forecast.Low), float64(actual-forecast.High)
	e.pinballSum += (max(0.1*aboveLow, -0.9*aboveLow) + max(0.9*aboveHigh, -0.1*aboveHigh)) / 2
	if aboveLow >= 0 && aboveHigh <= 0 {
		e.coveredCount++
	}
}

// Merge adds the hours of other.
func (e *Errors) Merge(other Errors) {
	e.HourCount += other.HourCount
	e.absoluteSum += other.absoluteSum
	e.squaredSum += other.squaredSum
	e.pinballSum += other.pinballSum
	e.coveredCount += other.coveredCount
}

func (e Errors) computeMean(sum float64) float64 { return sum / float64(max(e.HourCount, 1)) }

// ComputeMAE returns the mean absolute error of the median.
func (e Errors) ComputeMAE() float64 { return e.computeMean(e.absoluteSum) }

// ComputeRMSE returns the root mean squared error of the expected value.
func (e Errors) ComputeRMSE() float64 { return math.Sqrt(e.computeMean(e.squaredSum)) }

// ComputePinball returns the mean pinball loss of the 10% and 90% quantiles.
func (e Errors) ComputePinball() float64 { return e.computeMean(e.pinballSum) }

// ComputeCoverage returns the fraction of hours between the 10% and 90% quantiles.
func (e Errors) ComputeCoverage() float64 { return e.computeMean(float64(e.coveredCount)) }
