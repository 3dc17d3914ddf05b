//go:build !purego

package polynomial

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"
	"golang.org/x/sys/cpu"
)

const (
	vectorLength = 8

	// The multiplier of AVX-512 IFMA is 52 bits wide, and lazy values reach 4 times the modulus.
	multiplierBits   = 52
	maxVectorModulus = 1 << (multiplierBits - 2)
	maxVectorDegree  = 4096
)

var scratchPool = sync.Pool{New: func() any { return new([maxVectorDegree]uint64) }}

// vectorRing is the NTT in Pease's constant-geometry order, with Harvey's lazy butterflies. Every
// layer combines elements i and i + n/2 into elements 2i and 2i+1 of a second buffer, so one kernel
// serves all layers. The number of layers must be even, to end in the first buffer.
type vectorRing struct {
	portable         portableRing
	forward, inverse []Factor // the twiddle factors of each layer, in order of use
}

func accelerateRing(portable portableRing) Ring {
	subRing := portable.subRing
	layerCount := bits.TrailingZeros(uint(subRing.N))
	if !cpu.X86.HasAVX512IFMA || subRing.Modulus >= maxVectorModulus || subRing.N > maxVectorDegree || layerCount%2 != 0 {
		return portable
	}
	r := &vectorRing{portable: portable}
	for layer := range layerCount {
		r.forward = append(r.forward, r.newTwiddles(subRing.RootsForward[1<<layer:2<<layer]))
		r.inverse = append(r.inverse, r.newTwiddles(subRing.RootsBackward[1<<layer:2<<layer]))
	}
	slices.Reverse(r.inverse)
	return r
}

// newTwiddles converts roots from Montgomery form and repeats them to fill at least one vector.
func (r *vectorRing) newTwiddles(roots []uint64) Factor {
	return r.newMultipliers(slices.Repeat(roots, max(1, vectorLength/len(roots))), 1)
}

// newMultipliers returns the operands of Shoup's multiplication by w = values[i] * scale / 2^64:
// each vector of w is followed by the vector of floor(w * 2^52 / modulus).
func (r *vectorRing) newMultipliers(values []uint64, scale uint64) Factor {
	subRing, multipliers := r.portable.subRing, make(Factor, 2*len(values))
	for index, value := range values {
		multiplier := ring.MRed(value, scale, subRing.Modulus, subRing.MRedConstant)
		quotient, _ := bits.Div64(multiplier>>(64-multiplierBits), multiplier<<multiplierBits, subRing.Modulus)
		position := index + index/vectorLength*vectorLength
		multipliers[position], multipliers[position+vectorLength] = multiplier, quotient
	}
	return multipliers
}

// NewFactor includes the inverse transform's division by the degree in the factor.
func (r *vectorRing) NewFactor(coefficients []uint64) Factor {
	transformed := slices.Clone(coefficients)
	r.portable.Transform(transformed)
	return r.newMultipliers(transformed, r.portable.subRing.NInv)
}

func (r *vectorRing) Transform(coefficients []uint64) {
	r.runLayers(coefficients, r.forward, forwardLayerIFMA)
}

func (r *vectorRing) Multiply(product, transformed []uint64, factor Factor) {
	degree, modulus := r.portable.subRing.N, r.portable.subRing.Modulus
	product = product[:degree]
	multiplyIFMA(product, transformed[:degree], factor[:2*degree], modulus)
	r.runLayers(product, r.inverse, inverseLayerIFMA)
	reduceAVX512(product, modulus)
}

func (r *vectorRing) runLayers(values []uint64, layers []Factor, runLayer func(output, input, twiddles []uint64, modulus uint64)) {
	degree, modulus := r.portable.subRing.N, r.portable.subRing.Modulus
	buffer, _ := scratchPool.Get().(*[maxVectorDegree]uint64)
	input, output := values[:degree], buffer[:degree]
	for _, twiddles := range layers {
		runLayer(output, input, twiddles, modulus)
		input, output = output, input
	}
	clear(buffer[:degree])
	scratchPool.Put(buffer)
}

// addVectorPrefix adds as many whole vectors as the processor can and returns the element count.
func addVectorPrefix(sum, addend []uint64, modulus uint64) int {
	length := len(sum) / vectorLength * vectorLength
	if !cpu.X86.HasAVX512F || length == 0 {
		return 0
	}
	addAVX512(sum[:length], addend, modulus)
	return length
}

// forwardLayerIFMA maps values in [0, 4*modulus) to the same range.
//
//go:noescape
func forwardLayerIFMA(output, input, twiddles []uint64, modulus uint64)

// inverseLayerIFMA maps values in [0, 2*modulus) to the same range.
//
//go:noescape
func inverseLayerIFMA(output, input, twiddles []uint64, modulus uint64)

// multiplyIFMA maps values in [0, 4*modulus) to products in [0, 2*modulus).
//
//go:noescape
func multiplyIFMA(output, input, multipliers []uint64, modulus uint64)

// reduceAVX512 maps values in [0, 2*modulus) to [0, modulus).
//
//go:noescape
func reduceAVX512(values []uint64, modulus uint64)

//go:noescape
func addAVX512(sum, addend []uint64, modulus uint64)
