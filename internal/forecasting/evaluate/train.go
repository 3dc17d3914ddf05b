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
	"blindcohort/learner"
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
	CoordinateBound() int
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
	if err := training.Recipe.Validate(); err != nil {
		return nil, err
	}
	initialWeights, err := models.DrawInitialWeights(training.Recipe.Model, training.Seed)
	if err != nil {
		return nil, err
	}
	state := optimizer.NewState(training.Recipe, training.Seed, initialWeights)
	published, err := models.Decode(training.Recipe, state.EncodeModels())
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewChaCha8(training.Seed))
	for number := uint32(1); number <= uint32(training.Recipe.RoundCount); number++ {
		round, err := training.GetRound(number)
		if err != nil {
			return nil, err
		}
		input := forecast.Input{Round: number, SharedRoundCount: training.Recipe.SharedRoundCount, Models: published, Weather: round.Weather}
		sums, err := training.sumContributions(ctx, round, input)
		if err != nil {
			return nil, err
		}
		if round.SumDishonestUploads != nil {
			for slot := range sums {
				sums[slot].dishonest = round.SumDishonestUploads(input, slot, sums[slot].values)
			}
		}
		metrics := state.Apply(number, training.releaseTotals(round, sums, random), round.describeMechanism())
		if published, err = models.Decode(training.Recipe, state.EncodeModels()); err != nil {
			return nil, err
		}
		if training.OnRound != nil {
			training.OnRound(number, metrics, published)
		}
	}
	return state, nil
}

func (r Round) getBounds() (clipNorm, coordinateBound int) {
	if r.Noise == nil {
		return exactClipNorm, exactClipNorm
	}
	return r.Noise.ClipNorm(), r.Noise.CoordinateBound()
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

func (t Training) sumContributions(ctx context.Context, round Round, input forecast.Input) ([]slotSum, error) {
	sums := make([]slotSum, t.Recipe.SlotCount)
	for slot := range sums {
		sums[slot].values = make([]int32, t.Recipe.GetUploadDimension())
	}
	clipNorm, coordinateBound := round.getBounds()
	return sums, runParallel(ctx, round.ParticipantCount, func(index int) error {
		trained := t.trainParticipant(ctx, round.GetParticipant(index), input)
		values, weight := update.Quantize(trained, t.Recipe, input.Round, clipNorm, coordinateBound)
		if t.addNoise == nil {
			sums[trained.SlotIndex].add(values, int64(weight*clipNorm))
			return nil
		}
		noisedValues, noisedCounts, err := t.addNoise(trained.SlotIndex, weight, values)
		for slot := range noisedValues {
			sums[slot].add(noisedValues[slot], int64(noisedCounts[slot]))
		}
		return err
	})
}

// trainParticipant returns no values for a home that cannot train, which contributes zeros as on a meter.
func (t Training) trainParticipant(ctx context.Context, participant Participant, input forecast.Input) learner.Update {
	options := []forecast.Option{forecast.WithSeed(participant.Seed)}
	if t.UseTrueGroups && !input.Models.IsShared {
		options = append(options, forecast.WithSlot(participant.Group%t.Recipe.SlotCount))
	}
	trained, _ := forecast.NewLearner(participant.Home, options...).Train(ctx, input)
	return trained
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
			countSigma = round.Noise.NoiseSigma() * math.Sqrt(float64(contributorCount))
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
