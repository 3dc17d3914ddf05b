package main

import "fmt"

// Arithmetic modulo p = 2^255 - 19 on eight lanes, in five limbs of radix 2^51.
//
// IFMA reads the low 52 bits of each operand, so multiplication needs "tight" limbs, below 2^52.
// It returns "loose" limbs, below 267 * 2^52 < 2^61. Loose elements are added and subtracted without
// carries, and one carry pass makes the result tight again.

const (
	limbCount  = 5
	limbBits   = 51
	vectorSize = 64 // bytes
)

// Registers that hold constants throughout a kernel.
const (
	limbMask = "Z30"
	nineteen = "Z31"
)

// element names the operand of each limb: a vector register or a memory reference.
type element [limbCount]string

// The operands of a multiplication, and the registers that it overwrites.
var (
	left         = newRegisterElement(0)
	right        = newRegisterElement(5)
	accumulators = newRegisters(10, 2*limbCount)
	carries      = newRegisterElement(20)
)

func newRegisters(first, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("Z%d", first+index)
	}
	return names
}

func newRegisterElement(first int) element { return element(newRegisters(first, limbCount)) }

// newMemoryElement returns the element that starts at offset from the register base.
func newMemoryElement(base string, offset int) (e element) {
	for limb := range e {
		e[limb] = fmt.Sprintf("%d(%s)", offset+limb*vectorSize, base)
	}
	return e
}

// emitLimbwise emits one instruction per limb.
func (a *assembler) emitLimbwise(mnemonic string, operands ...element) {
	for limb := range limbCount {
		limbOperands := make([]string, len(operands))
		for index, operand := range operands {
			limbOperands[index] = operand[limb]
		}
		a.emit(mnemonic, limbOperands...)
	}
}

// repeatOperand uses one operand for all limbs.
func repeatOperand(operand string) element {
	return element{operand, operand, operand, operand, operand}
}

// Multiples of p that keep differences non-negative. All limbs but the lowest are equal.
var (
	twiceModulus = element{"Z26", "Z27", "Z27", "Z27", "Z27"} // tight, and above any fully reduced element
	looseModulus = element{"Z28", "Z29", "Z29", "Z29", "Z29"} // 2^11 * p, above any loose element
)

const looseModulusShift = 11

func (a *assembler) broadcast(value uint64, register string) {
	a.emit("MOVQ", fmt.Sprintf("$%#x", value), "AX")
	a.emit("VPBROADCASTQ", "AX", register)
}

func (a *assembler) loadCarryConstants() {
	a.broadcast(1<<limbBits-1, limbMask)
	a.broadcast(19, nineteen)
}

// loadModulus sets registers to 2^shift * p.
func (a *assembler) loadModulus(registers element, shift int) {
	a.broadcast((1<<limbBits-19)<<shift, registers[0])
	a.broadcast((1<<limbBits-1)<<shift, registers[1])
}

func (a *assembler) loadConstants() {
	a.loadCarryConstants()
	a.loadModulus(twiceModulus, 1)
	a.loadModulus(looseModulus, looseModulusShift)
}

func (a *assembler) move(source, destination element) {
	a.emitLimbwise("VMOVDQU64", source, destination)
}

// carry makes the limbs in registers tight. All carries are taken at once, so there is no chain.
func (a *assembler) carry(registers element) {
	a.emitLimbwise("VPSRLQ", repeatOperand(fmt.Sprintf("$%d", limbBits)), registers, carries)
	a.emitLimbwise("VPANDQ", repeatOperand(limbMask), registers, registers)
	a.emit("VPMADD52LUQ", nineteen, carries[limbCount-1], registers[0])
	for limb := 1; limb < limbCount; limb++ {
		a.emit("VPADDQ", carries[limb-1], registers[limb], registers[limb])
	}
}

// loadTight sets registers to the loose element x, made tight.
func (a *assembler) loadTight(x, registers element) {
	a.move(x, registers)
	a.carry(registers)
}

// add sets registers to x + y, made tight.
func (a *assembler) add(x, y, registers element) {
	a.move(x, registers)
	a.emitLimbwise("VPADDQ", y, registers, registers)
	a.carry(registers)
}

// subtract sets registers to x - y, made tight.
func (a *assembler) subtract(x, y, registers element) {
	a.emitLimbwise("VPADDQ", x, looseModulus, registers)
	a.emitLimbwise("VPSUBQ", y, registers, registers)
	a.carry(registers)
}

// multiply stores the loose product of the tight elements x and y, which are in registers.
func (a *assembler) multiply(x, y, destination element) {
	a.clearAccumulators()
	accumulate := func(mnemonic string, columnOffset int) {
		for i := range limbCount {
			for j := range limbCount {
				a.emit(mnemonic, y[j], x[i], accumulators[i+j+columnOffset])
			}
		}
	}
	// The high half of a limb product has weight 2^52: twice that of the next column.
	accumulate("VPMADD52HUQ", 1)
	a.doubleRegisters(accumulators[1:])
	accumulate("VPMADD52LUQ", 0)
	a.foldAccumulators(destination)
}

func (a *assembler) clearAccumulators() {
	for _, accumulator := range accumulators {
		a.emit("VPXORQ", accumulator, accumulator, accumulator)
	}
}

func (a *assembler) doubleRegisters(registers []string) {
	for _, register := range registers {
		a.emit("VPADDQ", register, register, register)
	}
}

// foldAccumulators stores the loose element whose ten columns are in the accumulators. 2^255 = 19 modulo p.
func (a *assembler) foldAccumulators(destination element) {
	low, high := element(accumulators[:limbCount]), element(accumulators[limbCount:])
	a.emitLimbwise("VPMULLQ", repeatOperand(nineteen), high, high)
	a.emitLimbwise("VPADDQ", high, low, low)
	a.move(low, destination)
}

// multiplyByMemory is multiply for a y in memory. Loading y once is faster than 50 memory operands.
func (a *assembler) multiplyByMemory(x, y, destination element) {
	a.move(y, carries)
	a.multiply(x, carries, destination)
}

func (a *assembler) writeMultiplyIFMA() {
	a.beginFunction("multiplyIFMA", [2]string{"product", "DI"}, [2]string{"x", "SI"}, [2]string{"y", "DX"})
	a.loadCarryConstants()
	a.loadTight(newMemoryElement("SI", 0), left)
	a.loadTight(newMemoryElement("DX", 0), right)
	a.multiply(left, right, newMemoryElement("DI", 0))
	a.endFunction()
}

// writeAddAndSubtractIFMA takes loose elements. Its limbs stay below 2^63, and the carries are left to the multiplication.
func (a *assembler) writeAddAndSubtractIFMA() {
	a.beginFunction("addAndSubtractIFMA",
		[2]string{"sum", "DI"}, [2]string{"difference", "BX"}, [2]string{"x", "SI"}, [2]string{"y", "DX"})
	a.loadModulus(looseModulus, looseModulusShift)
	a.move(newMemoryElement("SI", 0), left)
	a.move(newMemoryElement("DX", 0), right)
	a.emitLimbwise("VPADDQ", left, right, carries)
	a.move(carries, newMemoryElement("DI", 0))
	a.emitLimbwise("VPADDQ", left, looseModulus, left)
	a.emitLimbwise("VPSUBQ", right, left, left)
	a.move(left, newMemoryElement("BX", 0))
	a.endFunction()
}
