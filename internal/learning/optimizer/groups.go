package optimizer

import "math/rand/v2"

const (
	// splitDeviation is the size of the random offset that makes two copies of a model differ.
	splitDeviation = 0.003
	// revivalRefusalCount is the number of consecutive refusals after which a slot is revived.
	revivalRefusalCount = 3
	// revivalPercent is the part of the group phase in which slots are revived.
	revivalPercent = 70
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

// reviveSlots splits the largest groups into the slots that meters have deserted.
func (s *State) reviveSlots(round uint32, metrics []SlotMetrics) {
	sizes := make([]float64, len(s.slots))
	for index, slot := range metrics {
		sizes[index] = slot.Size
		if slot.Released {
			s.slots[index].refusalCount = 0
		} else {
			s.slots[index].refusalCount = min(s.slots[index].refusalCount+1, revivalRefusalCount)
		}
	}
	if index, length := locateRound(round, s.phaseStart, s.recipe.RoundCount); 100*(index+1) > revivalPercent*length {
		return
	}
	random := NewRandom(s.seed, "revival", round)
	for target := range s.slots {
		if s.slots[target].refusalCount < revivalRefusalCount {
			continue
		}
		source := 0
		for index, size := range sizes {
			if size > sizes[source] {
				source = index
			}
		}
		s.splitSlot(source, target, random)
		sizes[source] /= 2
		sizes[target] = sizes[source]
	}
}
