package slicepool

import (
	"slices"
	"testing"
)

func TestGetReturnsZerosThatNoOtherSliceShares(t *testing.T) {
	var pool Pool[int]
	for _, length := range []int{0, 1, minLength - 1, 3 * minLength, 2 * minLength, 3*minLength + 1, minLength, 3 * minLength} {
		first, second := pool.Get(length), pool.Get(length)
		for _, values := range [][]int{first, second} {
			if len(values) != length || cap(values) > 2*length || slices.ContainsFunc(values, func(value int) bool { return value != 0 }) {
				t.Fatalf("Get(%d) returned length %d and capacity %d, or a value other than zero", length, len(values), cap(values))
			}
			for index := range values {
				values[index] = 1
			}
		}
		// Neither a shortened slice nor a second release may affect the next iteration.
		second = second[:length/2]
		for _, values := range []*[]int{&first, &first, &second} {
			if pool.Release(values); *values != nil {
				t.Fatal("Release did not set the slice to nil")
			}
		}
	}
}

func TestReleaseClearsOnlyTheClone(t *testing.T) {
	var pool Pool[byte]
	for _, length := range []int{1, minLength} {
		original := slices.Repeat([]byte{7}, length)
		clone := pool.Clone(original)
		if !slices.Equal(clone, original) {
			t.Errorf("the clone of %d values differs", length)
		}
		alias := clone
		if pool.Release(&clone); slices.Max(alias) != 0 || slices.Min(original) != 7 {
			t.Errorf("length %d: Release left %d in the clone and %d in the original, expected 0 and 7", length, slices.Max(alias), slices.Min(original))
		}
	}
}
