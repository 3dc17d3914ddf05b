//go:build !purego

package polynomial

import "testing"

func TestEverySupportedKernelSet(t *testing.T) {
	if len(supportedKernels) == 0 {
		t.Skip("the CPU supports no vector kernels")
	}
	for _, kernels := range supportedKernels {
		t.Run(kernels.name, func(t *testing.T) {
			checkRing(t, func(degree int, modulus uint64) Ring {
				return newVectorRing(newPortableRing(degree, modulus), kernels)
			}, 37, 42, 49, 50)
		})
	}
}

func TestMatrixKernelsOfEveryInstructionSet(t *testing.T) {
	all := supportedKernels
	defer func() { supportedKernels = all }()
	for range all {
		supportedKernels = supportedKernels[1:] // the other tests cover the first set
		t.Run("forward", TestForwardPassesMatchDefinition)
		t.Run("inverse", TestInverseLayersMatchDefinition)
		t.Run("addition", TestAddVectorMatchesDefinition)
		t.Run("reduction", TestReduceVectorMatchesDefinition)
		t.Run("rows", TestAddRowsMatchesDefinition)
		t.Run("transposition", TestTransposeColumnsWritesOnlyItsElements)
		t.Run("columns", TestTransformColumnsMatchesDefinition)
		t.Run("combinations", TestCombineVectorsMatchesDefinition)
		t.Run("products", TestSumProductsMatchesBigIntegers)
	}
}
