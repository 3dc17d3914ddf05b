// Package kernel is the vector arithmetic of the forecaster. Matrices are flat, row-major float32
// slices. Most have [Width] columns, one per hour of the day, which is three AVX2 registers.
//
// On amd64 with AVX2 and FMA the functions run in assembly, which gives the same results with AVX-512; elsewhere, and with the purego build
// tag, in portable Go. The two differ in rounding, so servers must not use this package for
// replicated state.
package kernel

import "fmt"

// Width is the number of columns of a row.
const Width = 24

// Row is one row of a matrix with [Width] columns.
type Row = [Width]float32

// GetRow returns the row at index of a matrix with [Width] columns.
func GetRow(matrix []float32, index int) *Row { return (*Row)(matrix[index*Width:]) }

// AddProduct computes output += left * right, where output is m x Width, left is m x k and right is
// k x Width.
func AddProduct(output, left, right []float32) {
	rowCount, innerCount := len(output)/Width, len(right)/Width
	checkLength("left", left, rowCount*innerCount)
	if len(left) > 0 {
		addProduct(output, left, right, rowCount, innerCount)
	}
}

// AddDots computes output += matrix * vector, where matrix is len(output) x len(vector).
func AddDots(output, matrix, vector []float32) {
	checkLength("matrix", matrix, len(output)*len(vector))
	if len(matrix) > 0 {
		addDots(output, matrix, vector)
	}
}

// AddScaled computes output += factor * input.
func AddScaled(output []float32, factor float32, input []float32) {
	checkLength("input", input, len(output))
	addScaled(output, factor, input)
}

// AddOuterProduct adds factors[i] * vector to row i of matrix, which is len(factors) x len(vector).
func AddOuterProduct(matrix, factors, vector []float32) {
	checkLength("matrix", matrix, len(factors)*len(vector))
	if len(matrix) > 0 {
		addOuterProduct(matrix, factors, vector)
	}
}

// ScaleDifference sets output to factor * value - factor * reference.
func ScaleDifference(output *Row, factor float32, value, reference *Row) {
	scaleDifference(output, factor, value, reference)
}

// Square is a Width x Width matrix.
type Square = [Width * Width]float32

// Transpose sets output to the transpose of input, which must be another matrix.
func Transpose(output, input *Square) { transpose(output, input) }

// SelectValid copies the values of source whose magnitude is at most limit, and sets valid to 1 for them. For any
// other, such as NaN, it sets both values and valid to 0. It returns the number of valid values.
func SelectValid(values, valid, source *Row, limit float32) int {
	return selectValid(values, valid, source, limit)
}

// FillGaps sets output to values + (1 - valid) * defaults. output may be values.
func FillGaps(output, values, valid, defaults *Row) { fillGaps(output, values, valid, defaults) }

// Clamp limits values to [low, high]. NaN becomes low.
func Clamp(values []float32, low, high float32) { clamp(values, low, high) }

// MaskPositive sets values to zero wherever mask is not positive.
func MaskPositive(values, mask []float32) {
	checkLength("mask", mask, len(values))
	maskPositive(values, mask)
}

// SortingNetwork sorts the columns of a matrix with a fixed sequence of comparisons, so its running
// time does not depend on the values.
type SortingNetwork struct {
	rowCount int
	pairs    []uint8 // row indexes, two per comparison
}

// NewSortingNetwork returns Batcher's odd-even merge sort for 2 to 256 rows.
func NewSortingNetwork(rowCount int) SortingNetwork {
	network := SortingNetwork{rowCount: rowCount}
	for size := 1; size < rowCount; size *= 2 {
		for distance := size; distance > 0; distance /= 2 {
			for start := distance % size; start+distance < rowCount; start += 2 * distance {
				for low := start; low < min(start+distance, rowCount-distance); low++ {
					if low/(2*size) == (low+distance)/(2*size) {
						network.pairs = append(network.pairs, uint8(low), uint8(low+distance))
					}
				}
			}
		}
	}
	return network
}

// SortColumns sorts each column of matrix in ascending order. The matrix must not contain NaN.
func (n SortingNetwork) SortColumns(matrix []float32) {
	checkLength("matrix", matrix, n.rowCount*Width)
	compareRows(matrix, n.pairs)
}

// checkLength guards the assembly, which has no bounds checks.
func checkLength(name string, values []float32, expected int) {
	if len(values) != expected {
		panicOnLength(name, len(values), expected)
	}
}

// panicOnLength is a separate function so that checkLength is inlined.
//
//go:noinline
func panicOnLength(name string, actual, expected int) {
	panic(fmt.Sprintf("kernel: %s has length %d, expected %d", name, actual, expected))
}
