package main

import (
	"fmt"
	"strings"
)

// The kernels of this file add points whose four coordinates are the lanes of a vector, in two multiplications:
//
//	(A, B, D, C) = (X - Y, Y + X, Z, T) * (x - y, y + x, 2*z, 2*d*t)
//	(H, E, F, G) = (A + B, B - A, D - C, C + D)
//	(X, Y, Z, T) = (E, G, F, E) * (F, H, G, H)
//
// A point is contiguous, so adding to an arbitrary one needs no transposition. With IFMA, a vector has two points.

const (
	packedLimbSize  = 32
	packedPointSize = floatLimbCount * packedLimbSize

	// These select lanes of (H, E, F, G).
	leftFactorLanes  = "$0x6d"
	rightFactorLanes = "$0x32"
)

func (a *assembler) beginAddPoints(name string, frameSize int) {
	a.beginFunctionWithFrame(name, frameSize, [2]string{"sums", "DI"}, [2]string{"addends", "BX"}, [2]string{"steps", "SI"}, [2]string{"stepCount", "CX"})
}

// loadStep sets two registers to the addresses of the sum and the addend of a step, and prefetches a later sum.
func (a *assembler) loadStep(index int, sum, addend string) {
	loadSumOffset := func(index int, register string) {
		a.emit("MOVL", fmt.Sprintf("%d(SI)", 4*index), register)
		a.emit("SHRL", "$1", register)
		a.emit("IMUL3L", fmt.Sprintf("$%d", packedPointSize), register, register)
	}
	loadSumOffset(index, sum)
	a.emit("ADDQ", "DI", sum)
	a.emit("MOVL", fmt.Sprintf("%d(SI)", 4*index), addend)
	a.emit("ANDL", "$1", addend)
	a.emit("IMUL3L", fmt.Sprintf("$%d", packedPointSize), addend, addend)
	a.emit("ADDQ", "BX", addend)
	loadSumOffset(index+4, "AX")
	for offset := 0; offset < packedPointSize; offset += 64 {
		a.emit("PREFETCHT0", fmt.Sprintf("%d(DI)(AX*1)", offset))
	}
}

func (a *assembler) repeatSteps(stride int) {
	a.emit("ADDQ", fmt.Sprintf("$%d", 4*stride), "SI")
	a.emit("SUBQ", fmt.Sprintf("$%d", stride), "CX")
	a.emit("JGT", "loop")
	a.endFunction()
}

func (a *assembler) writeAddPointsFloats() {
	for index, signs := range [][4]float64{{-1, 1, 0, 0}, {1, -1, -1, 1}} {
		a.writeLimbTable(fmt.Sprint("signs", index), len(signs), func(lane int) uint64 { return encodeFloat(signs[lane], 0) })
	}
	sum, first, second := floatOperand{base: "R8"}, floatOperand{"R10", 0}, floatOperand{"R10", packedPointSize}
	// addNeighbors adds to each lane of register the other lane of its pair, times the sign in Y15.
	addNeighbors := func(register string) {
		a.emit("VPERMILPD", "$5", register, "Y0")
		a.emit("VFMADD231PD", "Y15", "Y0", register)
	}
	a.beginAddPoints("addPointsFloats", 2*packedPointSize+floatVectorSize)
	a.emit("LEAQ", "31(SP)", "R10")
	a.emit("ANDQ", "$-32", "R10")
	a.broadcastConstant("wrapFactor", 0, floatWrapFactor)
	a.writeLine("\nloop:")
	a.loadStep(0, sum.base, "R9")
	a.emit("VMOVUPD", "signs0<>(SB)", "Y15")
	for limb, register := range floatResult {
		a.emit("VMOVUPD", sum.getLimb(limb), register)
		addNeighbors(register)
	}
	a.storeFloatResult(first)
	a.multiplyFloats(first, floatOperand{base: "R9"})
	a.emit("VMOVUPD", "signs1<>(SB)", "Y15")
	for limb, register := range floatResult {
		addNeighbors(register)
		a.emit("VPERMPD", leftFactorLanes, register, "Y0")
		a.emit("VPERMPD", rightFactorLanes, register, register)
		a.emit("VMOVUPD", "Y0", first.getLimb(limb))
	}
	a.storeFloatResult(second)
	a.multiplyFloats(first, second)
	a.storeFloatResult(sum)
	a.repeatSteps(1)
}

func getLowHalf(register string) string { return strings.Replace(register, "Z", "Y", 1) }

// loadPoints sets the halves of registers to the points at two addresses.
func (a *assembler) loadPoints(first, second string, registers element) {
	for limb, register := range registers {
		a.emit("VMOVDQU64", fmt.Sprintf("%d(%s)", limb*packedLimbSize, first), getLowHalf(register))
		a.emit("VINSERTI64X4", "$1", fmt.Sprintf("%d(%s)", limb*packedLimbSize, second), register, register)
	}
}

func (a *assembler) storePoints(registers element, first, second string) {
	for limb, register := range registers {
		a.emit("VMOVDQU64", getLowHalf(register), fmt.Sprintf("%d(%s)", limb*packedLimbSize, first))
		a.emit("VEXTRACTI64X4", "$1", register, fmt.Sprintf("%d(%s)", limb*packedLimbSize, second))
	}
}

// addNeighbors adds to the lanes in addMask of the loose element left the other lane of their pair, negated in the lanes of
// negateMask, and makes the result tight.
func (a *assembler) addNeighbors(addMask, negateMask string) {
	a.emitLimbwise("VPSHUFD", repeatOperand("$0x4e"), left, carries)
	a.emitLimbwise("VPSUBQ", carries, looseModulus, repeatOperand(negateMask), carries)
	a.emitLimbwise("VPADDQ", carries, left, repeatOperand(addMask), left)
	a.carry(left)
}

func (a *assembler) writeAddPointsIFMA() {
	a.beginAddPoints("addPointsIFMA", 0)
	a.loadCarryConstants()
	a.loadModulus(looseModulus, looseModulusShift)
	for index, mask := range []string{"$0x33", "$0x11", "$0xff", "$0x66"} {
		a.emit("MOVL", mask, "AX")
		a.emit("KMOVW", "AX", fmt.Sprint("K", 1+index))
	}
	a.writeComment("Make both addends tight.")
	a.emit("LEAQ", fmt.Sprintf("%d(BX)", packedPointSize), "R9")
	a.loadPoints("BX", "R9", right)
	a.carry(right)
	a.storePoints(right, "BX", "R9")
	a.writeLine("\nloop:")
	a.loadStep(0, "R8", "R9")
	a.loadStep(1, "R10", "R11")
	a.loadPoints("R8", "R10", left)
	a.loadPoints("R9", "R11", right)
	a.addNeighbors("K1", "K2")
	a.multiply(left, right, left)
	a.addNeighbors("K3", "K4")
	a.emitLimbwise("VPERMQ", repeatOperand(rightFactorLanes), left, right)
	a.emitLimbwise("VPERMQ", repeatOperand(leftFactorLanes), left, left)
	a.multiply(left, right, left)
	a.storePoints(left, "R8", "R10")
	a.repeatSteps(2)
}

// writeSelectAddend works on the words of either encoding. The negative of an addend, scaled by -1, has its first two
// lanes exchanged and its third lane negated. The argument constants is a selectionConstants.
func (a *assembler) writeSelectAddend() {
	const multipleCount, magnitude, counter, minusOne, mask = 8, "Y12", "Y13", "Y14", "Y15"
	a.beginFunction("selectAddendAVX2", [2]string{"addend", "DI"}, [2]string{"multiples", "SI"}, [2]string{"digit", "AX"}, [2]string{"constants", "BX"})
	a.writeComment("A table is read in order, and is rarely in the cache. Prefetch its next multiples.")
	for offset := 0; offset < multipleCount*packedPointSize; offset += 64 {
		a.emit("PREFETCHT0", fmt.Sprintf("%d(SI)", multipleCount*packedPointSize+offset))
	}
	a.emit("CQO")
	a.emit("XORQ", "DX", "AX")
	a.emit("SUBQ", "DX", "AX")
	a.emit("VMOVQ", "AX", "X12")
	a.emit("VPBROADCASTQ", "X12", magnitude)
	a.emit("VPXOR", counter, counter, counter)
	a.emit("VPCMPEQQ", minusOne, minusOne, minusOne)
	for multiple := range 1 + multipleCount {
		a.emit("VPCMPEQQ", counter, magnitude, mask)
		a.emit("VPSUBQ", minusOne, counter, counter)
		for limb, register := range floatResult {
			if multiple == 0 {
				a.emit("VPAND", floatOperand{base: "BX"}.getLimb(limb), mask, register)
				continue
			}
			a.emit("VBLENDVPD", mask, floatOperand{"SI", (multiple - 1) * packedPointSize}.getLimb(limb), register, register)
		}
	}
	a.emit("VMOVQ", "DX", "X15")
	a.emit("VPBROADCASTQ", "X15", mask)
	for limb, register := range floatResult {
		a.emit("VPERMQ", "$0xe1", register, "Y0")
		a.emit("VPXOR", floatOperand{"BX", packedPointSize}.getLimb(limb), "Y0", "Y0")
		a.emit("VPADDQ", floatOperand{"BX", 2 * packedPointSize}.getLimb(limb), "Y0", "Y0")
		a.emit("VPBLENDVB", mask, "Y0", register, register)
	}
	a.storeFloatResult(floatOperand{base: "DI"})
	a.endFunction()
}
