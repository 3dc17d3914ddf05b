package header

import (
	"encoding/binary"
	"math/bits"

	"blindcohort/internal/crypto/pedersen"
)

// MaxWeightSum bounds the sum of the weights in a [WeightedSum].
const MaxWeightSum = 1 << 60

// WeightedSum is an integer combination of polynomials in a [WideFormat]. Its coefficients may exceed the 128 bits of a hash's input.
type WeightedSum struct {
	// The sum is lowSum + 2^64 * highSum, which are those of the terms' low and high words.
	lowSum, highSum [Degree]pedersen.Coefficient
	highWords       [Degree]uint64 // of the current term
}

// Reset sets s to zero.
func (s *WeightedSum) Reset() {
	clear(s.lowSum[:])
	clear(s.highSum[:])
}

// AddMultiple adds weight times the polynomial at the start of data.
func (s *WeightedSum) AddMultiple(format *WideFormat, data []byte, weight uint64) {
	lowWords := (*[8 * Degree]byte)(data)
	format.high.Unpack(s.highWords[:], data[len(lowWords):])
	for index := range Degree {
		addProduct(&s.lowSum[index], binary.LittleEndian.Uint64(lowWords[8*index:8*index+8]), weight)
		addProduct(&s.highSum[index], s.highWords[index], weight)
	}
}

func addProduct(sum *pedersen.Coefficient, left, right uint64) {
	high, low := bits.Mul64(left, right)
	low, carry := bits.Add64(sum.Low, low, 0)
	high, _ = bits.Add64(sum.High, high, carry)
	sum.Low, sum.High = low, high
}

// Hash returns the Pedersen hash of the sum, from those of its low 63 bits and of the others. Only Reset may follow it.
func (s *WeightedSum) Hash() pedersen.Digest {
	const splitBits = 63 // 2^splitBits must fit a weight
	for index := range Degree {
		low, high := &s.lowSum[index], &s.highSum[index]
		addProduct(high, low.High, 1)
		*high = pedersen.Coefficient{Low: high.Low<<1 | low.Low>>splitBits, High: high.High<<1 | high.Low>>splitBits}
		*low = pedersen.Coefficient{Low: low.Low % (1 << splitBits)}
	}
	// An invalid digest, which only a hardware fault causes, gives the identity.
	digest, _ := pedersen.SumWeighted([]pedersen.Digest{pedersen.Hash(&s.lowSum), pedersen.Hash(&s.highSum)}, []uint64{1, 1 << splitBits})
	return digest
}
