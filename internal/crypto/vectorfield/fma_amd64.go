//go:build !purego

package vectorfield

import (
	"math"
	"unsafe"

	"filippo.io/edwards25519/field"
)

// This file is the arithmetic of CPUs with AVX2 and FMA. Their widest vector multiplier is the
// floating-point one, so field elements are sums of float64 limbs. The arithmetic is exact:
// asmgen/fma.go derives the bounds.

// The dimensions of a [FloatElement].
const (
	FloatLaneCount = 4
	FloatLimbCount = 6
)

// FloatElement is one field element per lane, indexed by limb and lane. With o(k) from
// getLimbOffset, limb k is a signed multiple of 2^o(k), and the element is the sum of its limbs.
// An element is "loose" if each limb's magnitude is at most 1.01 * 2^o(k+1), and "tight" if it is
// at most half of that.
type FloatElement [FloatLimbCount][FloatLaneCount]float64

var fmaKernel = Kernel{
	Name: "fma", LaneCount: FloatLaneCount, limbCount: FloatLimbCount,
	Multiply: func(product, x, y *Vector) { MultiplyFloats(product.toFloats(), x.toFloats(), y.toFloats()) },
	AddAndSubtract: func(sum, difference, x, y *Vector) {
		AddAndSubtractFloats(sum.toFloats(), difference.toFloats(), x.toFloats(), y.toFloats())
	},
	negation:   [3]uint64{1 << 63},
	SquarePair: squarePairFloats, addPoints: addPointsFloats,
	SetLane: func(v *Vector, lane int, encoding *[32]byte) { v.toFloats().setLane(lane, encoding) },
	ClassifyLane: func(v *Vector, lane int) (isZero, isOdd bool) {
		var limbs [FloatLimbCount]int64
		for limb := range limbs {
			limbs[limb] = int64(v.toFloats()[limb][lane] * floatInverseWeights[limb])
		}
		return floatRadix.classifyLimbs(limbs[:])
	},
	GetLane: func(v *Vector, lane int) field.Element { return v.toFloats().GetLane(lane) },
}

func (v *Vector) toFloats() *FloatElement { return (*FloatElement)(unsafe.Pointer(v)) }

var floatRadix = newRadix(FloatLimbCount)

// floatWeights holds 2^o(k), and floatInverseWeights its inverse.
var floatWeights, floatInverseWeights = func() (weights, inverses [FloatLimbCount]float64) {
	for limb := range weights {
		weights[limb] = math.Ldexp(1, getLimbOffset(limb, FloatLimbCount))
		inverses[limb] = 1 / weights[limb]
	}
	return weights, inverses
}()

// MultiplyFloats sets product to the tight product of the loose elements x and y. The arguments may
// alias.
//
//go:noescape
func MultiplyFloats(product, x, y *FloatElement)

// AddAndSubtractFloats sets sum to x + y and difference to x - y. Tight operands give loose results.
//
//go:noescape
func AddAndSubtractFloats(sum, difference, x, y *FloatElement)

// GetLane converts one lane of the loose element e.
func (e *FloatElement) GetLane(lane int) field.Element {
	var positive, negative [FloatLimbCount]uint64
	for limb := range e {
		value := int64(e[limb][lane] * floatInverseWeights[limb])
		positive[limb], negative[limb] = uint64(value&^(value>>63)), uint64(-value&(value>>63))
	}
	minuend, subtrahend := ConvertFromLimbs(positive[:]), ConvertFromLimbs(negative[:])
	return *minuend.Subtract(&minuend, &subtrahend)
}

// setLane gives one lane loose limbs.
func (e *FloatElement) setLane(lane int, encoding *[32]byte) {
	var values [FloatLimbCount]uint64
	floatRadix.splitEncoding(values[:], encoding)
	for limb, value := range values {
		e[limb][lane] = float64(int64(value)) * floatWeights[limb]
	}
}

// BroadcastFloats returns the loose element that has value in every lane.
func BroadcastFloats(value *field.Element) (e FloatElement) {
	for lane := range FloatLaneCount {
		e.setLane(lane, (*[32]byte)(value.Bytes()))
	}
	return e
}

//go:noescape
func squarePairFloats(pair *[2]Vector, count int)

//go:noescape
func addPointsFloats(sums *PackedPoint, addends *[2]PackedPoint, steps *Step, stepCount int)

//go:noescape
func selectAddendAVX2(addend *PackedPoint, multiples *Multiples, digit int64, constants *selectionConstants)
