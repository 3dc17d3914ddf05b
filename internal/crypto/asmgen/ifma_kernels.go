package main

import (
	"fmt"
	"slices"
)

const (
	laneCount   = 8
	elementSize = limbCount * vectorSize
	// prefetchDistance is in steps. It must stay below paddingTermCount - laneCount.
	prefetchDistance = 4
	// rowSize is the distance in bytes between two limbs of vectorWorkspace.bucketEnds.
	rowSize = "(const_bucketCount+const_laneCount)*8"
)

// General-purpose registers of both kernels. AX is scratch.
const (
	frame       = "BX"  // the stack frame, aligned to vectorSize
	accumulator = "CX"  // the vectorPoint that is added to
	column      = "DX"  // the next column of bucketEnds
	remaining   = "R13" // the number of iterations left
)

// Further registers of accumulateTerms.
const (
	table        = "R12"
	lowTerms     = "SI"  // the next term of lane 0
	highTerms    = "DI"  // the next term of lane 4
	stride       = "R8"  // the size of one lane's terms in bytes
	tripleStride = "R9"  // 3 * stride
	negativeBits = "R10" // bit i is the sign of lane i's term
	endBits      = "R11" // bit i is set if lane i's term ends a bucket
)

// vectorPoint has the coordinates of a point in memory.
type vectorPoint struct{ x, y, z, t element }

var sum = vectorPoint{
	x: newMemoryElement(accumulator, 0*elementSize),
	y: newMemoryElement(accumulator, 1*elementSize),
	z: newMemoryElement(accumulator, 2*elementSize),
	t: newMemoryElement(accumulator, 3*elementSize),
}

// Temporaries in the stack frame. A to H are named as in the addition formulas.
var (
	termA, termB, termC, termD = getSlot(0), getSlot(1), getSlot(2), getSlot(3)
	termE, termH               = getSlot(4), getSlot(5)

	halfSum, halfDifference, product = getSlot(6), getSlot(7), getSlot(8)
	twiceD                           = getSlot(9)
)

const slotCount = 10

func getSlot(index int) element { return newMemoryElement(frame, index*elementSize) }

// getColumn returns one coordinate of the laneCount bucket ends at the register column.
func getColumn(coordinate int) (e element) {
	for limb := range e {
		e[limb] = fmt.Sprintf("(%d*%s)(%s)", coordinate*limbCount+limb, rowSize, column)
	}
	return e
}

// beginKernel starts a function whose first argument is the workspace and that adds to its field
// accumulatorField.
func (a *assembler) beginKernel(name string, argumentSize int, accumulatorField string) {
	a.writeLine("\nTEXT ·%s(SB), 0, $%d-%d", name, slotCount*elementSize+vectorSize, argumentSize)
	a.emit("LEAQ", fmt.Sprintf("%d(SP)", vectorSize-1), frame)
	a.emit("ANDQ", fmt.Sprintf("$-%d", vectorSize), frame)
	a.emit("MOVQ", "workspace+0(FP)", "AX")
	a.emit("LEAQ", "vectorWorkspace_"+accumulatorField+"(AX)", accumulator)
	a.emit("LEAQ", "vectorWorkspace_bucketEnds(AX)", column)
	a.loadConstants()
}

// endKernel closes the loop that starts at the label "loop", and the function.
func (a *assembler) endKernel() {
	a.emit("DECQ", remaining)
	a.emit("JNZ", "loop")
	a.emit("VZEROUPPER")
	a.emit("RET")
}

func (a *assembler) writeAccumulateTerms() {
	a.beginKernel("accumulateTerms", 32, "runningSums")
	a.emit("MOVQ", "table+8(FP)", table)
	a.emit("MOVQ", "terms+16(FP)", lowTerms)
	a.emit("MOVQ", "stepCount+24(FP)", remaining)
	a.emit("IMUL3Q", "$4", remaining, stride)
	a.emit("IMUL3Q", "$3", stride, tripleStride)
	a.emit("LEAQ", fmt.Sprintf("(%s)(%s*4)", lowTerms, stride), highTerms)
	a.writeLine("\nloop:")
	a.loadTableEntries()

	a.writeComment("A = (y - x) * halfDifference")
	a.subtract(sum.y, sum.x, left)
	a.multiplyByMemory(left, halfDifference, termA)
	a.writeComment("B = (y + x) * halfSum")
	a.add(sum.y, sum.x, left)
	a.multiplyByMemory(left, halfSum, termB)
	a.writeComment("C = t * product")
	a.loadTight(sum.t, left)
	a.multiplyByMemory(left, product, termC)
	a.finishAddition(sum.z)

	a.writeComment("Append the lanes that ended a bucket to bucketEnds.")
	a.emit("KMOVB", endBits, "K2")
	for index, coordinate := range []element{sum.x, sum.y, sum.z, sum.t} {
		a.move(coordinate, left)
		a.emitLimbwise("VPCOMPRESSQ.Z", left, repeatOperand("K2"), left)
		a.move(left, getColumn(index))
	}
	a.emit("POPCNTL", endBits, "AX")
	a.emit("LEAQ", fmt.Sprintf("(%s)(AX*8)", column), column)

	a.emit("ADDQ", "$4", lowTerms)
	a.emit("ADDQ", "$4", highTerms)
	a.endKernel()
}

// loadTableEntries reads the next term of every lane and leaves the signed table entries in
// halfSum, halfDifference and product.
func (a *assembler) loadTableEntries() {
	firstLines, secondLines, spare := newRegisters(0, laneCount), newRegisters(8, laneCount), newRegisters(16, laneCount)
	getEntryLine := func(line int) string { return fmt.Sprintf("%d(%s)(AX*1)", line*vectorSize, table) }

	a.writeComment("Decode the terms, load their table entries and prefetch later ones.")
	a.emit("XORL", negativeBits, negativeBits)
	a.emit("XORL", endBits, endBits)
	for lane := laneCount - 1; lane >= 0; lane-- {
		a.emit("MOVL", getTermOperand(lane, 0), "AX")
		for _, flagBits := range []string{negativeBits, endBits} {
			a.emit("SHRL", "$1", "AX")
			a.emit("ADCL", flagBits, flagBits)
		}
		a.emit("SHRL", "$(const_indexShift-2)", "AX")
		a.emit("IMUL3L", "$vectorEntry__size", "AX", "AX")
		a.emit("VMOVDQU64", getEntryLine(0), firstLines[lane])
		a.emit("VMOVDQU64", getEntryLine(1), secondLines[lane])

		a.emit("MOVL", getTermOperand(lane, prefetchDistance), "AX")
		a.emit("SHRL", "$const_indexShift", "AX")
		a.emit("IMUL3L", "$vectorEntry__size", "AX", "AX")
		a.emit("PREFETCHT0", getEntryLine(0))
		a.emit("PREFETCHT0", getEntryLine(1))
	}

	a.writeComment("Transpose from one entry per register to one limb per register.")
	firstWords, spare := a.transpose(firstLines, spare)
	secondWords, spare := a.transpose(secondLines, spare)
	words := slices.Concat(firstWords, secondWords)
	sums, differences, products := element(words[0:5]), element(words[5:10]), element(words[10:15])

	a.writeComment("Negate the entries of negative digits.")
	negative, selected := repeatOperand("K1"), element(spare[:limbCount])
	a.emit("KMOVB", negativeBits, "K1")
	a.emitLimbwise("VPBLENDMQ", sums, differences, negative, selected)
	a.move(selected, halfDifference)
	a.emitLimbwise("VPBLENDMQ", differences, sums, negative, selected)
	a.move(selected, halfSum)
	a.emitLimbwise("VPSUBQ", products, twiceModulus, negative, products)
	a.move(products, product)
}

// getTermOperand addresses the term of lane that is stepOffset steps ahead.
func getTermOperand(lane, stepOffset int) string {
	base := []string{lowTerms, highTerms}[lane/4]
	index := []string{"", "(" + stride + "*1)", "(" + stride + "*2)", "(" + tripleStride + "*1)"}[lane%4]
	return fmt.Sprintf("%d(%s)%s", 4*stepOffset, base, index)
}

// transpose transposes an 8x8 matrix of words. It returns the registers that hold the result and
// those that are free afterwards.
func (a *assembler) transpose(rows, spare []string) (columns, free []string) {
	for row := 0; row < laneCount; row += 2 {
		a.emit("VPUNPCKLQDQ", rows[row+1], rows[row], spare[row])
		a.emit("VPUNPCKHQDQ", rows[row+1], rows[row], spare[row+1])
	}
	// Each pass separates the even from the odd 128-bit blocks of two rows.
	for _, distance := range []int{2, 4} {
		rows, spare = spare, rows
		for row := range laneCount {
			if row&distance == 0 {
				a.emit("VSHUFI64X2", "$0x88", rows[row+distance], rows[row], spare[row])
				a.emit("VSHUFI64X2", "$0xdd", rows[row+distance], rows[row], spare[row+distance])
			}
		}
	}
	return spare, rows
}

func (a *assembler) writeAccumulateBucketEnds() {
	a.beginKernel("accumulateBucketEnds", 16, "totals")
	a.emit("MOVQ", "twiceD+8(FP)", "AX")
	for limb := range limbCount {
		a.emit("VPBROADCASTQ", fmt.Sprintf("%d(AX)", 8*limb), left[limb])
	}
	a.move(left, twiceD)
	a.emit("MOVQ", "$(const_bucketCount/const_laneCount)", remaining)
	a.writeLine("\nloop:")

	addend := vectorPoint{x: getColumn(0), y: getColumn(1), z: getColumn(2), t: getColumn(3)}
	a.writeComment("product = t2 * 2d")
	a.loadTight(addend.t, left)
	a.multiplyByMemory(left, twiceD, product)
	a.writeComment("A = (y1 - x1) * (y2 - x2)")
	a.subtract(sum.y, sum.x, left)
	a.subtract(addend.y, addend.x, right)
	a.multiply(left, right, termA)
	a.writeComment("B = (y1 + x1) * (y2 + x2)")
	a.add(sum.y, sum.x, left)
	a.add(addend.y, addend.x, right)
	a.multiply(left, right, termB)
	a.writeComment("C = t1 * product")
	a.loadTight(sum.t, left)
	a.loadTight(product, right)
	a.multiply(left, right, termC)
	a.writeComment("D = z1 * 2 * z2")
	a.loadTight(sum.z, left)
	a.add(addend.z, addend.z, right)
	a.multiply(left, right, termD)
	a.finishAddition(termD)

	a.emit("ADDQ", fmt.Sprintf("$%d", vectorSize), column)
	a.endKernel()
}

// finishAddition computes the sum from termA, termB, termC and d.
func (a *assembler) finishAddition(d element) {
	a.writeComment("E = B - A, H = B + A, t = E * H")
	a.subtract(termB, termA, left)
	a.move(left, termE)
	a.add(termB, termA, right)
	a.move(right, termH)
	a.multiply(left, right, sum.t)
	a.writeComment("F = D - C, G = D + C, x = F * E, y = G * H, z = F * G")
	a.subtract(d, termC, left)
	a.add(d, termC, right)
	a.multiplyByMemory(left, termE, sum.x)
	a.multiplyByMemory(right, termH, sum.y)
	a.multiply(left, right, sum.z)
}
