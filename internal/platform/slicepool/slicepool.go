// Package slicepool reuses large slices, so that a process with many short-lived ones needs fewer collections and
// touches fewer new pages.
package slicepool

import (
	"math/bits"
	"sync"
)

// minLength is the length below which allocating is cheaper than pooling.
const minLength = 1 << 10

// Pool holds cleared slices by the bit length of their capacity. The zero value is empty, and it is safe for concurrent use.
type Pool[T any] struct{ classes [bits.UintSize]sync.Pool }

// Get is like make([]T, length). The capacity of the result is less than twice its length.
func (p *Pool[T]) Get(length int) []T {
	if length >= minLength {
		if pooled, _ := p.classes[bits.Len(uint(length))].Get().(*[]T); pooled != nil && cap(*pooled) >= length {
			return (*pooled)[:length]
		}
	}
	return make([]T, length)
}

// Clone is [slices.Clone] with the memory of [Pool.Get].
func (p *Pool[T]) Clone(values []T) []T {
	if values == nil {
		return nil
	}
	return append(p.Get(len(values))[:0], values...)
}

// Release clears *values up to its capacity, gives it to the pool and sets it to nil, so a second call does nothing.
// Nothing else may refer to its array.
func (p *Pool[T]) Release(values *[]T) {
	released := (*values)[:cap(*values)]
	clear(released)
	if *values = nil; len(released) >= minLength {
		p.classes[bits.Len(uint(len(released)))].Put(new(released))
	}
}
