//go:build !amd64 || purego

package kernel

func addProduct(output, left, right []float32, rowCount, innerCount int) {
	addProductPortable(output, left, right, rowCount, innerCount)
}

func addDots(output, matrix, vector []float32) { addDotsPortable(output, matrix, vector) }

func addScaled(output []float32, factor float32, input []float32) {
	addScaledPortable(output, factor, input)
}

func clamp(values []float32, low, high float32) { clampPortable(values, low, high) }

func maskPositive(values, mask []float32) { maskPositivePortable(values, mask) }

func compareRows(matrix []float32, pairs []uint8) { compareRowsPortable(matrix, pairs) }

func addOuterProduct(matrix, factors, vector []float32) {
	addOuterProductPortable(matrix, factors, vector)
}

func scaleDifference(output *Row, factor float32, value, reference *Row) {
	scaleDifferencePortable(output, factor, value, reference)
}

func transpose(output, input *Square) { transposePortable(output, input) }

func fillGaps(output, values, valid, defaults *Row) {
	fillGapsPortable(output, values, valid, defaults)
}

func selectValid(values, valid, source *Row, limit float32) int {
	return selectValidPortable(values, valid, source, limit)
}
