package constraint

import (
	"math/big"
	"math/bits"

	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

const (
	// A small residual shows that the error of an equation is below 2^-firstLevelBits of its modulus.
	firstLevelBits = 26
	// Each further level multiplies the equation by 2^levelStepBits.
	levelStepBits = 25
)

// countLevels returns the number of residuals that prove one equation modulo at most 2^modulusBits.
func countLevels(modulusBits int) int {
	return 1 + (max(modulusBits-firstLevelBits, 0)+levelStepBits-1)/levelStepBits
}

// lifter maps x to lift(2^(25*level) * scale * x): p times the fractional part of that product over
// the modulus, rounded. The absolute error is below 1/2 + 2^-11.
type lifter struct {
	// The fractional parts for x = 1 and for x = 2^64, as 128-bit fractions.
	low, high fraction
}

type fraction struct{ high, low uint64 }

func newLifter(modulus, scale *big.Int, level int) lifter {
	computeFraction := func(shift int) fraction {
		quotient := new(big.Int).Lsh(scale, uint(level*levelStepBits+shift+128))
		return splitWords(quotient.Div(quotient, modulus))
	}
	return lifter{computeFraction(0), computeFraction(64)}
}

// splitWords returns the low 128 bits of value.
func splitWords(value *big.Int) fraction {
	wordMask, word := new(big.Int).SetUint64(^uint64(0)), new(big.Int)
	low := word.And(value, wordMask).Uint64()
	return fraction{word.And(word.Rsh(value, 64), wordMask).Uint64(), low}
}

// liftWide lifts high*2^64 + low.
func (l *lifter) liftWide(high, low uint64) uint64 {
	lowCarry, _ := bits.Mul64(low, l.low.low)
	highCarry, _ := bits.Mul64(high, l.high.low)
	return scaleFraction(low*l.low.high + lowCarry + high*l.high.high + highCarry)
}

// liftNarrow is liftWide(0, value) for each of values, if the modulus over the scale divides 2^64.
func (l *lifter) liftNarrow(lifted, values []uint64) {
	for index := l.liftNarrowPrefix(lifted, values); index < len(lifted); index++ {
		lifted[index] = scaleFraction(values[index] * l.low.high)
	}
}

// scaleFraction returns numerator * p / 2^64, rounded and reduced.
func scaleFraction(numerator uint64) uint64 {
	scaled, remainder := bits.Mul64(numerator, field.Modulus)
	return field.Add(scaled, remainder>>63)
}

func liftConstant(modulus, constant *big.Int, level int) field.Multiplier {
	l := newLifter(modulus, constant, level)
	return field.NewMultiplier(l.liftWide(0, 1))
}

func shiftLeft(value int64, shift int) *big.Int {
	return new(big.Int).Lsh(big.NewInt(value), uint(shift))
}
