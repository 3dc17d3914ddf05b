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

// isConfigured implements [meter.Config.IsConfigured].
func (d *daemon) isConfigured(ctx context.Context) bool {
	return d.checkModel() == nil && d.windows.isConfigured(ctx)
}
