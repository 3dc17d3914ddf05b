package gaussian

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

const (
	floatPrecision = 192

	// A table covers magnitudes up to tailCut sigma. The mass beyond that is below 2^-84.
	tailCut = 10.6

	maxEntryCount = 256
	groupLength   = 16 // entries that one byte shuffle instruction can address
	thresholdSize = 10 // bytes

	// Samples are drawn in blocks. The random input of a block is a matrix of bytes with one column
	// per sample. Row 0 selects the entry, the top bit of row 1 is the sign, and the other rows are
	// the integer that is compared with the entry's threshold, least significant byte first.
	blockLength     = 32
	blockRandomSize = (2 + thresholdSize) * blockLength
)

// aliasTable samples the magnitude of a discrete Gaussian by Walker's alias method: draw a uniform
// index, and return it if a uniform 80-bit integer is below its threshold, or else its alias.
type aliasTable struct {
	entries []aliasEntry // the length is a power of two, at least groupLength

	// groups is entries transposed for vector code: [group][byte of the entry][entry in the group].
	groups [maxEntryCount / groupLength][thresholdSize + 1][groupLength]byte
}

// aliasEntry is the little-endian integer threshold + alias<<80.
type aliasEntry struct{ low, high uint64 }

func newFloat(value float64) *big.Float {
	return new(big.Float).SetPrec(floatPrecision).SetFloat64(value)
}

// computeWeights returns the distribution of the magnitude as integers whose mean is capacity.
func computeWeights(variance *big.Float, capacity *big.Int) []*big.Int {
	entryCount := groupLength
	approximateVariance, _ := variance.Float64()
	for float64(entryCount*entryCount) < tailCut*tailCut*approximateVariance {
		entryCount *= 2
	}

	// ratio = exp(-1 / (2 variance)) by its Taylor series. The exponent is at least -1/2.
	exponent := newFloat(-0.5)
	exponent.Quo(exponent, variance)
	ratio, term := newFloat(1), newFloat(1)
	for order := 1.0; order <= 40; order++ {
		ratio.Add(ratio, term.Quo(term.Mul(term, exponent), big.NewFloat(order)))
	}
	ratioStep := newFloat(0).Mul(ratio, ratio)

	densities := []*big.Float{newFloat(1)}
	density, total := newFloat(2), newFloat(1) // a nonzero magnitude has two signs
	for len(densities) < entryCount {
		density = newFloat(0).Mul(density, ratio)
		ratio.Mul(ratio, ratioStep)
		total.Add(total, density)
		densities = append(densities, density)
	}

	weights := make([]*big.Int, entryCount)
	weights[0] = new(big.Int).Mul(capacity, big.NewInt(int64(entryCount)))
	scale := newFloat(0).Quo(newFloat(0).SetInt(weights[0]), total)
	for magnitude := 1; magnitude < entryCount; magnitude++ {
		weights[magnitude], _ = newFloat(0).Mul(densities[magnitude], scale).Int(nil)
		weights[0].Sub(weights[0], weights[magnitude])
	}
	return weights
}

// newAliasTable builds the table by Vose's algorithm, in exact integer arithmetic.
func newAliasTable(variance *big.Float) *aliasTable {
	capacity := new(big.Int).Lsh(big.NewInt(1), 8*thresholdSize)
	weights := computeWeights(variance, capacity)
	table := &aliasTable{entries: make([]aliasEntry, len(weights))}

	var underfull, overfull []int
	classifyEntry := func(index int) {
		switch weights[index].Cmp(capacity) {
		case -1:
			underfull = append(underfull, index)
		case 0:
			table.setEntry(index, new(big.Int), index)
		default:
			overfull = append(overfull, index)
		}
	}
	for index := range weights {
		classifyEntry(index)
	}
	for len(underfull) > 0 {
		index, alias := underfull[0], overfull[0]
		underfull, overfull = underfull[1:], overfull[1:]
		table.setEntry(index, weights[index], alias)
		weights[alias].Add(weights[alias], weights[index]).Sub(weights[alias], capacity)
		classifyEntry(alias)
	}
	return table
}

func (t *aliasTable) setEntry(index int, threshold *big.Int, alias int) {
	var encoded [16]byte // big endian
	threshold.FillBytes(encoded[:])
	encoded[15-thresholdSize] = byte(alias)
	t.entries[index] = aliasEntry{low: binary.BigEndian.Uint64(encoded[8:]), high: binary.BigEndian.Uint64(encoded[:8])}
	for row := range thresholdSize + 1 {
		t.groups[index/groupLength][row][index%groupLength] = encoded[15-row]
	}
}

// sampleBlocksPortable fills whole blocks of samples, using blockRandomSize bytes of random for
// each. It reads every entry for every sample.
func (t *aliasTable) sampleBlocksPortable(samples []int32, random []byte) {
	for position := range samples {
		column := random[position/blockLength*blockRandomSize+position%blockLength:]
		index := uint64(column[0]) & uint64(len(t.entries)-1)
		var uniform [16]byte
		for row := range thresholdSize {
			uniform[row] = column[(2+row)*blockLength]
		}

		var low, high uint64
		for candidate, entry := range t.entries {
			isSelected := uint64(int64(uint64(candidate)^index-1) >> 63)
			low |= entry.low & isSelected
			high |= entry.high & isSelected
		}
		_, isBelow := bits.Sub64(binary.LittleEndian.Uint64(uniform[:]), low, 0)
		_, isBelow = bits.Sub64(binary.LittleEndian.Uint64(uniform[8:]), high&0xffff, isBelow)
		alias := high >> 16
		magnitude := int32(alias ^ (alias^index)&-isBelow)
		sign := int32(int8(column[blockLength]) >> 7)
		samples[position] = magnitude ^ sign - sign
	}
}
