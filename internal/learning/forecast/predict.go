package forecast

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/learning/features"
	"blindcohort/internal/learning/kernel"
	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/weather"
	"blindcohort/internal/readings"
)

const (
	// validationDayCount is the number of days before a forecast on which the models are compared.
	validationDayCount = 28
	// mixtureTemperature is the relative excess error that lowers a model's weight by a factor of e.
	mixtureTemperature = 0.01
)

// ErrNoHistory means that none of the 28 days before a forecast has enough readings.
var ErrNoHistory = errors.New("no day with at least 12 hourly readings in the previous 28 days")

// Hour is the forecast of one hour's net import, in kWh.
type Hour struct {
	// Expected is the expected value. It is the figure to sum over hours or homes.
	Expected float32 `json:"expected_kwh"`
	// Low, Median and High are the 10%, 50% and 90% quantiles.
	Low    float32 `json:"p10_kwh"`
	Median float32 `json:"p50_kwh"`
	High   float32 `json:"p90_kwh"`
}

// Day is the forecast of one local day.
type Day struct {
	// Start is midnight in the home's time zone.
	Start time.Time `json:"start"`
	// Hours is indexed by local clock hour.
	Hours [recipe.HourCount]Hour `json:"hours"`
	// Slot is the model that has fitted the home best lately. It is as private as the readings.
	Slot int `json:"-"`
}

// Predict forecasts the day after home's last day. series may be nil.
func Predict(set *models.Set, home *readings.Hourly, series *weather.Series) (Day, error) {
	return NewForecaster(set, home, series).Predict(home.DayCount())
}

// Forecaster forecasts the days of one home. It must not be used concurrently.
type Forecaster struct {
	network
	builder    features.Builder
	home       *readings.Hourly
	series     *weather.Series
	candidates []*models.Model
	// trials caches the validation days, at their day index modulo its length.
	trials [validationDayCount + 1]trial
}

// trial is what every candidate model forecast for one day.
type trial struct {
	dayIndex  int
	example   features.Example
	outputs   []models.Output // nil until the trial has run
	errorSums []float32
}

// NewForecaster returns a forecaster for home, which must not change afterward. series may be nil.
func NewForecaster(set *models.Set, home *readings.Hourly, series *weather.Series) *Forecaster {
	return &Forecaster{home: home, series: series, candidates: set.Candidates()}
}

func (f *Forecaster) runTrial(dayIndex int) *trial {
	t := &f.trials[(dayIndex%len(f.trials)+len(f.trials))%len(f.trials)]
	if t.outputs != nil && t.dayIndex == dayIndex {
		return t
	}
	t.dayIndex, t.outputs, t.errorSums = dayIndex, t.outputs[:0], t.errorSums[:0]
	f.builder.Build(&t.example, f.home, f.series, dayIndex, features.WindowDayCount)
	for _, model := range f.candidates {
		output := f.predict(model, &t.example)
		t.outputs, t.errorSums = append(t.outputs, *output), append(t.errorSums, sumAbsoluteErrors(output, &t.example))
	}
	return t
}

// Predict forecasts the day at dayIndex from the readings before it. It mixes the models by their
// errors on the previous 28 days.
func (f *Forecaster) Predict(dayIndex int) (Day, error) {
	day := Day{Start: f.home.Date(dayIndex)}
	errorSums := make([]float32, len(f.candidates))
	for age := 1; age <= validationDayCount; age++ {
		kernel.AddScaled(errorSums, 1, f.runTrial(dayIndex-age).errorSums)
	}
	day.Slot = findLowest(errorSums)

	today := f.runTrial(dayIndex)
	if today.example.HistoryDayCount == 0 {
		return Day{}, fmt.Errorf("forecast %s: %w", day.Start.Format(time.DateOnly), ErrNoHistory)
	}
	var mixed models.Output
	for index, weight := range computeMixture(errorSums) {
		kernel.AddScaled(mixed[:], weight*today.example.Scale, today.outputs[index][:])
	}
	for hour := range day.Hours {
		median := mixed.Row(models.OutputMedian)[hour]
		day.Hours[hour] = Hour{
			Expected: mixed.Row(models.OutputExpected)[hour],
			Low:      min(mixed.Row(models.OutputLow)[hour], median),
			Median:   median,
			High:     max(mixed.Row(models.OutputHigh)[hour], median),
		}
	}
	return day, nil
}

// computeMixture returns weights that sum to 1 and fall exponentially with the error.
func computeMixture(errorSums []float32) []float32 {
	lowest := slices.Min(errorSums)
	weights := make([]float32, len(errorSums))
	var total float32
	for index, errorSum := range errorSums {
		weights[index] = float32(math.Exp(float64((lowest - errorSum) / (mixtureTemperature*lowest + 1e-6))))
		total += weights[index]
	}
	for index := range weights {
		weights[index] /= total
	}
	return weights
}
