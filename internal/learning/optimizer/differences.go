package optimizer

import (
	"slices"

	"blindcohort/internal/learning/centroids"
)

// The momentum and the weight decay of a difference. Its gradient is mostly noise, which the strong decay lets it forget.
const (
	differenceMomentum = 0.5
	differenceDecay    = 1
)

// hasSignatures reports whether meters select their slots by centroids. Each slot's model is then the shared model plus a
// difference, so a small group's noise affects only what sets it apart.
func (s *State) hasSignatures() bool { return s.recipe.SignatureCount > 0 }

// prepareSignatures adds or removes what only a recipe with signatures has. Existing models and centroids are kept.
func (s *State) prepareSignatures() {
	if !s.hasSignatures() {
		s.shared, s.groups = slot{}, nil
		return
	}
	if s.groups == nil {
		s.shared = newSlot(s.CopyMeanModel())
		s.groups = centroids.NewState(s.recipe.SlotCount, s.recipe.SignatureCount)
	}
	if s.isShared {
		s.copySharedSlot()
	}
	s.shared.resetMoments()
}

// CopyMeanModel returns the one model that best stands for all slots.
func (s *State) CopyMeanModel() []float32 {
	if s.groups != nil {
		return slices.Clone(s.shared.weights)
	}
	models := s.CopyModels().ListCandidates()
	mean := make([]float32, len(models[0]))
	for _, model := range models {
		addScaled(mean, 1/float32(len(models)), model)
	}
	for index, weight := range mean {
		mean[index] = clampWeight(weight, s.recipe.WeightLimit)
	}
	return mean
}

// stepDifferences trains the shared model on the pooled gradient, and each difference on its slot's gradient less that.
// The influences multiply the rates. A refused slot keeps its difference.
func (s *State) stepDifferences(round uint32, pooled []float32, gradients [][]float32, influences []float64, sharedInfluence float32) {
	r, previous := &s.recipe, slices.Clone(s.shared.weights)
	s.shared.applyGradient(pooled, s.describeStep(sharedInfluence*scheduleRate(r.SharedRate, round, 0, r.RoundCount)))
	groupRate := scheduleRate(r.GroupRate, round, r.SharedRoundCount, r.RoundCount)
	for index, gradient := range gradients {
		model := &s.slots[index]
		addScaled(model.weights, -1, previous)
		if gradient != nil && !r.IsSharedRound(round) {
			addScaled(gradient, -1, pooled)
			model.applyGradient(gradient, stepSettings{float32(influences[index]) * groupRate, differenceMomentum, differenceDecay, 2 * r.WeightLimit})
		}
		for position, weight := range s.shared.weights {
			model.weights[position] = clampWeight(weight+model.weights[position], r.WeightLimit)
		}
	}
}

// moveCentroids applies the residuals of round, if its updates carry any.
func (s *State) moveCentroids(round uint32, residuals [][]float32, metrics []SlotMetrics, m Mechanism) {
	if !s.recipe.IsSharedRound(round) {
		return
	}
	released := centroids.Round{
		Number: round, RoundCount: s.recipe.SharedRoundCount, Residuals: residuals, NoiseDeviation: m.NoiseDeviation, ReleaseThreshold: m.ReleaseThreshold,
	}
	for _, slot := range metrics {
		released.Sizes = append(released.Sizes, slot.Size)
	}
	s.groups.Apply(released, NewRandom(s.seed, "centroids", round))
}
