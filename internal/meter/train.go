package meter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/learning/update"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/learner"
)

// StopMargin follows the training time. In it the learner stops, and the meter normalizes the update.
const StopMargin = 100 * time.Millisecond

// ErrLearnerRunning means that a learner ignored the end of its context. The meter keeps its schedule,
// since waiting would show a server how long the learner took, and does not call the learner again
// before it has returned.
var ErrLearnerRunning = errors.New("the learner did not stop at the end of the training time")

// training is what one call of a learner returned.
type training struct {
	update learner.Update
	err    error
}

// train returns exactly the training time plus [StopMargin] after the learner started, even if ctx ends.
// Nothing else of the meter may run meanwhile, because on a shared core its timing would measure the learner.
//
// Whatever the learner does, the meter then goes on to upload: a bundle that made one group's model
// fail would otherwise show a server who is in that group.
func (p *participation) train(ctx context.Context) error {
	var endTime time.Time
	err := p.device.Compute(ctx, device.Train, func() error {
		endTime = time.Now().Add(p.config.TrainingTime + StopMargin)
		input := p.view.bundle.input
		result := p.runLearner(ctx, input)
		normalize := update.Normalize
		if p.view.bundle.IsMeasurement() {
			normalize = update.NormalizeMeasurement
		}
		p.trained, p.TrainingError = normalize(result.update, p.round.Task.Policy.Recipe, input.Step), result.err
		clear(result.update.Values)
		return nil
	})
	if err != nil {
		return err
	}
	// A server can choose when ctx ends, and an early return would show it whether the learner was still running.
	_ = ctxtime.SleepUntil(context.WithoutCancel(ctx), endTime) // cannot fail
	if ctx.Err() != nil {
		p.trained.Erase()
		p.ephemeral.Erase()
	}
	return context.Cause(ctx)
}

// runLearner returns when the learner has, or else halfway through the stop margin.
func (m *Meter) runLearner(ctx context.Context, input learner.Input) training {
	if !m.isTraining.CompareAndSwap(false, true) {
		return training{err: ErrLearnerRunning}
	}
	ctx, cancel := context.WithTimeout(ctx, m.config.TrainingTime)
	defer cancel()
	timeout := time.NewTimer(m.config.TrainingTime + StopMargin/2)
	defer timeout.Stop()
	results, abandoned := make(chan training), make(chan struct{})
	go func() {
		result := callLearner(ctx, m.config.Learner, input)
		m.isTraining.Store(false)
		select {
		case results <- result:
		case <-abandoned:
			clear(result.update.Values)
		}
	}()
	ticker := time.NewTicker(time.Second) // bounds Linux's timer slack, which can otherwise reach StopMargin
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case result := <-results:
			return result
		case <-timeout.C:
			close(abandoned)
			return training{err: ErrLearnerRunning}
		}
	}
}

// callLearner returns an empty update if the learner fails, panics or names no slot of the recipe.
func callLearner(ctx context.Context, trainer learner.Learner, input learner.Input) (result training) {
	defer func() {
		if cause := recover(); cause != nil {
			result.err = fmt.Errorf("the learner panicked: %v", cause)
		} else if slot := result.update.SlotIndex; slot < 0 || slot >= input.Spec.SlotCount {
			result.err = fmt.Errorf("the learner selected slot %d, expected 0 to %d", slot, input.Spec.SlotCount-1)
		}
		if result.err != nil {
			clear(result.update.Values)
			result.update = learner.Update{}
		}
	}()
	result.update, result.err = trainer.ComputeUpdate(ctx, input)
	return result
}
