package constraint

import (
	"math"
	"math/rand/v2"
	"testing"
)

func sampleWord() uint64 {
	boundaries := []uint64{0, 1, 1<<14 - 1, 1 << 14, 1<<32 - 1, 1 << 32, 1 << 63, math.MaxUint64 - 1<<13, math.MaxUint64}
	if index := rand.IntN(2 * len(boundaries)); index < len(boundaries) {
		return boundaries[index]
	}
	return rand.Uint64()
}

func TestVectorLiftsMatchScalarLifts(t *testing.T) {
	var high, low, wide, narrow [67]uint64
	for trial := range 20_000 {
		l := lifter{fraction{sampleWord(), sampleWord()}, fraction{sampleWord(), sampleWord()}}
		if trial%4 == 0 { // the modulus is a power of two
			l.low.high = 1 << (trial / 4 % 64)
		}
		for index := range low {
			high[index], low[index] = sampleWord(), sampleWord()
		}
		l.liftNarrow(narrow[:], low[:])
		wideLength := l.liftWidePrefix(wide[:], high[:], low[:])
		for index := range low {
			if expected := scaleFraction(low[index] * l.low.high); narrow[index] != expected {
				t.Fatalf("lifter %x: liftNarrow(%#x) is %d, expected %d", l, low[index], narrow[index], expected)
			}
			if expected := l.liftWide(high[index], low[index]); index < wideLength && wide[index] != expected {
				t.Fatalf("lifter %x: liftWidePrefix(%#x, %#x) is %d, expected %d", l, high[index], low[index], wide[index], expected)
			}
		}
	}
}
