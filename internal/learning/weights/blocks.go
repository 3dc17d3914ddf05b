package weights

import (
	"math"
	"slices"
)

// A block holds up to blockLength consecutive weights of one model: a step code, then one level per weight.
//
//	absolute block     a level is a signed byte;                         weight = level * step
//	difference block   a level has 5 bits, least significant bit first;  weight = mean + (level - 15.5) * step
//
// Inexact products are converted explicitly, which stops the compiler from fusing them with additions.
const (
	blockLength = 32

	absoluteBitCount = 8
	maxAbsoluteLevel = math.MaxInt8

	differenceBitCount    = 5
	maxDifferenceLevel    = 1<<differenceBitCount - 1
	differenceLevelOffset = maxDifferenceLevel / 2.0
	// stepCandidateCount is the number of step codes that the encoder compares for a difference block.
	// A step that clamps the largest difference can give a lower squared error.
	stepCandidateCount = 4
)

// computeBlocksSize returns the length of the blocks of weightCount weights with bitCount bits each.
func computeBlocksSize(weightCount, bitCount int) int {
	return (weightCount+blockLength-1)/blockLength + (weightCount*bitCount+7)/8
}

// decodeStep maps a code to a float with 3 mantissa bits, from 2^-28 to 15.
func decodeStep(code uint8) float32 {
	return float32(math.Ldexp(float64(8+code%8), int(code/8)-31))
}

// selectStepCode returns the smallest code for which stepCount steps cover every value of block.
func selectStepCode(block []float32, stepCount float32) uint8 {
	largest := max(slices.Max(block), -slices.Min(block))
	var code uint8
	for bit := uint8(1 << 7); bit > 0; bit >>= 1 {
		if decodeStep(code+bit-1)*stepCount < largest {
			code += bit
		}
	}
	return code
}

func appendAbsolute(data []byte, weights []float32) []byte {
	for block := range slices.Chunk(weights, blockLength) {
		code := selectStepCode(block, maxAbsoluteLevel)
		step := decodeStep(code)
		data = append(data, code)
		for _, weight := range block {
			level := min(max(math.Round(float64(weight/step)), -maxAbsoluteLevel), maxAbsoluteLevel)
			data = append(data, byte(int8(level)))
		}
	}
	return data
}

// readAbsolute fills weights from the blocks at the start of data, and returns the rest of data.
func readAbsolute(data []byte, weights []float32) []byte {
	for block := range slices.Chunk(weights, blockLength) {
		step := decodeStep(data[0])
		for index := range block {
			block[index] = step * float32(int8(data[1+index]))
		}
		data = data[1+len(block):]
	}
	return data
}

func encodeDifference(difference, step float32) uint {
	return uint(min(max(math.Round(float64(difference/step)+differenceLevelOffset), 0), maxDifferenceLevel))
}

func decodeDifference(level uint, step float32) float32 {
	return (float32(level) - differenceLevelOffset) * step
}

// selectDifferenceStepCode returns the candidate code with the least squared error for block.
func selectDifferenceStepCode(block []float32) (bestCode uint8) {
	coveringCode, bestError := selectStepCode(block, differenceLevelOffset), math.Inf(1)
	for offset := range min(coveringCode, stepCandidateCount-1) + 1 {
		step, squaredError := decodeStep(coveringCode-offset), 0.0
		for _, difference := range block {
			residual := float64(difference - decodeDifference(encodeDifference(difference, step), step))
			squaredError += float64(residual * residual)
		}
		if squaredError < bestError {
			bestCode, bestError = coveringCode-offset, squaredError
		}
	}
	return bestCode
}

func appendDifferences(data []byte, weights, mean []float32) []byte {
	differences := make([]float32, len(weights))
	for index, weight := range weights {
		differences[index] = weight - mean[index]
	}
	for block := range slices.Chunk(differences, blockLength) {
		code := selectDifferenceStepCode(block)
		step := decodeStep(code)
		data = append(data, code)
		var bits, bitCount uint
		for _, difference := range block {
			bits |= encodeDifference(difference, step) << bitCount
			if bitCount += differenceBitCount; bitCount >= 8 {
				data, bits, bitCount = append(data, byte(bits)), bits>>8, bitCount-8
			}
		}
		if bitCount > 0 {
			data = append(data, byte(bits))
		}
	}
	return data
}

// addDifferences adds the blocks at the start of data to weights, and returns the rest of data.
func addDifferences(data []byte, weights []float32) []byte {
	for block := range slices.Chunk(weights, blockLength) {
		step := decodeStep(data[0])
		data = data[1:]
		var bits, bitCount uint
		for index := range block {
			if bitCount < differenceBitCount {
				data, bits, bitCount = data[1:], bits|uint(data[0])<<bitCount, bitCount+8
			}
			block[index] += decodeDifference(bits&maxDifferenceLevel, step)
			bits, bitCount = bits>>differenceBitCount, bitCount-differenceBitCount
		}
	}
	return data
}

// computeRelativeError returns the norm of decoded - weights divided by the norm of weights. It is
// infinite if only the weights are zero.
func computeRelativeError(decoded, weights []float32) float64 {
	var squaredError, squaredNorm float64
	for index, weight := range weights {
		residual := float64(decoded[index] - weight)
		squaredError += float64(residual * residual)
		squaredNorm += float64(weight) * float64(weight)
	}
	if squaredError == 0 {
		return 0
	}
	return math.Sqrt(squaredError / squaredNorm)
}
