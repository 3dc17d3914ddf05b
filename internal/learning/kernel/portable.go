package kernel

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

func clampPortable(values []float32, low, high float32) {
	for index, value := range values {
		if !(value > low) {
			value = low
		}
		values[index] = min(value, high)
	}
}

func maskPositivePortable(values, mask []float32) {
	for index, value := range mask {
		if !(value > 0) {
			values[index] = 0
		}
	}
}

func compareRowsPortable(matrix []float32, pairs []uint8) {
	for index := 0; index < len(pairs); index += 2 {
		low, high := RowAt(matrix, int(pairs[index])), RowAt(matrix, int(pairs[index+1]))
		for column := range low {
			low[column], high[column] = min(low[column], high[column]), max(low[column], high[column])
		}
	}
}
