package httpapi

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

const (
	// minIdleTime is how long a connection between two requests is safe from replacement.
	minIdleTime = 10 * time.Second
	// The active limit over reserveDivisor further connections may be active if their owners are below their share.
	// A few owners that fill the active limit then cannot keep every new connection parked.
	reserveDivisor = 8
)

// A Pool limits a number of connections, and shares it fairly among their owners. At the limit, a new
// connection replaces one that is marked as idle, or else the oldest one of the owner that has the most. A few
// owners therefore cannot lock the others out, whether their connections are idle, slow or busy.
type Pool struct {
	maxConnectionCount           int64
	maxActiveCount               int64 // of the connections that are not parked
	connectionCount, parkedCount atomic.Int64
	reserveCount                 atomic.Int64 // see reserveDivisor
	isSuspended                  atomic.Bool  // see [Pool.setSuspended]
	gate                         gate         // nil if every new connection is admitted

	mutex  sync.Mutex
	owners map[string]*owner
	// ownersBySize has the owners of n connections at index n-1. Its last list is not empty.
	ownersBySize []*list.List
	idle         list.List // of *poolEntry, longest idle first
}

// A gate lets a pool refuse new connections. Unless the network is congested, it refuses only an owner that has about its share.
type gate interface {
	// isBusy reports whether the pool must refuse them even below its limit.
	isBusy() bool
	// isCongested reports whether it must refuse the new connection conn, whatever its owner's share is.
	isCongested(conn net.Conn) bool
	// refuseConnection closes such a connection, soon.
	refuseConnection(conn *pooledConn)
	// recordRelease is called when an active connection has ended or was parked.
	recordRelease(conn *pooledConn)
}

type owner struct {
	name    string
	entries list.List     // of *poolEntry, oldest first; never empty
	element *list.Element // in ownersBySize
}

// poolEntry is a connection's membership in a pool, whose mutex guards it.
type poolEntry struct {
	conn        *pooledConn
	owner       *owner // nil once removed
	element     *list.Element
	idleElement *list.Element // nil unless idle
	idleSince   time.Time
	isParked    bool
	isInReserve bool
}

// NewPool returns a pool that admits every new connection, at the expense of an old one if it has
// maxConnectionCount, which must be positive.
func NewPool(maxConnectionCount int) *Pool {
	return &Pool{maxConnectionCount: int64(maxConnectionCount), maxActiveCount: int64(maxConnectionCount), owners: map[string]*owner{}}
}

// setSuspended starts or ends a time in which the pool's listener resets each new connection. The start resets the open ones.
func (p *Pool) setSuspended(isSuspended bool) {
	if wasSuspended := p.isSuspended.Swap(isSuspended); wasSuspended || !isSuspended {
		return
	}
	var connections []*pooledConn
	p.mutex.Lock()
	for _, o := range p.owners {
		for element := o.entries.Front(); element != nil; element = element.Next() {
			entry, _ := element.Value.(*poolEntry)
			connections = append(connections, entry.conn)
		}
	}
	p.mutex.Unlock()
	for _, conn := range connections {
		sendqueue.ResetOnClose(conn.Conn)
		_ = conn.Close()
	}
}

// add returns the entry of conn, or nil if the gate refuses it. The caller must close evicted, which may be nil.
func (p *Pool) add(conn *pooledConn, ownerName string) (entry *poolEntry, evicted *pooledConn) {
	if p.gate != nil && p.gate.isCongested(conn.Conn) {
		return nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.gate != nil && p.gate.isBusy() && !p.isBelowShare(ownerName) {
		return nil, nil
	}
	if p.connectionCount.Load() >= p.maxConnectionCount {
		replaced := p.findReplaceable(ownerName)
		if replaced == nil {
			return nil, nil
		}
		evicted = replaced.conn
		p.removeLocked(replaced)
	}
	lacksRoom := p.countActive() >= p.maxActiveCount
	isInReserve := lacksRoom && p.reserveCount.Load() < p.maxActiveCount/reserveDivisor && p.isBelowShare(ownerName)
	entry = p.insertLocked(conn, ownerName, lacksRoom && !isInReserve)
	if entry.isInReserve = isInReserve; isInReserve {
		p.reserveCount.Add(1)
	}
	return entry, evicted
}

func (p *Pool) leaveReserveLocked(entry *poolEntry) {
	if entry.isInReserve {
		entry.isInReserve = false
		p.reserveCount.Add(-1)
	}
}

func (p *Pool) insertLocked(conn *pooledConn, ownerName string, isParked bool) *poolEntry {
	if p.owners[ownerName] == nil {
		p.owners[ownerName] = &owner{name: ownerName}
	}
	entry := &poolEntry{conn: conn, owner: p.owners[ownerName], isParked: isParked}
	if isParked {
		p.parkedCount.Add(1)
	}
	p.resizeOwner(entry.owner, func() { entry.element = entry.owner.entries.PushBack(entry) })
	p.connectionCount.Add(1)
	return entry
}

// isBelowShare reports whether another owner has far more connections than the named one. Gateways that
// translate the addresses of many meters differ by less, and must not interrupt each other's uploads.
func (p *Pool) isBelowShare(ownerName string) bool {
	ownCount := 0
	if own := p.owners[ownerName]; own != nil {
		ownCount = own.entries.Len()
	}
	return len(p.ownersBySize) > 2*ownCount+meterConnectionCount
}

// findReplaceable returns the entry of a full pool that a new connection of ownerName may replace, or nil.
func (p *Pool) findReplaceable(ownerName string) *poolEntry {
	if idle := p.findIdle(); idle != nil {
		return idle
	}
	if p.gate != nil && !p.isBelowShare(ownerName) {
		return nil
	}
	return getFront[poolEntry](&getFront[owner](p.ownersBySize[len(p.ownersBySize)-1]).entries)
}

// findIdle returns an entry that has been idle for minIdleTime, or nil.
func (p *Pool) findIdle() *poolEntry {
	if idle := getFront[poolEntry](&p.idle); idle != nil && time.Since(idle.idleSince) >= minIdleTime {
		return idle
	}
	return nil
}

// countActive omits the reserve.
func (p *Pool) countActive() int64 {
	return p.connectionCount.Load() - p.parkedCount.Load() - p.reserveCount.Load()
}

func (p *Pool) isParked(entry *poolEntry) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return entry.isParked
}

// park stops counting entry as active.
func (p *Pool) park(entry *poolEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.owner != nil {
		p.clearIdle(entry)
		p.leaveReserveLocked(entry)
		entry.isParked = true
		p.parkedCount.Add(1)
		p.gate.recordRelease(entry.conn)
	}
}

// unpark counts entry as active again, even beyond the limit. It does nothing unless entry is parked.
func (p *Pool) unpark(entry *poolEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unparkLocked(entry)
}

// tryUnpark is unpark within the limit. The caller must close evicted, which may be nil.
func (p *Pool) tryUnpark(entry *poolEntry) (hasRoom bool, evicted *pooledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.isParked && p.countActive() >= p.maxActiveCount {
		idle := p.findIdle()
		if idle == nil {
			return false, nil
		}
		evicted = idle.conn
		p.removeLocked(idle)
	}
	p.unparkLocked(entry)
	return true, evicted
}

func (p *Pool) unparkLocked(entry *poolEntry) {
	if entry.isParked {
		entry.isParked = false
		p.parkedCount.Add(-1)
	}
}

func getFront[T any](values *list.List) (front *T) {
	if element := values.Front(); element != nil {
		front, _ = element.Value.(*T)
	}
	return front
}

// resizeOwner calls resize, which adds or removes one entry of o, and moves o to its new size.
func (p *Pool) resizeOwner(o *owner, resize func()) {
	if size := o.entries.Len(); size > 0 {
		p.ownersBySize[size-1].Remove(o.element)
	}
	resize()
	if size := o.entries.Len(); size == 0 {
		delete(p.owners, o.name)
	} else {
		if size > len(p.ownersBySize) {
			p.ownersBySize = append(p.ownersBySize, list.New())
		}
		o.element = p.ownersBySize[size-1].PushBack(o)
	}
	if last := len(p.ownersBySize) - 1; p.ownersBySize[last].Len() == 0 {
		p.ownersBySize = p.ownersBySize[:last]
	}
}

// markIdle records whether the connection of entry is between two requests.
func (p *Pool) markIdle(entry *poolEntry, isIdle bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clearIdle(entry); isIdle && entry.owner != nil {
		entry.idleElement, entry.idleSince = p.idle.PushBack(entry), time.Now()
	}
}

func (p *Pool) clearIdle(entry *poolEntry) {
	if entry.idleElement != nil {
		p.idle.Remove(entry.idleElement)
		entry.idleElement = nil
	}
}

// remove does nothing if entry has been removed already.
func (p *Pool) remove(entry *poolEntry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.owner != nil {
		p.removeLocked(entry)
	}
}

func (p *Pool) removeLocked(entry *poolEntry) {
	p.clearIdle(entry)
	p.unparkLocked(entry)
	p.leaveReserveLocked(entry)
	p.resizeOwner(entry.owner, func() { entry.owner.entries.Remove(entry.element) })
	entry.owner = nil
	p.connectionCount.Add(-1)
	if p.gate != nil {
		p.gate.recordRelease(entry.conn)
	}
}
