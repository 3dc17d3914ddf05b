// Package queue passes work between goroutines without ever blocking the producer.
package queue

import "sync"

// Queue is an unbounded FIFO queue with many producers and one consumer, which takes all items at
// once. Its users bound its length by flow control.
type Queue[T any] struct {
	mutex sync.Mutex
	items []T
	ready chan struct{}
}

// New returns an empty queue.
func New[T any]() *Queue[T] { return &Queue[T]{ready: make(chan struct{}, 1)} }

// Push appends items.
func (q *Queue[T]) Push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// Ready returns a channel that has a value after a Push. The queue may be empty again by then.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// PopAll removes and returns all items.
func (q *Queue[T]) PopAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// Wait returns the result of PopAll as soon as that is not empty, or nil once done is closed.
func (q *Queue[T]) Wait(done <-chan struct{}) []T {
	for {
		select {
		case <-done:
			return nil
		case <-q.ready:
			if items := q.PopAll(); len(items) > 0 {
				return items
			}
		}
	}
}
