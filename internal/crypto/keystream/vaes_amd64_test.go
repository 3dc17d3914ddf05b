//go:build !purego

package keystream

import "testing"

func TestKernelWithoutAVX512(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestReadsOfAnySizeMatchTheStandardLibrary(t)
}
