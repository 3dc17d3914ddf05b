package optimizer

import (
	"fmt"
	"slices"

	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/learning/recipe"
)

// HasTrainedCentroids reports whether a round has moved a centroid.
func (s *State) HasTrainedCentroids() bool {
	return slices.ContainsFunc(s.groups.CopyCentroids(), func(centroid centroids.Centroid) bool {
		return slices.ContainsFunc(centroid.Values, func(value float32) bool { return value != 0 })
	})
}

// CheckCentroidsKept returns an error if [State.StartTask] with r would discard trained centroids.
func (s *State) CheckCentroidsKept(r recipe.Recipe) error {
	if r.SignatureCount != s.recipe.SignatureCount && s.HasTrainedCentroids() {
		return fmt.Errorf("recipe has signature_count %d, which would discard the trained centroids of %d values", r.SignatureCount, s.recipe.SignatureCount)
	}
	return nil
}

// CheckWeightsKept returns an error if [State.StartTask] with r would clamp a weight.
func (s *State) CheckWeightsKept(r recipe.Recipe) error {
	var magnitude float32
	for _, model := range s.listModels() {
		for _, weight := range model {
			magnitude = max(magnitude, weight, -weight)
		}
	}
	if magnitude > r.WeightLimit {
		return fmt.Errorf("recipe has weight_limit %v, and the models have a weight of magnitude %v", r.WeightLimit, magnitude)
	}
	return nil
}

// listModels returns every vector of weights, without copying it.
func (s *State) listModels() [][]float32 {
	models := [][]float32{s.shared.weights}
	for index := range s.slots {
		models = append(models, s.slots[index].weights)
	}
	return models
}
