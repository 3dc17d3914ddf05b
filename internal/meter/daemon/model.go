package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/external"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

// checkModel returns an error if every training of the newest bundle would fail, whatever the readings.
func (d *daemon) checkModel() error {
	if publication := d.windows.publication.Load(); publication != nil && !d.HasLearner && !models.IsForecaster(publication.Recipe.Name) {
		return fmt.Errorf("the task's model %q is not the built-in forecaster; pass --learner", publication.Recipe.Name)
	}
	return nil
}

func (d *daemon) setBundle(task *policy.Task, bundle *protocol.Bundle) {
	d.windows.setBundle(task, bundle)
	d.health.reportModel(d.checkModel())
}

func (d *daemon) getTrainingTime() time.Duration {
	return cmp.Or(d.TrainingTime, meter.DefaultTrainingTime)
}

// checkLearner records whether the learner, if there is one, can start. Only a check that had the whole training time clears an
// error without a result.
func (d *daemon) checkLearner(ctx context.Context, timeout time.Duration) {
	var err error
	if d.CheckLearner != nil {
		checking, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err = d.CheckLearner(checking)
	}
	if errors.Is(err, external.ErrInconclusive) {
		if timeout < d.getTrainingTime() || ctx.Err() != nil {
			return
		}
		err = nil
	}
	d.hasLearnerError.Store(err != nil)
	d.health.reportLearner(err)
}

// checkLearnerInWindow precedes a check-in, so its duration does not depend on what the learner does in it.
func (d *daemon) checkLearnerInWindow(ctx context.Context) {
	if d.CheckLearner == nil {
		return
	}
	timeout := d.getTrainingTime()
	if !d.hasLearnerError.Load() {
		// The worker's window kills a learner that has exceeded its training time, whose locks could fail the check.
		d.windows.refresh(ctx)
		timeout = refreshTime
	}
	end := time.Now().Add(timeout + meter.StopMargin)
	d.checkLearner(ctx, timeout)
	_ = ctxtime.SleepUntil(context.WithoutCancel(ctx), end) // cannot fail
}

// isConfigured implements [meter.Config.IsConfigured].
func (d *daemon) isConfigured(ctx context.Context) (isConfigured, isKnown bool) {
	if d.checkLearnerInWindow(ctx); d.hasLearnerError.Load() || d.checkModel() != nil {
		return false, true
	}
	isConfigured = d.windows.isConfigured(ctx)
	if isKnown = isConfigured || d.windows.check.hasFailed; !isKnown && ctx.Err() == nil {
		d.Logger.Warn("the meter misses the round, because its worker has not checked the settings in time")
	}
	return isConfigured, isKnown
}
