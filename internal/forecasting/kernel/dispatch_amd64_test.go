//go:build !purego

package kernel

import "testing"

func TestProductWithoutAVX512(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestAddProductMatchesDefinition(t)
}
