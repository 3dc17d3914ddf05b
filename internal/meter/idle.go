package meter

import (
	"context"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

// minStallTime is how long a request, an upload or a verifier runs before [Config.OnIdle] may delay it.
const minStallTime = 10 * time.Second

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

// waitUnlocked releases the lock until ctx is done.
func (l idleLock) waitUnlocked(ctx context.Context) {
	l.unlock()
	defer l.lock()
	<-ctx.Done()
}

// yieldToHandler is the [client.Request.OnIdle] of the lock's holder.
func (l idleLock) yieldToHandler(context.Context) {
	l.unlock()
	l.lock()
}
