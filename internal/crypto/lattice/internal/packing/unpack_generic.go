//go:build !amd64 || purego

package packing

func (f Format) unpackPrefix(_ []uint64, _ []byte, _ bool) int { return 0 }

func (f Format) packPrefix(_ []byte, _ []uint64) int { return 0 }
