package vectorfield

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

// getLimbOffset returns the base-2 logarithm of the weight of limb when 255 bits are divided into
// count limbs.
func getLimbOffset(limb, count int) int { return (255*limb + count - 1) / count }

// SplitIntoLimbs sets values to the fully reduced limbs of element.
func SplitIntoLimbs(values []uint64, element *field.Element) {
	newRadix(len(values)).splitEncoding(values, (*[32]byte)(element.Bytes()))
}

// radix has the offset of each limb, followed by 255.
type radix []uint8

func newRadix(limbCount int) radix {
	offsets := make(radix, limbCount+1)
	for limb := range offsets {
		offsets[limb] = uint8(getLimbOffset(limb, limbCount))
	}
	return offsets
}

func (r radix) getWidth(limb int) uint8 { return (r[limb+1] - r[limb]) & 63 }

func (r radix) splitEncoding(values []uint64, encoding *[32]byte) {
	for limb := range values {
		start := min(r[limb]/8, 24)
		values[limb] = binary.LittleEndian.Uint64(encoding[start:]) >> ((r[limb] - 8*start) & 63) & (1<<r.getWidth(limb) - 1)
	}
}

// propagateCarries adds carry to the integer with these limbs, reduces that modulo 2^255, and returns the quotient.
func (r radix) propagateCarries(limbs []int64, carry int64) int64 {
	for limb, value := range limbs {
		width := r.getWidth(limb)
		limbs[limb], carry = (value+carry)&(1<<width-1), (value+carry)>>width
	}
	return carry
}

// classifyLimbs is [Kernel.ClassifyLane] for an integer above -2p. It overwrites limbs.
func (r radix) classifyLimbs(limbs []int64) (isZero, isOdd bool) {
	quotient := r.propagateCarries(limbs, -38) + 2 // of the integer plus 2p
	// The limbs plus 19*quotient are in [0, 2p). With another 19, they reach 2^255 exactly if they were at least p.
	excess := r.propagateCarries(limbs, 19*quotient+19)
	limbs[0] -= 19 * (1 - excess)
	var union int64
	for _, value := range limbs {
		union |= value
	}
	return union == 0, limbs[0]&1 == 1
}

// ConvertFromLimbs returns the element with the given limbs, which may have any size.
func ConvertFromLimbs(values []uint64) field.Element {
	var words [5]uint64
	for limb, value := range values {
		offset := getLimbOffset(limb, len(values))
		high, low := bits.Mul64(value, 1<<(offset%64))
		var carry uint64
		words[offset/64], carry = bits.Add64(words[offset/64], low, 0)
		words[offset/64+1] += high + carry
	}
	var encoding [64]byte
	for index, word := range words {
		binary.LittleEndian.PutUint64(encoding[8*index:], word)
	}
	element, _ := new(field.Element).SetWideBytes(encoding[:]) // fails only for another length
	return *element
}
