//go:build !amd64 || purego

package vectorfield

// ListKernels returns the kernels that the CPU supports, of which this platform has none.
func ListKernels() []*Kernel { return nil }

func selectAddendAVX2(_ *PackedPoint, _ *Multiples, _ int64, _ *selectionConstants) {
	panic("vectorfield: no kernel")
}
