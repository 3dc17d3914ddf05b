package httpapi

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// A Pool limits a number of connections, and shares it fairly among their owners. At the limit, a new
// connection replaces the oldest one of the owner that has the most. A few owners therefore cannot lock
// the others out, whether their connections are idle, slow or busy.
type Pool struct {
	maxConnectionCount int64
	// margin is how many more connections than the new one's owner that owner must have. Otherwise the
	// new connection is closed. With a negative margin it never is.
	margin          int
	connectionCount atomic.Int64

	mutex  sync.Mutex
	owners map[string]*list.List // of *pooledConn, oldest first; never empty
}

// NewPool returns a pool that admits every new connection, at the expense of an old one if it has
// maxConnectionCount, which must be positive.
func NewPool(maxConnectionCount int) *Pool { return newPool(maxConnectionCount, -1) }

func newPool(maxConnectionCount, margin int) *Pool {
	return &Pool{maxConnectionCount: int64(maxConnectionCount), margin: margin, owners: map[string]*list.List{}}
}

// add counts conn until release is called. The caller must close evicted, which may be nil or conn itself.
func (p *Pool) add(conn *pooledConn, owner string) (release func(), evicted *pooledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connectionCount.Load() >= p.maxConnectionCount {
		if evicted = p.evict(owner); evicted == nil {
			return func() {}, conn
		}
	}
	if p.owners[owner] == nil {
		p.owners[owner] = list.New()
	}
	element := p.owners[owner].PushBack(conn)
	p.connectionCount.Add(1)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.remove(owner, element)
	}, evicted
}

// evict removes and returns the connection that a new one of newOwner may replace, or returns nil.
func (p *Pool) evict(newOwner string) *pooledConn {
	var (
		oldest      *list.Element
		oldestOwner string
		maxCount    = p.margin
	)
	if own := p.owners[newOwner]; own != nil {
		maxCount += own.Len()
	}
	for owner, connections := range p.owners {
		if connections.Len() > maxCount {
			oldest, oldestOwner, maxCount = connections.Front(), owner, connections.Len()
		}
	}
	if oldest == nil {
		return nil
	}
	conn, _ := oldest.Value.(*pooledConn)
	p.remove(oldestOwner, oldest)
	return conn
}

// remove does nothing if element has been removed already.
func (p *Pool) remove(owner string, element *list.Element) {
	if element.Value == nil {
		return
	}
	element.Value = nil
	p.connectionCount.Add(-1)
	connections := p.owners[owner]
	if connections.Remove(element); connections.Len() == 0 {
		delete(p.owners, owner)
	}
}
