package optimizer

import (
	"math"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
)

const (
	secondMomentDecay = 0.99
	stabilizer        = 1e-5
	// maxBiasStepCount is a number of steps after which the bias corrections have long reached 1.
	maxBiasStepCount = 2000
	// warmupRoundCount is the length of the linear warm-up of a long phase.
	warmupRoundCount = 5
)

// Total is one slot's noised sum. Values and Count are both in units of 1/clipNorm.
type Total struct {
	// Values is nil if the slot was refused.
	Values []int32
	Count  int64
}

// Mechanism describes how the totals of one round were noised and released.
type Mechanism struct {
	ClipNorm int
	// NoiseDeviation is that of each value of a total, in units of ClipNorm.
	NoiseDeviation float64
	// ReleaseThreshold is the noised size from which a slot was released.
	ReleaseThreshold float64
}

// Noise is the privacy mechanism of each meter in a round. *lattice.Parameters implements it.
type Noise interface {
	GetClipNorm() int
	// NoiseSigma is the deviation of the noise that each meter adds to each value.
	GetNoiseSigma() float64
	// ReleaseThreshold is the noised group size from which a slot is released.
	ReleaseThreshold(contributorCount int) float64
}

// NewMechanism describes a round in which contributorCount meters have added noise.
func NewMechanism(noise Noise, contributorCount int) Mechanism {
	return Mechanism{
		ClipNorm:         noise.GetClipNorm(),
		NoiseDeviation:   noise.GetNoiseSigma() * math.Sqrt(float64(contributorCount)) / float64(noise.GetClipNorm()),
		ReleaseThreshold: noise.ReleaseThreshold(contributorCount),
	}
}

// SlotMetrics is what the operator learns about a slot in one round. Both figures are noised.
type SlotMetrics struct {
	Released bool `json:"released"`
	// Size is the number of meters in the group.
	Size float64 `json:"size"`
	// Loss is the mean of the losses that their learners reported before the round.
	Loss float64 `json:"loss"`
}

// Apply updates the models with the totals of round, which counts from 1, and returns one entry per
// slot. A slot whose total is absent or malformed counts as refused: it keeps its weights, unless it
// has been refused so often that it is revived. In the shared phase all released totals train the
// one model.
func (s *State) Apply(round uint32, totals []Total, mechanism Mechanism) []SlotMetrics {
	clipNorm := mechanism.ClipNorm
	metrics := make([]SlotMetrics, len(s.slots))
	gradients, residuals := make([][]float32, len(s.slots)), make([][]float32, len(s.slots))
	squaredNorms := make([]float64, len(s.slots))
	for index, total := range totals[:min(len(totals), len(s.slots))] {
		if len(total.Values) != s.recipe.GetUploadDimension() || total.Count <= 0 || clipNorm <= 0 {
			continue
		}
		size := float64(total.Count) / float64(clipNorm)
		mean := decodeMean(total.Values, size, round, clipNorm)
		if s.hasSignatures() { // Without them, the slots share no model after the shared phase.
			squaredNorms[index] = s.estimateSquaredNorm(mean, size, mechanism)
		}
		if s.recipe.HalvesGradients {
			mean = rotation.Expand(mean, s.recipe.WeightCount, round)
		}
		gradients[index], residuals[index] = mean[:s.recipe.WeightCount], mean[s.recipe.WeightCount:][:s.recipe.SignatureCount]
		metrics[index] = SlotMetrics{Released: true, Size: size, Loss: float64(recipe.DecodeLoss(mean[len(mean)-1]))}
	}
	influences := computeInfluences(squaredNorms, metrics)
	pooled := poolGradients(gradients, metrics, influences)
	if pooled == nil {
		return metrics
	}
	if s.hasSignatures() {
		s.stepDifferences(round, pooled, gradients, influences, computeSharedInfluence(influences, metrics))
		s.moveCentroids(round, residuals, metrics, mechanism)
		return metrics
	}
	settings := s.describeStep(s.computeRate(round))
	if s.isShared {
		s.slots[0].applyGradient(pooled, settings)
		s.advancePhase(round)
		return metrics
	}
	for index, gradient := range gradients {
		if gradient != nil {
			s.slots[index].applyGradient(gradient, settings)
		}
	}
	s.regroupSlots(round, metrics, mechanism.ReleaseThreshold)
	return metrics
}

// decodeMean returns the mean update of a slot with size meters.
func decodeMean(values []int32, size float64, round uint32, clipNorm int) []float32 {
	divisor := max(size, 1) * rotation.Scale(len(values), clipNorm)
	mean := make([]float32, len(values))
	for index, value := range values {
		mean[index] = float32(float64(value) / divisor)
	}
	rotation.Unrotate(mean, round)
	for index, value := range mean {
		mean[index] = min(max(value, -1), 1) // an honest mean has a norm of at most 1
	}
	return mean
}

// poolGradients returns the mean of the released gradients, weighted by size and influence, or nil if there is none.
func poolGradients(gradients [][]float32, metrics []SlotMetrics, influences []float64) []float32 {
	var totalSize float64
	for index, slot := range metrics {
		totalSize += float64(slot.Size * influences[index])
	}
	var pooled []float32
	for index, gradient := range gradients {
		if pooled == nil && gradient != nil {
			pooled = make([]float32, len(gradient))
		}
		addScaled(pooled, float32(metrics[index].Size*influences[index]/totalSize), gradient)
	}
	return pooled
}

func addScaled(output []float32, factor float32, input []float32) {
	for index, value := range input {
		output[index] += float32(factor * value)
	}
}

// locateRound returns the index of round in the phase that follows round start and ends with round end, and the phase's length.
func locateRound(round uint32, start, end int) (index, length int) {
	length = max(end-start, 1)
	return int(min(max(int64(round)-1-int64(start), 0), int64(length-1))), length
}

// scheduleRate returns the learning rate of round: a linear warm-up to peakRate, then a linear decay over the phase.
func scheduleRate(peakRate float32, round uint32, start, end int) float32 {
	index, length := locateRound(round, start, end)
	warmup := min(warmupRoundCount, 1+length/4)
	return peakRate * float32(min(index+1, warmup)) / float32(warmup) * float32(length-index) / float32(length)
}

// computeRate returns the learning rate of a recipe without signatures.
func (s *State) computeRate(round uint32) float32 {
	rate, end := s.recipe.GroupRate, s.recipe.RoundCount
	if s.isShared {
		rate = s.recipe.SharedRate
	}
	if s.isShared && s.recipe.SlotCount > 1 {
		end = s.recipe.SharedRoundCount
	}
	return scheduleRate(rate, round, s.phaseStart, end)
}

type stepSettings struct{ rate, momentum, weightDecay, weightLimit float32 }

func (s *State) describeStep(rate float32) stepSettings {
	return stepSettings{rate, s.recipe.Momentum, s.recipe.WeightDecay, s.recipe.WeightLimit}
}

// applyGradient takes one Adam step with decoupled weight decay.
func (s *slot) applyGradient(gradient []float32, settings stepSettings) {
	rate, momentum := settings.rate, settings.momentum
	// Rounding makes the complement of 0.8 equal to the constant 0.2, with which earlier releases trained.
	complement := float32(math.Round(float64(1-momentum)*1e6) / 1e6)
	s.stepCount++
	firstBias, secondBias := float32(1), float32(1)
	for range min(s.stepCount, maxBiasStepCount) {
		firstBias, secondBias = float32(firstBias*momentum), float32(secondBias*secondMomentDecay)
	}
	for index, value := range gradient {
		first := float32(momentum*s.firstMoment[index]) + float32(complement*value)
		second := float32(secondMomentDecay*s.secondMoment[index]) + float32((1-secondMomentDecay)*value*value)
		s.firstMoment[index], s.secondMoment[index] = first, second
		deviation := float32(math.Sqrt(float64(second/(1-secondBias)))) + stabilizer
		direction := first/(1-firstBias)/deviation + float32(settings.weightDecay*s.weights[index])
		s.weights[index] = clampWeight(s.weights[index]-float32(rate*direction), settings.weightLimit)
	}
}

func clampWeight(weight, limit float32) float32 { return min(max(weight, -limit), limit) }
