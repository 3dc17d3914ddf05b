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
	"blindcohort/internal/crypto/lattice/internal/polynomial"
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

	inverseRowLength = field.Modulus - (field.Modulus-1)/RowLength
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

// runForwardLayers replaces polynomials modulo the modulus of node with their values.
func (t *splittingTree) runForwardLayers(matrix []uint64, node int) {
	partCount := polynomial.Radix
	switch {
	case node >= len(t.forward):
		return
	case 4*node < len(t.forward):
		polynomial.RunForwardLayers(matrix, matrix, t.forward, node, field.Modulus)
	default: // fewer than three layers remain
		low, high, w := matrix[:len(matrix)/2], matrix[len(matrix)/2:], t.constants[2*node]
		field.MultiplyAdd(low, low, high, t.forward[node])
		field.MultiplyAdd(high, low, high, field.NewMultiplier(field.Subtract(0, field.Add(w, w))))
		partCount = 2
	}
	for part, length := 0, len(matrix)/partCount; part < partCount; part++ {
		t.runForwardLayers(matrix[part*length:][:length], partCount*node+part)
	}
}

// runInverseLayers inverts runForwardLayers, except for a factor of the number of points, which must
// be a power of polynomial.Radix.
func (t *splittingTree) runInverseLayers(matrix []uint64, node int) {
	if node < len(t.inverse) {
		for part, length := 0, len(matrix)/polynomial.Radix; part < polynomial.Radix; part++ {
			t.runInverseLayers(matrix[part*length:][:length], polynomial.Radix*node+part)
		}
		polynomial.RunInverseLayers(matrix, t.inverse, node, field.Modulus)
	}
}

// interpolate inverts runForwardLayers for a node of RowLength points.
func (t *splittingTree) interpolate(matrix []uint64, node int) {
	t.runInverseLayers(matrix, node)
	field.ScaleVector(matrix, inverseRowLength)
}

// Range is Length consecutive columns. Length is a power of two that divides First.
type Range struct{ First, Length int }

// GetCoset returns the columns of one coset.
func GetCoset(coset int) Range { return Range{coset * RowLength, RowLength} }

// GetEnclosingRange returns the range of length columns that contains column.
func GetEnclosingRange(column, length int) Range { return Range{column &^ (length - 1), length} }

func (r Range) getNode() int { return (ColumnCount + r.First) / r.Length }

// getConstant returns c, where the columns of r are the roots of X^r.Length - c.
func (r Range) getConstant() uint64 { return getColumnTree().constants[r.getNode()] }

// Reduce sets remainder, a matrix of r.Length coefficients per lane, to the polynomials in
// coefficients modulo the polynomial whose roots are r. coefficients is at least as long, and may
// start with remainder itself.
func (r Range) Reduce(remainder, coefficients []uint64) {
	powers, constant := make([]field.Multiplier, 0, ProductCoefficientCount/CosetCount), r.getConstant()
	power, rest := constant, coefficients[len(remainder):]
	for range len(rest) / len(remainder) {
		powers, power = append(powers, field.NewMultiplier(power)), field.Multiply(power, constant)
	}
	copy(remainder, coefficients)
	field.AddRows(remainder, rest, len(remainder), powers)
	rest = rest[len(powers)*len(remainder):]
	field.MultiplyAdd(remainder[:len(rest)], remainder, rest, field.NewMultiplier(power))
}

// Evaluate replaces the result of Reduce with the values of its polynomials on r.
func (r Range) Evaluate(remainder []uint64) { getColumnTree().runForwardLayers(remainder, r.getNode()) }

// Encoder evaluates one matrix on several cosets, without a copy for each.
type Encoder struct {
	// Coefficients has RowCoefficientCount coefficients per lane. SelectCoset overwrites it.
	Coefficients []uint64

	coset    Range
	constant uint64 // of coset, or zero before the first SelectCoset
}

// SelectCoset returns the result of [Range.Reduce] for coset, as a prefix of e.Coefficients. The caller
// may set a lane of it whose higher coefficients are zero.
func (e *Encoder) SelectCoset(coset int) []uint64 {
	length := len(e.Coefficients) / RowCoefficientCount * RowLength
	low, high, previous := e.Coefficients[:length], e.Coefficients[length:], e.constant
	e.coset = GetCoset(coset)
	e.constant = e.coset.getConstant()
	field.MultiplyAdd(low[:len(high)], low, high, field.NewMultiplier(field.Subtract(e.constant, previous)))
	return low
}

// VisitValues calls visit with the values on consecutive parts of the selected coset, each while it
// is in the cache. They alias scratch, which has the size of the coset's matrix or more.
func (e *Encoder) VisitValues(scratch []uint64, visit func(columns Range, values []uint64)) {
	const partLength = RowLength / polynomial.Radix
	laneCount := len(e.Coefficients) / RowCoefficientCount
	polynomial.RunForwardLayers(scratch, e.Coefficients[:RowLength*laneCount], getColumnTree().forward, e.coset.getNode(), field.Modulus)
	for offset := 0; offset < RowLength; offset += partLength {
		columns, values := Range{e.coset.First + offset, partLength}, scratch[offset*laneCount:][:partLength*laneCount]
		columns.Evaluate(values)
		visit(columns, values)
	}
}

// GetColumnPoint returns the point at which column evaluates the polynomials.
func GetColumnPoint(column int) uint64 { return getColumnTree().constants[ColumnCount+column] }
