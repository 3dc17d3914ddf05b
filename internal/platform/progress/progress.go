// Package progress distinguishes a slow transfer from a stalled one. It counts bytes at the socket, because TLS
// records hide the progress of a download, and the send buffer hides that of an upload.
package progress

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/sendqueue"
)

// pollCount is the number of samples per timeout of [Monitor.WaitForStall].
const pollCount = 10

// Conn is a connection that a [Monitor] can watch.
type Conn struct {
	net.Conn
	byteCount atomic.Int64 // read and written
}

func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(size))
	return size, err
}

func (c *Conn) Write(buffer []byte) (int, error) {
	size, err := c.Conn.Write(buffer)
	c.byteCount.Add(int64(size))
	return size, err
}

// Monitor watches the connections of a transfer. Its zero value is ready, and it is safe for concurrent use.
type Monitor struct {
	mutex sync.Mutex
	conns []*Conn
}

// Watch adds conn, which is a [Conn] or a TLS connection on one. It ignores any other connection.
func (m *Monitor) Watch(conn net.Conn) {
	switch conn := conn.(type) {
	case *tls.Conn:
		m.Watch(conn.NetConn())
	case *Conn:
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.conns = append(m.conns, conn)
	}
}

// countBytes returns the bytes that were read, plus those that the peers have acknowledged.
func (m *Monitor) countBytes() (byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, conn := range m.conns {
		byteCount += conn.byteCount.Load() - int64(sendqueue.CountUnacknowledgedBytes(conn.Conn))
	}
	return byteCount
}

// WaitForStall returns nil once no byte has been read or acknowledged for timeout, and an error if ctx is done first.
func (m *Monitor) WaitForStall(ctx context.Context, timeout time.Duration) error {
	byteCount, deadline := m.countBytes(), time.Now().Add(timeout)
	for time.Now().Before(deadline) {
		if err := ctxtime.Sleep(ctx, min(timeout/pollCount, time.Until(deadline))); err != nil {
			return err
		}
		if nextCount := m.countBytes(); nextCount != byteCount {
			byteCount, deadline = nextCount, time.Now().Add(timeout)
		}
	}
	return nil
}
