package models

import (
	"math"
	"math/rand/v2"
	"testing"
)

func fillNormal(random *rand.Rand, values []float32, deviation float64) {
	for index := range values {
		values[index] = float32(deviation * random.NormFloat64())
	}
}

// computeObjective evaluates the package comment's formula in float64, and returns the dot product
// of the output with direction.
func computeObjective(m *Model, input *Input, direction *Output) (objective float64) {
	for hour := range HourCount {
		dotFeatures := func(weights []float32, row int) (sum float64) {
			for feature := range FeatureCount {
				sum += float64(weights[row*FeatureCount+feature]) * float64(input.Features[feature*HourCount+hour])
			}
			return sum
		}
		for unit := range m.HiddenCount {
			hidden := float64(m.Hour[unit*HourCount+hour]) + dotFeatures(m.Feature, unit)
			for index := range m.ContextCount {
				hidden += float64(m.Context[unit*m.ContextCount+index]) * float64(input.Context[index])
			}
			for output := range OutputCount {
				objective += float64(direction.GetRow(output)[hour]) * float64(m.Output[output*m.HiddenCount+unit]) * max(hidden, 0)
			}
		}
		for output := range OutputCount {
			objective += float64(direction.GetRow(output)[hour]) * dotFeatures(m.Linear, output)
		}
	}
	return objective
}

func TestForwardAndBackwardMatchFormula(t *testing.T) {
	var workspace Workspace
	for _, parameterCount := range []int{0, 1000} {
		r, _ := SelectParameters(parameterCount)
		random, model, gradient := rand.New(rand.NewPCG(1, 2)), New(r), New(r)
		var input Input
		var output, direction Output
		for _, values := range [][]float32{model.Weights, input.Context[:], input.Features[:], direction[:]} {
			fillNormal(random, values, 0.5)
		}
		model.Forward(&workspace, &input, &output)
		model.Backpropagate(&workspace, &input, &direction, gradient)

		var actual float64
		for index, value := range output {
			actual += float64(value * direction[index])
		}
		objective := computeObjective(model, &input, &direction)
		if math.Abs(actual-objective) > 1e-3 {
			t.Errorf("objective is %v, expected %v", actual, objective)
		}
		for index := 0; index < len(model.Weights); index += 7 {
			weight := model.Weights[index]
			model.Weights[index] += 1e-5
			slope := (computeObjective(model, &input, &direction) - objective) / float64(model.Weights[index]-weight)
			model.Weights[index] = weight
			if math.Abs(slope-float64(gradient.Weights[index])) > 1e-3 {
				t.Fatalf("gradient %d is %v, expected %v", index, gradient.Weights[index], slope)
			}
		}
	}
}
