package daemon

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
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
			if newWindows(process).refresh(t.Context()); time.Since(start) != windowLength {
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
		if newWindows(&fakeProcess{workTime: time.Hour}).refresh(ctx); time.Since(start) != windowLength {
			t.Errorf("the window took %v, expected %v", time.Since(start), windowLength)
		}
	})
}

// A supervisor that restarts the meter at once shows the exit time to a server.
func TestExitTimeDoesNotDependOnTheLastForecast(t *testing.T) {
	for _, process := range []*fakeProcess{{}, {workTime: windowLength + 1}, {workTime: time.Hour}, {err: errors.New("the worker has exited")}} {
		synctest.Test(t, func(t *testing.T) {
			start, expected := time.Now(), DefaultLastForecastTime+meter.StopMargin
			isFinished := newWindows(process).refreshBeforeExit(t.Context(), DefaultLastForecastTime)
			if time.Since(start) != expected || isFinished != (process.workTime < DefaultLastForecastTime) {
				t.Errorf("the last window of %+v took %v and isFinished is %v, expected %v", process, time.Since(start), isFinished, expected)
			}
		})
	}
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

// checkingProcess answers a check of the settings with settingsErr.
type checkingProcess struct {
	fakeProcess
	settingsErr error
}

func (p *checkingProcess) CheckSettings(context.Context) (bool, error) { return true, p.settingsErr }

func TestMeterStaysOutOnlyUntilItsSettingsHavePassedOnce(t *testing.T) {
	directory, errMissing := t.TempDir(), errors.New("no such file")
	for _, run := range []struct {
		settingsID  string
		settingsErr error
		expected    bool
	}{{"a", errMissing, false}, {"a", nil, true}, {"a", errMissing, true}, {"b", errMissing, false}, {"a", errMissing, true}} {
		synctest.Test(t, func(t *testing.T) {
			w, start := newWindows(nil), time.Now()
			w.process = &checkingProcess{fakeProcess{workTime: time.Hour}, run.settingsErr} // no load ever ends
			w.check = newSettingsCheck(&Options{StateDirectory: directory, Settings: Settings{SettingsID: run.settingsID}}, func(error) {})
			if w.refresh(t.Context()); time.Since(start) != windowLength || w.isConfigured(t.Context()) != run.expected {
				t.Errorf("run %+v has the check %+v after %v", run, w.check, time.Since(start))
			}
		})
	}
}
