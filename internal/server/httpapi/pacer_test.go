package httpapi

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var testPacerOptions = PacerOptions{Headroom: 1.25, MinRate: 10, InitialRate: 500, MaxDelay: 20 * time.Second}

// The server has 100 slots and completes 200 meters a second. All meters arrive at once.
func TestPacerKeepsServerBusyWithFewReturns(t *testing.T) {
	const slotCount, serviceTime = 100, 500 * time.Millisecond
	for _, meterCount := range []int{100, 200, 2000, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			var (
				pacer, start  = NewPacer(testPacerOptions), time.Now()
				slots         = make(chan struct{}, slotCount)
				meters        sync.WaitGroup
				deferralCount atomic.Int64
			)
			for range meterCount {
				meters.Go(func() {
					for {
						select {
						case slots <- struct{}{}:
							time.Sleep(serviceTime)
							<-slots
							pacer.RecordCompletion()
							return
						default:
							deferralCount.Add(1)
							time.Sleep(pacer.ScheduleReturn(0))
						}
					}
				})
			}
			meters.Wait()
			elapsed, idealTime := time.Since(start), time.Duration(meterCount/slotCount)*serviceTime
			t.Logf("%d meters: %v, ideal %v, %d deferrals", meterCount, elapsed, idealTime, deferralCount.Load())
			if elapsed > idealTime*13/10+time.Second || int(deferralCount.Load()) > 4*meterCount {
				t.Errorf("%d meters took %v with %d deferrals, expected about %v and at most 4 each", meterCount, elapsed, deferralCount.Load(), idealTime)
			}
		})
	}
}

func TestPacerCountsMetersUntilTheyReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, start := NewPacer(testPacerOptions), time.Now()
		var delays []time.Duration
		for range 20_000 {
			delays = append(delays, pacer.ScheduleReturn(3*time.Second))
		}
		if slices.Sort(delays); delays[0] < 3*time.Second || delays[len(delays)-1] > testPacerOptions.MaxDelay {
			t.Errorf("the delays are %v to %v, expected 3s to %v", delays[0], delays[len(delays)-1], testPacerOptions.MaxDelay)
		}
		for ; time.Since(start) <= testPacerOptions.MaxDelay+time.Second; time.Sleep(time.Second) {
			returnedCount, _ := slices.BinarySearch(delays, time.Since(start))
			if count := pacer.CountDeferred(); count != len(delays)-returnedCount {
				t.Errorf("%d meters are deferred after %v, expected %d", count, time.Since(start), len(delays)-returnedCount)
			}
		}
	})
}

// A third of 300,000 meters waits at one replica. Their polls would otherwise take the capacity that the others need.
func TestWaitingFleetReturnsAtBoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, returnCounts := newKeyQueue(), map[time.Duration]int{}
		for range 100_000 {
			returnCounts[pacer.ScheduleReturn(30*time.Second)/time.Second]++
		}
		if count := slices.Max(slices.Collect(maps.Values(returnCounts))); count > uploadReturnRate+1 {
			t.Errorf("%d meters return in one second, expected at most %d", count, uploadReturnRate)
		}
	})
}

// A long stall has spaced the queue at the lowest rate.
func TestPacerFillsGapsAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testPacerOptions
		options.InitialRate = 0
		pacer := NewPacer(options)
		for range 150 {
			pacer.ScheduleReturn(0)
		}
		for range 200 {
			pacer.RecordCompletion()
		}
		if delay := pacer.ScheduleReturn(0); delay > time.Second {
			t.Errorf("the delay is %v, expected the time for 150 meters at 250 a second", delay)
		}
	})
}

// A surge of 3 s leaves the server a fifth of its capacity, and defers 9,000 meters.
func TestPacerEmptiesTheQueueOfAShortSurgeQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const completionRate, arrivalRate = 600, 3000
		pacer := NewPacer(connectionPacing)
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(time.Second / 100) {
			for range completionRate / 100 {
				pacer.RecordCompletion()
			}
			for range arrivalRate / 100 {
				pacer.ScheduleReturn(0)
			}
		}
		if backlogTime := pacer.GetBacklogTime(); backlogTime > time.Second {
			t.Errorf("the last meter returns %v after the surge, expected at most 1s", backlogTime)
		}
	})
}

// A surge leaves the server a fifth of its capacity, and brings 4,000 meters a second for 20 s.
func TestPacerSpacesNearReturnsOfASurgeWidely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const completionRate, arrivalRate = 600, 4000
		pacer, start, returnCounts := NewPacer(connectionPacing), time.Now(), map[time.Duration]int{}
		for ; time.Since(start) < 20*time.Second; time.Sleep(time.Second / 100) {
			for range completionRate / 100 {
				pacer.RecordCompletion()
			}
			for range arrivalRate / 100 {
				returnCounts[(time.Since(start)+pacer.ScheduleReturn(0))/time.Second]++
			}
		}
		if near, end := returnCounts[10], slices.Max(slices.Collect(maps.Keys(returnCounts))); near > 2*completionRate || end > 45 {
			t.Errorf("%d meters return in the 10th second and the last in the %dth, expected at most %d and the 45th", near, end, 2*completionRate)
		}
	})
}
