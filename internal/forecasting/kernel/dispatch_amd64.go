//go:build !purego

package kernel

import "golang.org/x/sys/cpu"

const laneCount = 8

var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasFMA
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F
)

// countVectorized returns how many of length elements the assembly handles.
func countVectorized(length int) int {
	if !hasAVX2 {
		return 0
	}
	return length &^ (laneCount - 1)
}

func addProduct(output, left, right []float32, rowCount, innerCount int) {
	if !hasAVX2 {
		addProductPortable(output, left, right, rowCount, innerCount)
		return
	}
	wideCount := 0
	if hasAVX512 && rowCount >= 4 {
		wideCount = rowCount &^ 3
		addProductAVX512(&output[0], &left[0], &right[0], wideCount, innerCount)
	}
	if wideCount < rowCount {
		addProductAVX2(&output[wideCount*Width], &left[wideCount*innerCount], &right[0], rowCount-wideCount, innerCount)
	}
}

func addDots(output, matrix, vector []float32) {
	if countVectorized(len(vector)) == len(vector) {
		addDotsAVX2(&output[0], &matrix[0], &vector[0], len(output), len(vector))
	} else {
		addDotsPortable(output, matrix, vector)
	}
}

func addScaled(output []float32, factor float32, input []float32) {
	count := countVectorized(len(output))
	if count > 0 {
		addScaledAVX2(&output[0], &input[0], count, factor)
	}
	addScaledPortable(output[count:], factor, input[count:])
}

func clamp(values []float32, low, high float32) {
	count := countVectorized(len(values))
	if count > 0 {
		clampAVX2(&values[0], count, low, high)
	}
	clampPortable(values[count:], low, high)
}

func maskPositive(values, mask []float32) {
	count := countVectorized(len(values))
	if count > 0 {
		maskPositiveAVX2(&values[0], &mask[0], count)
	}
	maskPositivePortable(values[count:], mask[count:])
}

func compareRows(matrix []float32, pairs []uint8) {
	if hasAVX2 {
		compareRowsAVX2(&matrix[0], &pairs[0], len(pairs)/2)
	} else {
		compareRowsPortable(matrix, pairs)
	}
}

func addOuterProduct(matrix, factors, vector []float32) {
	if countVectorized(len(vector)) == len(vector) {
		addOuterProductAVX2(&matrix[0], &factors[0], &vector[0], len(factors), len(vector))
	} else {
		addOuterProductPortable(matrix, factors, vector)
	}
}

func scaleDifference(output *Row, factor float32, value, reference *Row) {
	if hasAVX2 {
		scaleDifferenceAVX2(output, factor, value, reference)
	} else {
		scaleDifferencePortable(output, factor, value, reference)
	}
}

func transpose(output, input *Square) {
	if hasAVX2 {
		transposeAVX2(output, input)
	} else {
		transposePortable(output, input)
	}
}

func fillGaps(output, values, valid, defaults *Row) {
	if hasAVX2 {
		fillGapsAVX2(output, values, valid, defaults)
	} else {
		fillGapsPortable(output, values, valid, defaults)
	}
}

func selectValid(values, valid, source *Row, limit float32) int {
	if hasAVX2 {
		return selectValidAVX2(values, valid, source, limit)
	}
	return selectValidPortable(values, valid, source, limit)
}

// All counts below are positive; count and columnCount are multiples of laneCount.

//go:noescape
func addProductAVX2(output, left, right *float32, rowCount, innerCount int)

//go:noescape
func addDotsAVX2(output, matrix, vector *float32, rowCount, columnCount int)

//go:noescape
func addScaledAVX2(output, input *float32, count int, factor float32)

//go:noescape
func clampAVX2(values *float32, count int, low, high float32)

//go:noescape
func maskPositiveAVX2(values, mask *float32, count int)

//go:noescape
func compareRowsAVX2(matrix *float32, pairs *uint8, pairCount int)

//go:noescape
func addProductAVX512(output, left, right *float32, rowCount, innerCount int)

//go:noescape
func addOuterProductAVX2(matrix, factors, vector *float32, rowCount, columnCount int)

//go:noescape
func scaleDifferenceAVX2(output *Row, factor float32, value, reference *Row)

//go:noescape
func transposeAVX2(output, input *Square)

//go:noescape
func fillGapsAVX2(output, values, valid, defaults *Row)

//go:noescape
func selectValidAVX2(values, valid, source *Row, limit float32) (count int)
