package vectorfield

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
)

// generateElement returns an element of which most bytes are 0 or 0xff, so that limbs reach their bounds.
func generateElement(random *rand.Rand) *field.Element {
	encoding := bytes.Repeat([]byte{byte(-random.IntN(2))}, 32)
	for range []int{0, 1, 4, 100}[random.IntN(4)] {
		encoding[random.IntN(len(encoding))] = byte(random.Uint32())
	}
	element, _ := new(field.Element).SetBytes(encoding)
	return element
}

// Each step feeds sums and differences of products back into the multiplication, as the curve formulas do.
func TestKernelsMatchScalarArithmetic(t *testing.T) {
	for _, kernel := range ListKernels() {
		random := rand.New(rand.NewPCG(1, 1))
		for range 2000 {
			var x, y Vector
			var expectedX, expectedY [MaxLaneCount]field.Element
			for lane := range kernel.LaneCount {
				expectedX[lane], expectedY[lane] = *generateElement(random), *generateElement(random)
				kernel.SetLane(&x, lane, (*[32]byte)(expectedX[lane].Bytes()))
				kernel.SetLane(&y, lane, (*[32]byte)(expectedY[lane].Bytes()))
			}
			for range 4 {
				kernel.Multiply(&y, &x, &y)
				pair := [2]Vector{x, x}
				kernel.SquarePair(&pair, 1)
				x = pair[random.IntN(2)]
				for lane := range kernel.LaneCount {
					left, right := &expectedX[lane], &expectedY[lane]
					right.Multiply(left, right)
					left.Square(left)
					if actualX, actualY := kernel.GetLane(&x, lane), kernel.GetLane(&y, lane); actualX.Equal(left)&actualY.Equal(right) != 1 {
						t.Fatalf("%s: lane %d has %x and %x, expected %x and %x", kernel.Name, lane, actualX.Bytes(), actualY.Bytes(), left.Bytes(), right.Bytes())
					}
					*left, *right = *new(field.Element).Add(left, right), *new(field.Element).Subtract(left, right)
				}
				kernel.AddAndSubtract(&x, &y, &x, &y)
				for lane := range kernel.LaneCount {
					checkClassification(t, kernel, &x, lane, &expectedX[lane])
					checkClassification(t, kernel, &y, lane, &expectedY[lane])
				}
			}
		}
	}
}

func checkClassification(t *testing.T, kernel *Kernel, v *Vector, lane int, expected *field.Element) {
	t.Helper()
	if isZero, isOdd := kernel.ClassifyLane(v, lane); isZero != (expected.Equal(new(field.Element)) == 1) || isOdd != (expected.IsNegative() == 1) {
		t.Fatalf("%s: isZero is %t and isOdd is %t for %x", kernel.Name, isZero, isOdd, expected.Bytes())
	}
}

// The integers near a multiple of p or of 2^255 are those whose carries reach every limb.
func TestClassificationMatchesBigIntegers(t *testing.T) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for _, limbCount := range []int{5, 6} {
		r := newRadix(limbCount)
		for _, multiple := range []int64{-1, 0, 1, 2, 3, 2048} {
			for offset := -19*multiple - 60; offset <= 60; offset++ {
				limbs := make([]int64, limbCount)
				limbs[0], limbs[limbCount-1] = offset, multiple<<r.getWidth(limbCount-1)
				expected := new(big.Int).Lsh(big.NewInt(multiple), 255)
				expected.Add(expected, big.NewInt(offset)).Mod(expected, modulus)
				if isZero, isOdd := r.classifyLimbs(limbs); isZero != (expected.Sign() == 0) || isOdd != (expected.Bit(0) == 1) {
					t.Fatalf("%d limbs: isZero is %t and isOdd is %t for %d * 2^255 + %d", limbCount, isZero, isOdd, multiple, offset)
				}
			}
		}
	}
}
