// Package forecast is the meter's side of learning: it trains the published models on one home's
// readings ([Learner]), forecasts the home's next day ([Predict]) and scores forecasts ([Score]).
//
// The package handles plaintext readings and the home's group, so servers must never import it.
package forecast

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/learner"
)

const (
	trainingDayCount = models.TrainingDayCount
	// Of every mixDayCount days, shortHistoryDayCount see a truncated window, so that the models also serve new meters, and
	// noWeatherDayCount others see no weather, so that the models also work when its feed fails.
	mixDayCount          = 32
	shortHistoryDayCount = 4
	noWeatherDayCount    = 2
	// sampleDayCount days are drawn in each round, and used in batches of batchDayCount.
	sampleDayCount = 128
	batchDayCount  = 4
	// The models are compared on the first selectionDayCount of them.
	selectionDayCount = 32
	// gradientClipNorm is the gradient norm that fills an update. Most gradients are larger.
	gradientClipNorm = 0.002
	// headFactor shrinks the gradient of the output weights, which would otherwise take most of the norm.
	headFactor = 0.25
	// A home leaves the slot of its nearest centroid only for a model whose error is lower by the fraction centroidMargin.
	centroidMargin = 0.02
)

// Reasons for which [Learner.Train] has no update.
var (
	ErrNoTrainingData = errors.New("the sampled days have no readings with a usable day before them")
	ErrDiverged       = errors.New("the gradient is not finite")
	errMissingModel   = errors.New("the input has no model for the slot")
)

// Learner implements [learner.Learner] for one home. It is safe for concurrent use.
type Learner struct {
	home      *readings.Hourly
	seed      uint64
	fixedSlot int // -1: the learner selects the slot
}

// Option configures a [Learner].
type Option func(*Learner)

// WithSeed makes the sample of training days a function of seed and the round.
func WithSeed(seed uint64) Option { return func(l *Learner) { l.seed = seed } }

// WithSlot makes the learner train slot, in both phases, although it still runs the selection.
// Simulations use it to assign the true groups.
func WithSlot(slot int) Option { return func(l *Learner) { l.fixedSlot = slot } }

// NewLearner returns a learner that reads home, which may be nil, on every call of Train.
func NewLearner(home *readings.Hourly, options ...Option) *Learner {
	if home == nil {
		home = &readings.Hourly{}
	}
	l := &Learner{home: home, seed: rand.Uint64(), fixedSlot: -1}
	for _, option := range options {
		option(l)
	}
	return l
}

// trainer is the memory of one call of Train.
type trainer struct {
	network
	builder         features.Builder
	examples        [sampleDayCount]*features.Example
	model, gradient *models.Model
}

// Sample is the days that one home has drawn for one round. It is not safe for concurrent use.
type Sample struct {
	trainer        *trainer
	validHourCount float32
	signature      features.Signature
}

var trainerPool = sync.Pool{New: func() any {
	t := new(trainer)
	for index := range t.examples {
		t.examples[index] = new(features.Example)
	}
	return t
}}

// Train draws days from the home's last year, selects a slot and returns the mean gradient of one pass of stochastic gradient
// descent from its model, with the home's signature. A home
// without readings goes through the same steps, and then returns no values. It checks ctx before each
// pass of one model over one day.
func (l *Learner) Train(ctx context.Context, input Input) (learner.Update, error) {
	if input.Models == nil {
		return learner.Update{}, errMissingModel
	}
	sample := l.DrawSample(ctx, input)
	defer sample.Release()
	return sample.Train(ctx, input, l.fixedSlot)
}

// DrawSample is the first half of [Learner.Train]. It depends only on the round, the weather and the holidays of input.
func (l *Learner) DrawSample(ctx context.Context, input Input) *Sample {
	t := trainerPool.Get().(*trainer)
	return &Sample{t, l.drawExamples(ctx, t, input), features.ComputeSignature(l.home, input.Weather)}
}

// Release erases the signature and ends the use of s.
func (s *Sample) Release() {
	s.trainer.release()
	*s = Sample{}
}

// Train is the second half of [Learner.Train], which may be repeated with other models. fixedSlot is that of [WithSlot], or -1.
func (s *Sample) Train(ctx context.Context, input Input, fixedSlot int) (learner.Update, error) {
	set, t, signature, clustering := input.Models, s.trainer, &s.signature, input.describeClustering()
	if fixedSlot >= len(set.Models) {
		return learner.Update{}, errMissingModel
	}
	selectionDays := t.examples[:selectionDayCount]
	errorSums := t.evaluateModels(ctx, set.ListCandidates(), selectionDays)
	slot := selectSlot(clustering, signature, errorSums)
	if fixedSlot >= 0 {
		slot = fixedSlot
	}
	gradient := models.New(set.Parameters)
	defer clear(gradient.Weights)
	t.runGradientDescent(ctx, set.Parameters, set.Models[slot], gradient.Weights)
	isFinite := scaleGradient(gradient)

	var selectionHourCount float32
	for _, example := range selectionDays {
		selectionHourCount += countValidHours(example)
	}
	loss := errorSums[min(slot, len(errorSums)-1)] / max(selectionHourCount, 1)
	update := clustering.AddSignature(learner.NewUpdate(slot, gradient.Weights, loss), signature[:])
	var err error
	switch {
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case s.validHourCount == 0:
		err = ErrNoTrainingData
	case !isFinite:
		err = ErrDiverged
	default:
		return update, nil
	}
	clear(update.Values)
	return learner.Update{SlotIndex: slot}, err
}

// selectSlot returns the slot that a home trains, given the error of each published model.
func selectSlot(clustering learner.Input, signature *features.Signature, errorSums []float32) int {
	if len(clustering.Centroids) == 0 {
		return findLowest(errorSums)
	}
	nearestSlot := clustering.FindNearestSlot(signature[:])
	if clustering.IsClustering() {
		return nearestSlot
	}
	errorSums = slices.Clone(errorSums)
	errorSums[nearestSlot] *= 1 - centroidMargin
	for slot, centroid := range clustering.Centroids {
		if centroid.Size == 0 {
			errorSums[slot] = math.MaxFloat32
		}
	}
	return findLowest(errorSums)
}

// release erases the trained model and the last gradient, and returns t to the pool.
func (t *trainer) release() {
	if t.model != nil {
		clear(t.model.Weights)
		clear(t.gradient.Weights)
	}
	trainerPool.Put(t)
}

// appendCandidateDays appends the indexes of the recent days with a reading, the latest first, and at least one.
func (l *Learner) appendCandidateDays(dayIndexes []int) []int {
	dayCount := l.home.GetDayCount()
	for dayIndex := dayCount - 1; dayIndex >= max(dayCount-trainingDayCount, 1); dayIndex-- { // the first day has no history
		if slices.ContainsFunc(l.home.GetDay(dayIndex), func(kWh float32) bool { return !math.IsNaN(float64(kWh)) }) {
			dayIndexes = append(dayIndexes, dayIndex)
		}
	}
	if len(dayIndexes) == 0 {
		return append(dayIndexes, dayCount-1)
	}
	return dayIndexes
}

// drawExamples fills t.examples and returns their number of valid hours.
func (l *Learner) drawExamples(ctx context.Context, t *trainer, input Input) (validHourCount float32) {
	random := rand.New(rand.NewPCG(l.seed, uint64(input.Round)))
	t.builder.Holidays = input.Models.Parameters.Holidays
	candidates := l.appendCandidateDays(make([]int, 0, trainingDayCount))
	for index := 0; index < len(t.examples) && ctx.Err() == nil; index++ {
		historyDayCount, series := features.WindowDayCount, input.Weather
		if index%mixDayCount < shortHistoryDayCount {
			historyDayCount = 1 + random.IntN(1+random.IntN(features.WindowDayCount))
		} else if index%mixDayCount < shortHistoryDayCount+noWeatherDayCount {
			series = nil
		}
		// A partial shuffle draws no day twice until all have been drawn.
		position := index % len(candidates)
		other := position + random.IntN(len(candidates)-position)
		candidates[position], candidates[other] = candidates[other], candidates[position]
		t.builder.Build(t.examples[index], l.home, series, candidates[position], historyDayCount)
		validHourCount += countValidHours(t.examples[index])
	}
	return validHourCount
}

// runGradientDescent takes one pass over the examples from start, and adds the mean gradient to meanGradient.
func (t *trainer) runGradientDescent(ctx context.Context, p models.Parameters, start *models.Model, meanGradient []float32) {
	if t.model == nil || t.model.HiddenCount != p.HiddenCount || t.model.ContextCount != p.ContextCount {
		t.model, t.gradient = models.New(p), models.New(p)
	}
	copy(t.model.Weights, start.Weights)
	for batch := range slices.Chunk(t.examples[:], batchDayCount) {
		clear(t.gradient.Weights)
		for _, example := range batch {
			if ctx.Err() != nil {
				return
			}
			t.addGradient(t.model, example, t.gradient)
		}
		kernel.AddScaled(t.model.Weights, -p.LocalRate/batchDayCount, t.gradient.Weights)
		kernel.AddScaled(meanGradient, 1.0/sampleDayCount, t.gradient.Weights)
	}
}

// scaleGradient weights the parts of gradient, clips it to gradientClipNorm and scales that norm to 1. It reports whether the
// result is finite.
func scaleGradient(gradient *models.Model) bool {
	for _, part := range [][]float32{gradient.Output, gradient.Linear} {
		for index := range part {
			part[index] *= headFactor
		}
	}
	var squaredNorm [1]float32
	kernel.AddDots(squaredNorm[:], gradient.Weights, gradient.Weights)
	factor := float32(1 / max(math.Sqrt(float64(squaredNorm[0])), gradientClipNorm))
	for index := range gradient.Weights {
		gradient.Weights[index] *= factor
	}
	return factor > 0 // false for an infinite or NaN norm
}
