package polynomial

import (
	"slices"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// portableRing runs in constant time, for a modulus below 2^58. It uses Lattigo's tables, which are in
// Montgomery form, but not its NTT, whose conditional subtractions compile to branches on ARMv7.
type portableRing struct{ subRing *ring.SubRing }

func newPortableRing(degree int, modulus uint64) portableRing {
	lattigoRing, err := ring.NewRing(degree, []uint64{modulus})
	if err != nil {
		panic(err) // unreachable for a modulus from FindPrime
	}
	return portableRing{subRing: lattigoRing.SubRings[0]}
}

// MultiplyMontgomery returns left * right / 2^64 modulo modulus in constant time. right is in
// [0, modulus), and constant is ring.GenMRedConstant(modulus).
func MultiplyMontgomery(left, right, modulus, constant uint64) uint64 {
	return Reduce(int64(ring.MRedLazy(left, right, modulus, constant)-modulus), modulus)
}

func (r portableRing) NewFactor(coefficients []uint64) Factor {
	factor := slices.Clone(coefficients)
	r.Transform(factor)
	r.subRing.MForm(factor, factor)
	return factor
}

// Transform applies Cooley-Tukey butterflies. Each layer adds at most 2*modulus to the bound of a value.
func (r portableRing) Transform(coefficients []uint64) {
	degree, modulus, constant := r.subRing.N, r.subRing.Modulus, r.subRing.MRedConstant
	for blockCount, half := 1, degree/2; half > 0; blockCount, half = 2*blockCount, half/2 {
		for block, root := range r.subRing.RootsForward[blockCount : 2*blockCount] {
			left, right := coefficients[2*block*half:][:half], coefficients[(2*block+1)*half:][:half]
			for index, x := range left {
				product := ring.MRedLazy(right[index], root, modulus, constant)
				left[index], right[index] = x+product, x-product+2*modulus
			}
		}
	}
	reciprocal := ^uint64(0) / modulus
	for index, value := range coefficients[:degree] {
		coefficients[index] = reduceFully(value, modulus, reciprocal)
	}
}

func (r portableRing) Multiply(product, transformed []uint64, factor Factor) {
	modulus, constant := r.subRing.Modulus, r.subRing.MRedConstant
	for index, multiplier := range factor {
		product[index] = ring.MRedLazy(transformed[index], multiplier, modulus, constant)
	}
	r.FinishSum(product)
}

// AddTransposedProduct reads factor backward, because the points of the NTT in reverse order are their inverses.
func (r portableRing) AddTransposedProduct(sum, values, _ []uint64, length int, factor Factor) {
	modulus, constant := r.subRing.Modulus, r.subRing.MRedConstant
	clear(values[length:len(factor)])
	r.Transform(values)
	for index, value := range values[:len(factor)] {
		sum[index] = Add(sum[index], MultiplyMontgomery(value, factor[len(factor)-1-index], modulus, constant), modulus)
	}
}

// FinishSum applies Gentleman-Sande butterflies, whose values stay below 2*modulus.
func (r portableRing) FinishSum(sum []uint64) {
	degree, modulus, constant := r.subRing.N, r.subRing.Modulus, r.subRing.MRedConstant
	for blockCount, half := degree/2, 1; blockCount > 0; blockCount, half = blockCount/2, 2*half {
		for block, root := range r.subRing.RootsBackward[blockCount : 2*blockCount] {
			left, right := sum[2*block*half:][:half], sum[(2*block+1)*half:][:half]
			for index, x := range left {
				y := right[index]
				left[index], right[index] = Add(x, y, 2*modulus), ring.MRedLazy(x-y+2*modulus, root, modulus, constant)
			}
		}
	}
	for index, value := range sum[:degree] {
		sum[index] = MultiplyMontgomery(value, r.subRing.NInv, modulus, constant)
	}
}
