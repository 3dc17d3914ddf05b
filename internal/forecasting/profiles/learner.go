package profiles

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/platform/memo"
	"blindcohort/learner"
)

// ridgePenalty pulls a home toward its group's profile in the seasons for which it has no readings.
const ridgePenalty = 0.01

// ErrNoReadings means that a home contributes nothing to a measurement.
var ErrNoReadings = errors.New("the home has no readings in the measured period")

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
	regressors [][hourCount]vector // by measured day
}

func newFitter(record *measurement.Record) (*fitter, error) {
	estimate, err := NewEstimate(record)
	if err != nil {
		return nil, err
	}
	f := &fitter{estimate, make([][hourCount]vector, len(estimate.basis.days))}
	for index := range f.regressors {
		f.regressors[index] = estimate.basis.computeRegressors(&estimate.basis.days[index])
	}
	return f, nil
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
	input.Spec.Kind = learner.Training
	trained, err := l.trainer.ComputeUpdate(ctx, input)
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

// encodeProfile writes the scaled and clipped deviation of home from its group's profile to the start of values.
func (f *fitter) encodeProfile(values []float32, home *readings.Hourly, slotIndex int) error {
	var (
		group     = f.getGroup(slotIndex)
		deviation coefficients
		grams     [hourCount]matrix
		isEmpty   = true
	)
	defer func() { deviation, grams = coefficients{}, [hourCount]matrix{} }()
	firstDate, weight := weather.ConvertToDate(home.Start), 1/float64(len(f.regressors))
	for index := range f.regressors {
		dayIndex := int(f.basis.days[index].date) - int(firstDate)
		if dayIndex < 0 || dayIndex >= home.GetDayCount() {
			continue
		}
		for hour, kWh := range home.GetDay(dayIndex) {
			if !features.IsPlausible(kWh) {
				continue
			}
			regressors := &f.regressors[index][hour]
			residual := float64(kWh) - regressors.computeDot(&group.profile[hour])
			grams[hour].addOuterProduct(regressors, weight)
			for column, regressor := range regressors {
				deviation[hour][column] += (1 + ridgePenalty) * weight * residual * regressor
			}
			isEmpty = false
		}
	}
	if isEmpty {
		return fmt.Errorf("%w, from %s to %s", ErrNoReadings, f.GetFirstDay(), f.LastDay)
	}
	for hour := range grams {
		grams[hour].factorize(ridgePenalty)
		grams[hour].solveLower(&deviation[hour])
		grams[hour].solveUpper(&deviation[hour])
	}
	deviation.scaleResponses(responseScale)
	deviation.scaleComponent(&group.scaledProfile, sizeScale)
	factor := math.Sqrt(profileShare) / max(group.clipNorm, deviation.computeNorm())
	for hour := range deviation {
		for column, value := range deviation[hour] {
			values[hour*regressorCount+column] = float32(factor * value)
		}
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
