package rotation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func computeNorm(values []float32) float64 {
	var sum float64
	for _, value := range values {
		sum += float64(value) * float64(value)
	}
	return math.Sqrt(sum)
}

func TestRotationIsOrthogonal(t *testing.T) {
	for _, length := range []int{1, 2, 3, 8, 100, 1023, 1024, 4065, 42_001} {
		original := make([]float32, length)
		for index := range original {
			original[index] = float32(rand.NormFloat64())
		}
		values := slices.Clone(original)
		Rotate(values, 7)
		if ratio := computeNorm(values) / computeNorm(original); math.Abs(ratio-1) > 1e-5 {
			t.Errorf("length %d: the norm changes by a factor of %v", length, ratio)
		}
		Unrotate(values, 7)
		for index := range values {
			if math.Abs(float64(values[index]-original[index])) > 1e-5 {
				t.Fatalf("length %d: value %d is %v, expected %v", length, index, values[index], original[index])
			}
		}
	}
}

func TestRotationFlattensConcentratedVectors(t *testing.T) {
	const length = 4065
	for _, supportLength := range []int{1, 2, 96, 2048} {
		values := make([]float32, length)
		for index := range supportLength {
			values[index] = float32(math.Sqrt(length / float64(supportLength)))
		}
		Rotate(values, 1)
		unclipped := slices.Clone(values)
		for index, value := range values {
			values[index] = min(max(value, -4), 4)
		}
		if kept := computeNorm(values) / computeNorm(unclipped); kept < 0.999 {
			t.Errorf("support of %d: clipping at 4 deviations keeps %v of the norm", supportLength, kept)
		}
	}
}

// The rotation is part of the wire format: meters and servers of any version must agree on it.
func TestRotationMatchesTestVector(t *testing.T) {
	values := make([]float32, 100)
	for index := range values {
		values[index] = float32(index)
	}
	Rotate(values, 3)
	encoded, err := binary.Append(nil, binary.BigEndian, values)
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(encoded)); err != nil || digest != "06855060fb780650" {
		t.Errorf("digest is %s, error %v", digest, err)
	}
}
