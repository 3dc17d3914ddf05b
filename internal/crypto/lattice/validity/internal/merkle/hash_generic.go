//go:build !amd64 || purego

package merkle

func hashLeafPrefix(_ []Node, _ []uint64, _, _ int, _ []byte) int { return 0 }
func hashParentPrefix(_, _ []Node) int                            { return 0 }
