package polynomial

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func generatePolynomial(random *rand.Rand, degree int, modulus uint64) []uint64 {
	coefficients := make([]uint64, degree)
	for index := range coefficients {
		coefficients[index] = []uint64{random.Uint64N(modulus), 0, modulus - 1}[random.IntN(3)]
	}
	return coefficients
}

// computeCoefficient returns one coefficient of the negacyclic product by its definition.
func computeCoefficient(left, right []uint64, index int, modulus uint64) (sum uint64) {
	for leftIndex, value := range left {
		high, low := bits.Mul64(value, right[(index-leftIndex+len(right))%len(right)])
		term := bits.Rem64(high, low, modulus)
		if leftIndex > index {
			term = modulus - term
		}
		sum = (sum + term) % modulus
	}
	return sum
}

func multiplyWith(r Ring, left, right []uint64) []uint64 {
	product := slices.Clone(left)
	r.Transform(product)
	r.Multiply(product, product, r.NewFactor(right))
	return product
}

// checkTransposedProducts adds nine equal products. The transpose of a product is the same product between two reversals.
func checkTransposedProducts(t *testing.T, r Ring, left, right []uint64, length int, modulus uint64) {
	t.Helper()
	reversed := slices.Clone(left)
	clear(reversed[length:])
	slices.Reverse(reversed)
	product := multiplyWith(r, reversed, right)
	slices.Reverse(product)
	sum, scratch, factor := make([]uint64, len(left)), slices.Clone(right), r.NewFactor(right)
	for range 9 {
		r.AddTransposedProduct(sum, slices.Clone(left), scratch, length, factor)
	}
	r.FinishSum(sum)
	for index, value := range sum {
		if expected := 9 * product[index] % modulus; value != expected {
			t.Fatalf("modulus %d, length %d: coefficient %d of the sum is %d, expected %d", modulus, length, index, value, expected)
		}
	}
}

// checkRing compares the ring that newRing returns with the portable ring and with the definition.
func checkRing(t *testing.T, newRing func(degree int, modulus uint64) Ring, modulusWidths ...int) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 1))
	for _, degree := range []int{16, 32, 64, 256, 1024, 4096} {
		for _, modulusBits := range modulusWidths {
			modulus := FindPrime(1<<modulusBits, degree)
			r, portable := newRing(degree, modulus), newPortableRing(degree, modulus)
			operands := [][]uint64{generatePolynomial(random, degree, modulus), generatePolynomial(random, degree, modulus)}
			for _, value := range []uint64{0, modulus / 2, modulus/2 + 1, modulus - 1} {
				operands = append(operands, slices.Repeat([]uint64{value}, degree))
			}
			for pair := range len(operands) * len(operands) {
				left, right := operands[pair/len(operands)], operands[pair%len(operands)]
				product := multiplyWith(r, left, right)
				if !slices.Equal(product, multiplyWith(portable, left, right)) {
					t.Fatalf("degree %d, modulus %d, pair %d: optimized and portable products differ", degree, modulus, pair)
				}
				for _, length := range []int{1, 16, degree / 4, degree/4 + 1, degree} {
					checkTransposedProducts(t, r, left, right, length, modulus)
				}
				for index := pair % 4; index < degree; index += 1 + degree/8 {
					if expected := computeCoefficient(left, right, index, modulus); product[index] != expected {
						t.Fatalf("degree %d, modulus %d: coefficient %d is %d, expected %d", degree, modulus, index, product[index], expected)
					}
				}
			}
		}
	}
}

func TestMultiplyMatchesPortableAndDefinition(t *testing.T) {
	checkRing(t, NewRing, 37, 42, 50, 51, 55)
}

func TestAddVectorMatchesDefinition(t *testing.T) {
	random, modulus := rand.New(rand.NewPCG(2, 2)), FindPrime(1<<55, 4096)
	for length := range 100 {
		left, right := generatePolynomial(random, length, modulus), generatePolynomial(random, length, modulus)
		sum := slices.Clone(left)
		AddVector(sum, right, modulus)
		for index, value := range sum {
			if expected := (left[index] + right[index]) % modulus; value != expected {
				t.Fatalf("length %d: element %d is %d, expected %d", length, index, value, expected)
			}
		}
	}
}

func TestReduceVectorMatchesDefinition(t *testing.T) {
	const modulus = 1<<50 - 16383
	for length := range 40 {
		values, residues := make([]int32, length), make([]uint64, length)
		for index := range values {
			values[index] = []int32{0, -1, -1 << 31, 1<<31 - 1, int32(rand.Uint32())}[rand.IntN(5)]
		}
		ReduceVector(residues, values, modulus)
		for index, value := range values {
			if expected := uint64(int64(value)+modulus) % modulus; residues[index] != expected {
				t.Fatalf("length %d: %d is reduced to %d, expected %d", length, value, residues[index], expected)
			}
		}
	}
}

func BenchmarkMultiply(b *testing.B) {
	for _, degree := range []int{1024, 4096} {
		modulus := FindPrime(1<<42, degree)
		for name, r := range map[string]Ring{"optimized": NewRing(degree, modulus), "portable": newPortableRing(degree, modulus)} {
			b.Run(fmt.Sprint(name, "/", degree), func(b *testing.B) {
				values := generatePolynomial(rand.New(rand.NewPCG(3, 3)), degree, modulus)
				factor := r.NewFactor(values)
				r.Transform(values)
				product := make([]uint64, degree)
				for b.Loop() {
					r.Multiply(product, values, factor)
				}
			})
		}
	}
}
