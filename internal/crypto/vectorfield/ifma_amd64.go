//go:build !purego

package vectorfield

import "filippo.io/edwards25519/field"

const ifmaLaneCount, ifmaLimbCount = 8, 5

var ifmaRadix = newRadix(ifmaLimbCount)

// ifmaKernel has five unsigned limbs of radix 2^51. asmgen/ifma_field.go derives their bounds.
var ifmaKernel = Kernel{
	Name: "ifma", LaneCount: ifmaLaneCount, limbCount: ifmaLimbCount,
	Multiply: multiplyIFMA, AddAndSubtract: addAndSubtractIFMA,
	negation:   [3]uint64{1<<64 - 1, 2*(1<<51-19) + 1, 2*(1<<51-1) + 1}, // subtracts from 2p
	SquarePair: squarePairIFMA, addPoints: addPointsIFMA,
	SetLane: func(v *Vector, lane int, encoding *[32]byte) {
		var limbs [ifmaLimbCount]uint64
		ifmaRadix.splitEncoding(limbs[:], encoding)
		for limb, value := range limbs {
			v[limb*ifmaLaneCount+lane] = value
		}
	},
	ClassifyLane: func(v *Vector, lane int) (isZero, isOdd bool) {
		var limbs [ifmaLimbCount]int64
		for limb := range limbs {
			limbs[limb] = int64(v[limb*ifmaLaneCount+lane])
		}
		return ifmaRadix.classifyLimbs(limbs[:])
	},
	GetLane: func(v *Vector, lane int) field.Element {
		var limbs [ifmaLimbCount]uint64
		for limb := range limbs {
			limbs[limb] = v[limb*ifmaLaneCount+lane]
		}
		return ConvertFromLimbs(limbs[:])
	},
}

// multiplyIFMA accepts limbs of any size, and returns loose ones.
//
//go:noescape
func multiplyIFMA(product, x, y *Vector)

//go:noescape
func addAndSubtractIFMA(sum, difference, x, y *Vector)

//go:noescape
func squarePairIFMA(pair *[2]Vector, count int)

//go:noescape
func addPointsIFMA(sums *PackedPoint, addends *[2]PackedPoint, steps *Step, stepCount int)
