package nettest

import (
	"context"
	"net"
	"sync"
	"time"
)

// SlowLink divides BytesPerSecond among both directions of all connections that it dials in Network.
type SlowLink struct {
	Network        *Network
	BytesPerSecond int

	mutex    sync.Mutex
	idleTime time.Time // when the segments that are queued now have passed
}

// Dial is [Network.Dial] through the link.
func (l *SlowLink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &slowConn{conn, l}, nil
}

func (l *SlowLink) delaySegment(size int) {
	l.mutex.Lock()
	delay := max(0, time.Until(l.idleTime)) + time.Duration(size)*time.Second/time.Duration(l.BytesPerSecond)
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

type slowConn struct {
	net.Conn
	link *SlowLink
}

func (c *slowConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), segmentSize)])
	if size > 0 {
		c.link.delaySegment(size)
	}
	return size, err
}

func (c *slowConn) Write(buffer []byte) (int, error) {
	// net/http holds a mutex while it writes a TLS alert, and virtual time stands still while a goroutine waits for one.
	const alertSize = 24
	if len(buffer) > alertSize {
		c.link.delaySegment(len(buffer))
	}
	return c.Conn.Write(buffer)
}
