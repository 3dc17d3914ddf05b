package daemon

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/platform/ctxtime"
)

func newCheckedDaemon(directory string, process workerProcess) *daemon {
	options := &Options{StateDirectory: directory, Logger: slog.New(slog.DiscardHandler), Settings: Settings{SettingsID: "unchecked"}}
	d := &daemon{Options: options, windows: newWindows(nil), health: newHealthReporter(directory, options.Logger)}
	d.windows.process, d.windows.check = process, newSettingsCheck(options, d.health.reportSettings)
	return d
}

func TestMeterStaysOutWhileItsLearnerCannotStart(t *testing.T) {
	directory := copyHealthyDirectory(t)
	d := newCheckedDaemon(directory, new(checkingProcess))
	for _, learnerErr := range []error{nil, errors.New("exec format error"), nil} {
		d.CheckLearner = func(context.Context) error { return learnerErr }
		synctest.Test(t, func(t *testing.T) {
			if isConfigured, isKnown := d.isConfigured(t.Context()); isConfigured != (learnerErr == nil) || !isKnown {
				t.Errorf("isConfigured is %t and isKnown is %t after the error %v", isConfigured, isKnown, learnerErr)
			}
		})
		if codes := listProblemCodes(t, directory, minFreeSize); slices.Contains(codes, "misconfigured") != (learnerErr != nil) {
			t.Errorf("the problems are %v after the error %v", codes, learnerErr)
		}
	}
}

func TestLearnerCheckBeforeACheckInHasAFixedDuration(t *testing.T) {
	directory := copyHealthyDirectory(t)
	synctest.Test(t, func(t *testing.T) {
		d := newCheckedDaemon(directory, new(checkingProcess))
		d.windows.check.isPending = false
		failure, longWindowLength := errors.New("no module named numpy"), meter.DefaultTrainingTime+meter.StopMargin
		for index, step := range []struct {
			startTime        time.Duration
			result           error
			isConfigured     bool
			expectedDuration time.Duration
		}{
			{time.Millisecond, nil, true, 2 * windowLength},
			{time.Hour, nil, true, 2 * windowLength},
			{time.Millisecond, failure, false, 2 * windowLength},
			{time.Second, failure, false, longWindowLength},
			{time.Hour, nil, true, longWindowLength},
			{time.Millisecond, failure, false, 2 * windowLength},
			{time.Second, nil, true, longWindowLength},
		} {
			d.CheckLearner = func(ctx context.Context) error {
				if ctxtime.Sleep(ctx, step.startTime) != nil {
					return external.ErrInconclusive
				}
				return step.result
			}
			if d.hasLearnerError.Load() {
				if d.checkLearner(t.Context(), refreshTime/2); !d.hasLearnerError.Load() {
					t.Errorf("step %d: the inconclusive check of a refresh has cleared the error", index)
				}
			}
			start := time.Now()
			if isConfigured, _ := d.isConfigured(t.Context()); isConfigured != step.isConfigured || time.Since(start) != step.expectedDuration {
				t.Errorf("step %d: isConfigured is %t after %v, expected %+v", index, isConfigured, time.Since(start), step)
			}
		}
	})
}

// A learner that has exceeded its training time stays stopped until the worker's next window. Whether it has depends on the readings.
func TestStoppedLearnerDoesNotFailTheNextCheck(t *testing.T) {
	directory := copyHealthyDirectory(t)
	synctest.Test(t, func(t *testing.T) {
		process := new(checkingProcess)
		d := newCheckedDaemon(directory, process)
		d.CheckLearner = func(context.Context) error {
			if process.refreshCount == 0 {
				return errors.New("the last round's learner holds the lock")
			}
			return nil
		}
		if isConfigured, _ := d.isConfigured(t.Context()); !isConfigured {
			t.Error("the meter stays out")
		}
	})
}

// starvedProcess answers no check of the settings.
type starvedProcess struct{ fakeProcess }

func (*starvedProcess) CheckSettings(ctx context.Context) (bool, error) {
	<-ctx.Done()
	return false, worker.ErrUnfinished
}

func TestUnansweredCheckIsNoMisconfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newCheckedDaemon(t.TempDir(), nil)
		for index, step := range []struct {
			process               workerProcess
			isConfigured, isKnown bool
		}{
			{new(starvedProcess), false, false},
			{&checkingProcess{settingsErr: errors.New("no such file")}, false, true},
			{new(starvedProcess), false, true},
			{new(checkingProcess), true, true},
		} {
			d.windows.process = step.process
			if isConfigured, isKnown := d.isConfigured(t.Context()); isConfigured != step.isConfigured || isKnown != step.isKnown {
				t.Errorf("step %d: isConfigured is %t and isKnown is %t, expected %+v", index, isConfigured, isKnown, step)
			}
		}
	})
}
