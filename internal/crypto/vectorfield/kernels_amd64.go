//go:build !purego

package vectorfield

import "golang.org/x/sys/cpu"

// HasIFMA and HasFMA report whether the CPU has the instructions that asmgen uses for each encoding.
var (
	HasIFMA = cpu.X86.HasAVX2 && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA && cpu.X86.HasPOPCNT
	HasFMA  = cpu.X86.HasAVX2 && cpu.X86.HasFMA
)

// ListKernels returns the kernels that the CPU supports, fastest first.
func ListKernels() (kernels []*Kernel) {
	if HasIFMA {
		kernels = append(kernels, &ifmaKernel)
	}
	if HasFMA {
		kernels = append(kernels, &fmaKernel)
	}
	return kernels
}
