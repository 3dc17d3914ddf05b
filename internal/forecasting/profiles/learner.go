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
	estimate, err := NewEstimate(record)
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

// encodeProfile writes the scaled and clipped deviation of home from its group's profile to the start of values, and its gaps
// and supplement from gapOffset on. Together they have a squared norm of at most profileShare.
func (f *fitter) encodeProfile(values []float32, home *readings.Hourly, slotIndex int) error {
	var (
		group, b              = f.getGroup(slotIndex), f.basis
		deviation             coefficients
		grams                 [hourCount]matrix
		supplement            heatingSupplement
		missingCounts         [hourCount]int
		homeGaps, segmentSize gaps
	)
	defer func() { deviation, grams, supplement = coefficients{}, [hourCount]matrix{}, heatingSupplement{} }()
	for hour := range grams { // The basis is orthonormal over all days, from which the missing ones are subtracted.
		grams[hour] = newIdentityMatrix()
	}
	firstDate, weight := weather.ConvertToDate(home.Start), 1/float64(len(b.days))
	for index := range b.days {
		var day []float32
		if dayIndex := int(b.days[index].date) - int(firstDate); dayIndex >= 0 && dayIndex < home.GetDayCount() {
			day = home.GetDay(dayIndex)
		}
		segment := b.findSegment(index)
		segmentSize[segment] += hourCount
		for hour := range hourCount {
			regressors := &b.regressors[index][hour]
			if day != nil && features.IsPlausible(day[hour]) {
				deviation[hour].addScaled(regressors, weight*(float64(day[hour])-regressors.computeDot(&group.profile[hour])))
			} else {
				grams[hour].addOuterProduct(regressors, -weight)
				missingCounts[hour]++
				homeGaps[segment]++
			}
		}
	}
	if dayCount := len(b.days) - slices.Max(missingCounts[:]); dayCount < minHomeDayCount {
		return fmt.Errorf("%w: %d days from %s to %s, expected at least %d at each hour", ErrNoReadings, dayCount, f.GetFirstDay(), f.LastDay, minHomeDayCount)
	}
	var supplementSquare float64
	for hour := range grams {
		supplement[hour] = responseScale * fitHour(&grams[hour], &deviation[hour], weight*float64(missingCounts[hour]))
		supplementSquare += supplement[hour] * supplement[hour]
	}
	deviation.scaleResponses(responseScale)
	deviation.scaleComponent(&group.scaledProfile, sizeScale)
	remainingShare := profileShare
	for segment, missingCount := range homeGaps {
		value := gapAmplitude * missingCount / segmentSize[segment]
		values[gapOffset+segment] = float32(value)
		remainingShare -= value * value
	}
	factor := min(math.Sqrt(profileShare)/group.clipNorm, math.Sqrt(remainingShare/(deviation.computeDot(&deviation)+supplementSquare)))
	for hour := range deviation {
		values[supplementOffset+hour] = float32(factor * supplement[hour])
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
