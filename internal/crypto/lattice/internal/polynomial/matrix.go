package polynomial

import (
	"fmt"
	"math/bits"
)

// The kernels of this file apply one multiplier to whole rows of a matrix, so they need no shuffles.
// The modulus is odd and below 2^50. Except between forward passes, every input and output is in [0, modulus),
// which makes the results of all instruction sets identical.
// The kernels run in constant time in the matrix.

const (
	// VectorLength is the number of elements in the widest vector. Rows whose length is a multiple of
	// it need no scalar code.
	VectorLength = 8
	// Radix is the number of rows that three layers of butterflies combine.
	Radix = 8
	// MaxTermCount is the number of products that [AddRows] adds before it reduces their sum.
	MaxTermCount = 8
	// MaxProductCount is the largest length that [SumProducts] accepts.
	MaxProductCount = 1 << 10

	// multiplierBits is the width of the operands of an IFMA instruction.
	multiplierBits = 52
)

// Multiplier is a public residue w in the forms that the kernels need.
type Multiplier struct {
	value         uint64
	quotient      uint64  // Shoup's floor(w * 2^64 / modulus)
	shortQuotient uint64  // floor(w * 2^52 / modulus)
	centered      float64 // the representative of least magnitude
	fraction      float64 // centered / modulus
}

// NewMultiplier prepares value, which is in [0, modulus). It does not run in constant time.
func NewMultiplier(value, modulus uint64) Multiplier {
	quotient, _ := bits.Div64(value, 0, modulus)
	centered := float64(Center(value, modulus))
	return Multiplier{value, quotient, quotient >> (64 - multiplierBits), centered, centered / float64(modulus)}
}

// multiply maps any factor to a product in [0, 2*modulus).
func (m *Multiplier) multiply(factor, modulus uint64) uint64 {
	quotient, _ := bits.Mul64(factor, m.quotient)
	return factor*m.value - quotient*modulus
}

// Multiply maps any factor to its product with m, in [0, modulus).
func (m *Multiplier) Multiply(factor, modulus uint64) uint64 {
	return Reduce(int64(m.multiply(factor, modulus)-modulus), modulus)
}

// reduceFully maps any value to [0, modulus). reciprocal is floor(2^64 / modulus).
func reduceFully(value, modulus, reciprocal uint64) uint64 {
	quotient, _ := bits.Mul64(value, reciprocal)
	return Reduce(int64(value-quotient*modulus-modulus), modulus)
}

// AddRows sets output[i] to addend[i] plus the sum of multipliers[k] * matrix[k*stride + i]. addend
// may be output itself, and so may matrix if there is one multiplier. multipliers is not empty.
func AddRows(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64) {
	addend = addend[:len(output)]
	for first := 0; first < len(multipliers) && len(output) > 0; first += MaxTermCount {
		terms := multipliers[first:min(first+MaxTermCount, len(multipliers))]
		rows := matrix[first*stride:][:(len(terms)-1)*stride+len(output)]
		if length := addRowsPrefix(output, addend, rows, stride, terms, modulus); length < len(output) {
			addRowsPortable(output[length:], addend[length:], rows[length:], stride, terms, modulus)
		}
		addend = output
	}
}

func addRowsPortable(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64) {
	reciprocal := ^uint64(0) / modulus
	for index, sum := range addend {
		for term := range multipliers {
			sum += multipliers[term].multiply(matrix[term*stride+index], modulus)
		}
		output[index] = reduceFully(sum, modulus, reciprocal)
	}
}

// Pass is one of three consecutive calls of [RunForwardPass] on the same elements.
type Pass int

// The passes, in order.
const (
	FirstPass Pass = iota
	MiddlePass
	LastPass
)

// RunForwardPass applies three layers of the butterfly (x, y) -> (x + w*y, x - w*y) to the [Radix]
// rows of matrix, and writes the result to output, which may be matrix itself. twiddles is a binary
// tree: the first layer pairs the halves of matrix with the w of node, and each half continues with a
// child, 2*node or 2*node + 1.
//
// Between the passes the elements are not reduced, and their encoding depends on the instruction set. The
// length of a row must be a positive multiple of VectorLength.
func RunForwardPass(pass Pass, output, matrix []uint64, twiddles []Multiplier, node int, modulus uint64) {
	if len(matrix) == 0 || len(matrix)%(Radix*VectorLength) != 0 {
		panic(fmt.Sprintf("polynomial: matrix has %d elements, expected a positive multiple of %d", len(matrix), Radix*VectorLength))
	}
	output, twiddles = output[:len(matrix)], twiddles[:4*node+4]
	if runForwardVectors(pass, output, matrix, twiddles, node, modulus) {
		return
	}
	// Each layer adds at most 2*modulus to the bound of a value.
	runButterfly := func(x, y uint64, w *Multiplier) (uint64, uint64) {
		product := w.multiply(y, modulus)
		return x + product, x - product + 2*modulus
	}
	first, second, third := &twiddles[node], (*[2]Multiplier)(twiddles[2*node:]), (*[4]Multiplier)(twiddles[4*node:])
	length, reciprocal := len(matrix)/Radix, ^uint64(0)/modulus
	for index := range length {
		x0, x4 := runButterfly(matrix[index], matrix[index+4*length], first)
		x2, x6 := runButterfly(matrix[index+2*length], matrix[index+6*length], first)
		x0, x2 = runButterfly(x0, x2, &second[0])
		x4, x6 = runButterfly(x4, x6, &second[1])
		x1, x5 := runButterfly(matrix[index+length], matrix[index+5*length], first)
		x3, x7 := runButterfly(matrix[index+3*length], matrix[index+7*length], first)
		x1, x3 = runButterfly(x1, x3, &second[0])
		x5, x7 = runButterfly(x5, x7, &second[1])
		storeButterfly := func(row int, x, y uint64) {
			x, y = runButterfly(x, y, &third[row/2])
			output[index+row*length] = reduceFully(x, modulus, reciprocal)
			output[index+(row+1)*length] = reduceFully(y, modulus, reciprocal)
		}
		storeButterfly(0, x0, x1)
		storeButterfly(2, x2, x3)
		storeButterfly(4, x4, x5)
		storeButterfly(6, x6, x7)
	}
}

// RunInverseLayers applies three layers of the butterfly (x, y) -> (x + y, w*(x - y)). With the
// inverses of the twiddles, it inverts [RunForwardPass] except for a factor of [Radix].
func RunInverseLayers(matrix []uint64, twiddles []Multiplier, node int, modulus uint64) {
	twiddles = twiddles[:4*node+4]
	if runInverseVectors(matrix, twiddles, node, modulus) {
		return
	}
	// The inputs of every layer are below 4*modulus.
	runButterfly := func(x, y uint64, w *Multiplier) (uint64, uint64) {
		return x + y, w.multiply(x-y+4*modulus, modulus)
	}
	first, second, third := &twiddles[node], (*[2]Multiplier)(twiddles[2*node:]), (*[4]Multiplier)(twiddles[4*node:])
	length, reciprocal := len(matrix)/Radix, ^uint64(0)/modulus
	for index := range length {
		x0, x1 := runButterfly(matrix[index], matrix[index+length], &third[0])
		x2, x3 := runButterfly(matrix[index+2*length], matrix[index+3*length], &third[1])
		x0, x2 = runButterfly(x0, x2, &second[0])
		x1, x3 = runButterfly(x1, x3, &second[0])
		x4, x5 := runButterfly(matrix[index+4*length], matrix[index+5*length], &third[2])
		x6, x7 := runButterfly(matrix[index+6*length], matrix[index+7*length], &third[3])
		x4, x6 = runButterfly(x4, x6, &second[1])
		x5, x7 = runButterfly(x5, x7, &second[1])
		storeButterfly := func(row int, x, y uint64) {
			x, y = runButterfly(x, y, first)
			matrix[index+row*length] = reduceFully(x, modulus, reciprocal)
			matrix[index+(row+4)*length] = Reduce(int64(y-modulus), modulus)
		}
		storeButterfly(0, x0, x4)
		storeButterfly(1, x1, x5)
		storeButterfly(2, x2, x6)
		storeButterfly(3, x3, x7)
	}
}

// TransposeColumns copies the first VectorLength columns of rowCount rows of input to rows of output.
func TransposeColumns(output, input []uint64, outputStride, inputStride, rowCount int) {
	for row := transposePrefix(output, input, outputStride, inputStride, rowCount); row < rowCount; row++ {
		for column, value := range (*[VectorLength]uint64)(input[row*inputStride:]) {
			output[column*outputStride+row] = value
		}
	}
}

// SumProducts returns the inner product of values below 2^52 as a 128-bit integer. It sums over the
// indexes of left.
func SumProducts(left, right []uint64) (sumHigh, sumLow uint64) {
	right = right[:len(left)]
	sumHigh, sumLow, length := sumProductsPrefix(left, right)
	for index := length; index < len(left); index++ {
		high, low := bits.Mul64(left[index], right[index])
		var carry uint64
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh, _ = bits.Add64(sumHigh, high, carry)
	}
	return sumHigh, sumLow
}
