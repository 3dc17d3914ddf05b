package forecast

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const (
	// validationDayCount is the number of days before a forecast on which the models are compared.
	validationDayCount = 28
	// An excess error as large as that of mixtureHourCount hours lowers a model's weight by a factor of e.
	mixtureHourCount = 5
	// The estimate of a home's bias assumes biasPriorHourCount more hours without any.
	biasPriorHourCount = 168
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
	Hours [models.HourCount]Hour `json:"hours"`
}

// Predict forecasts dayCount days of home from firstDayIndex on, with fine-tuning and bias correction.
// It leaves out the days without history, and fails if that is all of them. series may be nil.
func Predict(set *models.Set, home *readings.Hourly, series *weather.Series, firstDayIndex, dayCount int) (days []Day, err error) {
	forecaster := NewForecaster(set, home, series)
	forecaster.FineTune, forecaster.CorrectBias = true, true
	for dayIndex := firstDayIndex; dayIndex < firstDayIndex+dayCount; dayIndex++ {
		var day Day
		if day, err = forecaster.Predict(dayIndex); err == nil {
			days = append(days, day)
		}
	}
	if len(days) == 0 {
		return nil, err
	}
	return days, nil
}

// Forecaster forecasts the days of one home. A meter sets both options; without them it computes
// only what the published models say. It must not be used concurrently.
type Forecaster struct {
	// FineTune adds a model that is trained further on the home's own days, and never leaves the
	// meter. Set it before the first forecast.
	FineTune bool
	// CorrectBias subtracts the expected value's mean excess on the validation days.
	CorrectBias bool

	network
	builder features.Builder
	set     *models.Set
	home    *readings.Hourly
	series  *weather.Series
	// candidates is the published models, then the fine-tuned one for localModelDayIndex, if any.
	candidates         []*models.Model
	localModelDayIndex int
	localWeight        float32 // of the fine-tuned model
	// firstExportDayIndex is the first day with a negative reading, or math.MaxInt.
	firstExportDayIndex int
	// trials caches the validation days, at their day index modulo its length.
	trials [validationDayCount + 1]trial
}

// trial is what every candidate forecast for one day.
type trial struct {
	dayIndex int
	example  features.Example
	outputs  []models.Output // nil until the trial has run
	// The sums over the valid hours of the median's absolute error and of the expected value's excess.
	errorSums, excessSums []float32
}

// validation is the sums of the trials before a forecast.
type validation struct {
	hourCount             float32
	errorSums, excessSums []float32
}

// NewForecaster returns a forecaster for home, which must not change afterward. series may be nil.
func NewForecaster(set *models.Set, home *readings.Hourly, series *weather.Series) *Forecaster {
	f := &Forecaster{
		builder: features.Builder{Holidays: set.Parameters.Holidays},
		set:     set, home: home, series: series, candidates: set.ListCandidates(),
		localModelDayIndex: math.MinInt, firstExportDayIndex: math.MaxInt,
	}
	if index := slices.IndexFunc(home.KWh, func(kWh float32) bool { return kWh < 0 && features.IsPlausible(kWh) }); index >= 0 {
		f.firstExportDayIndex = index / readings.HoursPerDay
	}
	return f
}

func (f *Forecaster) runTrial(dayIndex int) *trial {
	t := &f.trials[dayIndex%len(f.trials)]
	if t.outputs != nil && t.dayIndex == dayIndex {
		return t
	}
	t.dayIndex, t.outputs, t.errorSums, t.excessSums = dayIndex, t.outputs[:0], t.errorSums[:0], t.excessSums[:0]
	f.builder.Build(&t.example, f.home, f.series, dayIndex, features.WindowDayCount)
	for _, model := range f.candidates {
		output := f.predict(model, &t.example)
		t.outputs = append(t.outputs, *output)
		t.errorSums = append(t.errorSums, sumAbsoluteErrors(output, &t.example))
		t.excessSums = append(t.excessSums, sumExcess(output, &t.example))
	}
	return t
}

func (f *Forecaster) validateCandidates(dayIndex int) validation {
	v := validation{errorSums: make([]float32, len(f.candidates)), excessSums: make([]float32, len(f.candidates))}
	for pastIndex := max(dayIndex-validationDayCount, 1); pastIndex < dayIndex; pastIndex++ {
		t := f.runTrial(pastIndex)
		v.hourCount += countValidHours(&t.example)
		kernel.AddScaled(v.errorSums, 1, t.errorSums)
		kernel.AddScaled(v.excessSums, 1, t.excessSums)
	}
	return v
}

// SelectSlot returns the slot whose model has the lowest error on the days before dayIndex. The
// result is as private as the readings.
func (f *Forecaster) SelectSlot(dayIndex int) int {
	return findLowest(f.validateCandidates(dayIndex).errorSums[:len(f.set.ListCandidates())])
}

// Predict forecasts the day at dayIndex from the readings before it. It mixes the models by their
// errors on the validation days. No value is negative unless the home has exported before that day.
func (f *Forecaster) Predict(dayIndex int) (Day, error) {
	day := Day{Start: f.home.GetDate(dayIndex)}
	if !features.HasHistory(f.home, dayIndex) {
		return Day{}, fmt.Errorf("forecast %s: %w", day.Start.Format(time.DateOnly), ErrNoHistory)
	}
	if f.FineTune {
		f.refreshLocalModel(dayIndex)
	}
	v, today := f.validateCandidates(dayIndex), f.runTrial(dayIndex)
	var mixed models.Output
	var bias float32
	for index, weight := range f.computeWeights(v) {
		kernel.AddScaled(mixed[:], weight*today.example.Scale, today.outputs[index][:])
		if f.CorrectBias {
			bias += weight * today.example.Scale * v.excessSums[index] / (v.hourCount + biasPriorHourCount)
		}
	}
	var floor float32
	if f.firstExportDayIndex < dayIndex {
		floor = -math.MaxFloat32
	}
	for hour := range day.Hours {
		median := max(mixed.GetRow(models.OutputMedian)[hour], floor)
		day.Hours[hour] = Hour{
			Expected: max(mixed.GetRow(models.OutputExpected)[hour]-bias, floor),
			Low:      min(max(mixed.GetRow(models.OutputLow)[hour], floor), median),
			Median:   median,
			High:     max(mixed.GetRow(models.OutputHigh)[hour], median),
		}
	}
	return day, nil
}

// computeWeights returns each candidate's weight. The fine-tuned model has seen the validation days, so its weight is fixed.
func (f *Forecaster) computeWeights(v validation) []float32 {
	v.errorSums = v.errorSums[:len(f.set.ListCandidates())]
	weights := make([]float32, len(f.candidates))
	weights[len(weights)-1] = f.localWeight
	kernel.AddScaled(weights[:len(v.errorSums)], 1-f.localWeight, v.computeMixture())
	return weights
}

// computeMixture returns weights that sum to 1 and fall exponentially with a candidate's error. The
// fewer hours were validated, the more even they are.
func (v validation) computeMixture() []float32 {
	lowest := slices.Min(v.errorSums)
	temperature := mixtureHourCount*lowest/max(v.hourCount, 1) + 1e-6
	weights := make([]float32, len(v.errorSums))
	var total float32
	for index, errorSum := range v.errorSums {
		weights[index] = float32(math.Exp(float64((lowest - errorSum) / temperature)))
		total += weights[index]
	}
	for index := range weights {
		weights[index] /= total
	}
	return weights
}
