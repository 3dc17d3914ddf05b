package reedsolomon

import (
	"math/bits"
	"sync"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

// The functions of this file start from values on H.

// TransposeRows copies each of the consecutive rows of entries to a lane of matrix, and clears the
// other elements of matrix.
func TransposeRows(matrix, entries []uint64, laneCount int) {
	rowCount := len(entries) / RowLength
	for first := 0; first < RowLength; first += 8 { // one cache line of each row at a time
		block := matrix[first*laneCount:][:8*laneCount]
		for row := range rowCount {
			line := (*[8]uint64)(entries[row*RowLength+first:])
			block[row], block[row+laneCount], block[row+2*laneCount], block[row+3*laneCount] = line[0], line[1], line[2], line[3]
			block[row+4*laneCount], block[row+5*laneCount], block[row+6*laneCount], block[row+7*laneCount] = line[4], line[5], line[6], line[7]
		}
		for ; len(block) > 0; block = block[laneCount:] {
			clear(block[rowCount:laneCount])
		}
	}
	clear(matrix[RowLength*laneCount:])
}

// InterpolateOnH replaces a matrix of values on H with the polynomials of degree below RowLength
// that have them.
func InterpolateOnH(matrix []uint64) { getMessageTree().interpolate(matrix, 1) }

// SumOverH returns the sum of the values on H of one polynomial.
func SumOverH(coefficients []uint64) (sum uint64) {
	for index := 0; index < len(coefficients); index += RowLength {
		sum = field.Add(sum, coefficients[index])
	}
	return field.Multiply(sum, RowLength)
}

// InterpolateProduct sets product to the polynomial that has the given values on H and on coset 0,
// and whose coefficients from 2*RowLength on are already in product.
func InterpolateProduct(product *[ProductCoefficientCount]uint64, onH, onCoset *[RowLength]uint64) {
	// With product = low + X^512*middle + X^1024*top, the remainders modulo X^512 - 1 and X^512 - c are
	// low + middle + top and low + c*middle + c^2*top.
	low, middle, top := product[:RowLength], product[RowLength:2*RowLength], product[2*RowLength:]
	copy(low, onH[:])
	copy(middle, onCoset[:])
	InterpolateOnH(low)
	getColumnTree().interpolate(middle, GetCoset(0).getNode())

	c, minusOne := GetCoset(0).getConstant(), field.NewMultiplier(field.Modulus-1)
	field.MultiplyAdd(low[:len(top)], low, top, minusOne)
	field.MultiplyAdd(middle[:len(top)], middle, top, field.NewMultiplier(field.Subtract(0, field.Multiply(c, c))))
	field.MultiplyAdd(middle, middle, low, minusOne)
	field.ScaleVector(middle, field.Invert(c-1))
	field.MultiplyAdd(low, low, middle, minusOne)
}

// getLagrangeTable returns (y^512 - 1) / (512 * (y - 1)) for y = psi^(2*index + 1). The Lagrange
// polynomial of h in H has that value at x = y*h.
var getLagrangeTable = sync.OnceValue(func() *[ColumnCount]uint64 {
	// The quotient is the sum of the powers of y below 512, so one transform evaluates it everywhere.
	values := make([]uint64, ColumnCount)
	for index := range RowLength {
		values[index] = inverseRowLength
	}
	Range{Length: ColumnCount}.Evaluate(values)
	table := new([ColumnCount]uint64)
	for column, value := range values {
		table[reverseIndex(column, ColumnCount)] = value
	}
	return table
})

// reverseIndex reverses the bits of an index below length, which is a power of two.
func reverseIndex(index, length int) int {
	return int(bits.Reverse16(uint16(index)) >> bits.LeadingZeros16(uint16(length-1)))
}

// EvaluateRowSums returns, for each of columns, the value there of the sum of weights[i] * L_i, where
// L_i is the polynomial of degree below RowLength whose values on H are row i of entries. It combines
// the rows first, and so interpolates none of them. The weights are public.
func EvaluateRowSums(entries []uint64, columns *[CosetCount]int, weights *[CosetCount][]uint64, scratch *[ColumnCount]uint64) (values [CosetCount]uint64) {
	clear(scratch[:])
	// A block of rows stays in the cache while it is added to the sums of all columns.
	var multipliers [polynomial.MaxTermCount]field.Multiplier
	for first, rowCount := 0, len(entries)/RowLength; first < rowCount; first += len(multipliers) {
		block := multipliers[:min(len(multipliers), rowCount-first)]
		for index := range columns {
			for offset := range block {
				block[offset] = field.NewMultiplier(weights[index][first+offset])
			}
			field.AddRows(scratch[index*RowLength:][:RowLength], entries[first*RowLength:], RowLength, block)
		}
	}
	var lagrange [RowLength]uint64
	var exponents [RowLength]uint16 // point i of H is psi^(2*exponents[i])
	for point := range exponents {
		exponents[point] = uint16(CosetCount * reverseIndex(point, RowLength))
	}
	table := getLagrangeTable()
	for index, column := range columns {
		columnExponent := uint16(reverseIndex(column, ColumnCount))
		for point, exponent := range &exponents {
			lagrange[point] = table[(columnExponent-exponent)%ColumnCount]
		}
		values[index] = field.ComputeInnerProduct(lagrange[:], scratch[index*RowLength:])
	}
	return values
}
