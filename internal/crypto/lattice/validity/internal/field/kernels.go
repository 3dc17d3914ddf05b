package field

import (
	"slices"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
)

// Multiplier is a public element that is prepared for the vector kernels.
type Multiplier = polynomial.Multiplier

// NewMultiplier prepares a public element.
func NewMultiplier(value uint64) Multiplier { return polynomial.NewMultiplier(value, Modulus) }

// AddRows adds the sum of weights[k] * matrix[k*stride + i] to each sum[i].
func AddRows(sum, matrix []uint64, stride int, weights []Multiplier) {
	polynomial.AddRows(sum, sum, matrix, stride, weights, Modulus)
}

// MultiplyAdd sets output to addend + w*factor. Each input may be output itself.
func MultiplyAdd(output, addend, factor []uint64, w Multiplier) {
	polynomial.AddRows(output, addend, factor, 0, []Multiplier{w}, Modulus)
}

// ScaleVector multiplies values by a public scale.
func ScaleVector(values []uint64, scale uint64) {
	MultiplyAdd(values, values, values, NewMultiplier(Subtract(scale, 1)))
}

// AddConstant adds constant to each of values.
func AddConstant(values []uint64, constant uint64) {
	var constants [128]uint64
	for index := range constants {
		constants[index] = constant
	}
	for chunk := range slices.Chunk(values, len(constants)) {
		polynomial.AddVector(chunk, constants[:], Modulus)
	}
}

// ComputeInnerProduct sums over the indexes of left. The operands are below 4p.
func ComputeInnerProduct(left, right []uint64) (total uint64) {
	const _ = uint(1<<(114-2*52) - polynomial.MaxProductCount) // a sum is within the range of reduceWide
	for start := 0; start < len(left); start += polynomial.MaxProductCount {
		chunk := left[start:min(start+polynomial.MaxProductCount, len(left))]
		total = Add(total, reduceWide(polynomial.SumProducts(chunk, right[start:])))
	}
	return total
}

// ComputeInnerProducts sets products[k][i] to the inner product of vector i of left and vector k of right. Every
// vector has length elements, at most [polynomial.MaxProductCount], and right has len(products) vectors.
func ComputeInnerProducts(products [][]uint64, left, right []uint64, length int) {
	const leftStep, rightStep = polynomial.BlockLeftCount, polynomial.BlockRightCount
	var sums polynomial.ProductBlock
	defer func() { sums = polynomial.ProductBlock{} }() // left may be secret
	leftCount := len(left) / length
	for block := range slices.Chunk(products, rightStep) {
		first := 0
		for ; len(block) == rightStep && first+leftStep <= leftCount; first += leftStep {
			polynomial.SumProductBlock(&sums, left[first*length:], right, length)
			for rightIndex, output := range block {
				for leftIndex := range leftStep {
					output[first+leftIndex] = reduceWide(sums.GetSum(leftIndex, rightIndex))
				}
			}
		}
		for ; first < leftCount; first++ {
			for rightIndex, output := range block {
				output[first] = ComputeInnerProduct(left[first*length:][:length], right[rightIndex*length:])
			}
		}
		right = right[len(block)*length:]
	}
}

// FillPowers sets powers[i] to point^i, for a public point. Its inner product with coefficients evaluates a polynomial.
func FillPowers(powers []uint64, point uint64) {
	length, power := min(len(powers), polynomial.VectorLength), uint64(1)
	for index := range length {
		powers[index], power = power, Multiply(power, point)
	}
	for clear(powers[length:]); length < len(powers); length, power = 2*length, Multiply(power, power) {
		next := powers[length:min(2*length, len(powers))]
		MultiplyAdd(next, next, powers, NewMultiplier(power))
	}
}
