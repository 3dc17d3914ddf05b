package optimizer

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/update"
	"blindcohort/learner"
)

func TestHalvedGradientsDescend(t *testing.T) {
	const size, largeClipNorm = 500, 4096
	r, _ := recipe.New(testModel, 1, 100)
	r.HalvesGradients = true
	state := NewState(r, [32]byte{1}, nil)
	before := state.CopyModels().Models[0]
	for round := uint32(1); round <= 20; round++ {
		values, _ := update.Quantize(learner.Update{Values: append(slices.Repeat([]float32{0.02}, r.WeightCount), recipe.EncodeLoss(0.7))}, r, round, largeClipNorm, largeClipNorm)
		for index := range values {
			values[index] *= size
		}
		metrics := state.Apply(round, []Total{{values, size * largeClipNorm}}, Mechanism{ClipNorm: largeClipNorm})
		if len(values) != r.WeightCount/2+1 || math.Abs(metrics[0].Loss-0.7) > 1e-2 {
			t.Fatalf("step %d uploads %d values and has the metrics %+v, expected half of the gradient and the loss 0.7", round, len(values), metrics)
		}
	}
	for index, weight := range state.CopyModels().Models[0] {
		if weight >= before[index] {
			t.Fatalf("weight %d went from %v to %v", index, before[index], weight)
		}
	}
}
