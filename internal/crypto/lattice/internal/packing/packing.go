// Package packing encodes vectors of fixed-width integers and adds them without decoding.
//
// Element i of a vector occupies bits [i*width, (i+1)*width) of a little-endian integer, which is
// padded with zero bits to a whole number of 64-bit words.
package packing

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// maskLength is the number of elements that Format.topBits covers: a multiple of 64, so that the
// pattern repeats at a word boundary.
const maskLength = 512

// Format describes vectors of one length and width. It is immutable.
type Format struct {
	length, width int
	topBits       []uint64 // the most significant bit of each of maskLength elements
}

// NewFormat returns the format of length elements of width bits each, for width in [1, 64].
func NewFormat(length, width int) Format {
	topBits := make([]uint64, maskLength*width/64)
	for position := width - 1; position < maskLength*width; position += width {
		topBits[position/64] |= 1 << (position % 64)
	}
	return Format{length: length, width: width, topBits: topBits}
}

// Length returns the number of elements.
func (f Format) Length() int { return f.length }

// Width returns the number of bits per element.
func (f Format) Width() int { return f.width }

// Size returns the number of bytes of an encoded vector.
func (f Format) Size() int { return (f.length*f.width + 63) / 64 * 8 }

func (f Format) getMask() uint64 { return ^uint64(0) >> (64 - f.width) }

// Append appends the encoding of the first Length values, each reduced modulo 2^Width, to buffer.
func (f Format) Append(buffer []byte, values []uint64) []byte {
	mask, width := f.getMask(), uint(f.width)
	var word uint64
	var usedBits uint
	for _, value := range values[:f.length] {
		value &= mask
		word |= value << (usedBits & 63)
		if usedBits += width; usedBits >= 64 {
			buffer = binary.LittleEndian.AppendUint64(buffer, word)
			usedBits -= 64
			word = value >> 1 >> ((width - usedBits - 1) & 63)
		}
	}
	if usedBits > 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return buffer
}

// Unpack decodes the vector at the start of data into the first Length elements of values.
func (f Format) Unpack(values []uint64, data []byte) {
	mask, width := f.getMask(), uint(f.width)
	var word uint64
	var availableBits uint
	for index := range values[:f.length] {
		if availableBits >= width {
			values[index] = word & mask
			word >>= width & 63
			availableBits -= width
			continue
		}
		next := binary.LittleEndian.Uint64(data)
		data = data[8:]
		values[index] = (word | next<<(availableBits&63)) & mask
		word = next >> 1 >> ((width - availableBits - 1) & 63)
		availableBits += 64 - width
	}
}

// CheckPadding returns an error if the vector at the start of data has a nonzero padding bit.
func (f Format) CheckPadding(data []byte) error {
	usedBits := f.length * f.width % 64
	if usedBits == 0 {
		return nil
	}
	if padding := binary.LittleEndian.Uint64(data[f.Size()-8:]) >> usedBits; padding != 0 {
		return fmt.Errorf("padding after %d elements of %d bits is %#x, expected 0", f.length, f.width, padding)
	}
	return nil
}

// Add adds the vector at the start of addend to the one at the start of sum, element by element
// modulo 2^Width.
//
// The vectors are added as two long integers with every element's top bit cleared, so that no
// carry crosses into the next element. The top bits are then added with exclusive or.
func (f Format) Add(sum, addend []byte) {
	sum, addend = sum[:f.Size()], addend[:f.Size()]
	for len(sum) > 0 {
		topBits := f.topBits[:min(len(f.topBits), len(sum)/8)]
		addWords(sum, addend, topBits)
		sum, addend = sum[8*len(topBits):], addend[8*len(topBits):]
	}
}

func addWords(sum, addend []byte, topBits []uint64) {
	var carryIn uint64
	for index, top := range topBits {
		left := binary.LittleEndian.Uint64(sum[8*index:])
		right := binary.LittleEndian.Uint64(addend[8*index:])
		// Every word has a top bit, which absorbs carryIn, so carryOut does not depend on it.
		word, carryOut := bits.Add64(left&^top, right&^top, 0)
		binary.LittleEndian.PutUint64(sum[8*index:], (word+carryIn)^(left^right)&top)
		carryIn = carryOut
	}
}
