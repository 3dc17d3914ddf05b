package daemon

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"blindcohort/internal/meter/worker"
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
		d.CheckLearner = func() error { return learnerErr }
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
