package validitytest

import "math"

// TurnValues points the values of every slot in direction, which has one entry per value. Each norm
// that the proof bounds stays as it is, or falls by less than a rounding step.
func (u *Upload) TurnValues(direction []float32) {
	for slot, values := range u.Noised.Values {
		wholeLength := u.Statement.GetSystem().Values[slot].Length
		turnVector(values[:wholeLength], direction[:wholeLength])
		turnVector(values[wholeLength:], direction[wholeLength:])
	}
	// Reencrypt would undo an addend of c0, such as the one of MoveToBounds.
	sections := u.Statement.GetSystem().Parameters.SplitCiphertext(u.Ciphertext)
	for slot := range u.Noised.Values {
		u.encryptBody(sections.Bodies[slot], slot)
	}
}

// turnVector rounds toward zero, and then rounds values away from zero while the norm permits it.
func turnVector(values []int32, direction []float32) {
	var slack int64
	directionSquares := math.SmallestNonzeroFloat32
	for index, value := range values {
		slack += int64(value) * int64(value)
		directionSquares += float64(direction[index]) * float64(direction[index])
	}
	scale := math.Sqrt(float64(slack) / directionSquares)
	for index := range values {
		values[index] = int32(scale * float64(direction[index]))
		slack -= int64(values[index]) * int64(values[index])
	}
	for index, value := range values {
		exact := scale * float64(direction[index])
		rounded := int64(math.Round(exact))
		if cost := rounded*rounded - int64(value)*int64(value); cost <= slack {
			values[index], slack = int32(rounded), slack-cost
		}
	}
}
