//go:build !purego

package constraint

import "testing"

func TestKernelsWithoutAVX512(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	t.Run("weights", TestSelectorWeightsMatchDefinition)
	t.Run("projections", TestProjectionsMatchDefinition)
	t.Run("lifts", TestVectorLiftsMatchScalarLifts)
}
