package load

import (
	"math"
	"reflect"
	"testing"

	"blindcohort/internal/crypto/lattice/encrypt"
)

func TestPlaintextAddsValuesOfAnyMagnitudeExactly(t *testing.T) {
	unrounded := &encrypt.Noised{Values: [][]int32{{0, 127, -128, 5}, {128, -129, math.MaxInt32, math.MinInt32}}}
	noised := &encrypt.Noised{Values: [][]int32{{1, 128, -129, 5}, {127, -128, 256, math.MinInt32}}, Counts: []int32{-3, 300}}
	contribution := encrypt.Contribution{Slot: 1, Values: []int32{200, -1, 0, 1}}
	sums := make([]SlotSum, 2)
	for _, isDishonest := range []bool{false, true} {
		kept := newPlaintext(contribution, noised, newCompactSlots(unrounded), disk{}, isDishonest)
		kept.addTo(sums)
		kept.release()
	}
	expected := []SlotSum{
		{Noised: []int64{2, 256, -258, 10}, Noise: []int64{0, 127, -128, 5}, Count: -6},
		{Noised: []int64{254, -256, 512, 2 * math.MinInt32}, Noise: []int64{-72, -128, math.MaxInt32, math.MinInt32 - 1}, Count: 600},
	}
	if !reflect.DeepEqual(sums, expected) {
		t.Errorf("the sums are %v, expected %v", sums, expected)
	}
}
