//go:build !amd64 || purego

package field

func runForwardPrefix(_, _ []uint64, _ Multiplier) int     { return 0 }
func runInversePrefix(_, _ []uint64, _ Multiplier) int     { return 0 }
func multiplyAddPrefix(_, _, _ []uint64, _ Multiplier) int { return 0 }
