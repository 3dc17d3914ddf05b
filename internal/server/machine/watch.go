package machine

import (
	"context"
	"sync/atomic"
	"time"
)

// Watch holds a value that goroutines can wait on. The zero Watch is not usable; see [NewWatch].
type Watch[T any] struct {
	current atomic.Pointer[watchedValue[T]]
}

type watchedValue[T any] struct {
	value      T
	superseded chan struct{}
}

// NewWatch returns a watch that holds initial.
func NewWatch[T any](initial T) *Watch[T] {
	watch := new(Watch[T])
	watch.current.Store(&watchedValue[T]{initial, make(chan struct{})})
	return watch
}

// Set replaces the value and wakes all waiters.
func (w *Watch[T]) Set(value T) {
	close(w.current.Swap(&watchedValue[T]{value, make(chan struct{})}).superseded)
}

// Get returns the value and a channel that is closed when it is replaced.
func (w *Watch[T]) Get() (T, <-chan struct{}) {
	current := w.current.Load()
	return current.value, current.superseded
}

// WaitUntil returns the value once isReady accepts it, or the latest value when ctx is done.
func (w *Watch[T]) WaitUntil(ctx context.Context, isReady func(T) bool) T {
	for {
		value, superseded := w.Get()
		if isReady(value) {
			return value
		}
		select {
		case <-superseded:
		case <-ctx.Done():
			return value
		}
	}
}

// WaitBriefly is [Watch.WaitUntil] for a condition that the client has already seen on another
// replica. It hides the few milliseconds by which a follower lags its leader.
func (w *Watch[T]) WaitBriefly(ctx context.Context, isReady func(T) bool) T {
	const maxLag = 500 * time.Millisecond
	if value, _ := w.Get(); isReady(value) {
		return value
	}
	ctx, cancel := context.WithTimeout(ctx, maxLag)
	defer cancel()
	return w.WaitUntil(ctx, isReady)
}
