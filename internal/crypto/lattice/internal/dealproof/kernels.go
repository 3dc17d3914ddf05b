package dealproof

import (
	"encoding/binary"
	"math/bits"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/shamir"
)

// The loops in this file touch only memory that one Challenge owns. The race detector would slow them
// more than tenfold, so they are exempt from it.

const (
	// An entry has a selector of selectorSize bytes. Its coefficient in projection j is bit j of the
	// selector minus the last bit.
	selectorSize = (header.ProjectionCount + 1) / 8
	// passSize bytes of every selector are handled in one pass, whose tables fit the L1 cache.
	passSize = 5
)

// bucketTables holds, for each byte of a pass and each value of that byte, the sums of the entries whose
// selectors have that value. An entry then costs one addition per byte, not one per bit. The sums do not
// overflow, because a set has fewer than 2^14 entries and the primes are below 2^50.
type bucketTables [passSize][256][header.PrimeCount]uint64

// projectEntries sets output to the projections of entries. The stream holds the first passSize bytes of
// every selector, then the next passSize bytes of every selector, and so on.
func (b *bucketTables) projectEntries(output, entries header.Residues, selectors *keystream.Stream, primes [header.PrimeCount]uint64) {
	const chunkLength = keystream.MaxReadSize / passSize &^ 127 // whole groups of AES blocks
	var sums [8 * selectorSize][header.PrimeCount]uint64
	for firstByte := 0; firstByte < selectorSize; firstByte += passSize {
		clear(b[:])
		for start := 0; start < len(entries[0]); start += chunkLength {
			chunk := entries.Slice(start, min(start+chunkLength, len(entries[0])))
			b.addEntries(chunk[0], chunk[1], selectors.Next(passSize*len(chunk[0])))
		}
		b.sumByBit(sums[8*firstByte:])
	}
	for primeIndex, prime := range primes {
		field := shamir.Field(prime)
		reducer := field.NewMultiplier(1)
		subtrahend := reducer.Multiply(sums[header.ProjectionCount][primeIndex])
		for index := range header.ProjectionCount {
			output[primeIndex][index] = field.Subtract(reducer.Multiply(sums[index][primeIndex]), subtrahend)
		}
	}
	clear(sums[:])
}

//go:norace
func (b *bucketTables) addEntries(first, second []uint64, selectors []byte) {
	second = second[:len(first)]
	for index, x := range first {
		y, selector := second[index], (*[passSize]byte)(selectors[passSize*index:])
		b0, b1, b2, b3, b4 := &b[0][selector[0]], &b[1][selector[1]], &b[2][selector[2]], &b[3][selector[3]], &b[4][selector[4]]
		b0[0] += x
		b0[1] += y
		b1[0] += x
		b1[1] += y
		b2[0] += x
		b2[1] += y
		b3[0] += x
		b3[1] += y
		b4[0] += x
		b4[1] += y
	}
}

// sumByBit sets sums[8*i + j] to the sum of the buckets of table i whose index has bit j set. It
// overwrites the tables.
//
//go:norace
func (b *bucketTables) sumByBit(sums [][header.PrimeCount]uint64) {
	for tableIndex := range b {
		table := &b[tableIndex]
		for bit := 7; bit >= 0; bit-- {
			var x, y uint64
			for index, bucket := range table[1<<bit : 2<<bit] {
				x, y = x+bucket[0], y+bucket[1]
				table[index][0] += bucket[0]
				table[index][1] += bucket[1]
			}
			sums[8*tableIndex+bit] = [header.PrimeCount]uint64{x, y}
		}
	}
}

// wideSum is a 128-bit integer. Fewer than 2^14 products of a weight and a residue fit.
type wideSum struct{ high, low uint64 }

// combineEntries sets the one element of output to the sum of all elements of vectors, each times the
// next little-endian 64-bit word of weights. Such a word is within 2^-14 of uniform modulo a prime.
func combineEntries(output header.Residues, weights *keystream.Stream, primes [header.PrimeCount]uint64, vectors ...header.Residues) {
	const chunkLength = keystream.MaxReadSize / 8
	var sums [header.PrimeCount]wideSum
	for _, vector := range vectors {
		for start := 0; start < len(vector[0]); start += chunkLength {
			chunk := vector.Slice(start, min(start+chunkLength, len(vector[0])))
			words := weights.Next(8 * len(chunk[0]))
			sums[0], sums[1] = sums[0].addProducts(words, chunk[0]), sums[1].addProducts(words, chunk[1])
		}
	}
	for primeIndex, prime := range primes {
		output[primeIndex][0] = shamir.Field(prime).ReduceWide(sums[primeIndex].high, sums[primeIndex].low)
	}
}

//go:norace
func (s wideSum) addProducts(words []byte, values []uint64) wideSum {
	for ; len(values) >= 4 && len(words) >= 32; values, words = values[4:], words[32:] {
		s = s.addProduct(binary.LittleEndian.Uint64(words), values[0])
		s = s.addProduct(binary.LittleEndian.Uint64(words[8:]), values[1])
		s = s.addProduct(binary.LittleEndian.Uint64(words[16:]), values[2])
		s = s.addProduct(binary.LittleEndian.Uint64(words[24:]), values[3])
	}
	for index, value := range values {
		s = s.addProduct(binary.LittleEndian.Uint64(words[8*index:]), value)
	}
	return s
}

func (s wideSum) addProduct(left, right uint64) wideSum {
	high, low := bits.Mul64(left, right)
	low, carry := bits.Add64(s.low, low, 0)
	high, _ = bits.Add64(s.high, high, carry)
	return wideSum{high, low}
}
