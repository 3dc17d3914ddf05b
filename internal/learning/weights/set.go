// Package weights defines the encoding in which servers publish the models. A model is a flat vector, whose layout
// only the learner knows.
package weights

import "blindcohort/internal/learning/centroids"

// Set is the models of all slots, as published in one bundle. It is immutable and safe for concurrent use.
type Set struct {
	// IsShared is true in the first phase of training: all models are equal and meters train slot 0.
	IsShared bool
	// Models has one vector per slot. All have the same length.
	Models [][]float32
	// Centroids has one entry per slot if the recipe has signatures. The set is then never shared.
	Centroids []centroids.Centroid
}

// ListCandidates returns the distinct models: only the first while the set is shared.
func (s *Set) ListCandidates() [][]float32 {
	if s.IsShared {
		return s.Models[:1]
	}
	return s.Models
}
