package vectorfield

import (
	"bytes"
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
				kernel.SetLane(&x, lane, expectedX[lane])
				kernel.SetLane(&y, lane, expectedY[lane])
			}
			for range 4 {
				kernel.Multiply(&y, &x, &y)
				kernel.Multiply(&x, &x, &x)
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
			}
		}
	}
}
