package meter

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

const (
	minBackoffDelay = 5 * time.Second
	// A failure that comes more than maxBackoffGap after the last pause starts a new series.
	maxBackoffGap = time.Hour
	// maxTaskWait limits one wait of a meter that a task excludes. It learns of another task file or directory
	// within [protocol.MaxIdleDelay].
	maxTaskWait = 7 * 24 * time.Hour
)

// backoffState keeps the refusals of a task, which last as long as a pilot, from lengthening the pause after another failure.
type backoffState struct{ refusals, failures backoffSeries }

// backoffSeries describes a series of failures. The zero value means that there is none.
type backoffSeries struct {
	duration time.Duration // of all pauses; between them the meter may have worked
	end      time.Time     // of the last pause
}

// BackOff pauses after [Meter.Participate] has failed with cause, or has returned [OutcomeRevoked]. The pause
// grows with the time for which that has gone on, so a meter that is refused for good uses less than 1 MB a
// month besides its models. Secrets still expire meanwhile, and [Config.OnIdle] is called.
func (m *Meter) BackOff(ctx context.Context, cause error) error {
	defer m.shard.Close()
	if errors.Is(cause, client.ErrUnreachable) {
		m.backoff = backoffState{} // the session has its own backoff for an outage
	}
	awaitsTask, maxDelay, waitForChange := m.refusedTask.err != nil && errors.Is(cause, m.refusedTask.err), protocol.MaxIdleDelay, m.waitForReissuedTask
	series := &m.backoff.failures
	if awaitsTask {
		series, maxDelay = &m.backoff.refusals, maxTaskWait
	}
	if time.Since(series.end) > maxBackoffGap {
		series.duration = 0
	}
	if m.refusedTask.needsNextTask {
		waitForChange = m.waitForNextTask
	}
	delay := min(max(series.duration, minBackoffDelay), maxDelay)
	end := time.Now().Add(delay - rand.N(delay/8))
	defer func(start time.Time) { *series = backoffSeries{series.duration + time.Since(start), time.Now()} }(time.Now())
	return m.keyHolder.LimitLifetime(ctx, func(ctx context.Context) error {
		return m.limitWitnessAge(ctx, func(ctx context.Context) error {
			if awaitsTask && delay > protocol.MaxWait && waitForChange(ctx, end) == nil {
				return nil
			}
			if limit := time.Now().Add(protocol.MaxIdleDelay); end.After(limit) {
				end = limit // after a failed request
			}
			return client.Sleep(ctx, time.Until(end), m.getIdleHandler())
		})
	})
}
