//go:build !linux

package simulate

import "math"

// getMemorySize returns no limit: large simulations need Linux's loopback addresses anyway.
func getMemorySize() int64 { return math.MaxInt64 }
