package worker

import (
	"context"
	"errors"
	"time"
)

// maxCanceledTickCount is the running time, in units of progressInterval, in which a canceled training must return.
const maxCanceledTickCount = 20

// errTrainingHung ends the worker, because nothing else can stop a goroutine, and it would slow every later training.
var errTrainingHung = errors.New("a canceled training is still running")

// waitForTraining returns nil once done is closed, or [errTrainingHung] if that takes too long after the end of ctx.
func waitForTraining(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for range maxCanceledTickCount {
		select {
		case <-done:
			return nil
		case <-ticker.C:
		}
	}
	return errTrainingHung
}
