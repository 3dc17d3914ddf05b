package lattice

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"sync"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/pedersen"
)

const (
	// MaxHeaderBatchSize bounds the ciphertexts in a call of [Parameters.AreHeaderHashesValid].
	MaxHeaderBatchSize = 64
	// HeaderBatchErrorBits is the negated binary logarithm of the probability that a batch with a wrong hash passes.
	HeaderBatchErrorBits = 52
)

type headerScratch struct{ sum, term header.Wide }

var headerScratchPool = sync.Pool{New: func() any { return new(headerScratch) }}

// AreHeaderHashesValid reports whether every hashes[i] is the hash of the c1 of ciphertexts[i], for about
// the cost of one or two hashes. It compares sums with fresh random weights, because the errors of colluding
// meters would cancel in a plain sum. A batch with a wrong hash passes with probability at most 2^-52.
func (p *Parameters) AreHeaderHashesValid(ciphertexts [][]byte, hashes []pedersen.Digest) bool {
	// The weighted sum must not overflow the hash's 128-bit coefficients. Narrower weights take more passes.
	maxWeightBits := 128 - p.header.C1Format.GetWidth() - bits.Len(uint(max(len(hashes), 1)-1))
	passCount := (HeaderBatchErrorBits + maxWeightBits - 1) / maxWeightBits
	weightBits := (HeaderBatchErrorBits + passCount - 1) / passCount
	for range passCount {
		if !p.isWeightedSumValid(ciphertexts, hashes, drawWeights(len(hashes), weightBits)) {
			return false
		}
	}
	return true
}

// drawWeights returns 1, followed by uniform values in [1, 2^weightBits]. An error in the first entry
// alone needs no random weight, and any other error has one.
func drawWeights(count, weightBits int) []uint64 {
	var random [8 * MaxHeaderBatchSize]byte
	_, _ = rand.Read(random[:8*count]) // never fails
	weights := []uint64{1}
	for index := 1; index < count; index++ {
		weights = append(weights, binary.LittleEndian.Uint64(random[8*index:])>>(64-weightBits)+1)
	}
	return weights
}

func (p *Parameters) isWeightedSumValid(ciphertexts [][]byte, hashes []pedersen.Digest, weights []uint64) bool {
	scratch, _ := headerScratchPool.Get().(*headerScratch)
	defer headerScratchPool.Put(scratch)
	scratch.sum = header.Wide{}
	for index, ciphertext := range ciphertexts {
		if len(ciphertext) != p.GetCiphertextSize() {
			return false
		}
		p.header.C1Format.Unpack(&scratch.term, ciphertext[packing.VersionSize:])
		scratch.sum.AddMultiple(&scratch.term, weights[index])
	}
	expected, err := pedersen.SumWeighted(hashes, weights)
	return err == nil && scratch.sum.Hash() == expected
}
