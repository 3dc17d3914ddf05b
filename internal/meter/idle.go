package meter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const (
	minBackoffDelay = 5 * time.Second
	// A failure that comes more than maxBackoffGap after the last pause starts a new series.
	maxBackoffGap = time.Hour
	// maxTaskWait limits one wait of a meter that a task excludes. It learns of another task file or directory
	// within [protocol.MaxIdleDelay].
	maxTaskWait = 7 * 24 * time.Hour
	// minStallTime is how long a request, an upload or a verifier runs before [Config.OnIdle] may delay it.
	minStallTime = 10 * time.Second
)

// backoffState keeps the refusals of a task, which last as long as a pilot, from lengthening the pause after another failure.
type backoffState struct{ refusals, failures backoffSeries }

// backoffSeries describes a series of failures. The zero value means that there is none.
type backoffSeries struct {
	duration time.Duration // of all pauses; between them the meter may have worked
	end      time.Time     // of the last pause
}

// refusedTask is a task that the authority signed, and that the meter may never accept.
type refusedTask struct {
	digest   wire.Digest
	sequence uint32
	err      error // nil if there is no such task
	// needsNextTask says that no later lease or revocation list can admit the meter to the task.
	needsNextTask bool
	round         protocol.RoundID // the last that was announced with the task
}

// refuseTask remembers that the meter has refused task because of cause, and returns the error to report.
func (m *Meter) refuseTask(task *policy.Task, cause error) error {
	credential := m.config.Credential
	credential.MinRevocationSequence = 0
	m.refusedTask = refusedTask{task.ComputeDigest(), task.Policy.Sequence, fmt.Errorf("refusing the task: %w", cause), task.CheckEnrollment(&credential) != nil, m.announcement.Round}
	// The meter will not reach the announced round, but those before it have ended.
	return errors.Join(m.refusedTask.err, m.keyHolder.EraseThrough(max(m.announcement.Round, 1)-1))
}

// getIdleHandler returns a function that calls [Config.OnIdle] unless another role is running, or nil if
// there is nothing to call.
func (m *Meter) getIdleHandler() func(context.Context) {
	if m.config.OnIdle == nil {
		return nil
	}
	return m.idling.guardHandler(func(ctx context.Context) {
		if !m.isHoldingKey.Load() {
			m.config.OnIdle(ctx)
		}
	})
}

// newStallHandler returns a handler that calls onIdle once minStallTime has passed, or nil if onIdle is nil.
func newStallHandler(onIdle func(context.Context)) func(context.Context) {
	if onIdle == nil {
		return nil
	}
	start := time.Now()
	return func(ctx context.Context) {
		if time.Since(start) >= minStallTime {
			onIdle(ctx)
		}
	}
}

// idleLock keeps one goroutine's idle handler from running while another goroutine works. Waiters get it in order.
type idleLock chan struct{}

func newIdleLock() idleLock { return make(idleLock, 1) }

func (l idleLock) lock()   { l <- struct{}{} }
func (l idleLock) unlock() { <-l }

// guardHandler returns a handler that holds the lock while it calls onIdle, or nil if onIdle is nil.
func (l idleLock) guardHandler(onIdle func(context.Context)) func(context.Context) {
	if onIdle == nil {
		return nil
	}
	return func(ctx context.Context) {
		l.lock()
		defer l.unlock()
		onIdle(ctx)
	}
}

// sleepUnlocked releases the lock for at least duration, or until ctx is done.
func (l idleLock) sleepUnlocked(ctx context.Context, duration time.Duration) error {
	l.unlock()
	defer l.lock()
	return ctxtime.Sleep(ctx, duration)
}

// yieldToHandler is the [client.Request.OnIdle] of the lock's holder.
func (l idleLock) yieldToHandler(context.Context) {
	l.unlock()
	l.lock()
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

// waitForNextTask returns nil once a server announces another task file than the refused one, or other addresses. The fleet
// outside a pilot waits here, so that the first round of the next task finds it, or knows to wait for it.
func (m *Meter) waitForNextTask(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	nextTaskStart := protocol.NewRoundID(m.refusedTask.sequence+1, 0)
	request := m.newAnnouncementRequest(protocol.Cursor{Round: nextTaskStart}, 0)
	// A long hold or a sleep ends without an announcement, so the meter then asks for the current one.
	request.RetryArguments, request.Receipt = []any{protocol.NewRoundID(m.refusedTask.sequence, 0), protocol.PhaseIdle}, m.getCurrentReceipt()
	var announcement protocol.Announcement
	err := m.shard.Poll(ctx, request, &announcement, func() bool {
		isChanged := announcement.TaskDigest != m.refusedTask.digest || m.hasOtherDirectory(&announcement)
		return announcement.Round >= nextTaskStart || announcement.Round >= m.refusedTask.round && isChanged
	})
	if err == nil && announcement.Round >= nextTaskStart && announcement.TaskDigest == m.refusedTask.digest {
		return errors.New("the announcement has the refused task for a later round")
	}
	return err
}

// waitForReissuedTask returns nil once a server announces another task file than the refused one. The server holds the
// request while no round can open, as when the whole fleet has refused an outdated lease. Otherwise the meter asks
// again within [protocol.MaxIdleDelay].
func (m *Meter) waitForReissuedTask(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for {
		var announcement protocol.Announcement
		request := m.newAnnouncementRequest(protocol.Cursor{Round: m.refusedTask.round + 1}, 0)
		if err := m.shard.Poll(ctx, request, &announcement, func() bool { return true }); err != nil || announcement.TaskDigest != m.refusedTask.digest {
			return err
		}
		m.refusedTask.round = announcement.Round
		m.shard.Close()
		if err := client.Sleep(ctx, protocol.MaxIdleDelay-2*protocol.MaxWait, request.OnIdle); err != nil {
			return err
		}
	}
}
