package constraint

import "blindcohort/internal/crypto/lattice/validity/internal/field"

// SelectorSize is the number of random bytes for each projected value. The value's coefficient in
// projection j is bit j of its selector minus the last bit.
const SelectorSize = 8

// selectorTable has one element for each value of each byte of a selector.
type selectorTable[T any] [SelectorSize][256]T

// Project returns the unmasked projections of entries and their residuals for the first seed. Its
// memory accesses depend only on that seed.
func (w *Workspace) Project(first Challenge, entries []uint64) (projections [ProjectionCount]uint64) {
	buckets := new(selectorTable[int64])
	defer clear(buckets[:])
	stream := first.newSelectorStream()
	addValues := func(values []uint64) {
		stream.visitChunks(values, func(chunk []uint64, selectors []byte) { addToBuckets(buckets, chunk, selectors) })
	}
	addValues(w.system.GetProjected().Slice(entries))
	w.VisitResiduals(entries, addValues)
	sumSelected := func(bit int) (sum int64) {
		for selector, value := range &buckets[bit/8] {
			sum += value & -int64(selector>>(bit%8)&1)
		}
		return sum
	}
	last := sumSelected(ProjectionCount)
	for index := range projections {
		projections[index] = field.ReduceSigned(sumSelected(index) - last)
	}
	return projections
}

// addToBuckets adds each value, as a signed integer, to the bucket of each byte of its selector.
func addToBuckets(buckets *selectorTable[int64], values []uint64, selectors []byte) {
	for index, element := range values {
		selector, value := (*[SelectorSize]byte)(selectors[SelectorSize*index:]), field.DecodeSigned(element)
		buckets[0][selector[0]] += value
		buckets[1][selector[1]] += value
		buckets[2][selector[2]] += value
		buckets[3][selector[3]] += value
		buckets[4][selector[4]] += value
		buckets[5][selector[5]] += value
		buckets[6][selector[6]] += value
		buckets[7][selector[7]] += value
	}
}

// weightSource is the transpose of Project. For each projected value in turn, it gives the
// coefficient of that value in the weighted sum of the projections.
type weightSource struct {
	stream        selectorStream
	byteWeights   selectorTable[uint64]
	nibbleWeights [2 * SelectorSize][16]uint64 // the same for half bytes, which fit vector registers
}

// reset starts s at the first projected value.
func (s *weightSource) reset(first Challenge, projectionWeights []uint64) {
	var bitWeights [ProjectionCount + 1]uint64
	for bit, weight := range projectionWeights {
		bitWeights[bit], bitWeights[ProjectionCount] = weight, field.Subtract(bitWeights[ProjectionCount], weight)
	}
	s.stream = first.newSelectorStream()
	for bit, weight := range bitWeights {
		table, step := &s.byteWeights[bit/8], 1<<(bit%8)
		for index := range step {
			table[step+index] = field.Add(table[index], weight)
		}
	}
	for nibble := range s.nibbleWeights {
		for value := range 16 {
			s.nibbleWeights[nibble][value] = s.byteWeights[nibble/2][value<<(nibble%2*4)]
		}
	}
}

func (s *weightSource) fillWeights(weights []uint64) {
	s.stream.visitChunks(weights, s.sumWeights)
}

func (s *weightSource) sumWeights(weights []uint64, selectors []byte) {
	length := s.sumWeightsPrefix(weights, selectors)
	sumByteWeights(weights[length:], &s.byteWeights, selectors[SelectorSize*length:])
}

// sumByteWeights sets each weight to the sum of the table's elements for the bytes of its selector.
// The weights are public.
func sumByteWeights(weights []uint64, table *selectorTable[uint64], selectors []byte) {
	for index := range weights {
		selector := (*[SelectorSize]byte)(selectors[SelectorSize*index:])
		sum := table[0][selector[0]] + table[1][selector[1]] + table[2][selector[2]] + table[3][selector[3]] +
			table[4][selector[4]] + table[5][selector[5]] + table[6][selector[6]] + table[7][selector[7]]
		sum -= sum >> field.Bits * field.Modulus
		for sum >= field.Modulus { // with probability 2^-34
			sum -= field.Modulus
		}
		weights[index] = sum
	}
}
