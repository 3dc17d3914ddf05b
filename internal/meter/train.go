package meter

import (
	"context"
	"time"

	"blindcohort/internal/ctxtime"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/meter/device"
)

// train returns exactly the configured training time after the learner started. Whatever the learner
// does, the meter then goes on to upload: a bundle that made one group's model fail would otherwise
// show a server who is in that group.
func (m *Meter) train(ctx context.Context) (update.Update, error) {
	var (
		trained  update.Update
		deadline time.Time
	)
	err := m.device.Compute(ctx, device.Train, func() error {
		deadline = time.Now().Add(m.config.TrainingTime)
		timer := time.NewTimer(m.config.TrainingTime)
		defer timer.Stop()
		done := make(chan update.Update, 1)
		go m.runLearner(m.view.bundle.input, done)
		select {
		case trained = <-done:
		case <-timer.C:
		}
		return nil
	})
	if err != nil {
		return trained, err
	}
	return trained, ctxtime.Sleep(ctx, time.Until(deadline))
}

// runLearner sends the learner's update to done, or an empty one if the learner panics, names no slot
// of the recipe, or is still running for an earlier round.
func (m *Meter) runLearner(input update.Input, done chan<- update.Update) {
	var trained update.Update
	defer func() {
		if recover() != nil || trained.Slot < 0 || trained.Slot >= input.Recipe.SlotCount {
			trained = update.Update{}
		}
		done <- trained
	}()
	if m.isTraining.CompareAndSwap(false, true) {
		defer m.isTraining.Store(false)
		trained = m.config.Learner.Train(input)
	}
}
