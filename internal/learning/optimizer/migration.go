package optimizer

import "blindcohort/internal/learning/recipe"

// NewVersion1State returns the untrained models that servers derived from a policy before version 5. An earlier release may
// have queued such a task, which has no initial weights.
func NewVersion1State(r recipe.Recipe, seed [32]byte) *State {
	const hourCount, featureCount, outputCount = 24, 24, 4
	network, weights, random := r.ConvertToVersion1(), make([]float32, r.WeightCount), NewRandom(seed, "initial weights", 0)
	featureOffset := network.HiddenCount * (network.ContextCount + hourCount)
	outputOffset := featureOffset + network.HiddenCount*featureCount
	FillRandom(weights[:network.HiddenCount*network.ContextCount], random, 0.03)
	FillRandom(weights[featureOffset:outputOffset], random, 0.12)
	for index := range outputCount * network.HiddenCount {
		weights[outputOffset+index] = float32(1-2*(index%network.HiddenCount%2)) * 0.2
	}
	s := NewState(r, seed, weights)
	s.isVersion1 = true
	return s
}

// splitVersion1Slots gives each free slot half of the largest one, whatever its loss, as earlier releases did.
func (s *State) splitVersion1Slots(round uint32, metrics []SlotMetrics) {
	for index := range metrics {
		metrics[index].Loss = 1
	}
	s.splitIntoFreeSlots(round, metrics, 0)
}
