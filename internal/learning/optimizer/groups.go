package optimizer

import (
	"math"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/learning/centroids"
)

const (
	// splitDeviation is the size of the random offset that makes two copies of a model differ.
	splitDeviation = 0.003
	// After fallbackRefusalCount consecutive refusals a slot gets the mean model, and after revivalRefusalCount half of another slot.
	fallbackRefusalCount = 2
	revivalRefusalCount  = 3
	// revivalPercent is the part of the group phase in which slots are revived.
	revivalPercent = 70
	// A slot is split only if it has splitSizeFactor times the release threshold, so that both halves are released.
	splitSizeFactor = 2.5
	// Every mergeInterval rounds, two models may be merged if their distance is below mergeRatio times the root mean square of
	// all distances. In between, the halves of a split can move apart.
	mergeInterval = 4
	mergeRatio    = 0.5
)

// advancePhase starts the group phase if round is the last shared one, or later.
func (s *State) advancePhase(round uint32) {
	if !s.isShared || s.recipe.IsSharedRound(round+1) {
		return
	}
	s.phaseStart = int(min(round, uint32(s.recipe.RoundCount)))
	s.copySharedSlot()
	random := NewRandom(s.seed, "split", round)
	for index := 1; index < len(s.slots); index += 2 {
		s.splitSlot(index-1, index, random)
	}
}

// copySharedSlot gives every slot the model that all meters have trained in slot 0.
func (s *State) copySharedSlot() {
	s.isShared = false
	s.slots[0].resetMoments()
	for index := range s.slots[1:] {
		s.slots[1+index] = s.slots[0].clone()
	}
}

// splitSlot replaces the slot at target by a copy of the one at source, and moves the two apart in
// a random direction. The meters of source then divide between them.
func (s *State) splitSlot(source, target int, random *rand.ChaCha8) {
	s.slots[target] = s.slots[source].clone()
	offsets := make([]float32, s.recipe.WeightCount)
	FillRandom(offsets, random, splitDeviation)
	for index, offset := range offsets {
		weight := s.slots[source].weights[index]
		s.slots[source].weights[index] = clampWeight(weight+offset, s.recipe.WeightLimit)
		s.slots[target].weights[index] = clampWeight(weight-offset, s.recipe.WeightLimit)
	}
}

// regroupSlots reuses the slots that meters have deserted, and merges two that serve one group. It sees only the models, and
// each slot's noised size and loss. journal/mixture-regrouping.md says what each rule gains.
func (s *State) regroupSlots(round uint32, metrics []SlotMetrics, releaseThreshold float64) {
	for index, slot := range metrics {
		if slot.Released {
			s.slots[index].refusalCount = 0
		} else {
			s.slots[index].refusalCount = min(s.slots[index].refusalCount+1, revivalRefusalCount)
		}
	}
	roundIndex, length := locateRound(round, s.phaseStart, s.recipe.RoundCount)
	if 100*(roundIndex+1) > revivalPercent*length {
		return
	}
	metrics, minSplitSize := slices.Clone(metrics), splitSizeFactor*releaseThreshold
	if s.isVersion1 {
		s.splitVersion1Slots(round, metrics)
		return
	}
	if (roundIndex+1)%mergeInterval == 0 {
		s.mergeNearestSlots(metrics, minSplitSize)
	}
	// Meters that no model fits are scattered over all slots, so no split finds them. The mean model fits them best.
	mean := s.CopyMeanModel()
	for index := range s.slots {
		if slot := &s.slots[index]; slot.refusalCount == fallbackRefusalCount {
			copy(slot.weights, mean)
			clear(slot.firstMoment)
		}
	}
	s.splitIntoFreeSlots(round, metrics, minSplitSize)
}

// computeSplitScore returns about the squared error of all meters in the slot.
func (m SlotMetrics) computeSplitScore() float64 { return float64(m.Size * m.Loss * m.Loss) }

// findSplitSource returns the released slot with the highest score among those of at least minSize, or -1.
func findSplitSource(metrics []SlotMetrics, minSize float64) int {
	source := -1
	for index, slot := range metrics {
		if slot.Released && slot.Size >= minSize && (source < 0 || slot.computeSplitScore() > metrics[source].computeSplitScore()) {
			source = index
		}
	}
	return source
}

// splitIntoFreeSlots changes metrics to those that it expects after the splits.
func (s *State) splitIntoFreeSlots(round uint32, metrics []SlotMetrics, minSplitSize float64) {
	random := NewRandom(s.seed, "revival", round)
	for target := range s.slots {
		if source := findSplitSource(metrics, minSplitSize); source >= 0 && s.slots[target].refusalCount == revivalRefusalCount {
			s.splitSlot(source, target, random)
			metrics[source].Size /= 2
			metrics[target] = metrics[source]
		}
	}
}

// mergeNearestSlots frees one of the two nearest released models, if they are far nearer than most and a third slot has more
// use for it. It updates metrics.
func (s *State) mergeNearestSlots(metrics []SlotMetrics, minSplitSize float64) {
	var (
		kept, freed, pairCount int
		lowest, sum            = math.Inf(1), 0.0
	)
	for first := range s.slots {
		for second := range first {
			if !metrics[first].Released || !metrics[second].Released {
				continue
			}
			square := centroids.ComputeSquaredDistance(s.slots[first].weights, s.slots[second].weights)
			if sum, pairCount = sum+square, pairCount+1; square < lowest {
				kept, freed, lowest = first, second, square
			}
		}
	}
	others := slices.Clone(metrics)
	others[kept], others[freed] = SlotMetrics{}, SlotMetrics{}
	source := findSplitSource(others, minSplitSize)
	if source < 0 || pairCount == 0 || lowest >= mergeRatio*mergeRatio*sum/float64(pairCount) ||
		metrics[source].computeSplitScore() <= metrics[kept].computeSplitScore()+metrics[freed].computeSplitScore() {
		return
	}
	metrics[kept].Size += metrics[freed].Size
	fraction, model := float32(metrics[freed].Size/metrics[kept].Size), s.slots[kept].weights
	for index, weight := range s.slots[freed].weights {
		model[index] = clampWeight(model[index]+float32(fraction*(weight-model[index])), s.recipe.WeightLimit)
	}
	metrics[freed], s.slots[freed].refusalCount = SlotMetrics{}, fallbackRefusalCount
}
