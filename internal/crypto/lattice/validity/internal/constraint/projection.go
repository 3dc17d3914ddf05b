package constraint

import "blindcohort/internal/crypto/lattice/validity/internal/field"

// SelectorSize is the number of random bytes for each projected value. The value's coefficient in
// projection j is bit j of its selector minus the last bit.
const SelectorSize = 8

// selectorTable has one element for each value of each byte of a selector.
type selectorTable[T any] [SelectorSize][256]T

// projector has, for each value of each byte of a selector, the sum of the signed values with such a selector.
type projector selectorTable[int64]

// finishProjections also erases p.
func (p *projector) finishProjections() (projections [ProjectionCount]uint64) {
	var sums [8 * SelectorSize]int64 // of the values whose selectors have each bit
	for byteIndex := range p {
		buckets := &p[byteIndex]
		for bit := 7; bit >= 0; bit-- { // folds the upper half of the remaining buckets into the lower
			for index, value := range buckets[1<<bit : 2<<bit] {
				sums[8*byteIndex+bit] += value
				buckets[index] += value
			}
		}
	}
	for index := range projections {
		projections[index] = field.ReduceSigned(sums[index] - sums[ProjectionCount])
	}
	*p = projector{}
	clear(sums[:])
	return projections
}

// Project returns the unmasked projections of entries and their residuals for the first seed. Its
// memory accesses depend only on that seed.
func (w *Workspace) Project(first Challenge, entries []uint64) [ProjectionCount]uint64 {
	stream := first.newSelectorStream()
	addValues := func(values []uint64) { stream.visitChunks(values, w.projector.addValues) }
	addValues(w.system.GetProjected().Slice(entries))
	w.VisitResiduals(entries, addValues)
	return w.projector.finishProjections()
}

func (p *projector) addValues(values []uint64, selectors []byte) {
	for index, element := range values {
		selector, value := (*[SelectorSize]byte)(selectors[SelectorSize*index:]), field.DecodeSigned(element)
		p[0][selector[0]] += value
		p[1][selector[1]] += value
		p[2][selector[2]] += value
		p[3][selector[3]] += value
		p[4][selector[4]] += value
		p[5][selector[5]] += value
		p[6][selector[6]] += value
		p[7][selector[7]] += value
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
