package learner_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"strings"

	"blindcohort/learner"
)

// trainMeanLoad trains a model whose only weight is the home's load. It selects the model with the lowest error.
func trainMeanLoad(_ context.Context, input learner.Input) (learner.Update, error) {
	var sum, count float64
	for _, kWh := range input.Readings.KWh {
		if !kWh.IsMissing() {
			sum, count = sum+float64(kWh), count+1
		}
	}
	if input.Spec.Name != "mean-load" || count == 0 {
		return learner.Update{}, errors.New("expected the model mean-load and a reading")
	}
	slotIndex, excess := 0, math.Inf(1)
	for index, weights := range input.Models {
		if candidate := float64(weights[0]) - sum/count; math.Abs(candidate) < math.Abs(excess) {
			slotIndex, excess = index, candidate
		}
	}
	return learner.NewUpdate(slotIndex, []float32{float32(excess)}, float32(math.Abs(excess))), nil
}

// A program for `meter --learner` is the same, except that it reads os.Stdin.
func Example() {
	request := strings.NewReader(`{
		"spec": {"kind": "training", "name": "mean-load", "slot_count": 2, "weight_count": 1, "dimension": 2},
		"step": 1,
		"models": [[0.25], [2.5]],
		"readings": {"start": "2026-01-01T00:00:00+01:00", "kwh": [1.5, null, 2.5]}
	}`)
	if err := learner.ServeRequest(context.Background(), learner.Func(trainMeanLoad), request, os.Stdout); err != nil {
		log.Fatal(err)
	}
	// Output: {"slot_index":1,"values":[0.5,0]}
}

func ExampleNewUpdate() {
	update := learner.NewUpdate(0, []float32{30, -40}, 0.5)
	fmt.Println(update.Values)
	// Output: [0.6 -0.8 0]
}
