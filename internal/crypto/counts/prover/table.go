package prover

import (
	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/vectorfield"
)

// A scalar is split into signed digits of 4 bits, and those into blocks. A table has the small multiples of
// a generator for each block, so a sum of terms needs only the doublings of one block.
const (
	windowBits      = 4
	maxDigit        = 1 << (windowBits - 1)
	windowsPerBlock = 16
	scalarBits      = 253
	maxWindowCount  = 256 / windowBits
)

// table holds the multiples of a generator at [block][digit - 1], in the form of arithmetic, or as addends if that is nil.
type table struct {
	arithmetic *packedArithmetic
	packed     []vectorfield.Multiples
	portable   [][maxDigit]addend
}

// countWindows returns the number of signed digits of a scalar below 2^bitCount. The last one takes a carry.
func countWindows(bitCount int) int { return bitCount/windowBits + 1 }

func newTable(arithmetic *packedArithmetic, generator group.Point, bitCount int) *table {
	t, blockLength := &table{arithmetic: arithmetic}, windowsPerPackedBlock
	if arithmetic == nil {
		blockLength = windowsPerBlock
		t.portable = make([][maxDigit]addend, (countWindows(bitCount)+blockLength-1)/blockLength)
	} else {
		t.packed = make([]vectorfield.Multiples, (countWindows(bitCount)+blockLength-1)/blockLength)
	}
	for block := range max(len(t.portable), len(t.packed)) {
		multiple := generator
		for index := range maxDigit {
			if arithmetic == nil {
				t.portable[block][index] = newAddend(&multiple)
			} else {
				t.packed[block][index] = arithmetic.newAddend(&multiple)
			}
			multiple.Add(&multiple, &generator)
		}
		for range windowBits * blockLength {
			generator.Double(&generator)
		}
	}
	return t
}

// term is a secret scalar below 2^bitCount times a generator.
type term struct {
	table    *table
	scalar   *group.Scalar
	bitCount int
}

// writeSum writes the encoded sum of terms to output.
func writeSum(output []byte, terms ...term) { encodePoints(output, []accumulator{sumTerms(terms...)}) }

// sumTerms needs at least one term. No branch or address depends on the scalars.
func sumTerms(terms ...term) accumulator {
	digits := make([][maxWindowCount]int8, len(terms))
	defer clear(digits)
	for index, term := range terms {
		splitScalar(digits[index][:countWindows(term.bitCount)], term.scalar)
	}
	if arithmetic := terms[0].table.arithmetic; arithmetic != nil {
		return arithmetic.sumTerms(terms, digits)
	}
	var selected addend
	sum := accumulator{y: *fieldOne, z: *fieldOne}
	for offset := windowsPerBlock - 1; offset >= 0; offset-- {
		for range windowBits {
			sum.double()
		}
		for index, term := range terms {
			for window := offset; window < countWindows(term.bitCount); window += windowsPerBlock {
				selected.selectMultiple(&term.table.portable[window/windowsPerBlock], digits[index][window])
				sum.add(&selected)
			}
		}
	}
	return sum
}

// splitScalar sets digits to values from -maxDigit to maxDigit, least significant first.
func splitScalar(digits []int8, scalar *group.Scalar) {
	encoding := scalar.Bytes()
	defer clear(encoding)
	var carry int8
	for index := range digits {
		digit := int8(encoding[index/2]>>(index%2*windowBits)&(1<<windowBits-1)) + carry
		carry = (digit + maxDigit - 1) >> windowBits
		digits[index] = digit - carry<<windowBits
	}
}
