package prover

import (
	"sync"

	"filippo.io/edwards25519/field"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/vectorfield"
)

// This file is the sum of terms for processors with a vector kernel. The windows of a block each have a sum of their
// own, so the additions are independent, and only the end needs doublings.

const windowsPerPackedBlock = 4

// packedArithmetic is the constants of one kernel.
type packedArithmetic struct {
	kernel   *vectorfield.Kernel
	selector *vectorfield.Selector
	identity vectorfield.PackedPoint
}

func newPackedArithmetic(kernel *vectorfield.Kernel) *packedArithmetic {
	return &packedArithmetic{kernel, kernel.NewSelector(), kernel.NewPackedPoint(&[4]field.Element{1: *fieldOne, 2: *fieldOne})}
}

// getPackedArithmetic returns nil if the processor has no kernel.
var getPackedArithmetic = sync.OnceValue(func() *packedArithmetic {
	if kernels := vectorfield.ListKernels(); len(kernels) > 0 {
		return newPackedArithmetic(kernels[0])
	}
	return nil
})

func (a *packedArithmetic) newAddend(point *group.Point) vectorfield.PackedPoint {
	var coordinates [4]field.Element
	x, y, z, t := point.ExtendedCoordinates()
	coordinates[0].Subtract(x, y)
	coordinates[1].Add(y, x)
	coordinates[2].Add(z, z)
	coordinates[3].Multiply(t, twiceD)
	return a.kernel.NewPackedPoint(&coordinates)
}

// packedWorkspace holds secrets.
type packedWorkspace struct {
	sums    [1 + windowsPerPackedBlock]vectorfield.PackedPoint // the kernel may overwrite the first
	addends [2]vectorfield.PackedPoint
	scratch vectorfield.Vector
	steps   [2 + vectorfield.StepPadding]vectorfield.Step
}

func (a *packedArithmetic) sumTerms(terms []term, digits [][maxWindowCount]int8) accumulator {
	w := new(packedWorkspace)
	defer func() { *w = packedWorkspace{} }()
	for index := range w.sums {
		w.sums[index] = a.identity
	}
	for index, term := range terms {
		for window := 0; window < countWindows(term.bitCount); window += len(w.addends) {
			for side := range w.addends {
				a.selector.SelectAddend(&w.addends[side], &term.table.packed[window/windowsPerPackedBlock], digits[index][window+side])
				w.steps[side] = vectorfield.Step(2*(1+(window+side)%windowsPerPackedBlock) + side)
			}
			a.kernel.AddPoints(w.sums[:], &w.addends, w.steps[:len(w.addends)])
		}
	}
	var sum, next accumulator
	sum.x, sum.y, sum.z, sum.t = a.kernel.GetCoordinates(&w.sums[windowsPerPackedBlock], &w.scratch)
	for index := windowsPerPackedBlock - 1; index > 0; index-- {
		for range windowBits {
			sum.double()
		}
		next.x, next.y, next.z, next.t = a.kernel.GetCoordinates(&w.sums[index], &w.scratch)
		sum.addAccumulator(&next)
	}
	return sum
}
