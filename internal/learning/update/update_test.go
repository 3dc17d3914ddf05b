package update

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/rotation"
	"blindcohort/learner"
)

func drawUpdate(random *rand.Rand, dimension int, norm float64) learner.Update {
	values := make([]float32, dimension)
	for index := range values {
		values[index] = float32(random.NormFloat64() * norm / math.Sqrt(float64(dimension)))
	}
	return learner.Update{Values: values}
}

func TestQuantizeKeepsBounds(t *testing.T) {
	r, _ := models.NewRecipe(8, 1, 0)
	random := rand.New(rand.NewPCG(1, 2))
	for _, bounds := range [][2]int{{128, 8}, {128, 1}, {1, 1}, {20, 20}, {40, 3}, {4096, 4096}} {
		clipNorm, coordinateBound := bounds[0], bounds[1]
		for round := range uint32(200) {
			norm := []float64{1e-40, 0.5, 1.1, 1e37}[round%4]
			values, weight := Quantize(drawUpdate(random, r.GetDimension(), norm), r, round, clipNorm, coordinateBound)
			squaredNorm := 0
			for _, value := range values {
				squaredNorm += int(value * value)
			}
			if largest := int(max(slices.Max(values), -slices.Min(values))); weight != 1 || squaredNorm > clipNorm*clipNorm || largest > coordinateBound {
				t.Fatalf("bounds %v: weight is %d, squared norm %d, largest value %d", bounds, weight, squaredNorm, largest)
			}
		}
	}
}

func TestQuantizePreservesUpdate(t *testing.T) {
	r, _ := models.NewRecipe(8, 1, 0)
	u := drawUpdate(rand.New(rand.NewPCG(1, 2)), r.GetDimension(), 0.1)
	u.Values[5] = 0.99
	values, _ := Quantize(u, r, 9, 128, 8)
	restored := make([]float32, len(values))
	for index, value := range values {
		restored[index] = float32(float64(value) / rotation.Scale(len(values), 128))
	}
	rotation.Unrotate(restored, 9)
	var squaredError float32
	for index, value := range restored {
		squaredError += (value - u.Values[index]) * (value - u.Values[index])
	}
	if squaredError > 0.025 || math.Abs(float64(restored[5])-0.99) > 0.02 {
		t.Errorf("squared error is %v and value 5 is %v, expected about 0.022 and 0.99", squaredError, restored[5])
	}
}

func TestQuantizeZeroesInvalidUpdates(t *testing.T) {
	r, _ := models.NewRecipe(8, 1, 0)
	newValues := func(length int, last float64) []float32 {
		return append(slices.Repeat([]float32{1}, length-1), float32(last))
	}
	for name, input := range map[string][]float32{
		"nil":      nil,
		"short":    newValues(r.GetDimension()-1, 1),
		"long":     newValues(r.GetDimension()+1, 1),
		"NaN":      newValues(r.GetDimension(), math.NaN()),
		"infinite": newValues(r.GetDimension(), math.Inf(-1)),
	} {
		if values, weight := Quantize(learner.Update{Values: input}, r, 1, 128, 8); weight != 0 || !slices.Equal(values, make([]int32, r.GetDimension())) {
			t.Errorf("%s: weight is %d, or the values are not zero", name, weight)
		}
	}
}

func TestEnforceNormStopsAtBound(t *testing.T) {
	values := []int32{0, -3, 2, 4} // squared norm 29
	if enforceNorm(values, 5); !slices.Equal(values, []int32{0, -2, 2, 4}) {
		t.Errorf("values are %v, expected [0 -2 2 4]", values)
	}
}

func BenchmarkQuantize(b *testing.B) {
	r, _ := models.NewRecipe(8, 1, 0)
	u := drawUpdate(rand.New(rand.NewPCG(1, 2)), r.GetDimension(), 1)
	for b.Loop() {
		Quantize(u, r, 1, 128, 8)
	}
}
