// Package nettest is a network in memory, for tests that run in virtual time.
package nettest

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"
)

const (
	segmentSize = 1448
	// The IPv4 and TCP headers of a segment and its acknowledgment, and of opening and closing a connection.
	segmentOverhead, connectionOverhead = 2 * 52, 2*60 + 5*52
)

// Network is a [net.Listener] that [Network.Dial] connects to. Each direction buffers one segment.
type Network struct {
	accepted  chan net.Conn
	closed    chan struct{}
	byteCount atomic.Int64
	dropTime  time.Duration
}

// NewNetwork returns a network whose router discards the bytes of a connection that has been silent for
// dropTime, unless that is zero.
func NewNetwork(dropTime time.Duration) *Network {
	return &Network{accepted: make(chan net.Conn), closed: make(chan struct{}), dropTime: dropTime}
}

// CountBytes returns the bytes of all connections so far, in both directions and with their packets' headers.
func (n *Network) CountBytes() int64 { return n.byteCount.Load() }

// Addr implements [net.Listener].
func (n *Network) Addr() net.Addr { return new(net.TCPAddr) }

// Close implements [net.Listener].
func (n *Network) Close() error {
	close(n.closed)
	return nil
}

// Accept implements [net.Listener].
func (n *Network) Accept() (net.Conn, error) {
	select {
	case conn := <-n.accepted:
		return conn, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

// Dial connects to the listener, whatever the address.
func (n *Network) Dial(context.Context, string) (net.Conn, error) {
	local, localRelay := net.Pipe()
	remote, remoteRelay := net.Pipe()
	select {
	case n.accepted <- remote:
	case <-n.closed:
		return nil, net.ErrClosed
	}
	var lastUnix atomic.Int64
	lastUnix.Store(time.Now().Unix())
	go n.relayBytes(localRelay, remoteRelay, &lastUnix)
	go n.relayBytes(remoteRelay, localRelay, &lastUnix)
	n.byteCount.Add(connectionOverhead)
	return local, nil
}

// relayBytes copies one direction. lastUnix is when the connection last carried a segment.
func (n *Network) relayBytes(destination, source net.Conn, lastUnix *atomic.Int64) {
	defer func() { _ = destination.Close() }()
	for buffer := make([]byte, segmentSize); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		n.byteCount.Add(int64(size + segmentOverhead))
		if n.dropTime == 0 || time.Since(time.Unix(lastUnix.Load(), 0)) < n.dropTime {
			lastUnix.Store(time.Now().Unix())
			if _, err := destination.Write(buffer[:size]); err != nil {
				_, _ = io.Copy(io.Discard, source) // uncounted, until the other direction ends the connection
				return
			}
		}
	}
}
