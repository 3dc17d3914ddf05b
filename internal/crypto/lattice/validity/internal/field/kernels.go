package field

import "math/bits"

// The kernels of this file take nearly all of the proof's arithmetic time. Each passes a prefix of
// its operands to the vector instructions of the CPU, if there are any, and handles the rest in a
// scalar loop, which defines the result.

// VectorLength is the number of elements in the widest vector. Multiples of it need no scalar loop.
const VectorLength = 8

// RunForwardButterflies sets (low, high) to (low + w*high, low - w*high). Inputs and outputs are
// below 4p.
func RunForwardButterflies(low, high []uint64, w Multiplier) {
	high = high[:len(low)]
	for index := runForwardPrefix(low, high, w); index < len(low); index++ {
		addend, product := reduceLazy(low[index]), w.multiplyLazy(high[index])
		low[index], high[index] = addend+product, addend-product+2*Modulus
	}
}

// RunInverseButterflies sets (low, high) to (low + high, w*(low - high)). Inputs and outputs are
// below 2p.
func RunInverseButterflies(low, high []uint64, w Multiplier) {
	high = high[:len(low)]
	for index := runInversePrefix(low, high, w); index < len(low); index++ {
		left, right := low[index], high[index]
		low[index], high[index] = reduceLazy(left+right), w.multiplyLazy(left-right+2*Modulus)
	}
}

// MultiplyAdd sets output to addend + w*factor, fully reduced. Inputs are below 4p, and may be
// output itself.
func MultiplyAdd(output, addend, factor []uint64, w Multiplier) {
	addend, factor = addend[:len(output)], factor[:len(output)]
	for index := multiplyAddPrefix(output, addend, factor, w); index < len(output); index++ {
		sum := reduceLazy(reduceLazy(addend[index]) + w.multiplyLazy(factor[index]))
		output[index] = EncodeSigned(int64(sum - Modulus))
	}
}

// ReduceVector fully reduces values that are below 4p.
func ReduceVector(values []uint64) { MultiplyAdd(values, values, values, Multiplier{}) }

// ScaleVector multiplies values that are below 4p by a public scale.
func ScaleVector(values []uint64, scale uint64) {
	MultiplyAdd(values, values, values, NewMultiplier(Subtract(scale, 1)))
}

// ComputeInnerProduct sums over the indexes of left. The operands are below 4p.
func ComputeInnerProduct(left, right []uint64) (total uint64) {
	const chunkLength = 1 << (114 - 2*52) // keeps a sum within the range of reduceWide
	for start := 0; start < len(left); start += chunkLength {
		leftChunk := left[start:min(start+chunkLength, len(left))]
		rightChunk := right[start:][:len(leftChunk)]
		var sumHigh, sumLow, carry uint64
		for index, value := range leftChunk {
			high, low := bits.Mul64(value, rightChunk[index])
			sumLow, carry = bits.Add64(sumLow, low, 0)
			sumHigh, _ = bits.Add64(sumHigh, high, carry)
		}
		total = Add(total, reduceWide(sumHigh, sumLow))
	}
	return total
}
