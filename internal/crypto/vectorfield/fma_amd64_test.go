//go:build !purego

package vectorfield

import (
	"math"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
)

// getLooseBound returns the largest magnitude of limb in a loose element, in units of its weight.
func getLooseBound(limb int) float64 {
	return math.Floor(math.Ldexp(1.01, getLimbOffset(limb+1, FloatLimbCount)-getLimbOffset(limb, FloatLimbCount)))
}

// newLooseElement draws a limb near its bound with probability 3/4. The bits of signs give the signs.
func newLooseElement(random *rand.Rand, signs int) (e FloatElement) {
	for limb := range e {
		for lane := range FloatLaneCount {
			bound := int64(getLooseBound(limb))
			magnitude := bound - random.Int64N([]int64{1, 4, 1 << 30, bound + 1}[random.IntN(4)])
			e[limb][lane] = math.Ldexp(float64(magnitude*int64(1-2*(signs>>limb&1))), getLimbOffset(limb, FloatLimbCount))
		}
	}
	return e
}

// TestMultiplyFloatsIsExactAtTheBounds covers limb sizes that hashing reaches too rarely to test.
func TestMultiplyFloatsIsExactAtTheBounds(t *testing.T) {
	if !HasFMA {
		t.Skip("the CPU lacks AVX2 or FMA")
	}
	random := rand.New(rand.NewPCG(4, 4))
	for signs := range 16 << (2 * FloatLimbCount) {
		x, y := newLooseElement(random, signs), newLooseElement(random, signs>>FloatLimbCount)
		var product FloatElement
		MultiplyFloats(&product, &x, &y)
		if signs>>(2*FloatLimbCount)%4 == 0 {
			var pair [2]Vector
			*pair[1].toFloats(), x = y, y
			squarePairFloats(&pair, 1)
			product = *pair[1].toFloats()
		}
		for lane := range FloatLaneCount {
			left, right, actual := x.GetLane(lane), y.GetLane(lane), product.GetLane(lane)
			if expected := new(field.Element).Multiply(&left, &right); actual.Equal(expected) != 1 {
				t.Fatalf("%x * %x = %x, expected %x", left.Bytes(), right.Bytes(), actual.Bytes(), expected.Bytes())
			}
			for limb := range product {
				value := math.Ldexp(product[limb][lane], -getLimbOffset(limb, FloatLimbCount))
				if bound := getLooseBound(limb) / 2; value != math.Trunc(value) || math.Abs(value) > bound {
					t.Fatalf("limb %d of the product is %g, expected an integer of magnitude at most %g", limb, value, bound)
				}
			}
		}
	}
}
