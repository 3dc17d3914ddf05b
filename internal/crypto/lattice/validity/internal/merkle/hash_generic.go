//go:build !amd64 || purego

package merkle

func hashLeafVectors(_ []Node, _ []uint64, _, _ int, _ []byte) bool { return false }

func hashParentVectors(_, _ []Node) bool { return false }
