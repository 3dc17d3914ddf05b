package vectors

import (
	"fmt"
	"slices"
	"testing"

	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/learning/weights"
	"blindcohort/learner"
)

func (f *fixture) generateLearning(t *testing.T) object {
	p, schedule := f.parameters, f.round.Task.Policy.Recipe

	var rotations, halves, quantizations []object
	for _, dimension := range []int{8, 13, 37} {
		input := drawFloats("rotation", dimension, 1)
		output := slices.Clone(input)
		rotation.Rotate(output, f.bundle.Step)
		rotations = append(rotations, object{"step": f.bundle.Step, "input": input, "output": output})
	}
	for _, step := range []uint32{5, 6} {
		input := drawFloats("half", 15, 1)
		halves = append(halves, object{"step": step, "weight_count": 13, "input": input, "output": rotation.Halve(input, 13, step)})
	}
	for _, c := range []struct {
		name                      string
		values                    []float32
		clipNorm, coordinateBound int
	}{
		{"norm below 1", drawFloats("update", schedule.GetDimension(), 1.0/4096), p.GetClipNorm(), p.GetCoordinateBound()},
		{"norm above 1", drawFloats("update", schedule.GetDimension(), 1), p.GetClipNorm(), p.GetCoordinateBound()},
		{"clamped values", drawFloats("update", schedule.GetDimension(), 1), p.GetClipNorm(), 3},
		{"rounding exceeds clip_norm", f.newRoundingUpdate(), p.GetClipNorm(), p.GetCoordinateBound()},
	} {
		values, weight := update.Quantize(learner.Update{Values: c.values}, schedule, f.bundle.Step, c.clipNorm, c.coordinateBound)
		quantizations = append(quantizations, object{
			"name": c.name, "update": c.values, "step": f.bundle.Step, "clip_norm": c.clipNorm, "coordinate_bound": c.coordinateBound,
			"values": values, "weight": weight,
		})
	}
	return object{
		"models":    []object{describeModels(t, "version 1", schedule, f.bundle.Models), generateDifferences(t, schedule)},
		"rotations": rotations, "halves": halves, "quantizations": quantizations,
	}
}

func describeModels(t *testing.T, name string, r recipe.Recipe, encoding []byte) object {
	set, err := weights.Decode(r, encoding)
	requireNoError(t, err)
	return object{
		"name": name, "recipe": r, "dimension": r.GetDimension(), "encoding": encoding,
		"is_shared": set.IsShared, "weights": set.Models, "centroids": append([]centroids.Centroid{}, set.Centroids...),
	}
}

// generateDifferences describes four similar models whose last block has padding bits, and their centroids.
func generateDifferences(t *testing.T, r recipe.Recipe) object {
	r.SlotCount, r.WeightCount, r.SignatureCount = 4, 151, 3
	set := new(weights.Set)
	for slot := range r.SlotCount {
		model := drawFloats("common weights", r.WeightCount, 1.0/256)
		for index, offset := range drawFloats(fmt.Sprint("offsets ", slot), len(model), 1.0/1024) {
			model[index] += offset
		}
		set.Models = append(set.Models, model)
		set.Centroids = append(set.Centroids, centroids.Centroid{Size: uint32(700 * slot), Values: drawFloats(fmt.Sprint("centroid ", slot), r.SignatureCount, 1.0/256)})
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
	values := make([]float32, f.parameters.GetSpec().Dimension)
	scale := rotation.Scale(len(values), f.parameters.GetClipNorm())
	for index := range min(len(values), int(0.9*scale*scale/(rotatedValue*rotatedValue))) {
		values[index] = float32(rotatedValue / scale)
	}
	rotation.Unrotate(values, f.bundle.Step)
	return values
}
