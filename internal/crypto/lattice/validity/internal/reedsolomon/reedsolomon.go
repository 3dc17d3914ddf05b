// Package reedsolomon is the code with which the upload proof commits to its witness.
//
// A row of the witness gives the values of a polynomial on H, the roots of X^512 - 1. Its codeword
// is the values at the columns, the roots of X^8192 + 1. Both sets are in bit-reversed order, so
// that every aligned power-of-two range of columns is the set of roots of some X^n - c.
//
// A matrix holds several polynomials, one per lane: element index*laneCount + lane is a coefficient
// or a value. All butterflies are therefore vertical, and a column is contiguous. Every function
// runs in constant time in the contents of its matrices.
package reedsolomon

import (
	"sync"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

const (
	// RowLength is the size of H and of a coset.
	RowLength = header.ProofRowLength
	// CosetCount is the expansion factor of the code. The verifier opens one column per coset.
	CosetCount = 16
	// ColumnCount is the length of a codeword.
	ColumnCount = CosetCount * RowLength
	// RowCoefficientCount is the length of P_i, G and g. It includes one random coefficient for each
	// opened column.
	RowCoefficientCount = RowLength + CosetCount
	// ProductCoefficientCount is the length of F and f: that of a product of two row polynomials.
	ProductCoefficientCount = 2*RowCoefficientCount - 1

	rootOrder = 2 * ColumnCount
	// nonResidue is the smallest quadratic non-residue. psi is its power of order rootOrder.
	nonResidue = 11
)

// splittingTree factors X^n - psi^e. The root is node 1. A node with the modulus X^m - w^2 has the
// children 2*node with X^(m/2) - w and 2*node + 1 with X^(m/2) + w. Leaf n + i is point i.
type splittingTree struct {
	constants        []uint64           // w^2, by node
	forward, inverse []field.Multiplier // w and 1/w, by node
}

var (
	getMessageTree = sync.OnceValue(func() *splittingTree { return newSplittingTree(RowLength, 0) })
	getColumnTree  = sync.OnceValue(func() *splittingTree { return newSplittingTree(ColumnCount, rootOrder/2) })
)

func newSplittingTree(length, rootExponent int) *splittingTree {
	psi, powers := field.Raise(nonResidue, (field.Modulus-1)/rootOrder), make([]uint64, rootOrder)
	powers[0] = 1
	for index := 1; index < rootOrder; index++ {
		powers[index] = field.Multiply(powers[index-1], psi)
	}
	tree := &splittingTree{make([]uint64, 2*length), make([]field.Multiplier, length), make([]field.Multiplier, length)}
	exponents := make([]int, 2*length)
	exponents[1] = rootExponent
	for node := 1; node < 2*length; node++ {
		tree.constants[node] = powers[exponents[node]]
		if half := exponents[node] / 2; node < length {
			exponents[2*node], exponents[2*node+1] = half, half+rootOrder/2
			tree.forward[node] = field.NewMultiplier(powers[half])
			tree.inverse[node] = field.NewMultiplier(powers[(rootOrder-half)%rootOrder])
		}
	}
	return tree
}

// runForwardLayers replaces polynomials modulo the modulus of node with their values, below 4p.
func (t *splittingTree) runForwardLayers(matrix []uint64, node int) {
	if node < len(t.forward) {
		low, high := matrix[:len(matrix)/2], matrix[len(matrix)/2:]
		field.RunForwardButterflies(low, high, t.forward[node])
		t.runForwardLayers(low, 2*node)
		t.runForwardLayers(high, 2*node+1)
	}
}

// runInverseLayers inverts runForwardLayers, except for a factor of the number of points.
func (t *splittingTree) runInverseLayers(matrix []uint64, node int) {
	if node < len(t.inverse) {
		low, high := matrix[:len(matrix)/2], matrix[len(matrix)/2:]
		t.runInverseLayers(low, 2*node)
		t.runInverseLayers(high, 2*node+1)
		field.RunInverseButterflies(low, high, t.inverse[node])
	}
}

// Range is Length consecutive columns. Length is a power of two that divides First.
type Range struct{ First, Length int }

// GetCoset returns the columns of one coset.
func GetCoset(coset int) Range { return Range{coset * RowLength, RowLength} }

// GetEnclosingRange returns the range of length columns that contains column.
func GetEnclosingRange(column, length int) Range { return Range{column &^ (length - 1), length} }

func (r Range) getNode() int { return (ColumnCount + r.First) / r.Length }

// Reduce sets remainder, a matrix of r.Length coefficients per lane, to the polynomials in
// coefficients modulo the polynomial whose roots are r. coefficients is at least as long.
func (r Range) Reduce(remainder, coefficients []uint64) {
	constant, power := getColumnTree().constants[r.getNode()], uint64(1)
	copy(remainder, coefficients)
	for start := len(remainder); start < len(coefficients); start += len(remainder) {
		power = field.Multiply(power, constant)
		block := coefficients[start:min(start+len(remainder), len(coefficients))]
		field.MultiplyAdd(remainder[:len(block)], remainder, block, field.NewMultiplier(power))
	}
}

// Evaluate replaces the result of Reduce with the values of its polynomials on r.
func (r Range) Evaluate(remainder []uint64) {
	getColumnTree().runForwardLayers(remainder, r.getNode())
	field.ReduceVector(remainder)
}

// Interpolate inverts Evaluate.
func (r Range) Interpolate(values []uint64) {
	getColumnTree().runInverseLayers(values, r.getNode())
	field.ScaleVector(values, field.Invert(uint64(r.Length)))
}

// GetColumnPoint returns the point at which column evaluates the polynomials.
func GetColumnPoint(column int) uint64 { return getColumnTree().constants[ColumnCount+column] }

// EvaluateColumn returns the values at column of the laneCount polynomials in coefficients. The
// result aliases scratch, which has CosetCount*laneCount elements or more.
func EvaluateColumn(scratch, coefficients []uint64, laneCount, column int) []uint64 {
	values := scratch[:CosetCount*laneCount]
	GetEnclosingRange(column, CosetCount).Reduce(values, coefficients)
	for length := CosetCount / 2; length > 0; length /= 2 {
		low, high := values[:len(values)/2], values[len(values)/2:]
		constant := getColumnTree().constants[GetEnclosingRange(column, length).getNode()]
		field.MultiplyAdd(low, low, high, field.NewMultiplier(constant))
		values = low
	}
	return values
}

// SumOverH returns the sum of the values on H of one polynomial.
func SumOverH(coefficients []uint64) (sum uint64) {
	for index := 0; index < len(coefficients); index += RowLength {
		sum = field.Add(sum, coefficients[index])
	}
	return field.Multiply(sum, RowLength)
}

// InterpolateRows sets matrix to the polynomials of degree below RowLength whose values on H are
// the consecutive rows of entries. The other lanes and coefficients of matrix are zero.
func InterpolateRows(matrix, entries []uint64, laneCount int) {
	clear(matrix)
	matrix = matrix[:RowLength*laneCount]
	for first := 0; first < RowLength; first += field.VectorLength { // one cache line of each row at a time
		block := matrix[first*laneCount:][:field.VectorLength*laneCount]
		for row := range len(entries) / RowLength {
			for offset, value := range entries[row*RowLength+first:][:field.VectorLength] {
				block[offset*laneCount+row] = value
			}
		}
	}
	getMessageTree().runInverseLayers(matrix, 1)
	field.ScaleVector(matrix, field.Invert(RowLength))
}
