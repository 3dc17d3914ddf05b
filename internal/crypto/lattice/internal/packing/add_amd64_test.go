//go:build !purego

package packing

import "testing"

func TestOperationsWithoutAVX512(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestOperationsMatchReference(t)
}
