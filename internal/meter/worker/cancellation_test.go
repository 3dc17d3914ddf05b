package worker

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/learner"
)

func TestWorkerExitsIfACanceledTrainingKeepsRunning(t *testing.T) {
	options, publication := newOptions(t.TempDir(), slog.New(slog.DiscardHandler)), newPublication(t, nil)
	for delay, expected := range map[time.Duration]error{time.Second: nil, time.Minute: errTrainingHung} {
		synctest.Test(t, func(t *testing.T) {
			s := &server{home: newHome(options), output: io.Discard, results: make(chan error, 1)}
			s.train = func(ctx context.Context, _ *Publication) (learner.Update, error) {
				<-ctx.Done()
				time.Sleep(delay)
				return learner.Update{}, ctx.Err()
			}
			input, requests := io.Pipe()
			go func() {
				for _, kind := range []requestKind{kindTraining, kindSettingsCheck} { // the second cancels the first
					_, _ = requests.Write(appendFrame(nil, &request{kind: kind, publication: publication})) // fails only if the worker has exited early
					time.Sleep(time.Hour)
				}
				_ = requests.Close() // never fails
			}()
			start := time.Now()
			if err := s.serve(t.Context(), options, input); !errors.Is(err, expected) || time.Since(start) < time.Hour {
				t.Errorf("with a delay of %v, the worker has exited after %v with error %v, expected %v", delay, time.Since(start), err, expected)
			}
			time.Sleep(3 * time.Hour) // until all goroutines have ended
		})
	}
}
