package models

import "blindcohort/internal/learning/recipe"

// Set is the models of all slots, as published in one bundle. It is immutable and safe for
// concurrent use.
type Set struct {
	// Recipe gives the shape of the models.
	Recipe recipe.Recipe
	// IsShared is true in the first phase of training: all models are equal and meters train slot 0.
	IsShared bool
	// Models has one entry per slot.
	Models []*Model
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
	only := &Set{Recipe: s.Recipe, IsShared: true, Models: s.Models[slot : slot+1]}
	only.Recipe.SlotCount = 1
	return only
}
