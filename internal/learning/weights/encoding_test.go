package weights

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/learning/recipe"
)

func fillNormal(random *rand.Rand, values []float32, deviation float64) {
	for index := range values {
		values[index] = float32(deviation * random.NormFloat64())
	}
}

func newRecipe(set *Set) recipe.Recipe {
	r, _ := recipe.New(recipe.Model{Name: "test", WeightCount: len(set.Models[0])}, len(set.Models), 1)
	return r
}

func TestEncodeRoundsToEightBits(t *testing.T) {
	r, _ := recipe.New(recipe.Model{Name: "test", WeightCount: 1048}, 3, 10)
	set := &Set{Models: [][]float32{make([]float32, r.WeightCount), make([]float32, r.WeightCount), make([]float32, r.WeightCount)}}
	random := rand.New(rand.NewPCG(1, 2))
	fillNormal(random, set.Models[1], 1e-3)
	fillNormal(random, set.Models[2], 10)
	decoded, err := Decode(r, set.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for slot, model := range set.Models {
		limit := max(slices.Max(model), -slices.Min(model)) / 220
		for index, weight := range model {
			if actual := decoded.Models[slot][index]; max(actual-weight, weight-actual) > limit {
				t.Fatalf("slot %d: weight %d is %v, expected %v", slot, index, actual, weight)
			}
		}
	}
	if _, err := Decode(r, set.Encode()[1:]); err == nil {
		t.Error("Decode accepted a truncated encoding")
	}
}

// newSimilarSet returns models that are one common model, of deviation 0.1, plus offsets of the given deviations.
func newSimilarSet(weightCount int, offsetDeviations ...float64) *Set {
	r, _ := recipe.New(recipe.Model{Name: "test", WeightCount: cmp.Or(weightCount, 4064)}, len(offsetDeviations), 10)
	set, common, random := new(Set), make([]float32, r.WeightCount), rand.New(rand.NewPCG(1, 2))
	fillNormal(random, common, 0.1)
	for _, deviation := range offsetDeviations {
		model := make([]float32, r.WeightCount)
		fillNormal(random, model, deviation)
		for index, weight := range common {
			model[index] += weight
		}
		set.Models = append(set.Models, model)
	}
	return set
}

func TestEncodeSelectsVersion(t *testing.T) {
	withZeroModel := newSimilarSet(0, 0, 0, 0, 0)
	clear(withZeroModel.Models[2])
	for _, c := range []struct {
		name             string
		set              *Set
		expectedVersion  uint8
		maxRelativeError float64
	}{
		{"one slot", newSimilarSet(0, 0), absoluteVersion, 0.006},
		{"two slots", newSimilarSet(0, 0.01, 0.01), absoluteVersion, 0.006},
		{"three slots", newSimilarSet(0, 0.01, 0.01, 0.01), differenceVersion, 0.004},
		{"equal models", newSimilarSet(0, make([]float64, 8)...), differenceVersion, 0.0003},
		{"similar models", newSimilarSet(0, slices.Repeat([]float64{0.04}, 8)...), differenceVersion, 0.018},
		{"short last block", newSimilarSet(600, slices.Repeat([]float64{0.04}, 8)...), differenceVersion, 0.018},
		{"unrelated models", newSimilarSet(0, slices.Repeat([]float64{1}, 8)...), differenceVersion, 0.045},
		{"one model dominates the mean", newSimilarSet(0, 0, 0, 0, 0, 0, 0, 0, 2), absoluteVersion, 0.006},
		{"one model is zero", withZeroModel, absoluteVersion, 0.006},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.set.IsShared = c.name == "equal models"
			data := c.set.Encode()
			if data[0] != c.expectedVersion {
				t.Errorf("version is %d, expected %d", data[0], c.expectedVersion)
			}
			decoded, err := Decode(newRecipe(c.set), data)
			if err != nil || decoded.IsShared != c.set.IsShared {
				t.Fatalf("Decode returned the error %v, or another IsShared", err)
			}
			for slot, model := range c.set.Models {
				if actual := computeRelativeError(decoded.Models[slot], model); actual > c.maxRelativeError {
					t.Errorf("slot %d: relative error is %v, expected at most %v", slot, actual, c.maxRelativeError)
				}
			}
			for _, invalid := range [][]byte{data[:len(data)-1], append(slices.Clip(data), 0), append([]byte{3}, data[1:]...)} {
				if _, err := Decode(newRecipe(c.set), invalid); err == nil {
					t.Errorf("Decode accepted %d bytes of version %d", len(invalid), invalid[0])
				}
			}
		})
	}
}

func TestDefaultModelsTake25KB(t *testing.T) {
	set := newSimilarSet(0, slices.Repeat([]float64{0.04}, 8)...)
	if size := len(set.Encode()); size != 25_529 || size != ComputeEncodedSize(newRecipe(set)) {
		t.Errorf("encoding has %d bytes and EncodedSize is %d, expected 25529", size, ComputeEncodedSize(newRecipe(set)))
	}
}

func FuzzDecode(f *testing.F) {
	r, _ := recipe.New(recipe.Model{Name: "test", WeightCount: 524}, 2, 10)
	f.Add([]byte{absoluteVersion, 1, 255, 128})
	f.Add([]byte{differenceVersion, 1, 255, 128, 255})
	f.Fuzz(func(t *testing.T, pattern []byte) {
		if len(pattern) == 0 {
			return
		}
		size := computeSize(r.SlotCount, r.WeightCount, pattern[0])
		set, err := Decode(r, slices.Repeat(pattern, size/len(pattern)+1)[:size])
		if err != nil {
			return
		}
		for _, model := range set.Models {
			if !(slices.Min(model) > -2200 && slices.Max(model) < 2200) {
				t.Fatal("a weight is out of range")
			}
		}
	})
}
