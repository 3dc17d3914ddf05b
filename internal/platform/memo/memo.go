// Package memo caches the results of the few most recent calls of an expensive pure function.
package memo

import (
	"slices"
	"sync"
)

// Cache maps keys to results. It is safe for concurrent use. A nil Cache caches nothing.
type Cache[K comparable, V any] struct {
	capacity int
	mutex    sync.Mutex
	entries  []entry[K, V] // least recently used first
}

type entry[K comparable, V any] struct {
	key       K
	getResult func() (V, error)
}

// New returns a cache that keeps at most capacity results.
func New[K comparable, V any](capacity int) *Cache[K, V] { return &Cache[K, V]{capacity: capacity} }

// Get returns the result for key. If it is not cached, one caller runs compute and concurrent
// callers wait for it. Errors are cached too.
func (c *Cache[K, V]) Get(key K, compute func() (V, error)) (V, error) {
	if c == nil {
		return compute()
	}
	c.mutex.Lock()
	var current entry[K, V]
	if index := slices.IndexFunc(c.entries, func(e entry[K, V]) bool { return e.key == key }); index >= 0 {
		current = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else {
		current = entry[K, V]{key, sync.OnceValues(compute)}
		if len(c.entries) == c.capacity {
			c.entries = slices.Delete(c.entries, 0, 1)
		}
	}
	c.entries = append(c.entries, current)
	c.mutex.Unlock()
	return current.getResult()
}
