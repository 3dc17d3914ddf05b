// Package rotation is the public orthogonal transform that meters apply to an update before they
// round it, and that servers undo on the totals. It spreads the update's norm evenly over the
// coordinates, so that a small bound on each coordinate, and hence a small modulus, loses nothing.
//
// With n values, and B the largest power of two that is at most n, each of two passes does this:
//
//  1. For i from 0 to n-1, draw r = SplitMix64(round<<32 | pass<<24 | i). Swap the values at i and
//     ((r>>32) * (i+1)) >> 32. Then negate the value at i if r is odd.
//  2. Apply the orthonormal Walsh-Hadamard transform to the first B values.
//  3. Apply it to the last B values, unless B = n.
//
// The transform depends on the round, so rounding errors do not repeat. It uses only correctly
// rounded operations, so every architecture computes the same result.
package rotation

import (
	"math"
	"math/bits"
)

const passCount = 2

// Scale returns the factor between an update of norm 1 and its integer form. It is slightly below
// clipNorm: rounding adds dimension/12 to the squared norm, with a deviation of 0.58 clipNorm.
func Scale(dimension, clipNorm int) float64 {
	square := int64(clipNorm) * int64(clipNorm)
	return math.Sqrt(float64(max(square-int64(dimension)/12-int64(clipNorm), square/4, 1)))
}

// Rotate transforms values in place.
func Rotate(values []float32, round uint32) {
	for pass := range passCount {
		for index := range values {
			other, sign := drawSwap(round, pass, index)
			values[index], values[other] = values[other], values[index]
			values[index] = math.Float32frombits(math.Float32bits(values[index]) ^ sign)
		}
		first, last := selectBlocks(values)
		transformHadamard(first)
		transformHadamard(last)
	}
}

// Unrotate is the inverse of [Rotate].
func Unrotate(values []float32, round uint32) {
	for pass := passCount - 1; pass >= 0; pass-- {
		first, last := selectBlocks(values)
		transformHadamard(last)
		transformHadamard(first)
		for index := len(values) - 1; index >= 0; index-- {
			other, sign := drawSwap(round, pass, index)
			values[index] = math.Float32frombits(math.Float32bits(values[index]) ^ sign)
			values[index], values[other] = values[other], values[index]
		}
	}
}

// drawSwap returns an index that is at most index, and a mask for the sign bit of a float32.
func drawSwap(round uint32, pass, index int) (other int, sign uint32) {
	r := (uint64(round)<<32 | uint64(pass)<<24 | uint64(index)) + 0x9e3779b97f4a7c15
	r = (r ^ r>>30) * 0xbf58476d1ce4e5b9
	r = (r ^ r>>27) * 0x94d049bb133111eb
	r ^= r >> 31
	return int((r >> 32) * uint64(index+1) >> 32), uint32(r) << 31
}

func selectBlocks(values []float32) (first, last []float32) {
	if len(values)&(len(values)-1) == 0 {
		return values, nil
	}
	length := 1 << (bits.Len(uint(len(values))) - 1)
	return values[:length], values[len(values)-length:]
}

// transformHadamard transforms a block whose length is zero or a power of two, two levels at a time.
func transformHadamard(block []float32) {
	distance := 1
	for ; 4*distance <= len(block); distance *= 4 {
		for rest := block; len(rest) > 0; rest = rest[4*distance:] {
			a, b, c, d := rest[:distance], rest[distance:][:distance], rest[2*distance:][:distance], rest[3*distance:][:distance]
			for index := range a {
				sumAB, differenceAB := a[index]+b[index], a[index]-b[index]
				sumCD, differenceCD := c[index]+d[index], c[index]-d[index]
				a[index], b[index] = sumAB+sumCD, differenceAB+differenceCD
				c[index], d[index] = sumAB-sumCD, differenceAB-differenceCD
			}
		}
	}
	if distance < len(block) {
		a, b := block[:distance], block[distance:][:distance]
		for index := range a {
			a[index], b[index] = a[index]+b[index], a[index]-b[index]
		}
	}
	factor := float32(1 / math.Sqrt(float64(len(block))))
	for index := range block {
		block[index] *= factor
	}
}
