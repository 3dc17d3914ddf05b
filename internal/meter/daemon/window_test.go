package daemon

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/ctxtime"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
)

// fakeProcess needs workTime for each refresh, and then returns err.
type fakeProcess struct {
	workerProcess
	workTime     time.Duration
	err          error
	refreshCount int
}

func (p *fakeProcess) Refresh(ctx context.Context, _ *worker.Publication, _ worker.Training) error {
	p.refreshCount++
	if ctxtime.Sleep(ctx, p.workTime) != nil {
		return worker.ErrUnfinished
	}
	return p.err
}

func newWindows(process *fakeProcess) *windows {
	return &windows{process: process, reportWorker: func(error) {}, ticks: time.Tick(DefaultRefreshInterval)}
}

func TestWindowLengthDoesNotDependOnWork(t *testing.T) {
	for _, process := range []*fakeProcess{{}, {workTime: refreshTime - 1}, {workTime: time.Hour}, {err: errors.New("the worker has exited")}} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			if newWindows(process).refresh(t.Context(), refreshTime); time.Since(start) != windowLength {
				t.Errorf("the window of %+v took %v, expected %v", process, time.Since(start), windowLength)
			}
		})
	}
}

func TestCancellationDoesNotShortenWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), refreshTime/2)
		defer cancel()
		start := time.Now()
		if newWindows(&fakeProcess{workTime: time.Hour}).refresh(ctx, refreshTime); time.Since(start) != windowLength {
			t.Errorf("the window took %v, expected %v", time.Since(start), windowLength)
		}
	})
}

// A supervisor that restarts the meter at once shows the number of windows to a server.
func TestKnownIssueExitTimeDependsOnTheLastForecast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureExitTime := func(workTime time.Duration) time.Duration {
			start := time.Now()
			newWindows(&fakeProcess{workTime: workTime}).refresh(t.Context(), finalRefreshTimeout)
			return time.Since(start)
		}
		if difference := measureExitTime(windowLength+1) - measureExitTime(0); difference != windowLength {
			t.Errorf("the exit times differ by %v, expected the known issue's %v", difference, windowLength)
		}
	})
}

func TestFinalRefreshTakesWholeWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		if newWindows(&fakeProcess{workTime: 2*windowLength + 1}).refresh(t.Context(), finalRefreshTimeout); time.Since(start) != 3*windowLength {
			t.Errorf("the refresh took %v, expected %v", time.Since(start), 3*windowLength)
		}
	})
}

func TestBundlesAndPollsStartNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := new(fakeProcess)
		w := newWindows(process)
		for start := time.Now(); time.Since(start) < 7*DefaultRefreshInterval/2; time.Sleep(10 * time.Millisecond) {
			w.setBundle(new(policy.Task), new(protocol.Bundle))
			w.refreshIfDue(t.Context())
		}
		if process.refreshCount != 3 {
			t.Errorf("the worker refreshed %d times in 3.5 intervals, expected 3", process.refreshCount)
		}
	})
}

func TestWatchdogEndsOnlyRoundWithoutWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindows(new(fakeProcess))
		ctx, stop := w.startWatchdog(t.Context())
		defer stop()
		var lastWindow time.Time
		for range 3 {
			time.Sleep(maxWindowDelay - time.Minute)
			lastWindow = time.Now()
			w.refreshIfDue(ctx)
		}
		if <-ctx.Done(); !errors.Is(context.Cause(ctx), errWindowOverdue) || time.Since(lastWindow) != maxWindowDelay {
			t.Errorf("the round ended %v after the last window with %v, expected %v", time.Since(lastWindow), context.Cause(ctx), maxWindowDelay)
		}
	})
}

func TestNothingIsSentDuringAWindow(t *testing.T) {
	w, isWorking := newWindows(new(fakeProcess)), make(chan struct{})
	w.reportWorker = func(error) { close(isWorking) }
	start := time.Now()
	go w.refresh(t.Context(), refreshTime)
	<-isWorking
	w.runOutsideWindow(func() {
		if elapsed := time.Since(start); elapsed < windowLength {
			t.Errorf("the work ran %v into a window of %v", elapsed, windowLength)
		}
	})
}

func TestLongRefreshIntervalDoesNotTriggerWatchdog(t *testing.T) {
	for _, interval := range []time.Duration{maxWindowDelay - time.Second, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindows(new(fakeProcess))
			w.ticks = newRefreshTicker(interval).C
			ctx, stop := w.startWatchdog(t.Context())
			defer stop()
			for start := time.Now(); time.Since(start) < 48*time.Hour; w.refreshIfDue(ctx) {
				if time.Sleep(7 * time.Minute); ctx.Err() != nil {
					t.Fatalf("with an interval of %v, the wait ended after %v with %v", interval, time.Since(start), context.Cause(ctx))
				}
			}
		})
	}
}
