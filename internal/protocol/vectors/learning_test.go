package vectors

import (
	"fmt"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/update"
)

func (f *fixture) generateLearning(t *testing.T) object {
	p, schedule := f.parameters, f.round.Task.Policy.Recipe

	var rotations, quantizations []object
	for _, dimension := range []int{8, 13, 37} {
		input := drawFloats("rotation", dimension, 1)
		output := slices.Clone(input)
		rotation.Rotate(output, f.bundle.Step)
		rotations = append(rotations, object{"step": f.bundle.Step, "input": input, "output": output})
	}
	for _, c := range []struct {
		name                      string
		values                    []float32
		clipNorm, coordinateBound int
	}{
		{"norm below 1", drawFloats("update", schedule.Dimension(), 1.0/4096), p.ClipNorm(), p.CoordinateBound()},
		{"norm above 1", drawFloats("update", schedule.Dimension(), 1), p.ClipNorm(), p.CoordinateBound()},
		{"clamped values", drawFloats("update", schedule.Dimension(), 1), p.ClipNorm(), 3},
		{"rounding exceeds clip_norm", f.newRoundingUpdate(), p.ClipNorm(), p.CoordinateBound()},
	} {
		values, weight := update.Quantize(update.Update{Values: c.values}, schedule, f.bundle.Step, c.clipNorm, c.coordinateBound)
		quantizations = append(quantizations, object{
			"name": c.name, "update": c.values, "step": f.bundle.Step, "clip_norm": c.clipNorm, "coordinate_bound": c.coordinateBound,
			"values": values, "weight": weight,
		})
	}
	return object{
		"models":    []object{describeModels(t, "version 1", schedule, f.bundle.Models), generateDifferences(t, schedule)},
		"rotations": rotations, "quantizations": quantizations,
	}
}

func describeModels(t *testing.T, name string, r recipe.Recipe, encoding []byte) object {
	set, err := models.Decode(r, encoding)
	requireNoError(t, err)
	return object{
		"name": name, "recipe": r, "parameter_count": r.ParameterCount(), "dimension": r.Dimension(), "encoding": encoding,
		"is_shared": set.IsShared, "weights": mapValues(set.Models, func(model *models.Model) []float32 { return model.Weights }),
	}
}

// generateDifferences describes four similar models whose last block has padding bits.
func generateDifferences(t *testing.T, r recipe.Recipe) object {
	r.SlotCount, r.HiddenCount, r.ContextCount = 4, 1, 3
	set := &models.Set{Recipe: r}
	for slot := range r.SlotCount {
		weights := drawFloats("common weights", r.ParameterCount(), 1.0/256)
		for index, offset := range drawFloats(fmt.Sprint("offsets ", slot), len(weights), 1.0/1024) {
			weights[index] += offset
		}
		set.Models = append(set.Models, models.Wrap(r, weights))
	}
	encoding := set.Encode()
	if encoding[0] != 2 {
		t.Fatalf("version of the model set is %d, expected 2", encoding[0])
	}
	return describeModels(t, "version 2", r, encoding)
}

// newRoundingUpdate returns an update of norm below 1 whose scaled and rotated values are 0 or 1.6.
// Rounding raises its norm by a quarter, to more than the clip norm.
func (f *fixture) newRoundingUpdate() []float32 {
	const rotatedValue = 1.6
	values := make([]float32, f.parameters.Spec().Dimension)
	scale := rotation.Scale(len(values), f.parameters.ClipNorm())
	for index := range min(len(values), int(0.9*scale*scale/(rotatedValue*rotatedValue))) {
		values[index] = float32(rotatedValue / scale)
	}
	rotation.Unrotate(values, f.bundle.Step)
	return values
}
