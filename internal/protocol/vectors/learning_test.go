package vectors

import (
	"slices"
	"testing"

	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/update"
)

func (f *fixture) generateLearning(t *testing.T) object {
	p, schedule := f.parameters, f.round.Task.Policy.Recipe
	set, err := models.Decode(schedule, f.bundle.Models)
	requireNoError(t, err)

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
		"models": object{
			"recipe": schedule, "parameter_count": schedule.ParameterCount(), "dimension": schedule.Dimension(), "encoding": f.bundle.Models,
			"is_shared": set.IsShared, "weights": mapValues(set.Models, func(model *models.Model) []float32 { return model.Weights }),
		},
		"rotations": rotations, "quantizations": quantizations,
	}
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
