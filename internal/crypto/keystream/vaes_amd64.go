//go:build !purego

package keystream

import "golang.org/x/sys/cpu"

// The kernel encrypts two blocks per instruction, and the standard library one.
var hasVectorKernel = cpu.X86.HasAVX2 && cpu.X86.HasAES && hasVAES()

// hasVAES needs a CPU with leaf 7 of CPUID, which AVX2 implies. Package cpu reports VAES only together
// with AVX-512, which AMD's Zen 3 lacks.
func hasVAES() bool

//go:noescape
func expandKey(roundKeys *roundKeys, key *[32]byte)

// encryptCounters writes batchCount batches of the stream, from the block firstCounter on. batchCount is positive.
//
//go:noescape
func encryptCounters(output *byte, batchCount int, roundKeys *roundKeys, firstCounter uint64)
