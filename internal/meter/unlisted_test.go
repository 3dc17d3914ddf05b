package meter_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
)

func TestShardWithoutCoordinatorHoldsNoMeter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{})
		f.setNextRoundSchedule(control.NextRoundSchedule{IsPaused: true})
		go f.publisher.WatchCoordinator(t.Context())
		for index, step := range []struct {
			duration time.Duration
			isPolled bool
		}{{time.Hour, true}, {70 * time.Second, false}, {time.Minute, true}} {
			for start := time.Now(); time.Since(start) < step.duration; time.Sleep(10 * time.Second) {
				if step.isPolled {
					f.publisher.RecordCoordinatorPoll()
				}
			}
			if status := f.getStatus(); (status.WaitingCount+status.SleepingCount > 0) != step.isPolled {
				t.Errorf("step %d: %d meters wait and %d sleep, with isPolled %v", index, status.WaitingCount, status.SleepingCount, step.isPolled)
			}
		}
	})
}

// The shard answers the meter's first poll, whose target it has reached.
func TestStartedMeterLeavesAShardWithoutCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isConfiguredServerDialed atomic.Bool
		f := startIdleFixture(t, idleOptions{onDial: func(address string) {
			isConfiguredServerDialed.CompareAndSwap(false, address == "shard-0-0.example:7400")
		}})
		go f.publisher.WatchCoordinator(t.Context())
		time.Sleep(time.Second)
		isConfiguredServerDialed.Store(false)
		if time.Sleep(2 * time.Minute); !isConfiguredServerDialed.Load() {
			t.Error("the meter has not returned to its configured server")
		}
	})
}
