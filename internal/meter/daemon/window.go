package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/learner"
)

// The worker runs only in windows, during which the meter neither sends nor reads. Neither the start nor
// the length of a window depends on what the worker does, so a server learns nothing by timing them.
const (
	// DefaultRefreshInterval is the default of [Options.RefreshInterval].
	DefaultRefreshInterval = 30 * time.Second
	// refreshTime is how long the worker may run in one window. It is far below the shortest phase of the
	// default schedule, so a window does not make the meter miss a round.
	refreshTime  = 500 * time.Millisecond
	windowLength = refreshTime + meter.StopMargin
	// maxWindowDelay is how long a round may postpone a window. It is twice the default round timeout.
	maxWindowDelay = 2 * time.Hour
	// maxRefreshInterval leaves half of maxWindowDelay to a round. It also keeps the worker's report from expiring.
	maxRefreshInterval = maxWindowDelay / 2
	// maxCheckWindowCount limits the windows before a check-in in which a new worker may check the settings.
	maxCheckWindowCount = 10
	// DefaultLastForecastTime is the default of [Options.LastForecastTime].
	DefaultLastForecastTime = 5 * time.Second
)

// errWindowOverdue interrupts a round, so that a server cannot freeze the forecast by holding the meter in
// one. The meter continues as after a reboot.
var errWindowOverdue = fmt.Errorf("the round has kept the meter from its forecast for %v", maxWindowDelay)

// newRefreshTicker returns the source of [windows.ticks]. An interval of zero selects the default.
func newRefreshTicker(interval time.Duration) *time.Ticker {
	return time.NewTicker(min(cmp.Or(interval, DefaultRefreshInterval), maxRefreshInterval))
}

// workerProcess is the part of [worker.Process] that the windows use.
type workerProcess interface {
	Train(ctx context.Context, publication *worker.Publication) (learner.Update, error)
	Refresh(ctx context.Context, publication *worker.Publication, training worker.Training) error
	CheckSettings(ctx context.Context) (isAnswered bool, err error)
}

// windows decides when the worker runs. Only ComputeUpdate may be called concurrently with the other methods.
type windows struct {
	process      workerProcess
	reportWorker func(err error) // receives the result of each refresh that has ended
	// reportTraining receives the result of each training, inside its window.
	reportTraining func(worker.Training)
	ticks          <-chan time.Time // a refresh is due
	watchdog       *time.Timer      // of the current round; nil outside one
	publication    atomic.Pointer[worker.Publication]
	training       worker.Training
	check          settingsCheck
	// onRefresh, unless it is nil, runs at the start of the worker's time in each refresh.
	onRefresh func()
}

// setBundle only records the bundle: its forecast waits for the next refresh.
func (w *windows) setBundle(task *policy.Task, bundle *protocol.Bundle) {
	w.publication.Store(&worker.Publication{Recipe: task.Policy.Recipe, Bundle: *bundle})
}

// ComputeUpdate implements [learner.Learner] on the newest bundle, which is the source of the input. The meter's
// training time is its window.
func (w *windows) ComputeUpdate(ctx context.Context, _ learner.Input) (learner.Update, error) {
	publication := w.publication.Load()
	trained, err := w.process.Train(ctx, publication)
	if errors.Is(err, worker.ErrUnfinished) {
		err = fmt.Errorf("%w; raise --training-time", err)
	}
	w.reportTraining(worker.Training{Round: publication.Bundle.Version, RoundPurpose: publication.GetPurpose(), Err: err})
	return trained, err
}

// refreshIfDue runs a window if the meter's own clock has asked for one.
func (w *windows) refreshIfDue(ctx context.Context) {
	select {
	case <-w.ticks:
		w.refresh(ctx)
	default:
	}
}

// refresh runs one window. It takes windowLength even if ctx ends, whose time a server may have chosen.
func (w *windows) refresh(ctx context.Context) {
	end := time.Now().Add(windowLength)
	if w.watchdog != nil {
		w.watchdog.Reset(maxWindowDelay)
	}
	w.runWorker(ctx, refreshTime)
	_ = ctxtime.SleepUntil(context.WithoutCancel(ctx), end) // cannot fail
}

// isConfigured reports whether the settings have passed their check. It repeats a failed check, because the file may be newer.
func (w *windows) isConfigured(ctx context.Context) bool {
	for count := 0; w.check.isPending && count < maxCheckWindowCount && ctx.Err() == nil; count++ {
		if w.refresh(ctx); w.check.isAnswered {
			break
		}
	}
	return !w.check.isPending
}

// refreshBeforeExit runs the last window, in which the worker gets workTime. A supervisor that restarts the
// meter shows its end to a server. Only the owner ends ctx.
func (w *windows) refreshBeforeExit(ctx context.Context, workTime time.Duration) (isFinished bool) {
	end := time.Now().Add(workTime + meter.StopMargin)
	isFinished = w.runWorker(ctx, workTime)
	_ = ctxtime.SleepUntil(ctx, end) // fails only with ctx
	return isFinished
}

// runWorker lets the worker refresh for at most timeout.
func (w *windows) runWorker(ctx context.Context, timeout time.Duration) (isFinished bool) {
	workContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if w.onRefresh != nil {
		w.onRefresh()
	}
	err := w.check.runIfPending(workContext, w.process)
	if err == nil { // work on the readings must not delay the check
		err = w.process.Refresh(workContext, w.publication.Load(), w.training)
	}
	isFinished = workContext.Err() == nil
	if !errors.Is(err, worker.ErrUnfinished) && ctx.Err() == nil {
		w.reportWorker(err)
	}
	return isFinished
}

// startWatchdog returns a context that ends with [errWindowOverdue] once no window has run for
// maxWindowDelay.
func (w *windows) startWatchdog(ctx context.Context) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancelCause(ctx)
	w.watchdog = time.AfterFunc(maxWindowDelay, func() { cancel(errWindowOverdue) })
	return watched, func() {
		w.watchdog.Stop()
		w.watchdog = nil
		cancel(nil)
	}
}
