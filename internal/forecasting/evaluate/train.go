// Package evaluate measures what blind grouping is worth. It runs the product's own training,
// clipping, quantization, noise and release rule in one process, without encryption.
//
// [Train] and [ScoreHomes] are the building blocks, which the simulator uses for its baselines.
// [Run] compares all methods on a [Dataset] and returns a [Report].
//
// The package handles plaintext readings, so servers must never import it.
package evaluate

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/update"
)

// exactClipNorm is the scale of a noise-free round, at which rounding is negligible.
const exactClipNorm = 1 << 12

// Participant is one meter in one round.
type Participant struct {
	// Home holds the readings that the meter has at the time of the round.
	Home *readings.Hourly
	// Group is the meter's true group. Only [Training.UseTrueGroups] reads it.
	Group int
	// Seed determines, with the round, which days the meter samples.
	Seed uint64
}

// Noise is the privacy mechanism of one round. *lattice.Parameters implements it.
type Noise interface {
	optimizer.Noise
	GetCoordinateBound() int
	// GetRoundingVariance is the variance that encryption adds to each value of a meter, but not to its counts.
	GetRoundingVariance() float64
}

// Round says who trains in one round.
type Round struct {
	ParticipantCount int
	// GetParticipant is called once for each index below ParticipantCount, concurrently.
	GetParticipant func(index int) Participant
	// ContributorCount is the number of meters that the participants stand for: their sums are scaled
	// up to it before the noise is added. Zero means ParticipantCount.
	ContributorCount int
	Weather          *weather.Series
	// Noise is nil for a round without noise, rounding or a release threshold. Updates are still clipped.
	Noise Noise
	// SumDishonestUploads, if not nil, returns what dishonest meters add to a slot. honestSum holds the
	// participants' updates, before scaling and noise.
	SumDishonestUploads func(input forecast.Input, slot int, honestSum []int32) optimizer.Total
}

// RoundObserver receives the result of each round.
type RoundObserver func(round uint32, metrics []optimizer.SlotMetrics, published *models.Set)

// Training describes one training run. For the shared baseline use models.NewRecipe(1, ...); for the
// oracle baseline set UseTrueGroups.
type Training struct {
	Recipe recipe.Recipe
	// Seed determines the initial weights and the noise.
	Seed [32]byte
	// GetRound is called for the rounds 1 to Recipe.RoundCount, in order.
	GetRound func(round uint32) (Round, error)
	// UseTrueGroups replaces the meters' own selection by Participant.Group in the group phase.
	UseTrueGroups bool
	// OnRound may be nil.
	OnRound RoundObserver

	// addNoise, if not nil, noises each contribution as a meter does, in place of one draw per total.
	// It returns the values and counts of all slots.
	addNoise func(slot, weight int, values []int32) ([][]int32, []int32, error)
}

// NewSeed expands a number to a value for [Training.Seed].
func NewSeed(number uint64) (seed [32]byte) {
	binary.BigEndian.PutUint64(seed[:], number)
	return seed
}

// Train runs all rounds on all cores and returns the models as the last round publishes them.
func Train(ctx context.Context, training Training) (*models.Set, error) {
	state, err := trainState(ctx, training)
	if err != nil {
		return nil, err
	}
	return models.Decode(training.Recipe, state.EncodeModels())
}

func trainState(ctx context.Context, training Training) (*optimizer.State, error) {
	runs, err := trainTogether(ctx, training)
	if err != nil {
		return nil, err
	}
	return runs[0].state, nil
}

// trainingRun is a [Training] in progress.
type trainingRun struct {
	Training
	state     *optimizer.State
	published *models.Set
	random    *rand.Rand

	// These are of the current round.
	round   Round
	input   forecast.Input
	sums    []slotSum
	metrics []optimizer.SlotMetrics
}

// trainTogether runs trainings that have the same round count and holidays, and in each round the same participants and weather.
// They share each participant's sample of days, which takes half of the time of a single training.
func trainTogether(ctx context.Context, trainings ...Training) (runs []*trainingRun, err error) {
	runs = make([]*trainingRun, len(trainings))
	for index, training := range trainings {
		if runs[index], err = newTrainingRun(training); err != nil {
			return nil, err
		}
	}
	for number := uint32(1); number <= uint32(runs[0].Recipe.RoundCount); number++ {
		if err := runRound(ctx, runs, number); err != nil {
			return nil, err
		}
		for _, run := range runs {
			if run.OnRound != nil {
				run.OnRound(number, run.metrics, run.published)
			}
		}
	}
	return runs, nil
}

func newTrainingRun(training Training) (*trainingRun, error) {
	if err := training.Recipe.Validate(); err != nil {
		return nil, err
	}
	initialWeights, err := models.DrawInitialWeights(training.Recipe.Model, training.Seed)
	if err != nil {
		return nil, err
	}
	run := &trainingRun{Training: training, state: optimizer.NewState(training.Recipe, training.Seed, initialWeights), random: rand.New(rand.NewChaCha8(training.Seed))}
	run.published, err = models.Decode(training.Recipe, run.state.EncodeModels())
	return run, err
}

func runRound(ctx context.Context, runs []*trainingRun, number uint32) error {
	if err := runParallel(ctx, len(runs), func(index int) error { return runs[index].startRound(number) }); err != nil {
		return err
	}
	err := runParallel(ctx, runs[0].round.ParticipantCount, func(index int) error {
		participant := runs[0].round.GetParticipant(index)
		sample := forecast.NewLearner(participant.Home, forecast.WithSeed(participant.Seed)).DrawSample(ctx, runs[0].input)
		defer sample.Release()
		for _, run := range runs {
			if err := run.addContribution(ctx, sample, participant.Group); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return runParallel(ctx, len(runs), func(index int) error { return runs[index].finishRound() })
}

func (r *trainingRun) startRound(number uint32) (err error) {
	r.round, err = r.GetRound(number)
	r.input = forecast.Input{Round: number, SharedRoundCount: r.Recipe.SharedRoundCount, Models: r.published, Weather: r.round.Weather}
	r.sums = make([]slotSum, r.Recipe.SlotCount)
	for slot := range r.sums {
		r.sums[slot].values = make([]int32, r.Recipe.GetUploadDimension())
	}
	return err
}

func (r *trainingRun) finishRound() (err error) {
	if r.round.SumDishonestUploads != nil {
		for slot := range r.sums {
			r.sums[slot].dishonest = r.round.SumDishonestUploads(r.input, slot, r.sums[slot].values)
		}
	}
	r.metrics = r.state.Apply(r.input.Round, r.releaseTotals(r.round, r.sums, r.random), r.round.describeMechanism())
	r.published, err = models.Decode(r.Recipe, r.state.EncodeModels())
	return err
}

func (r Round) getBounds() (clipNorm, coordinateBound int) {
	if r.Noise == nil {
		return exactClipNorm, exactClipNorm
	}
	return r.Noise.GetClipNorm(), r.Noise.GetCoordinateBound()
}

func (r Round) describeMechanism() optimizer.Mechanism {
	if r.Noise == nil {
		return optimizer.Mechanism{ClipNorm: exactClipNorm}
	}
	return optimizer.NewMechanism(r.Noise, max(r.ParticipantCount, r.ContributorCount))
}

// slotSum is the running total of one slot.
type slotSum struct {
	mutex  sync.Mutex
	values []int32
	count  int64

	dishonest optimizer.Total // neither scaled nor noised
}

func (s *slotSum) add(values []int32, count int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, value := range values {
		s.values[index] += value
	}
	s.count += count
}

// addContribution adds zeros for a home that cannot train, as a meter does. It is safe for concurrent use.
func (r *trainingRun) addContribution(ctx context.Context, sample *forecast.Sample, trueGroup int) error {
	fixedSlot := -1
	if r.UseTrueGroups && !r.input.Models.IsShared {
		fixedSlot = trueGroup % r.Recipe.SlotCount
	}
	trained, _ := sample.Train(ctx, r.input, fixedSlot)
	clipNorm, coordinateBound := r.round.getBounds()
	values, weight := update.Quantize(trained, r.Recipe, r.input.Round, clipNorm, coordinateBound)
	if r.addNoise == nil {
		r.sums[trained.SlotIndex].add(values, int64(weight*clipNorm))
		return nil
	}
	noisedValues, noisedCounts, err := r.addNoise(trained.SlotIndex, weight, values)
	for slot := range noisedValues {
		r.sums[slot].add(noisedValues[slot], int64(noisedCounts[slot]))
	}
	return err
}

// releaseTotals adds the noise of all contributors to sums and applies the release threshold.
func (t Training) releaseTotals(round Round, sums []slotSum, random *rand.Rand) []optimizer.Total {
	clipNorm, _ := round.getBounds()
	contributorCount, multiplier := round.ParticipantCount, 1.0
	var countSigma, valueSigma, threshold float64
	if round.Noise != nil {
		contributorCount = max(contributorCount, round.ContributorCount)
		multiplier = float64(contributorCount) / float64(max(round.ParticipantCount, 1))
		threshold = round.Noise.ReleaseThreshold(contributorCount)
		if t.addNoise == nil {
			countSigma = round.Noise.GetNoiseSigma() * math.Sqrt(float64(contributorCount))
			valueSigma = math.Sqrt(countSigma*countSigma + round.Noise.GetRoundingVariance()*float64(contributorCount))
		}
	}
	addNoise := func(sum, sigma float64) int64 { return int64(math.Round(sum*multiplier + sigma*random.NormFloat64())) }

	totals := make([]optimizer.Total, len(sums))
	for slot := range sums {
		count := addNoise(float64(sums[slot].count), countSigma) + sums[slot].dishonest.Count
		if count <= 0 || float64(count) < threshold*float64(clipNorm) {
			continue
		}
		totals[slot] = optimizer.Total{Values: sums[slot].values, Count: count}
		for index, sum := range sums[slot].values {
			totals[slot].Values[index] = int32(addNoise(float64(sum), valueSigma))
		}
		for index, value := range sums[slot].dishonest.Values {
			totals[slot].Values[index] += value
		}
	}
	return totals
}

// runParallel calls work for each index below count, on all cores, until one call fails.
func runParallel(ctx context.Context, count int, work func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := work(index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
