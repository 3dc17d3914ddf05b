package models

import (
	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/weights"
)

// Set is the networks of all slots, as published in one bundle. It is immutable and safe for
// concurrent use.
type Set struct {
	// Parameters gives the shape of the models.
	Parameters Parameters
	// IsShared is true in the first phase of training: all models are equal and meters train slot 0.
	IsShared bool
	// Models has one entry per slot.
	Models []*Model
	// Centroids has one entry per slot, or none if the task has no signatures.
	Centroids []centroids.Centroid
}

// NewSet returns the slotCount networks that alias candidates, which is a result of [weights.Set.ListCandidates].
func NewSet(model recipe.Model, slotCount int, candidates [][]float32) (*Set, error) {
	p, err := ParseParameters(model)
	if err != nil {
		return nil, err
	}
	s := &Set{Parameters: p, IsShared: len(candidates) == 1, Models: make([]*Model, slotCount)}
	for slot := range s.Models {
		s.Models[slot] = Wrap(p, candidates[slot%len(candidates)])
	}
	return s, nil
}

// NewUntrainedSet returns the networks with which a task of r and seed starts, at full precision.
func NewUntrainedSet(r recipe.Recipe, seed [32]byte) (*Set, error) {
	initial, err := DrawInitialWeights(r.Model, seed)
	if err != nil {
		return nil, err
	}
	return wrapSet(r, optimizer.NewState(r, seed, initial).CopyModels())
}

// Decode returns the networks of a bundle's encoded models.
func Decode(r recipe.Recipe, data []byte) (*Set, error) {
	flat, err := weights.Decode(r, data)
	if err != nil {
		return nil, err
	}
	return wrapSet(r, flat)
}

func wrapSet(r recipe.Recipe, flat *weights.Set) (*Set, error) {
	s, err := NewSet(r.Model, r.SlotCount, flat.ListCandidates())
	if err == nil {
		s.Centroids = flat.Centroids
	}
	return s, err
}

// ListCandidates returns the distinct models: only the first while the set is shared.
func (s *Set) ListCandidates() []*Model {
	if s.IsShared {
		return s.Models[:1]
	}
	return s.Models
}

// SelectModel returns the set that consists of the model in slot.
func (s *Set) SelectModel(slot int) *Set {
	return &Set{Parameters: s.Parameters, IsShared: true, Models: s.Models[slot : slot+1]}
}
