package polynomial

import "math/bits"

// The numbers of vectors on each side of [SumProductBlock].
const (
	BlockLeftCount  = 2
	BlockRightCount = 4
)

// ProductBlock holds the inner products of BlockLeftCount vectors with BlockRightCount vectors. Each is
// high * 2^highShift + low, where low is signed.
type ProductBlock struct {
	high, low [BlockLeftCount][BlockRightCount]uint64
	highShift uint
}

// GetSum returns one inner product as a 128-bit integer.
func (b *ProductBlock) GetSum(leftIndex, rightIndex int) (sumHigh, sumLow uint64) {
	high, low := b.high[leftIndex][rightIndex], b.low[leftIndex][rightIndex]
	sumLow, carry := bits.Add64(high<<(b.highShift&63), low, 0)
	return high>>(-b.highShift&63) + carry - low>>63, sumLow
}

// SumProductBlock is [SumProducts] for each of the consecutive vectors in left with each of those in right.
// Every vector has length elements, which are below 2^51.
func SumProductBlock(sums *ProductBlock, left, right []uint64, length int) {
	left, right = left[:BlockLeftCount*length], right[:BlockRightCount*length]
	if sums.highShift = multiplierBits; sumProductBlockVectors(sums, left, right, length) {
		return
	}
	for leftIndex := range BlockLeftCount {
		for rightIndex := range BlockRightCount {
			high, low := SumProducts(left[leftIndex*length:][:length], right[rightIndex*length:])
			sums.high[leftIndex][rightIndex] = high<<(64-multiplierBits) | low>>multiplierBits
			sums.low[leftIndex][rightIndex] = low & (1<<multiplierBits - 1)
		}
	}
}
