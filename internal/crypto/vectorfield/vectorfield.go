// Package vectorfield computes modulo 2^255 - 19 on several elements at once, with AVX-512 IFMA or with
// AVX2 and FMA. No branch or address depends on an element, except in ClassifyLane.
//
// A [Kernel] has the operations from which curve formulas are built. To save carry passes, a sum or a
// difference must go through a multiplication before it is added to anything.
package vectorfield

import "filippo.io/edwards25519/field"

//go:generate go run ../asmgen

// MaxLaneCount is the largest [Kernel.LaneCount].
const MaxLaneCount = 8

// Vector has one element per lane, in the encoding of one kernel: word limb*LaneCount + lane is a limb.
// The zero value is zero in every lane, and counts as a product.
type Vector [40]uint64

// Kernel is the arithmetic of one instruction set. The operands of each function may alias.
type Kernel struct {
	Name                 string
	LaneCount, limbCount int

	// Multiply accepts the result of any function.
	Multiply func(product, x, y *Vector)
	// AddAndSubtract sets sum to x + y and difference to x - y. x and y must be results of Multiply.
	AddAndSubtract func(sum, difference, x, y *Vector)
	// SquarePair squares both vectors count times, at least once. It is otherwise like Multiply.
	SquarePair func(pair *[2]Vector, count int)
	// SetLane takes a little-endian integer, and ignores its highest bit.
	SetLane func(v *Vector, lane int, encoding *[32]byte)
	// ClassifyLane reports whether a lane of any result is zero, and whether its least non-negative residue is odd.
	ClassifyLane func(v *Vector, lane int) (isZero, isOdd bool)
	// GetLane accepts the result of Multiply or SetLane.
	GetLane func(v *Vector, lane int) field.Element

	addPoints func(sums *PackedPoint, addends *[2]PackedPoint, steps *Step, stepCount int)
	// negation is a mask, and what to add after it has been applied to the lowest limb and to another.
	negation [3]uint64
}

// Broadcast returns the vector that has element in every lane, as a product.
func (k *Kernel) Broadcast(element *field.Element) *Vector {
	v, one := new(Vector), new(Vector)
	for lane := range k.LaneCount {
		k.SetLane(v, lane, (*[32]byte)(element.Bytes()))
		k.SetLane(one, lane, &[32]byte{1})
	}
	k.Multiply(v, v, one)
	return v
}

// CopyLane copies one lane of source to the same lane of v.
func (k *Kernel) CopyLane(v, source *Vector, lane int) {
	for index := lane; index < k.limbCount*k.LaneCount; index += k.LaneCount {
		v[index] = source[index]
	}
}
