package rotation_test

import (
	"math"
	"testing"

	"blindcohort/internal/learning/rotation"
)

func TestTwoHalvesRestoreTheUpdate(t *testing.T) {
	for _, gradientLength := range []int{1, 2, 13, 1001, 4064} {
		update := make([]float32, gradientLength+3)
		for index := range update {
			update[index] = float32(math.Sin(float64(index + 1)))
		}
		odd, even := rotation.Halve(update, gradientLength, 7), rotation.Halve(update, gradientLength, 8)
		if expected := (gradientLength+1)/2 + 3; len(odd) != expected || len(even) != expected {
			t.Fatalf("the halves of %d weights have %d and %d values, expected %d", gradientLength, len(odd), len(even), expected)
		}
		odd, even = rotation.Expand(odd, gradientLength, 7), rotation.Expand(even, gradientLength, 8)
		for index, expected := range update {
			if mean := (odd[index] + even[index]) / 2; math.Abs(float64(mean-expected)) > 1e-4 || index >= gradientLength && odd[index] != expected {
				t.Fatalf("with %d weights, value %d is %v and %v, expected a mean of %v", gradientLength, index, odd[index], even[index], expected)
			}
		}
	}
}
