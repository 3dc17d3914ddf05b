package kernel

import "math"

func addProductPortable(output, left, right []float32, rowCount, innerCount int) {
	for rowIndex := range rowCount {
		factors := left[rowIndex*innerCount:][:innerCount]
		for column := 0; column < Width; column += 4 {
			var sum0, sum1, sum2, sum3 float32
			for innerIndex, factor := range factors {
				input := (*[4]float32)(right[innerIndex*Width+column:])
				sum0 += factor * input[0]
				sum1 += factor * input[1]
				sum2 += factor * input[2]
				sum3 += factor * input[3]
			}
			sums := (*[4]float32)(output[rowIndex*Width+column:])
			*sums = [4]float32{sums[0] + sum0, sums[1] + sum1, sums[2] + sum2, sums[3] + sum3}
		}
	}
}

func addDotsPortable(output, matrix, vector []float32) {
	for rowIndex := range output {
		var sum float32
		for index, value := range matrix[rowIndex*len(vector):][:len(vector)] {
			sum += value * vector[index]
		}
		output[rowIndex] += sum
	}
}

func addScaledPortable(output []float32, factor float32, input []float32) {
	for index, value := range input {
		output[index] += factor * value
	}
}

func addOuterProductPortable(matrix, factors, vector []float32) {
	for rowIndex, factor := range factors {
		addScaled(matrix[rowIndex*len(vector):][:len(vector)], factor, vector)
	}
}

func scaleDifferencePortable(output *Row, factor float32, value, reference *Row) {
	*output = Row{}
	addScaledPortable(output[:], factor, value[:])
	addScaledPortable(output[:], -factor, reference[:])
}

func transposePortable(output, input *Square) {
	for row := range Width {
		for column, value := range GetRow(input[:], row) {
			output[column*Width+row] = value
		}
	}
}

func fillGapsPortable(output, values, valid, defaults *Row) {
	for column := range output {
		output[column] = values[column] + (1-valid[column])*defaults[column]
	}
}

// Go compiles comparisons of floats to branches, and on 32-bit ARM also min and max. The functions below
// compare the bits as integers and select with masks.

// infinityBits is the encoding of +Inf. Only NaN has a larger magnitude.
const infinityBits = 0x7f800000

// encodeOrdered returns an integer that orders like value.
func encodeOrdered(value float32) int32 {
	bits := int32(math.Float32bits(value))
	return bits ^ bits>>31&math.MaxInt32
}

// decodeOrdered is the inverse of encodeOrdered.
func decodeOrdered(key int32) float32 {
	return math.Float32frombits(uint32(key ^ key>>31&math.MaxInt32))
}

// maskLess returns -1 if a < b, and 0 otherwise.
func maskLess(a, b int32) int32 { return int32((int64(a) - int64(b)) >> 63) }

func clampPortable(values []float32, low, high float32) {
	lowKey, highKey := encodeOrdered(low), encodeOrdered(high)
	for index, value := range values {
		// A NaN orders below -Inf or above +Inf, depending on its sign.
		key := encodeOrdered(value)
		key ^= (key ^ lowKey) & (maskLess(key, lowKey) | maskLess(infinityBits, key))
		key ^= (key ^ highKey) & maskLess(highKey, key)
		values[index] = decodeOrdered(key)
	}
}

func selectValidPortable(values, valid, source *Row, limit float32) (count int) {
	limitBits, oneBits := int32(math.Float32bits(limit)), math.Float32bits(1)
	for column, value := range source {
		// Magnitudes order like their bits, with NaN last.
		bits := math.Float32bits(value)
		mask := uint32((int32(bits&math.MaxInt32) - limitBits - 1) >> 31)
		values[column], valid[column] = math.Float32frombits(bits&mask), math.Float32frombits(oneBits&mask)
		count += int(mask & 1)
	}
	return count
}

func maskPositivePortable(values, mask []float32) {
	for index, value := range mask {
		bits := int32(math.Float32bits(value))
		isPositive := maskLess(0, bits) &^ maskLess(infinityBits, bits)
		values[index] = math.Float32frombits(math.Float32bits(values[index]) & uint32(isPositive))
	}
}

func compareRowsPortable(matrix []float32, pairs []uint8) {
	for index := 0; index < len(pairs); index += 2 {
		low, high := GetRow(matrix, int(pairs[index])), GetRow(matrix, int(pairs[index+1]))
		for column := range low {
			lowKey, highKey := encodeOrdered(low[column]), encodeOrdered(high[column])
			swap := (lowKey ^ highKey) & maskLess(highKey, lowKey)
			low[column], high[column] = decodeOrdered(lowKey^swap), decodeOrdered(highKey^swap)
		}
	}
}
