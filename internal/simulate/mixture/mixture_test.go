package mixture

import (
	"go/build"
	"math"
	"strings"
	"testing"

	"blindcohort/learner"
)

func TestImportsOnlyThePublicPackage(t *testing.T) {
	description, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range description.Imports {
		if strings.HasPrefix(path, "blindcohort/") && path != "blindcohort/learner" {
			t.Errorf("the package imports %s", path)
		}
	}
}

func TestExpectedErrorsMatchSamples(t *testing.T) {
	const meterCount = 400
	vectors := [][]float32{DrawUnitVector(1, 0, 20), DrawUnitVector(1, 1, 20)}
	var sampled float64
	for seed := range uint64(meterCount) {
		for _, residual := range NewLearner(vectors[0], seed).computeResiduals(vectors[1]) {
			sampled += math.Abs(float64(residual)) / (meterCount * sampleCount)
		}
	}
	if expected := ComputeExpectedError(vectors[1], vectors[0]); math.Abs(sampled/expected-1) > 0.02 {
		t.Errorf("the sampled error is %v, expected %v", sampled, expected)
	}
	lowest := math.Inf(1)
	for step := range 1001 { // the best model lies between the two vectors
		weights := make([]float32, 20)
		for index := range weights {
			weights[index] = vectors[0][index] + float32(step)/1000*(vectors[1][index]-vectors[0][index])
		}
		lowest = min(lowest, 0.7*ComputeExpectedError(weights, vectors[0])+0.3*ComputeExpectedError(weights, vectors[1]))
	}
	if actual := ComputeLowestSharedError(vectors, []float64{0.7, 0.3}); math.Abs(actual-lowest) > 1e-5 {
		t.Errorf("the lowest shared error is %v, expected %v", actual, lowest)
	}
}

func TestUpdateDescendsTowardTheOwnVector(t *testing.T) {
	vector := DrawUnitVector(1, 0, 20)
	input := learner.Input{Spec: learner.Spec{Name: Name, WeightCount: 20}, Models: [][]float32{DrawUnitVector(1, 1, 20), make([]float32, 20)}}
	update, err := NewLearner(vector, 7).ComputeUpdate(t.Context(), input)
	if err != nil || update.SlotIndex != 1 || multiplyVectors(vector, update.Values) > -0.5 {
		t.Errorf("the update is %v with error %v, expected a gradient against %v in slot 1", update, err, vector)
	}
}
