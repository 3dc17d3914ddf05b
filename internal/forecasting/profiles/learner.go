package profiles

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/platform/memo"
	"blindcohort/learner"
)

// minHomeDayCount is the fewest readings that a home must have at each hour of the day.
const minHomeDayCount = MinDayCount / 2

// ErrNoReadings means that a home contributes nothing to a measurement.
var ErrNoReadings = errors.New("the home has too few readings in the measured period")

// Learner implements [learner.Learner] for one home, in both kinds of round.
type Learner struct {
	home    *readings.Hourly
	trainer learner.Learner
}

// NewLearner returns a learner that passes training rounds on to trainer, and takes its group from trainer in measurement
// rounds. home may be nil.
func NewLearner(home *readings.Hourly, trainer learner.Learner) *Learner {
	if home == nil {
		home = new(readings.Hourly)
	}
	return &Learner{home, trainer}
}

// fitter is the public input of every home's regression.
type fitter struct {
	*Estimate
	record *measurement.Record
}

func newFitter(record *measurement.Record) (*fitter, error) {
	estimate, err := poolRounds(record)
	return &fitter{estimate, record}, err
}

// newSelectionInput returns the input from which the trainer selects the same slot in every round of the measurement.
func (f *fitter) newSelectionInput(input learner.Input) (learner.Input, error) {
	input.Spec.Kind, input.PublicData = learner.Training, f.record.PublicData
	if f.record.IsVersion1 { // it has no step, and not all holidays
		return input, nil
	}
	decoded, err := forecast.DecodeInput(input)
	if err != nil {
		return input, err
	}
	network := decoded.Models.Parameters
	network.Holidays = f.Holidays
	input.Step, input.Spec.Parameters = f.record.Step, network.DescribeModel().Parameters
	return input, nil
}

// fitters saves the simulated meters of a process from deriving the same one.
var fitters = memo.New[string, *fitter](1)

// ComputeUpdate implements [learner.Learner].
func (l *Learner) ComputeUpdate(ctx context.Context, input learner.Input) (learner.Update, error) {
	if input.Spec.Kind != learner.Measurement {
		return l.trainer.ComputeUpdate(ctx, input)
	}
	if input.Spec.Dimension < ValueCount {
		return learner.Update{}, fmt.Errorf("an update has %d values, and a load profile needs %d", input.Spec.Dimension, ValueCount)
	}
	f, err := fitters.Get(string(input.Measurement), func() (*fitter, error) {
		record, err := measurement.Decode(input.Measurement)
		if err != nil {
			return nil, err
		}
		return newFitter(record)
	})
	if err != nil {
		return learner.Update{}, err
	}
	selectionInput, err := f.newSelectionInput(input)
	if err != nil {
		return learner.Update{}, err
	}
	trained, err := l.trainer.ComputeUpdate(ctx, selectionInput)
	clear(trained.Values)
	result := learner.Update{SlotIndex: trained.SlotIndex}
	decoded, decodeErr := forecast.DecodeInput(input)
	if err = errors.Join(err, decodeErr); err != nil {
		return result, err
	}
	values := make([]float32, input.Spec.Dimension)
	if err = f.encodeProfile(values, l.home, result.SlotIndex); err == nil {
		err = f.encodeQuality(ctx, values[coefficientCount:], l.home, decoded)
	}
	if err != nil {
		clear(values)
		return result, err
	}
	fillWithDither(values)
	result.Values = values
	return result, nil
}

// encodeProfile writes the scaled and clipped projection of the deviation of home from its group's profile to the start of values,
// and its gaps and probes from gapOffset on. Together they have a squared norm of at most profileShare.
func (f *fitter) encodeProfile(values []float32, home *readings.Hourly, slotIndex int) error {
	var (
		group, b          = f.getGroup(slotIndex), f.basis
		fit               homeFit
		deviation, fitted coefficients
		homeProbes        probes
	)
	defer func() { fit, deviation, fitted, homeProbes = homeFit{}, coefficients{}, coefficients{}, probes{} }()
	fit.addReadings(b, home, &group.profile)
	dayCount := len(b.days) - slices.Max(fit.design.missingCounts[:])
	if dayCount < minHomeDayCount {
		return fmt.Errorf("%w: %d days from %s to %s, expected at least %d at each hour", ErrNoReadings, dayCount, f.GetFirstDay(), f.LastDay, minHomeDayCount)
	}
	fit.solveRegression()
	design, isOmitted := b.newDesign(), fit.listOmittedDays()
	for index := range isOmitted {
		if isOmitted[index] {
			design.removeDay(index)
		}
	}
	if design.countDays(0) < minHomeDayCount || b.omitsWeekday(isOmitted) {
		return fmt.Errorf("%w: they determine %d whole days from %s to %s, expected at least %d, with a Saturday, a Sunday and a working day",
			ErrNoReadings, design.countDays(0), f.GetFirstDay(), f.LastDay, minHomeDayCount)
	}
	var homeProjector projector
	homeProjector.addHomes(design, 1)
	deviation, fitted = homeProjector.projectProfile(&fit.deviation), fit.deviation
	fitted.addScaled(&group.profile, 1)
	for index := range b.days {
		var residualSum float64
		for hour, kWh := range findDay(home, b.days[index].date) {
			if features.IsPlausible(kWh) {
				residualSum += float64(kWh) - b.regressors[index][hour].computeDot(&fitted[hour])
			}
		}
		// The fit has taken regressorCount degrees of freedom from the residuals.
		homeProbes.addDay(index, homeProjector.responseWeight*residualSum/math.Sqrt(float64(dayCount*(dayCount-regressorCount))))
	}
	deviation.scaleResponses(responseScale)
	deviation.scaleComponent(&group.scaledProjection, sizeScale)
	remainingShare := profileShare
	for index, gap := range fit.countGaps(isOmitted) {
		value := gapAmplitude * gap
		values[gapOffset+index] = float32(value)
		remainingShare -= value * value
	}
	squaredNorm := deviation.computeDot(&deviation)
	factor := min(math.Sqrt(profileShare)/group.clipNorm, math.Sqrt(remainingShare/squaredNorm))
	homeProbes.encodeValues(values[probeOffset:], factor, remainingShare-factor*factor*squaredNorm)
	for hour := range deviation {
		for column, value := range deviation[hour] {
			values[hour*regressorCount+column] = float32(factor * value)
		}
	}
	return nil
}

// findDay returns the readings of home on date, or nil if it has none.
func findDay(home *readings.Hourly, date weather.Date) []float32 {
	if dayIndex := int(date) - int(weather.ConvertToDate(home.Start)); dayIndex >= 0 && dayIndex < home.GetDayCount() {
		return home.GetDay(dayIndex)
	}
	return nil
}

// fillWithDither gives the values after [ValueCount], which servers discard, random signs and most of the unused norm. The meter's
// rotation spreads them over all coordinates. Its rounding errors are then independent between homes, and cancel in the sum.
func fillWithDither(values []float32) {
	const maxSquaredNorm = 0.8 // leaves room for the rounding errors
	unusedSquare := maxSquaredNorm
	for _, value := range values[:ValueCount] {
		unusedSquare -= float64(value * value)
	}
	padding := values[ValueCount:]
	magnitude := float32(math.Sqrt(max(unusedSquare, 0) / float64(max(len(padding), 1))))
	for index := range padding {
		padding[index] = magnitude * float32(2*rand.IntN(2)-1)
	}
}
