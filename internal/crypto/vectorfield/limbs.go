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
	var encoding [40]byte
	copy(encoding[:], element.Bytes())
	offset := 0
	for limb := range values {
		end := getLimbOffset(limb+1, len(values))
		values[limb] = binary.LittleEndian.Uint64(encoding[offset/8:]) >> (offset % 8) & (1<<(end-offset) - 1)
		offset = end
	}
}

// FromLimbs returns the element with the given limbs, which may have any size.
func FromLimbs(values []uint64) field.Element {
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
