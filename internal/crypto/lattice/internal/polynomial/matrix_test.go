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

func TestSumProductBlockMatchesSumProducts(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for _, length := range []int{0, 2, 8, 14, 16, 512, MaxProductCount} {
		for _, bound := range []uint64{2, 1 << 26, 1 << 27, 1 << 50} {
			left, right := generatePolynomial(random, BlockLeftCount*length, bound), generatePolynomial(random, BlockRightCount*length, bound)
			for index := range length {
				left[index], right[index] = bound-1, bound-1
			}
			var sums ProductBlock
			SumProductBlock(&sums, left, right, length)
			for index := range BlockLeftCount * BlockRightCount {
				leftIndex, rightIndex := index/BlockRightCount, index%BlockRightCount
				high, low := sums.GetSum(leftIndex, rightIndex)
				leftVector, rightVector := left[leftIndex*length:][:length], right[rightIndex*length:][:length]
				var expectedHigh, expectedLow uint64
				for _, pair := range [][2][]uint64{{leftVector, rightVector}, {leftVector[:length/2], leftVector[length/2:]}, {rightVector[:length/2], rightVector[length/2:]}} {
					termHigh, termLow := SumProducts(pair[0], pair[1])
					var carry uint64
					expectedLow, carry = bits.Add64(expectedLow, termLow, 0)
					expectedHigh += termHigh + carry
				}
				if high != expectedHigh || low != expectedLow {
					t.Errorf("length %d, bound %d: sum %d is %#x:%#x, expected %#x:%#x", length, bound, index, high, low, expectedHigh, expectedLow)
				}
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
