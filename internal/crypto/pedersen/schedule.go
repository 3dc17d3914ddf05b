package pedersen

import "math/bits"

const (
	// bucketCount is the largest magnitude of a signed digit.
	bucketCount = 1 << (windowBits - 1)
	// maxTermCount allows for every digit and for a placeholder in every bucket.
	maxTermCount = Length*windowCount + bucketCount
	// paddingTermCount identity terms follow a schedule, so that a vectorized evaluation can round
	// the term count up and prefetch beyond the end.
	paddingTermCount = 16
)

// term is one signed digit and the table entry that it multiplies. The assembly reads this layout:
//
//	bit 0        the digit is negative
//	bit 1        the term is the last of its bucket
//	bits 2-15    the magnitude of the digit
//	bits 16-31   the table index
type term uint32

const (
	negativeFlag   = 1 << 0
	bucketEndFlag  = 1 << 1
	magnitudeShift = 2
	indexShift     = 16

	identityTerm term = identityIndex << indexShift
)

func (t term) magnitude() int  { return int(uint16(t) >> magnitudeShift) }
func (t term) tableIndex() int { return int(t >> indexShift) }

// schedule reduces the hash to point additions.
//
// Each coefficient is split into signed digits, so the hash is the sum of digit times table entry
// over all terms. The terms are sorted into buckets by decreasing magnitude and added, with their
// signs, to one running sum. A term of magnitude m is part of that sum at the ends of the m buckets
// m, ..., 1. The hash is therefore the total of the running sum's values at all bucket ends: one
// addition per term and one per bucket, and no bucket is ever stored.
type schedule struct {
	terms     [maxTermCount + paddingTermCount]term
	termCount int

	unsorted [Length * windowCount]term
}

// build fills s for coefficients. An empty bucket gets an identity term to carry its end flag.
func (s *schedule) build(coefficients *[Length]Coefficient) {
	// cursors holds first the size of each bucket, then the index of its next term.
	var cursors [bucketCount + 1]uint32
	unsorted := splitIntoDigits(coefficients, s.unsorted[:], &cursors)

	var termCount uint32
	for magnitude := bucketCount; magnitude > 0; magnitude-- {
		size := cursors[magnitude]
		if size == 0 {
			s.terms[termCount] = identityTerm | term(magnitude)<<magnitudeShift
			termCount++
		}
		cursors[magnitude] = termCount
		termCount += size
	}
	cursors[0] = termCount // zero digits are sorted to beyond the end
	s.termCount = int(termCount)

	for _, t := range unsorted {
		cursor := &cursors[t.magnitude()]
		s.terms[*cursor] = t
		*cursor++
	}
	for _, end := range cursors[1:] {
		s.terms[end-1] |= bucketEndFlag
	}
	for index := range paddingTermCount {
		s.terms[s.termCount+index] = identityTerm
	}
}

// splitIntoDigits returns the terms of coefficients, stored in buffer, and counts them by magnitude.
// The loop has no data-dependent branch: all coefficients get as many digits as the widest needs.
func splitIntoDigits(coefficients *[Length]Coefficient, buffer []term, counts *[bucketCount + 1]uint32) []term {
	digitCount := getMaxBitLength(coefficients)/windowBits + 1
	for index := range coefficients {
		low, high := coefficients[index].Low, coefficients[index].High
		terms := buffer[index*digitCount:][:digitCount]
		var carry uint32
		for window := range terms {
			digit := uint32(low)&(1<<windowBits-1) + carry
			low, high = low>>windowBits|high<<(64-windowBits), high>>windowBits
			// A digit above bucketCount becomes digit - 2^windowBits and carries one.
			carry = (bucketCount - digit) >> 31
			magnitude := min(digit, 1<<windowBits-digit)
			counts[magnitude]++
			terms[window] = term(uint32(index*windowCount+window)<<indexShift | magnitude<<magnitudeShift | carry*negativeFlag)
		}
	}
	return buffer[:Length*digitCount]
}

func getMaxBitLength(coefficients *[Length]Coefficient) int {
	var low, high uint64
	for index := range coefficients {
		low |= coefficients[index].Low
		high |= coefficients[index].High
	}
	if high != 0 {
		return 64 + bits.Len64(high)
	}
	return bits.Len64(low)
}
