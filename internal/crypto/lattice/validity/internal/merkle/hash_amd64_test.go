//go:build !purego

package merkle

import "testing"

func TestEveryHashKernel(t *testing.T) {
	all := supportedKernels
	defer func() { supportedKernels = all }()
	for range all {
		supportedKernels = supportedKernels[1:] // the other tests cover the first kernel
		t.Run("leaves", TestLeavesAreTruncatedBLAKE3)
		t.Run("parents", TestPathLeadsToTheRootFromItsOwnIndexOnly)
	}
}
