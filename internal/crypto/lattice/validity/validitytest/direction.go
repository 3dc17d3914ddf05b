package validitytest

import (
	"math"
	"slices"
)

// TurnValues points the values of every slot in direction, which has one entry per value. Each norm
// that the proof bounds stays as it is, or falls by less than a rounding step.
func (u *Upload) TurnValues(direction []float32) {
	system := u.Statement.GetSystem()
	step := math.Ldexp(1, system.Parameters.GetBodyScheme().DroppedBits)
	for slot, values := range u.Noised.Values {
		wholeLength := system.Values[slot].Length
		turnVector(values[:wholeLength], direction[:wholeLength], step)
		turnVector(values[wholeLength:], direction[wholeLength:], step)
	}
	// Reencrypt would undo an addend of c0, such as the one of MoveToBounds.
	sections := system.Parameters.SplitCiphertext(u.Ciphertext)
	for slot := range u.Noised.Values {
		u.encryptBody(sections.Bodies[slot], slot)
	}
}

// turnVector rounds the largest multiple of direction that keeps the norm. It changes each value by a
// multiple of step, since the mask of a rounded body fixes the remainder.
func turnVector(values []int32, direction []float32, step float64) {
	original, squaredNorm := slices.Clone(values), computeSquaredNorm(values)
	directionSquares := math.SmallestNonzeroFloat32
	for _, value := range direction {
		directionSquares += float64(value) * float64(value)
	}
	setScale := func(scale float64) {
		for index, value := range original {
			values[index] = value + int32(step*math.Round((scale*float64(direction[index])-float64(value))/step))
		}
	}
	low, high := 0.0, 2*math.Sqrt(float64(squaredNorm)/directionSquares)
	for range 24 {
		middle := (low + high) / 2
		if setScale(middle); computeSquaredNorm(values) <= squaredNorm {
			low = middle
		} else {
			high = middle
		}
	}
	setScale(low)
}
