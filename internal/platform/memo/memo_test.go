package memo_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"blindcohort/internal/platform/memo"
)

func TestCacheEvictsTheLeastRecentlyUsedKey(t *testing.T) {
	for cache, expected := range map[*memo.Cache[int, int]][]int{memo.New[int, int](2): {1, 2, 3, 2}, nil: {1, 2, 1, 3, 1, 2}} {
		var computed []int
		for _, key := range []int{1, 2, 1, 3, 1, 2} {
			value, err := cache.Get(key, func() (int, error) {
				computed = append(computed, key)
				return -key, nil
			})
			if value != -key || err != nil {
				t.Errorf("result for key %d is %d, %v", key, value, err)
			}
		}
		if !slices.Equal(computed, expected) {
			t.Errorf("computed keys are %v, expected %v", computed, expected)
		}
	}
}

func TestConcurrentCallersShareOneComputation(t *testing.T) {
	var (
		cache     = memo.New[int, int](1)
		expected  = errors.New("failure")
		callCount atomic.Int64
		callers   sync.WaitGroup
	)
	compute := func() (int, error) {
		callCount.Add(1)
		return 0, expected
	}
	for range 100 {
		callers.Go(func() {
			if _, err := cache.Get(1, compute); !errors.Is(err, expected) {
				t.Errorf("error is %v, expected %v", err, expected)
			}
		})
	}
	callers.Wait()
	if callCount.Load() != 1 {
		t.Errorf("call count is %d, expected 1", callCount.Load())
	}
}
