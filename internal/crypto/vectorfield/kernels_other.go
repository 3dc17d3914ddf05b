//go:build !amd64 || purego

package vectorfield

// ListKernels returns the kernels that the CPU supports, of which this platform has none.
func ListKernels() []*Kernel { return nil }
