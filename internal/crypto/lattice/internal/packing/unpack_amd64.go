//go:build !purego

package packing

import "golang.org/x/sys/cpu"

// unpackPattern extracts eight elements, which occupy Width bytes, as four pairs. Each pair is read
// with one load of 16 bytes.
type unpackPattern struct {
	offsets     [4]uint64 // the byte where each pair starts
	byteIndexes [8]uint64 // the 8 bytes of its pair's load from the one where each element starts
	shifts      [8]uint64 // the bit of that byte where it starts
}

// unpackPrefix decodes a multiple of 64 elements, which end at a word boundary, and returns their count. If isAdding is true, it adds them to values.
func (f Format) unpackPrefix(values []uint64, data []byte, isAdding bool) int {
	const maxWidth, loadSize = 56, 16
	length := min(len(values), (len(data)-loadSize)/f.width*8) &^ 63
	if !cpu.X86.HasAVX2 || f.width > maxWidth || length <= 0 {
		return 0
	}
	var pattern unpackPattern
	for index := range pattern.shifts {
		position, pairOffset := uint64(index*f.width), uint64(index&^1*f.width/8)
		pattern.offsets[index/2], pattern.shifts[index] = pairOffset, position%8
		pattern.byteIndexes[index] = (position/8-pairOffset)*0x0101010101010101 + 0x0706050403020100
	}
	unpackAVX2(values[:length], data, &pattern, f.width, f.getMask(), isAdding)
	return length
}

//go:noescape
func unpackAVX2(values []uint64, data []byte, pattern *unpackPattern, width int, mask uint64, isAdding bool)

// packPrefix encodes a multiple of 64 elements, and returns their count. It may overwrite later bytes of output.
func (f Format) packPrefix(output []byte, values []uint64) int {
	const maxWidth, storeSize = 30, 16
	length := min(len(values), (len(output)-storeSize)/f.width*8) &^ 63
	if !cpu.X86.HasAVX2 || f.width > maxWidth || length <= 0 {
		return 0
	}
	packAVX2(output, values[:length], f.width, f.getMask())
	return length
}

//go:noescape
func packAVX2(output []byte, values []uint64, width int, mask uint64)
