//go:build !amd64 || purego

package keystream

var hasVectorKernel = false

func expandKey(*roundKeys, *[32]byte) {}

func encryptCounters(*byte, int, *roundKeys, uint64) {}
