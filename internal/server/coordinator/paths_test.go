package coordinator

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallFirstPath(t *testing.T) {
	const refused, silent, noPath = -1, time.Hour, -1
	for name, test := range map[string]struct {
		latencies         []time.Duration
		firstIndex        int
		expectedIndex     int
		expectedDuration  time.Duration
		expectedCallCount int
	}{
		"the direct path works":         {[]time.Duration{0, 0, 0}, 0, 0, 0, 1},
		"the previous relay works":      {[]time.Duration{silent, silent, 0}, 2, 2, 0, 1},
		"a refusal costs no time":       {[]time.Duration{refused, refused, 0}, 0, 2, 0, 3},
		"two paths are silent":          {[]time.Duration{silent, silent, 0}, 0, 2, 2 * hedgeDelay, 3},
		"a slow path is still accepted": {[]time.Duration{time.Second, silent, refused}, 0, 0, time.Second, 3},
		"the relay has failed":          {[]time.Duration{0, silent, refused}, 2, 0, 0, 2},
		"the replica is down":           {[]time.Duration{refused, refused, refused}, 1, noPath, 0, 3},
		"the replica is paused":         {[]time.Duration{silent, silent, silent}, 1, noPath, pollTimeout, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, calls := time.Now(), make(chan int, len(test.latencies))
				answer, index, err := callFirstPath(t.Context(), len(test.latencies), test.firstIndex, func(ctx context.Context, index int) (int, error) {
					calls <- index
					if test.latencies[index] == refused {
						return 0, fmt.Errorf("path %d", index)
					}
					select {
					case <-time.After(test.latencies[index]):
						return index, nil
					case <-ctx.Done():
						return 0, fmt.Errorf("path %d", index)
					}
				})
				if test.expectedIndex == noPath && (err == nil || err.Error() != "path 0") {
					t.Errorf("the error is %v, expected that of the direct path", err)
				}
				if test.expectedIndex != noPath && (err != nil || index != test.expectedIndex || answer != index) {
					t.Errorf("path %d answered %d with error %v, expected path %d", index, answer, err, test.expectedIndex)
				}
				if duration := time.Since(startTime); duration != test.expectedDuration || len(calls) != test.expectedCallCount {
					t.Errorf("%d calls took %v, expected %d in %v", len(calls), duration, test.expectedCallCount, test.expectedDuration)
				}
				time.Sleep(pollTimeout) // lets the slower calls end
			})
		})
	}
}
