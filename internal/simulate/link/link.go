// Package link emulates a meter's network link in user space: rates, round-trip
// time, capacity shared with other meters, resets and outages.
//
// Create one [Link] per meter with [New] and make all of the meter's
// connections through [Link.WrapDialer], below TLS. The emulation delays the
// meter's own Read and Write calls and starts no goroutines. A server therefore
// receives an upload at the link's rate, but can write a response into the
// socket buffers faster than the meter reads it.
package link

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	// ErrReset is returned by a connection that the link has reset.
	ErrReset = fmt.Errorf("emulated link: %w", syscall.ECONNRESET)
	// ErrDisconnected is returned by a dial on a disconnected link.
	ErrDisconnected = fmt.Errorf("emulated link: %w", syscall.ENETUNREACH)
)

// Config describes a link. The zero value is an unlimited link.
type Config struct {
	UplinkBytesPerS   float64 // 0 is unlimited
	DownlinkBytesPerS float64 // 0 is unlimited
	// RTT delays each dial, and the first bytes that are read after a write.
	RTT time.Duration
	// ResetProbability applies to each call of Link.StartTransfer.
	ResetProbability float64
	// Segment is the capacity shared with other links, or nil.
	Segment *Segment
	// Seed determines the resets.
	Seed uint64
}

// Counters holds a link's totals since its creation.
type Counters struct {
	SentBytes     int64
	ReceivedBytes int64
	ResetCount    int64 // caused by ResetProbability
}

// DialFunc has the signature of [net.Dialer.DialContext].
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Link is the link of one meter, shared by all of its connections. It is safe
// for concurrent use.
type Link struct {
	rtt              time.Duration
	resetProbability float64
	uplink, downlink direction
	resetCount       atomic.Int64

	mutex           sync.Mutex
	random          *rand.Rand
	bytesUntilReset int // or noReset
	disconnectCount int
	connections     map[*conn]struct{}
	outageChanged   chan struct{} // closed when an outage starts or ends; nil without waiters
}

const noReset = -1

// direction is the uplink or the downlink.
type direction struct {
	flow           atomic.Pointer[flow] // nil if unlimited
	byteCount      atomic.Int64
	partitionCount int // guarded by Link.mutex
}

// New returns a connected link.
func New(config Config) *Link {
	l := &Link{
		rtt:              config.RTT,
		resetProbability: config.ResetProbability,
		random:           rand.New(rand.NewPCG(config.Seed, ^config.Seed)),
		bytesUntilReset:  noReset,
		connections:      map[*conn]struct{}{},
	}
	l.uplink.flow.Store(newFlow(config.UplinkBytesPerS, config.Segment))
	l.downlink.flow.Store(newFlow(config.DownlinkBytesPerS, config.Segment))
	return l
}

// ShareRate replaces the rates of links by one that all of their connections share, in each direction. 0 is unlimited.
func ShareRate(bytesPerS float64, links ...*Link) {
	uplink, downlink := newFlow(bytesPerS, nil), newFlow(bytesPerS, nil)
	for _, l := range links {
		l.uplink.flow.Store(uplink)
		l.downlink.flow.Store(downlink)
	}
}

// WrapDialer returns a dialer whose connections run over the link.
func (l *Link) WrapDialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := l.waitForHandshake(ctx); err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		transport, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		c := newConn(l, transport)
		if !l.addConnection(c) {
			c.resetTransport()
			return nil, &net.OpError{Op: "dial", Net: network, Err: ErrDisconnected}
		}
		return c, nil
	}
}

// waitForHandshake waits for one round trip and for the end of any partition.
func (l *Link) waitForHandshake(ctx context.Context) error {
	if l.rtt > 0 {
		select {
		case <-time.After(l.rtt):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for {
		outageChanged, err := l.checkOutage(&l.uplink)
		if outageChanged == nil && err == nil {
			outageChanged, err = l.checkOutage(&l.downlink)
		}
		if outageChanged == nil {
			return err
		}
		select {
		case <-outageChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// addConnection registers c and reports whether the link is connected.
func (l *Link) addConnection(c *conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[c] = struct{}{}
	return l.disconnectCount == 0
}

func (l *Link) removeConnection(c *conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, c)
}

// GetCounters returns the link's totals.
func (l *Link) GetCounters() Counters {
	return Counters{
		SentBytes:     l.uplink.byteCount.Load(),
		ReceivedBytes: l.downlink.byteCount.Load(),
		ResetCount:    l.resetCount.Load(),
	}
}

// StartTransfer announces that the next size bytes on the link, in either
// direction, are one transfer. With Config.ResetProbability, the connection
// that carries a uniformly chosen one of them is reset before that byte. The
// call ends the previous transfer, so a size of 0 cancels a pending reset.
func (l *Link) StartTransfer(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesUntilReset = noReset
	if size > 0 && l.random.Float64() < l.resetProbability {
		l.bytesUntilReset = l.random.IntN(size)
	}
}

// advanceTransfer returns how many of the next size bytes precede a reset. If
// that is less than size, the caller must reset its connection after them.
func (l *Link) advanceTransfer(size int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.bytesUntilReset == noReset:
	case l.bytesUntilReset >= size:
		l.bytesUntilReset -= size
	default:
		size, l.bytesUntilReset = l.bytesUntilReset, noReset
		l.resetCount.Add(1)
	}
	return size
}

// ResetConnections resets all open connections. New dials are unaffected.
func (l *Link) ResetConnections() {
	l.mutex.Lock()
	connections := slices.Collect(maps.Keys(l.connections))
	l.mutex.Unlock()
	for _, c := range connections {
		c.resetTransport()
	}
}

// Disconnect resets all connections and makes dials fail until restore is
// called. Outages can overlap, and restore is idempotent.
func (l *Link) Disconnect() (restore func()) {
	restore = l.startOutage(&l.disconnectCount)
	l.ResetConnections()
	return restore
}

// Partition stalls dials and both directions until restore is called.
// Connections stay open and lose no bytes, as with TCP retransmission. To the
// network, a paused meter is the same as a partitioned one.
func (l *Link) Partition() (restore func()) {
	return l.startOutage(&l.uplink.partitionCount, &l.downlink.partitionCount)
}

// PartitionUplink is like Partition, but open connections continue to receive.
func (l *Link) PartitionUplink() (restore func()) {
	return l.startOutage(&l.uplink.partitionCount)
}

// PartitionDownlink is like Partition, but open connections continue to send.
func (l *Link) PartitionDownlink() (restore func()) {
	return l.startOutage(&l.downlink.partitionCount)
}

// startOutage increments the outage counts and returns a function that undoes it.
func (l *Link) startOutage(counts ...*int) (restore func()) {
	addToCounts := func(delta int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, count := range counts {
			*count += delta
		}
		if l.outageChanged != nil {
			close(l.outageChanged)
			l.outageChanged = nil
		}
	}
	addToCounts(1)
	return sync.OnceFunc(func() { addToCounts(-1) })
}

// checkOutage returns ErrDisconnected, or a channel to wait on before checking
// again if d is partitioned, or neither.
func (l *Link) checkOutage(d *direction) (outageChanged <-chan struct{}, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.disconnectCount > 0 {
		return nil, ErrDisconnected
	}
	if d.partitionCount == 0 {
		return nil, nil
	}
	if l.outageChanged == nil {
		l.outageChanged = make(chan struct{})
	}
	return l.outageChanged, nil
}
