package models

import (
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
)

func TestDefaultModelFitsFourBlocks(t *testing.T) {
	r, err := NewRecipe(8, 240, 0)
	if err != nil {
		t.Fatal(err)
	}
	if r.WeightCount < 4000 || r.GetDimension() > 4096 {
		t.Errorf("parameter count is %d and dimension %d, expected both from 4000 to 4096", r.WeightCount, r.GetDimension())
	}
}

func TestNewReachesEveryParameterCount(t *testing.T) {
	for count := MinParameterCount; count <= MaxParameterCount; count++ {
		r, err := NewRecipe(8, 1, count)
		if err != nil || r.WeightCount < count || 100*r.WeightCount > 105*count {
			t.Fatalf("NewRecipe(%d) has %d parameters, error %v", count, r.WeightCount, err)
		}
	}
}

func TestParseParametersNamesField(t *testing.T) {
	t.Parallel()
	for expected, parameters := range map[string]string{
		"hidden_count is":  `{"hidden_count":2000,"context_count":72}`,
		"context_count is": `{"hidden_count":32,"context_count":73}`,
		"local_rate is":    `{"hidden_count":32,"context_count":72,"local_rate":-1}`,
		"forecaster-8x72":  `{"hidden_count":8,"context_count":72}`,
		"unknown field":    `{"hidden":32}`,
	} {
		_, err := ParseParameters(recipe.Model{Name: "forecaster-32x72", WeightCount: 4064, Parameters: parameters})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// A task of an earlier release must go on training the same network.
func TestForecasterMatchesVersion1Recipe(t *testing.T) {
	t.Parallel()
	r, _ := NewRecipe(3, 4, 1000)
	old := recipe.Version1{SlotCount: 3, RoundCount: 4, SharedRoundCount: 1, HiddenCount: 8, ContextCount: 67, SharedRate: 0.04, GroupRate: 0.02, LocalRate: 0.1}
	converted, err := old.ConvertToRecipe()
	if err != nil || !converted.HasSameShape(r) || converted.ConvertToVersion1() != old {
		t.Fatalf("the converted recipe is %+v with error %v, expected the shape of %+v", converted, err, r)
	}
	if p, err := ParseParameters(converted.Model); err != nil || p.LocalRate != old.LocalRate {
		t.Fatalf("the parameters are %+v with error %v", p, err)
	}
	seed := [32]byte{7}
	initialWeights, err := DrawInitialWeights(r.Model, seed)
	if err != nil || !slices.Equal(initialWeights, optimizer.NewVersion1State(converted, seed).CopyModels().Models[0]) {
		t.Errorf("the initial weights differ from those of version 1, error %v", err)
	}
}
