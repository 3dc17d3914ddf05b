package load

import (
	"slices"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/platform/slicepool"
)

// plaintext is what a meter encrypted. Thousands of meters can wait for their receipts at once, so it is stored compactly.
type plaintext struct {
	slot        int
	quantized   compactVector // the contribution
	counts      []int32
	noised      compactSlots
	unrounded   compactSlots // noised, without the rounding errors of the body and without any dishonest change
	disk        disk         // holds the upload, even if a fault has replaced the meter's disk since
	isDishonest bool         // noised is not the contribution plus noise
}

func newPlaintext(contribution encrypt.Contribution, noised *encrypt.Noised, unrounded compactSlots, storage disk, isDishonest bool) *plaintext {
	return &plaintext{
		contribution.Slot, newCompactVector(contribution.Values), slices.Clone(noised.Counts), newCompactSlots(noised), unrounded, storage, isDishonest,
	}
}

// addTo adds p to the sum of each slot.
func (p *plaintext) addTo(sums []SlotSum) {
	for slot := range sums {
		sum := &sums[slot]
		sum.Noised = p.noised[slot].addTo(sum.Noised)
		sum.Count += int64(p.counts[slot])
		if p.isDishonest {
			continue
		}
		if sum.Noise = p.unrounded[slot].addTo(sum.Noise); slot == p.slot {
			for index, value := range p.quantized.expandValues() {
				sum.Noise[index] -= int64(value)
			}
		}
	}
}

// release makes p unusable.
func (p *plaintext) release() {
	lowBytePool.Release(&p.quantized.lowBytes)
	for _, slots := range []compactSlots{p.noised, p.unrounded} {
		for slot := range slots {
			lowBytePool.Release(&slots[slot].lowBytes)
		}
	}
}

// compactSlots holds [encrypt.Noised.Values].
type compactSlots []compactVector

func newCompactSlots(noised *encrypt.Noised) compactSlots {
	slots := make(compactSlots, len(noised.Values))
	for slot, values := range noised.Values {
		slots[slot] = newCompactVector(values)
	}
	return slots
}

// compactVector holds int32 values exactly, most of which are expected to fit an int8.
type compactVector struct {
	lowBytes    []int8
	largeValues []indexedValue // those that differ from their low byte
}

type indexedValue struct{ index, value int32 }

var lowBytePool slicepool.Pool[int8]

func newCompactVector(values []int32) compactVector {
	lowBytes, largeBits := lowBytePool.Get(len(values))[:len(values)], int32(0)
	for index, value := range values {
		lowBytes[index] = int8(value)
		largeBits |= value ^ int32(int8(value))
	}
	vector := compactVector{lowBytes: lowBytes}
	for index := 0; largeBits != 0 && index < len(values); index++ {
		if values[index] != int32(lowBytes[index]) {
			vector.largeValues = append(vector.largeValues, indexedValue{int32(index), values[index]})
		}
	}
	return vector
}

func (v compactVector) expandValues() []int32 {
	values := make([]int32, len(v.lowBytes))
	for index, value := range v.lowBytes {
		values[index] = int32(value)
	}
	for _, large := range v.largeValues {
		values[large.index] = large.value
	}
	return values
}

// addTo is [addVector] for v.
func (v compactVector) addTo(sum []int64) []int64 {
	sum = addVector(sum, v.lowBytes)
	for _, large := range v.largeValues {
		sum[large.index] += int64(large.value) - int64(v.lowBytes[large.index])
	}
	return sum
}
