package main

// The kernels of this file square two vectors repeatedly. One vector would leave the multipliers idle
// during its carries.

// vectorStride is the size in bytes of a vectorfield.Vector.
const vectorStride = limbCount * vectorSize

func (a *assembler) writeSquarePairFloats() {
	a.beginFunction("squarePairFloats", [2]string{"pair", "SI"}, [2]string{"count", "CX"})
	a.broadcastConstant("wrapFactor", 0, floatWrapFactor)
	a.writeLine("\nloop:")
	for _, x := range []floatOperand{{"SI", 0}, {"SI", vectorStride}} {
		a.multiplyFloats(x, x)
		a.storeFloatResult(x)
	}
	a.emit("DECQ", "CX")
	a.emit("JNZ", "loop")
	a.endFunction()
}

func (a *assembler) writeSquarePairIFMA() {
	a.beginFunction("squarePairIFMA", [2]string{"pair", "SI"}, [2]string{"count", "CX"})
	a.loadCarryConstants()
	a.move(newMemoryElement("SI", 0), left)
	a.move(newMemoryElement("SI", vectorStride), right)
	a.writeLine("\nloop:")
	a.square(left)
	a.square(right)
	a.emit("DECQ", "CX")
	a.emit("JNZ", "loop")
	a.move(left, newMemoryElement("SI", 0))
	a.move(right, newMemoryElement("SI", vectorStride))
	a.endFunction()
}

// square replaces the element x, which is in registers, with its loose square. The columns are those of multiply.
func (a *assembler) square(x element) {
	a.carry(x)
	a.clearAccumulators()
	accumulate := func(mnemonic string, columnOffset int, isDiagonal bool) {
		for i := range limbCount {
			for j := i; j < limbCount; j++ {
				if (i == j) == isDiagonal {
					a.emit(mnemonic, x[j], x[i], accumulators[i+j+columnOffset])
				}
			}
		}
	}
	accumulate("VPMADD52HUQ", 1, false) // weight 4
	a.doubleRegisters(accumulators[2 : 2*limbCount-1])
	accumulate("VPMADD52HUQ", 1, true) // weight 2
	accumulate("VPMADD52LUQ", 0, false)
	a.doubleRegisters(accumulators[1:])
	accumulate("VPMADD52LUQ", 0, true)
	a.foldAccumulators(x)
}
