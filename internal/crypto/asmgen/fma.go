package main

import (
	"fmt"
	"math"
)

// Arithmetic modulo p = 2^255 - 19 on four lanes of float64, in six limbs of radix 2^42.5.
//
// Limb k is a multiple of 2^o(k), where o(k) = ceil(42.5k). The product of limbs i and j is
// therefore a multiple of 2^o(i+j), and belongs to column i+j. Beyond column 5 it is scaled by
// 19/2^255 and belongs to column i+j-6.
//
// A column's sum has up to 93 bits, so it is split over two accumulators. The high one starts at
// the rounding constant 1.5 * 2^(52+o(k+1)), whose last place is 2^o(k+1). Adding a product to it
// rounds the product to that place, and a second fused multiply-add recovers the rounding error
// exactly. The low accumulator sums those errors, which have at most 43 bits each.
//
// For loose operands, a limb product is below 1.03 * 2^(42.5(i+j+2)+1), and a column has a weight of
// at most 1 + 5*19 such products. That is below 2^50.2 last places, so the high accumulator stays
// within 2^51 places of its start and keeps its exponent. Each limb is below 2^51 * 2^o(k) before
// the carry pass, and each carry is below 2^14 * 2^o(k), so the result is tight.

const (
	floatLaneCount  = 4
	floatLimbCount  = 6
	floatVectorSize = 32 // bytes
)

var floatLimbOffsets = [floatLimbCount + 1]int{0, 43, 85, 128, 170, 213, 255}

func getFloatLimb(base string, limb int) string {
	return fmt.Sprintf("%d(%s)", limb*floatVectorSize, base)
}

func (a *assembler) writeLimbTable(name string, length int, getValue func(limb int) uint64) {
	a.writeLine("")
	for limb := range length {
		a.writeLine("DATA %s<>+%d(SB)/8, $%#x", name, 8*limb, getValue(limb))
	}
	a.writeLine("GLOBL %s<>(SB), RODATA|NOPTR, $%d", name, 8*length)
}

func encodeFloat(fraction float64, exponent int) uint64 {
	return math.Float64bits(math.Ldexp(fraction, exponent))
}

func (a *assembler) writeRoundingConstants() {
	a.writeLimbTable("wrapFactor", 1, func(int) uint64 { return encodeFloat(19, -255) })
	a.writeLimbTable("rounding", floatLimbCount, func(limb int) uint64 { return encodeFloat(1.5, 52+floatLimbOffsets[limb+1]) })
}

func (a *assembler) writeUnpackingConstants() {
	a.writeLimbTable("exponent", floatLimbCount, func(limb int) uint64 { return encodeFloat(1, 52+floatLimbOffsets[limb]) })
	a.writeLimbTable("mask", floatLimbCount, func(limb int) uint64 { return 1<<(floatLimbOffsets[limb+1]-floatLimbOffsets[limb]) - 1 })
}

// broadcastConstant loads one element of a table from writeLimbTable into every lane.
func (a *assembler) broadcastConstant(name string, index int, register string) {
	a.emit("VBROADCASTSD", fmt.Sprintf("%s<>+%d(SB)", name, 8*index), register)
}

// floatResult is where multiplyFloats leaves the product.
var floatResult = [floatLimbCount]string{"Y6", "Y7", "Y8", "Y9", "Y10", "Y11"}

// floatWrapFactor holds 19/2^255 throughout a kernel.
const floatWrapFactor = "Y14"

// floatOperand is an element in memory.
type floatOperand struct {
	base   string
	offset int
}

func (o floatOperand) getLimb(limb int) string {
	return fmt.Sprintf("%d(%s)", o.offset+limb*floatVectorSize, o.base)
}

func (a *assembler) storeFloatResult(destination floatOperand) {
	for limb, register := range floatResult {
		a.emit("VMOVUPD", register, destination.getLimb(limb))
	}
}

func (a *assembler) writeMultiplyFloats() {
	a.beginFunction("MultiplyFloats", [2]string{"product", "DI"}, [2]string{"x", "SI"}, [2]string{"y", "DX"})
	a.broadcastConstant("wrapFactor", 0, floatWrapFactor)
	a.multiplyFloats(floatOperand{base: "SI"}, floatOperand{base: "DX"})
	a.storeFloatResult(floatOperand{base: "DI"})
	a.endFunction()
}

// multiplyFloats sets floatResult to x * y, and overwrites all other registers but floatWrapFactor. If x is y, it
// computes each product of two different limbs once, with one of them doubled. The columns' sums are the same.
func (a *assembler) multiplyFloats(x, y floatOperand) {
	const xLimb, wrappedXLimb, wrapFactor = "Y12", "Y13", floatWrapFactor
	high, low, spare := [floatLimbCount]string{"Y0", "Y1", "Y2", "Y3", "Y4", "Y5"}, floatResult, "Y15"
	for column := range high {
		a.broadcastConstant("rounding", column, high[column])
	}
	for i := range floatLimbCount {
		a.writeComment(fmt.Sprintf("Accumulate x[%d] * y.", i))
		a.emit("VMOVUPD", x.getLimb(i), xLimb)
		isWrapped := false // whether wrappedXLimb is set
		for j := range floatLimbCount {
			column, factor, yLimb := (i+j)%floatLimbCount, xLimb, y.getLimb(j)
			if x == y && j < i {
				continue
			}
			if x == y && j == i+1 {
				doubled := map[bool]string{false: xLimb, true: wrappedXLimb}[isWrapped]
				a.emit("VADDPD", doubled, doubled, doubled)
			}
			if i+j >= floatLimbCount {
				if !isWrapped {
					a.emit("VMULPD", wrapFactor, xLimb, wrappedXLimb)
				}
				factor, isWrapped = wrappedXLimb, true
			}
			previous, roundingError := high[column], high[column]
			if i == 0 {
				roundingError = low[column]
			}
			high[column], spare = spare, previous
			a.emit("VMOVUPD", yLimb, high[column])
			a.emit("VFMADD213PD", previous, factor, high[column])
			a.emit("VSUBPD", high[column], previous, roundingError)
			a.emit("VFMADD231PD", yLimb, factor, roundingError)
			if i > 0 {
				a.emit("VADDPD", roundingError, low[column], low[column])
			}
		}
	}

	addToNextLimbs := func() {
		a.emit("VFMADD231PD", wrapFactor, high[floatLimbCount-1], low[0])
		for limb := 1; limb < floatLimbCount; limb++ {
			a.emit("VADDPD", high[limb-1], low[limb], low[limb])
		}
	}
	a.writeComment("Add each high accumulator to the next limb.")
	for limb := range high {
		a.broadcastConstant("rounding", limb, spare)
		a.emit("VSUBPD", spare, high[limb], high[limb])
	}
	addToNextLimbs()
	a.writeComment("Take all carries at once.")
	for limb := range high {
		a.broadcastConstant("rounding", limb, spare)
		a.emit("VADDPD", spare, low[limb], high[limb])
		a.emit("VSUBPD", spare, high[limb], high[limb])
		a.emit("VSUBPD", high[limb], low[limb], low[limb])
	}
	addToNextLimbs()
}

func (a *assembler) writeAddAndSubtractFloats() {
	a.beginFunction("AddAndSubtractFloats",
		[2]string{"sum", "DI"}, [2]string{"difference", "BX"}, [2]string{"x", "SI"}, [2]string{"y", "DX"})
	for limb := range floatLimbCount {
		a.emit("VMOVUPD", getFloatLimb("SI", limb), "Y0")
		a.emit("VADDPD", getFloatLimb("DX", limb), "Y0", "Y1")
		a.emit("VSUBPD", getFloatLimb("DX", limb), "Y0", "Y0")
		a.emit("VMOVUPD", "Y1", getFloatLimb("DI", limb))
		a.emit("VMOVUPD", "Y0", getFloatLimb("BX", limb))
	}
	a.endFunction()
}

func (a *assembler) writeLoadEntries() {
	const encodingSize = 32
	offsets := [floatLaneCount]string{"R8", "R9", "R10", "R11"} // of each lane's encoding in the table

	a.beginFunction("loadEntries",
		[2]string{"entries", "DI"}, [2]string{"table", "BX"}, [2]string{"terms", "SI"}, [2]string{"segmentLength", "DX"})
	loadEntryOffset := func(stepOffset int, register string) {
		a.emit("MOVL", fmt.Sprintf("%d(SI)", 4*stepOffset), register)
		a.emit("SHRL", "$const_indexShift", register)
		a.emit("IMUL3L", fmt.Sprintf("$%d", 4*encodingSize), register, register)
	}
	for lane, offset := range offsets {
		a.writeComment(fmt.Sprintf("Lane %d: a negative term starts at the entry's last encoding.", lane))
		loadEntryOffset(0, offset)
		a.emit("MOVL", "(SI)", "AX")
		a.emit("ANDL", "$const_negativeFlag", "AX")
		a.emit("IMUL3L", fmt.Sprintf("$%d", 3*encodingSize), "AX", "AX")
		a.emit("ADDL", "AX", offset)
		loadEntryOffset(prefetchDistance, "AX")
		a.emit("PREFETCHT0", "(BX)(AX*1)")
		a.emit("PREFETCHT0", "64(BX)(AX*1)")
		a.emit("LEAQ", "(SI)(DX*4)", "SI")
	}

	// XOR steps through the encodings 0, 1, 3 for a positive term and 3, 2, 0 for a negative one.
	for index, fieldName := range []string{"halfSum", "product", "halfDifference"} {
		a.writeComment(fieldName)
		for _, offset := range offsets {
			if index > 0 {
				a.emit("XORL", fmt.Sprintf("$%d", index*encodingSize), offset)
			}
		}
		a.unpackHalfEncodings(offsets, 0, fieldName)
		a.unpackHalfEncodings(offsets, 1, fieldName)
	}
	a.endFunction()
}

// unpackHalfEncodings converts 128 bits of each lane's encoding to three limbs of the field fieldName.
func (a *assembler) unpackHalfEncodings(offsets [floatLaneCount]string, half int, fieldName string) {
	getHalf := func(lane int) string { return fmt.Sprintf("%d(BX)(%s*1)", 16*half, offsets[lane]) }
	const lowWords, highWords = "Y2", "Y3"
	a.emit("VMOVDQU", getHalf(0), "X0")
	a.emit("VMOVDQU", getHalf(1), "X1")
	a.emit("VINSERTI128", "$1", getHalf(2), "Y0", "Y0")
	a.emit("VINSERTI128", "$1", getHalf(3), "Y1", "Y1")
	a.emit("VPUNPCKLQDQ", "Y1", "Y0", lowWords)
	a.emit("VPUNPCKHQDQ", "Y1", "Y0", highWords)

	firstLimb := 3 * half
	getStartBit := func(index int) int { return floatLimbOffsets[firstLimb+index] - 128*half }
	a.emit("VPSRLQ", fmt.Sprintf("$%d", getStartBit(1)), lowWords, "Y0")
	a.emit("VPSLLQ", fmt.Sprintf("$%d", 64-getStartBit(1)), highWords, "Y1")
	a.emit("VPOR", "Y1", "Y0", "Y0")
	a.emit("VPSRLQ", fmt.Sprintf("$%d", getStartBit(2)-64), highWords, highWords)
	for index, register := range []string{lowWords, "Y0", highWords} {
		limb := firstLimb + index
		if register != highWords {
			a.broadcastConstant("mask", limb, "Y1")
			a.emit("VPAND", "Y1", register, register)
		}
		// The integer becomes the fraction of 2^(52+o(limb)), which is then subtracted.
		a.broadcastConstant("exponent", limb, "Y1")
		a.emit("VPOR", "Y1", register, register)
		a.emit("VSUBPD", "Y1", register, register)
		a.emit("VMOVUPD", register, fmt.Sprintf("(floatAffinePoint_%s+%d)(DI)", fieldName, limb*floatVectorSize))
	}
}
