package daemon

import (
	"context"
	"fmt"

	"blindcohort/internal/forecasting/models"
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

// checkLearner records whether the learner, if there is one, can start.
func (d *daemon) checkLearner() {
	var err error
	if d.CheckLearner != nil {
		err = d.CheckLearner()
	}
	d.hasLearnerError.Store(err != nil)
	d.health.reportLearner(err)
}

// isConfigured implements [meter.Config.IsConfigured].
func (d *daemon) isConfigured(ctx context.Context) (isConfigured, isKnown bool) {
	if d.checkLearner(); d.hasLearnerError.Load() || d.checkModel() != nil {
		return false, true
	}
	isConfigured = d.windows.isConfigured(ctx)
	if isKnown = isConfigured || d.windows.check.hasFailed; !isKnown && ctx.Err() == nil {
		d.Logger.Warn("the meter misses the round, because its worker has not checked the settings in time")
	}
	return isConfigured, isKnown
}
