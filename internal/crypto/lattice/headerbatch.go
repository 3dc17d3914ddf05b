package lattice

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/pedersen"
)

const (
	// MaxHeaderBatchSize bounds the ciphertexts in a call of [Parameters.AreHeaderHashesValid].
	MaxHeaderBatchSize = 128
	// HeaderBatchErrorBits is the negated binary logarithm of the probability that a batch with a wrong hash passes.
	HeaderBatchErrorBits = 53
)

var weightedSumPool = sync.Pool{New: func() any { return new(header.WeightedSum) }}

// AreHeaderHashesValid reports whether every hashes[i] is the hash of the c1 of ciphertexts[i], for about
// the cost of two hashes. It compares sums with fresh random weights, because the errors of colluding
// meters would cancel in a plain sum. A batch with a wrong hash passes with probability at most 2^-53.
func (p *Parameters) AreHeaderHashesValid(ciphertexts [][]byte, hashes []pedersen.Digest) bool {
	const _ = uint(header.MaxWeightSum - MaxHeaderBatchSize<<HeaderBatchErrorBits)
	sum, _ := weightedSumPool.Get().(*header.WeightedSum)
	defer weightedSumPool.Put(sum)
	sum.Reset()
	weights := drawWeights(len(hashes))
	for index, ciphertext := range ciphertexts {
		if len(ciphertext) != p.GetCiphertextSize() {
			return false
		}
		sum.AddMultiple(&p.header.C1Format, ciphertext[packing.VersionSize:], weights[index])
	}
	expected, err := pedersen.SumWeighted(hashes, weights)
	return err == nil && sum.Hash() == expected
}

// drawWeights returns 1, followed by uniform values in [1, 2^HeaderBatchErrorBits]. An error in the first entry
// alone needs no random weight, and any other error has one.
func drawWeights(count int) []uint64 {
	var random [8 * MaxHeaderBatchSize]byte
	_, _ = rand.Read(random[:8*count]) // never fails
	weights := slices.Repeat([]uint64{1}, count)
	for index := 1; index < count; index++ {
		weights[index] += binary.LittleEndian.Uint64(random[8*index:]) >> (64 - HeaderBatchErrorBits)
	}
	return weights
}
