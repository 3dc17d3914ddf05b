package field

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var bigModulus = big.NewInt(Modulus)

func reduceBig(value *big.Int) uint64 { return value.Mod(value, bigModulus).Uint64() }

// multiplyAddBig returns addend + left*right.
func multiplyAddBig(addend, left, right uint64) uint64 {
	product := new(big.Int).Mul(new(big.Int).SetUint64(left), new(big.Int).SetUint64(right))
	return reduceBig(product.Add(product, new(big.Int).SetUint64(addend)))
}

// sampleValues returns values below limit, a third of which are at its ends.
func sampleValues(length int, limit uint64) []uint64 {
	values := make([]uint64, length)
	for index := range values {
		values[index] = []uint64{0, limit - 1, rand.Uint64N(limit)}[min(rand.IntN(6), 2)]
	}
	return values
}

func TestScalarsMatchBigIntegers(t *testing.T) {
	if !bigModulus.ProbablyPrime(0) {
		t.Fatal("Modulus is composite")
	}
	signedValues := []int64{math.MinInt64, math.MaxInt64, -1, 0, Modulus, -Modulus, Modulus / 2, Modulus/2 + 1}
	for _, value := range sampleValues(10_000, math.MaxUint64) {
		signedValues = append(signedValues, int64(value))
	}
	for _, signed := range signedValues {
		element, operands := ReduceSigned(signed), sampleValues(2, 1<<57)
		if expected := reduceBig(big.NewInt(signed)); element != expected {
			t.Fatalf("ReduceSigned(%d) is %d, expected %d", signed, element, expected)
		}
		if actual := Reduce(uint64(signed)); actual != uint64(signed)%Modulus {
			t.Fatalf("Reduce(%d) is %d", uint64(signed), actual)
		}
		if centered := DecodeSigned(element); EncodeSigned(centered) != element || max(centered, -centered) > Modulus/2 {
			t.Fatalf("DecodeSigned(%d) is %d", element, centered)
		}
		if actual, expected := Multiply(operands[0], operands[1]), multiplyAddBig(0, operands[0], operands[1]); actual != expected {
			t.Fatalf("the product of %d is %d, expected %d", operands, actual, expected)
		}
		if element != 0 && Multiply(element, Invert(element)) != 1 {
			t.Fatalf("Invert(%d) is %d", element, Invert(element))
		}
	}
}

func TestKernelsMatchBigIntegers(t *testing.T) {
	for length := range 70 {
		w := sampleValues(1, Modulus)[0]
		left, right, output := sampleValues(length, Modulus), sampleValues(length, Modulus), make([]uint64, length)
		scaled := slices.Clone(right)
		MultiplyAdd(output, left, right, NewMultiplier(w))
		ScaleVector(scaled, w)
		var hornerValue uint64
		for index := range length {
			if output[index] != multiplyAddBig(left[index], right[index], w) || scaled[index] != multiplyAddBig(0, right[index], w) {
				t.Fatalf("length %d, w %d: MultiplyAdd or ScaleVector is wrong at index %d", length, w, index)
			}
			hornerValue = multiplyAddBig(left[length-1-index], hornerValue, w)
		}
		for _, powerCount := range []int{length, 2, 9, 35} {
			powers := sampleValues(powerCount, Modulus)
			FillPowers(powers, w)
			if actual := EvaluatePolynomial(left, powers); actual != hornerValue {
				t.Fatalf("length %d, w %d: the value from %d powers is %d, expected %d", length, w, powerCount, actual, hornerValue)
			}
		}
	}
}

func TestInnerProductDoesNotOverflow(t *testing.T) {
	for _, values := range [][]uint64{nil, sampleValues(110, 4*Modulus), slices.Repeat([]uint64{4*Modulus - 1}, 5000)} {
		var expected uint64
		for _, value := range values {
			expected = multiplyAddBig(expected, value, value)
		}
		if actual := ComputeInnerProduct(values, values); actual != expected {
			t.Errorf("the inner product of %d values is %d, expected %d", len(values), actual, expected)
		}
	}
}

func TestInvertVectorGivesInverses(t *testing.T) {
	for _, length := range []int{8, 16, 512} {
		elements, inverses := sampleValues(length, Modulus-1), make([]uint64, length)
		AddConstant(elements, 1)
		InvertVector(inverses, elements)
		for index, element := range elements {
			if product := Multiply(element, inverses[index]); product != 1 {
				t.Fatalf("element %d of %d times its inverse is %d", index, length, product)
			}
		}
	}
}
