package reedsolomon

import (
	"sync"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

// The polynomial with the values y(h) on H has this value at the point x_k of an opened column:
//
//	(x_k^512 - 1) / 512 * the sum of y(h) / (x_k/h - 1)
//
// Let D(u) be the product of all x_k*u - 1, and D_k the quotient of D by one of those factors. Then that sum is
//
//	the sum over n < OpeningCount of D_k[n] * moment[n],  with  moment[n] = the sum of y(h) / D(1/h) / h^n
//
// All columns share the moments. The point h[8b + j] is h[8b] * h[j], and h[j]^8 is 1, so one transform of each block b of 8 points serves
// every n. A row takes 9 multiplications per entry, where its inner products with the Lagrange polynomials take OpeningCount.

const (
	vectorLength = polynomial.VectorLength
	blockCount   = RowLength / polynomial.Radix
	// paddedCount is OpeningCount, rounded up to whole calls of [field.CombineVectors].
	paddedCount = (OpeningCount + polynomial.CombinationCount - 1) / polynomial.CombinationCount * polynomial.CombinationCount
	// lastMoment is the only one whose index is not that of a transform's result plus less than CombinationCount times its radix.
	lastMoment = polynomial.Radix * polynomial.CombinationCount
	_          = uint(OpeningCount-1-lastMoment) + uint(lastMoment+1-OpeningCount)
)

// inversePowers holds the powers of the inverses of some points of H, up to the degree of D.
type inversePowers struct {
	ofBlocks [(OpeningCount + 1) * blockCount]uint64 // h[8b]^-n at n*blockCount + b
	inBlock  [OpeningCount + 1][polynomial.Radix]uint64
}

var getInversePowers = sync.OnceValue(func() *inversePowers {
	table, points := new(inversePowers), getMessageTree().constants[RowLength:]
	for n := range uint64(OpeningCount + 1) {
		for block := range blockCount {
			table.ofBlocks[int(n)*blockCount+block] = field.Raise(points[polynomial.Radix*block], RowLength-n)
		}
		for index := range polynomial.Radix {
			table.inBlock[n][index] = field.Raise(points[index], RowLength-n)
		}
	}
	return table
})

// RowEvaluator is the working memory of [RowEvaluator.EvaluateRows]. Its size is a multiple of a vector's.
type RowEvaluator struct {
	tile rowTile
	// The rest depends only on the columns.
	denominators, inverses [RowLength]uint64
	scales                 [RowLength]field.Multiplier       // 1 / D(1/h)
	quotients              [paddedCount * paddedCount]uint64 // D_k[n] at k*paddedCount + getMomentIndex(n)
}

// rowTile holds vectors with one lane for each of vectorLength rows.
type rowTile struct {
	transformed     [RowLength * vectorLength]uint64
	moments, values [paddedCount * vectorLength]uint64
	digits          polynomial.CombinationDigits
}

// getMomentIndex orders the moments so that those with the same results of the transforms are consecutive.
func getMomentIndex(n int) int {
	if n == lastMoment {
		return n
	}
	return n%polynomial.Radix*polynomial.CombinationCount + n/polynomial.Radix
}

// EvaluateRows sets values[k][i] to the value at columns[k] of the polynomial of degree below RowLength whose values on H are
// row i of entries. There are at least [polynomial.VectorLength] rows. Afterwards e holds nothing that depends on them.
func (e *RowEvaluator) EvaluateRows(values *[OpeningCount][]uint64, entries []uint64, columns *[OpeningCount]int) {
	e.prepareColumns(columns)
	t, powers, rowCount := &e.tile, getInversePowers().ofBlocks[:], len(entries)/RowLength
	for next := 0; next < rowCount; next += vectorLength {
		first := min(next, rowCount-vectorLength) // the last tile may overlap its predecessor
		polynomial.TransformColumns(t.transformed[:], entries[first*RowLength:], RowLength, e.scales[:], getMessageTree().inverse, field.Modulus)
		computeMoments := func(n, step int) {
			field.CombineVectors(t.moments[getMomentIndex(n)*vectorLength:], t.transformed[n%polynomial.Radix*vectorLength:], polynomial.Radix*vectorLength, blockCount,
				polynomial.Weights{Elements: powers[n*blockCount:], CombinationStride: step * blockCount, VectorStride: 1}, &t.digits)
		}
		for n := range polynomial.Radix {
			computeMoments(n, polynomial.Radix)
		}
		computeMoments(lastMoment, 0)
		for k := 0; k < OpeningCount; k += polynomial.CombinationCount {
			field.CombineVectors(t.values[k*vectorLength:], t.moments[:], vectorLength, OpeningCount,
				polynomial.Weights{Elements: e.quotients[k*paddedCount:], CombinationStride: paddedCount, VectorStride: 1}, &t.digits)
		}
		for k := range values {
			*(*[vectorLength]uint64)(values[k][first:]) = [vectorLength]uint64(t.values[k*vectorLength:])
		}
	}
	*t = rowTile{}
	for k, column := range columns {
		field.ScaleVector(values[k][:rowCount], field.Multiply(getCosetConstant(column/RowLength)-1, inverseRowLength))
	}
}

// prepareColumns sets e.quotients and e.scales. No column is in H, so no D(1/h) is zero.
func (e *RowEvaluator) prepareColumns(columns *[OpeningCount]int) {
	var points [OpeningCount]field.Multiplier
	d := [OpeningCount + 1]uint64{1}
	for k, column := range columns {
		points[k] = field.NewMultiplier(GetColumnPoint(column))
		for n := k + 1; n > 0; n-- {
			d[n] = field.Subtract(field.MultiplyBy(&points[k], d[n-1]), d[n])
		}
		d[0] = field.Subtract(0, d[0])
	}
	var coefficients [OpeningCount]uint64 // n of each D_k
	for n := range OpeningCount {
		for k := range points {
			coefficients[k] = field.Subtract(field.MultiplyBy(&points[k], coefficients[k]), d[n])
			e.quotients[k*paddedCount+getMomentIndex(n)] = coefficients[k]
		}
	}

	table, terms := getInversePowers(), e.inverses[:len(d)*polynomial.Radix]
	for index := range terms {
		terms[index] = field.Multiply(d[index/polynomial.Radix], table.inBlock[index/polynomial.Radix][index%polynomial.Radix])
	}
	for block := 0; block < blockCount; block += polynomial.CombinationCount {
		field.CombineVectors(e.denominators[block*polynomial.Radix:], terms, polynomial.Radix, len(d),
			polynomial.Weights{Elements: table.ofBlocks[block:], CombinationStride: 1, VectorStride: blockCount}, &e.tile.digits)
	}
	field.InvertVector(e.inverses[:], e.denominators[:])
	for index, inverse := range &e.inverses {
		e.scales[index] = field.NewMultiplier(inverse)
	}
}
