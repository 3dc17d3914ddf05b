package ctxtime

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// measureExcess works for workTime, sleeps until 30 ms after the start, and returns how late it woke.
func measureExcess(t *testing.T, workTime time.Duration) time.Duration {
	start := time.Now()
	end := start.Add(30 * time.Millisecond)
	for time.Since(start) < workTime {
		continue
	}
	if err := SleepUntil(t.Context(), end); err != nil || time.Now().Before(end) {
		t.Fatalf("SleepUntil returned %v, %v before the end", err, time.Until(end))
	}
	return time.Since(end)
}

// With Sleep, half a millisecond of work decides which of a pair wakes later, nearly every time.
func TestSleepUntilHidesWhenItWasCalled(t *testing.T) {
	const pairCount, maxSigmaCount = 60, 5
	workTimes := [2]time.Duration{2200 * time.Microsecond, 2700 * time.Microsecond}
	laterCount := 0
	for range pairCount {
		var excesses [2]time.Duration
		for _, index := range rand.Perm(2) {
			excesses[index] = measureExcess(t, workTimes[index])
		}
		if excesses[1] > excesses[0] {
			laterCount++
		}
	}
	if math.Abs(float64(laterCount)-pairCount/2) > maxSigmaCount*math.Sqrt(pairCount/4) {
		t.Errorf("the longer work woke later in %d of %d pairs, expected about half", laterCount, pairCount)
	}
}

// waitRecorder is a context that records the start of each wait that it could end.
type waitRecorder struct {
	context.Context //nolint:containedctx // it wraps the context
	startTimes      []time.Time
}

func (r *waitRecorder) Done() <-chan struct{} {
	r.startTimes = append(r.startTimes, time.Now())
	return r.Context.Done()
}

// Linux may extend a wait by 0.5% of its length. This test has a fake clock, so a busy machine cannot hide a wait that is too long.
func TestSleepUntilLeavesTimeForTimerSlack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := &waitRecorder{Context: t.Context()}, time.Now().Add(40*time.Second)
		if err := SleepUntil(ctx, end); err != nil || len(ctx.startTimes) == 0 {
			t.Fatalf("SleepUntil returned %v after %d waits", err, len(ctx.startTimes))
		}
		times := slices.Concat(ctx.startTimes, []time.Time{end.Add(-preciseSleepTime)})
		for index := 1; index < len(times); index++ {
			if duration := times[index].Sub(times[index-1]); duration/200 >= preciseSleepTime {
				t.Errorf("a wait of %v has a slack of %v, expected less than %v", duration, duration/200, preciseSleepTime)
			}
		}
	})
}

func TestSleepUntilFollowsAFakeClockAndItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		end := time.Now().Add(time.Second)
		if err := SleepUntil(ctx, end); err != nil || !time.Now().Equal(end) {
			t.Errorf("SleepUntil returned %v, %v after the end", err, time.Since(end))
		}
		if err := SleepUntil(ctx, end.Add(time.Hour)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}
