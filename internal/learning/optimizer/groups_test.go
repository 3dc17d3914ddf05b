package optimizer

import (
	"math"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
)

func TestRegroupSlots(t *testing.T) {
	var refused SlotMetrics
	good, mixed := SlotMetrics{true, 3000, 0.2}, SlotMetrics{true, 1500, 0.8}
	for name, c := range map[string]struct {
		round        uint32
		isVersion1   bool
		refusalCount int // of slot 0, before the round
		metrics      []SlotMetrics
		expected     []float32
	}{
		"first refusal":            {1, false, 0, []SlotMetrics{refused, good, mixed, good}, []float32{0, 1, 7, 12}},
		"mean model":               {1, false, 1, []SlotMetrics{refused, good, mixed, good}, []float32{5, 1, 7, 12}},
		"split by loss":            {1, false, 2, []SlotMetrics{refused, good, mixed, good}, []float32{7, 1, 7, 12}},
		"halves would be refused":  {1, false, 2, []SlotMetrics{refused, good, {true, 1000, 1}, good}, []float32{1, 1, 7, 12}},
		"no slot is large enough":  {1, false, 2, []SlotMetrics{refused, refused, {true, 1000, 1}, refused}, []float32{0, 1, 7, 12}},
		"merge":                    {4, false, 0, []SlotMetrics{{true, 1000, 0.2}, good, mixed, good}, []float32{4.9375, 0.75, 7, 12}},
		"not yet merged":           {3, false, 0, []SlotMetrics{good, good, mixed, good}, []float32{0, 1, 7, 12}},
		"no use for a free slot":   {4, false, 0, []SlotMetrics{good, good, good, good}, []float32{0, 1, 7, 12}},
		"no near pair":             {4, false, 0, []SlotMetrics{good, refused, good, mixed}, []float32{0, 1, 7, 12}},
		"one released slot":        {4, false, 0, []SlotMetrics{refused, refused, mixed, refused}, []float32{0, 1, 7, 12}},
		"released rule: no mean":   {1, true, 1, []SlotMetrics{refused, good, mixed, good}, []float32{0, 1, 7, 12}},
		"released rule: by size":   {1, true, 2, []SlotMetrics{refused, {true, 600, 0.1}, {true, 500, 1}, refused}, []float32{1, 1, 7, 12}},
		"released rule: no merges": {4, true, 0, []SlotMetrics{good, good, mixed, good}, []float32{0, 1, 7, 12}},
	} {
		r, _ := recipe.New(recipe.Model{Name: "test", WeightCount: 1}, 4, 9)
		state := NewState(r, [32]byte{}, nil)
		for index, weight := range []float32{0, 1, 7, 12} {
			state.slots[index].weights[0] = weight
		}
		state.isVersion1, state.slots[0].refusalCount = c.isVersion1, c.refusalCount
		state.regroupSlots(c.round, c.metrics, 460)
		actual := slices.Concat(state.CopyModels().Models...)
		if !slices.EqualFunc(actual, c.expected, func(a, b float32) bool { return math.Abs(float64(a-b)) < 0.01 }) {
			t.Errorf("%s: the models are %v, expected %v", name, actual, c.expected)
		}
	}
}
