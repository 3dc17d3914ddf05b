package polynomial

import (
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

var matrixModuli = []uint64{FindPrime(1<<37, 4096), FindPrime(1<<50, 8192)}

func multiplyResidues(left, right, modulus uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return bits.Rem64(high, low, modulus)
}

// generateMultipliers returns residues of which most have the smallest or the largest magnitude.
func generateMultipliers(random *rand.Rand, count int, modulus uint64) (multipliers []Multiplier) {
	for range count {
		values := []uint64{0, 1, modulus / 2, modulus/2 + 1, modulus - 1, random.Uint64N(modulus), modulus/2 - random.Uint64N(1<<30)}
		multipliers = append(multipliers, NewMultiplier(values[random.IntN(len(values))], modulus))
	}
	return multipliers
}

// runLayersByDefinition recurses through the three layers below node.
func runLayersByDefinition(matrix []uint64, twiddles []Multiplier, node int, modulus uint64, isInverse bool) {
	if node >= len(twiddles) {
		return
	}
	low, high, w := matrix[:len(matrix)/2], matrix[len(matrix)/2:], twiddles[node].value
	if !isInverse {
		for index, x := range low {
			product := multiplyResidues(w, high[index], modulus)
			low[index], high[index] = (x+product)%modulus, (x+modulus-product)%modulus
		}
	}
	runLayersByDefinition(low, twiddles, 2*node, modulus, isInverse)
	runLayersByDefinition(high, twiddles, 2*node+1, modulus, isInverse)
	if isInverse {
		for index, x := range low {
			low[index], high[index] = (x+high[index])%modulus, multiplyResidues(w, x+modulus-high[index], modulus)
		}
	}
}

func TestInverseLayersMatchDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for trial := range 1000 {
		modulus, node := matrixModuli[trial%2], 2+random.IntN(2)
		twiddles := generateMultipliers(random, 16, modulus)
		matrix := generatePolynomial(random, Radix*[]int{1, 12, 8, 256}[random.IntN(4)], modulus)
		expected := slices.Clone(matrix)
		runLayersByDefinition(expected, twiddles, node, modulus, true)
		if RunInverseLayers(matrix, twiddles, node, modulus); !slices.Equal(matrix, expected) {
			t.Fatalf("modulus %d, length %d: the layers differ from their definition", modulus, len(matrix))
		}
	}
}

// Each pass has twiddles of its own. The rows are shuffled between the passes, so that the largest value
// of one can be any operand of the next.
func TestForwardPassesMatchDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for trial := range 2000 {
		modulus := matrixModuli[min(trial%4, 1)]
		matrix := generatePolynomial(random, Radix*[]int{8, 24, 256}[random.IntN(3)], modulus)
		expected, output := slices.Clone(matrix), make([]uint64, len(matrix))
		for pass := FirstPass; pass <= LastPass; pass++ {
			twiddles, node := generateMultipliers(random, 16, modulus), 2+random.IntN(2)
			runLayersByDefinition(expected, twiddles, node, modulus, false)
			RunForwardPass(pass, output, matrix, twiddles, node, modulus)
			matrix = output
			random.Shuffle(len(matrix), func(i, j int) {
				matrix[i], matrix[j], expected[i], expected[j] = matrix[j], matrix[i], expected[j], expected[i]
			})
		}
		if !slices.Equal(matrix, expected) {
			t.Fatalf("modulus %d, length %d: the passes differ from their definition", modulus, len(matrix))
		}
	}
}

func TestAddRowsMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for trial := range 2000 {
		modulus, length := matrixModuli[trial%2], random.IntN(70)
		stride, multipliers := length+random.IntN(3), generateMultipliers(random, 1+random.IntN(20), modulus)
		addend, matrix := generatePolynomial(random, length, modulus), generatePolynomial(random, stride*len(multipliers), modulus)
		if trial%5 == 0 { // equal terms give the largest sums
			multipliers, matrix = slices.Repeat(multipliers[:1], len(multipliers)), slices.Repeat(matrix[:stride], len(multipliers))
		}
		output := make([]uint64, length)
		AddRows(output, addend, matrix, stride, multipliers, modulus)
		for index, expected := range addend {
			for term, multiplier := range multipliers {
				expected = (expected + multiplyResidues(multiplier.value, matrix[term*stride+index], modulus)) % modulus
			}
			if output[index] != expected {
				t.Fatalf("modulus %d, %d terms: element %d is %d, expected %d", modulus, len(multipliers), index, output[index], expected)
			}
		}
	}
}

func TestTransposeColumnsWritesOnlyItsElements(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for rowCount := range 20 {
		inputStride, outputStride := VectorLength+random.IntN(3), rowCount+random.IntN(3)
		input, output := generatePolynomial(random, rowCount*inputStride, 1<<50), generatePolynomial(random, VectorLength*outputStride, 1<<50)
		expected := slices.Clone(output)
		for index := range rowCount * VectorLength {
			row, column := index/VectorLength, index%VectorLength
			expected[column*outputStride+row] = input[row*inputStride+column]
		}
		if TransposeColumns(output, input, outputStride, inputStride, rowCount); !slices.Equal(output, expected) {
			t.Fatalf("%d rows: the output is %d, expected %d", rowCount, output, expected)
		}
	}
}

func TestSumProductsMatchesBigIntegers(t *testing.T) {
	random, largest := rand.New(rand.NewPCG(7, 7)), slices.Repeat([]uint64{1<<52 - 1}, MaxProductCount)
	for length := range MaxProductCount + 1 {
		left, right := generatePolynomial(random, length, 1<<52), generatePolynomial(random, length, 1<<52)
		if length%2 == 0 {
			left, right = largest[:length], largest
		}
		var expected, actual big.Int
		for index, value := range left {
			expected.Add(&expected, actual.Mul(big.NewInt(int64(value)), big.NewInt(int64(right[index]))))
		}
		high, low := SumProducts(left, right)
		if actual.Add(actual.Lsh(actual.SetUint64(high), 64), new(big.Int).SetUint64(low)); actual.Cmp(&expected) != 0 {
			t.Fatalf("length %d: the sum is %v, expected %v", length, &actual, &expected)
		}
	}
}

func TestTransformColumnsMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for trial := range 400 {
		modulus, columnCount := matrixModuli[trial%2], Radix*(trial%5)
		stride := columnCount + trial%3
		input, output := generatePolynomial(random, VectorLength*stride, modulus), generatePolynomial(random, columnCount*VectorLength, modulus)
		for index := range input[:min(trial, len(input))] {
			input[index] = []uint64{0, 1, modulus - 1, modulus - 1}[random.IntN(4)]
		}
		scales, twiddles := generateMultipliers(random, columnCount, modulus), generateMultipliers(random, Radix, modulus)
		for _, node := range []int{1, 2, 4} {
			twiddles[node] = NewMultiplier(1, modulus)
		}
		expected := make([]uint64, len(output))
		for index := range expected {
			expected[index] = multiplyResidues(input[index%VectorLength*stride+index/VectorLength], scales[index/VectorLength].value, modulus)
		}
		for block := range slices.Chunk(expected, Radix*VectorLength) {
			runLayersByDefinition(block, twiddles, 1, modulus, true)
		}
		TransformColumns(output, input, stride, scales, twiddles, modulus)
		for index, actual := range output {
			if actual >= 4*modulus || actual%modulus != expected[index] {
				t.Fatalf("trial %d: element %d is %d, expected %d plus at most 3 times %d", trial, index, actual, expected[index], modulus)
			}
		}
	}
}

func TestCombineVectorsMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	for trial := range 8 * MaxCombinedCount {
		modulus, count, stride := matrixModuli[trial%2], 1+trial/8, VectorLength+trial%3
		weights := []Weights{{CombinationStride: count, VectorStride: 1}, {CombinationStride: 1, VectorStride: 5}, {VectorStride: 1}}[trial%3]
		weights.Elements = generatePolynomial(random, 5*count, modulus)
		vectors := generatePolynomial(random, count*stride, 4*modulus)
		switch trial / 2 % 4 {
		case 0:
			vectors, weights.Elements = slices.Repeat([]uint64{4*modulus - 1}, len(vectors)), slices.Repeat([]uint64{modulus - 1}, 5*count)
		case 1:
			clear(vectors)
		}
		var digits CombinationDigits
		CombineVectors(&digits, vectors, stride, count, weights, modulus)
		for index := range combinationLength {
			var actual, expected uint64
			for term := range count {
				weight := weights.Elements[index/VectorLength*weights.CombinationStride+term*weights.VectorStride]
				expected = (expected + multiplyResidues(vectors[term*stride+index%VectorLength], weight, modulus)) % modulus
			}
			for position := 2*combinationLength + index; position >= 0; position -= combinationLength {
				if digits[position]>>DigitBits != 0 {
					t.Fatalf("trial %d: digit %d is %#x, expected %d bits", trial, position, digits[position], DigitBits)
				}
				actual = (multiplyResidues(actual, 1<<DigitBits, modulus) + digits[position]) % modulus
			}
			if actual != expected {
				t.Fatalf("trial %d: element %d is %d, expected %d", trial, index, actual, expected)
			}
		}
	}
}

// BenchmarkMatrix uses matrices that fit the first-level cache.
func BenchmarkMatrix(b *testing.B) {
	random, modulus := rand.New(rand.NewPCG(6, 6)), matrixModuli[1]
	matrix, twiddles := generatePolynomial(random, Radix*448, modulus), generateMultipliers(random, 8, modulus)
	output := make([]uint64, len(matrix))
	for name, run := range map[string]func(){
		"forward": func() { RunForwardPass(FirstPass, output, matrix, twiddles, 1, modulus) },
		"inverse": func() { RunInverseLayers(matrix, twiddles, 1, modulus) },
		"rows":    func() { AddRows(matrix[:448], matrix, matrix[448:], 448, twiddles[1:], modulus) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
