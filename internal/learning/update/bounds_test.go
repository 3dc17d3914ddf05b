package update

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/learner"
)

// listExtremeUpdates returns updates that a faulty learner could return, and those that put their whole norm into the half of step.
func listExtremeUpdates(r recipe.Recipe, step uint32) (updates []learner.Update) {
	random := rand.New(rand.NewPCG(uint64(step), 0))
	for _, value := range []float32{0, 1e-45, 1, -3, math.MaxFloat32, float32(math.Inf(1)), float32(math.NaN())} {
		single := make([]float32, r.GetDimension())
		single[random.IntN(len(single))] = value
		updates = append(updates, learner.Update{Values: single}, learner.Update{Values: slices.Repeat([]float32{value}, r.GetDimension())})
	}
	for _, norm := range []float64{0.9, 1, 1e30} {
		half := drawUpdate(random, r.GetDimension()-r.WeightCount/2, norm)
		updates = append(updates, drawUpdate(random, r.GetDimension(), norm), learner.Update{Values: rotation.Expand(half.Values, r.WeightCount, step)})
	}
	return append(updates, learner.Update{}, drawUpdate(random, r.GetDimension()-1, 1), drawUpdate(random, r.GetDimension()+1, 1))
}

// A contribution beyond a bound is not encrypted, so a server would see which update the learner had returned.
func TestEveryKindOfUploadKeepsBounds(t *testing.T) {
	const clipNorm, coordinateBound = 127, 12
	r, err := models.NewRecipe(8, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, r.HalvesGradients = range []bool{false, true} {
		for step := range uint32(6) {
			for index, u := range listExtremeUpdates(r, step) {
				for kind, n := range map[string]*Normalized{"training": Normalize(u, r, step), "measurement": NormalizeMeasurement(u, r, step)} {
					values, squaredNorm := n.Quantize(clipNorm, coordinateBound), 0
					for _, value := range values {
						squaredNorm += int(value) * int(value)
					}
					largest := max(slices.Max(values), -slices.Min(values))
					if len(values) != r.GetUploadDimension() || squaredNorm > n.Weight*clipNorm*clipNorm || largest > coordinateBound {
						t.Errorf("%s update %d of step %d, HalvesGradients %t: length is %d, weight %d, squared norm %d, largest value %d",
							kind, index, step, r.HalvesGradients, len(values), n.Weight, squaredNorm, largest)
					}
				}
			}
		}
	}
}
