//go:build !purego

package vectorfield

import "filippo.io/edwards25519/field"

const ifmaLaneCount, ifmaLimbCount = 8, 5

// ifmaKernel has five unsigned limbs of radix 2^51. asmgen/ifma_field.go derives their bounds.
var ifmaKernel = Kernel{
	Name: "ifma", LaneCount: ifmaLaneCount, limbCount: ifmaLimbCount,
	Multiply: multiplyIFMA, AddAndSubtract: addAndSubtractIFMA,
	SetLane: func(v *Vector, lane int, element field.Element) {
		var limbs [ifmaLimbCount]uint64
		SplitIntoLimbs(limbs[:], &element)
		for limb, value := range limbs {
			v[limb*ifmaLaneCount+lane] = value
		}
	},
	GetLane: func(v *Vector, lane int) field.Element {
		var limbs [ifmaLimbCount]uint64
		for limb := range limbs {
			limbs[limb] = v[limb*ifmaLaneCount+lane]
		}
		return FromLimbs(limbs[:])
	},
}

// multiplyIFMA accepts limbs of any size, and returns loose ones.
//
//go:noescape
func multiplyIFMA(product, x, y *Vector)

//go:noescape
func addAndSubtractIFMA(sum, difference, x, y *Vector)
