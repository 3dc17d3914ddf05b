package rotation

import (
	"math"
	"slices"
)

// Two consecutive steps, from an odd one on, share a rotation of the gradient. The first uploads the first half of its coordinates,
// and the second the others. Either half is multiplied by sqrt(2), so it keeps about the gradient's norm.

// Halve returns update with its first gradientLength values replaced by the half of step, whose length is rounded up.
func Halve(update []float32, gradientLength int, step uint32) []float32 {
	rotated := slices.Clone(update[:gradientLength])
	defer clear(rotated)
	Rotate(rotated, step/2+step%2)
	halved := make([]float32, len(update)-gradientLength/2)
	for index, value := range selectHalf(rotated, step) {
		halved[index] = float32(value * math.Sqrt2)
	}
	copy(halved[(gradientLength+1)/2:], update[gradientLength:])
	return halved
}

// Expand is the transpose of [Halve]. If an update is equal in both steps of a pair, it is the mean of their results.
func Expand(halved []float32, gradientLength int, step uint32) []float32 {
	update := make([]float32, len(halved)+gradientLength/2)
	half := selectHalf(update[:gradientLength], step)
	for index := range half {
		half[index] = float32(halved[index] * math.Sqrt2)
	}
	Unrotate(update[:gradientLength], step/2+step%2)
	copy(update[gradientLength:], halved[(gradientLength+1)/2:])
	return update
}

func selectHalf(gradient []float32, step uint32) []float32 {
	middle := (len(gradient) + 1) / 2
	if step%2 == 1 {
		return gradient[:middle]
	}
	return gradient[middle:]
}
