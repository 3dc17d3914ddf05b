package congestion

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newEnabledWindow() *Window {
	w := NewWindow()
	w.Enable(func() {})
	return w
}

// runUploads passes one transfer per element of rates through w and a link of the given capacity, in transfers per second.
// A probe is congested while the sum of the running transfers' rates exceeds that. It returns the highest such sum over capacity.
func runUploads(t *testing.T, w *Window, rates []float64, capacity float64) (maxLoad float64) {
	const step = maxQueueingDelay / 5
	type upload struct {
		rate, sentFraction float64
		slot               *Slot
	}
	var (
		meters   sync.WaitGroup
		admitted = make(chan *upload, len(rates))
		running  []*upload
	)
	defer meters.Wait()
	for _, rate := range rates {
		meters.Go(func() {
			slot, _ := w.Acquire(t.Context(), false, 0) // the context outlasts the loop
			admitted <- &upload{rate: rate, slot: slot}
		})
		synctest.Wait()
	}
	for stepIndex, remainingCount := 1, len(rates); remainingCount > 0; stepIndex++ {
		time.Sleep(step)
		for len(admitted) > 0 {
			running = append(running, <-admitted)
		}
		load := 0.0
		for _, u := range running {
			load += u.rate / capacity
		}
		running = slices.DeleteFunc(running, func(u *upload) bool {
			if u.sentFraction += u.rate * step.Seconds() / max(load, 1); u.sentFraction >= 1 {
				u.slot.Release()
				remainingCount--
			}
			return u.sentFraction >= 1
		})
		if maxLoad = max(maxLoad, load); stepIndex%5 == 0 {
			w.AdjustLimit(load > 1)
		}
	}
	return maxLoad
}

func TestWindowFillsTheLinkWithoutOverloadingIt(t *testing.T) {
	const fast, slow = 10, 0.1
	for name, test := range map[string]struct {
		rates    []float64
		capacity float64
	}{
		"fast meters":                {slices.Repeat([]float64{fast}, 1000), 35},
		"slow meters":                {slices.Repeat([]float64{slow}, 2000), 35},
		"a tenth of fast meters":     {slices.Repeat(append(slices.Repeat([]float64{slow}, 9), fast), 200), 35},
		"fast meters on a wide link": {slices.Repeat([]float64{fast}, 3000), 1000},
		"slow meters on a wide link": {slices.Repeat([]float64{slow}, 3000), 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			maxLoad := runUploads(t, newEnabledWindow(), test.rates, test.capacity)
			maxSeconds := 1.4*float64(len(test.rates))/test.capacity + 1/slices.Min(test.rates) + 1
			if seconds := time.Since(start).Seconds(); maxLoad > 3 || seconds > maxSeconds {
				t.Errorf("%s: the load reached %.1f times the capacity in %.1f s, expected at most 3 times and %.1f s", name, maxLoad, seconds, maxSeconds)
			}
		})
	}
}

func TestStalledTransfersDoNotBlockTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newEnabledWindow()
		for range 1000 {
			w.AddTransfer()
		}
		start := time.Now()
		if runUploads(t, w, []float64{10}, 35); time.Since(start) > 3*time.Second {
			t.Errorf("the upload took %v behind stalled transfers", time.Since(start))
		}
	})
}

func TestOnlyUrgentTransferPassesAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newEnabledWindow()
		w.SetPaused(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		urgent, urgentErr := w.Acquire(ctx, true, 0)
		urgent.Release()
		urgent.Release()
		if _, err := w.Acquire(ctx, false, 0); err == nil || urgentErr != nil || w.TryAcquire() != nil || w.IsInUse() {
			t.Errorf("the errors are %v for an ordinary transfer and %v for an urgent one, and IsInUse is %t", err, urgentErr, w.IsInUse())
		}
	})
}

func TestLastingCongestionAdmitsTheMinimumRate(t *testing.T) {
	const size, duration = 125_000, 20 * time.Second
	for isPaused, expectedCount := range map[bool]int{false: 200, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			w := newEnabledWindow()
			w.SetPaused(isPaused)
			for range 1000 {
				go func() { _, _ = w.Acquire(t.Context(), false, size) }() // no transfer ends
			}
			for start := time.Now(); time.Since(start) < duration; w.AdjustLimit(true) {
				time.Sleep(5 * maxQueueingDelay)
			}
			if count := w.usedCount; count < expectedCount || count > expectedCount*11/10 {
				t.Errorf("%d transfers are admitted when isPaused is %t, expected about %d", count, isPaused, expectedCount)
			}
		})
	}
}
