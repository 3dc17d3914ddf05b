package httpapi

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

type fakeConn struct {
	net.Conn
	address  string
	isClosed bool
}

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.address))
}

func (c *fakeConn) SetWriteDeadline(time.Time) error { return nil }

func (c *fakeConn) Write(data []byte) (int, error) { return len(data), nil }

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

// fakeListener returns its connections and then fails.
type fakeListener struct {
	net.Listener
	backlog []*fakeConn
}

func (l *fakeListener) Accept() (conn net.Conn, err error) {
	if len(l.backlog) == 0 {
		return nil, net.ErrClosed
	}
	conn, l.backlog = l.backlog[0], l.backlog[1:]
	return conn, nil
}

func TestConnectionLimitIsSharedAmongSources(t *testing.T) {
	const first, second, third = "192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"
	repeat := func(address string, count int) []string { return slices.Repeat([]string{address}, count) }
	for name, test := range map[string]struct {
		addresses []string
		expected  []int // indexes of the closed connections
	}{
		"one source":           {repeat(first, 8), []int{6, 7}},
		"another source":       {append(repeat(first, 6), second, third, first), []int{0, 1, 8}},
		"ordinary meters":      {slices.Concat(repeat(first, 3), repeat(second, 3), []string{third}), []int{6}},
		"one IPv6 subscriber":  {slices.Concat(repeat("[2001:db8::1]:1", 3), repeat("[2001:db8::2]:1", 3), []string{"[2001:db8:1::1]:1"}), []int{0}},
		"IPv4 on an IPv6 port": {append(repeat("[::ffff:192.0.2.1]:1", 6), "[::ffff:192.0.2.2]:1"), []int{0}},
	} {
		var conns []*fakeConn
		for _, address := range test.addresses {
			conns = append(conns, &fakeConn{address: address})
		}
		var (
			admission = NewAdmission(6)
			listener  = admission.pool.WrapListener(&fakeListener{backlog: conns}, slog.New(slog.DiscardHandler))
			accepted  []net.Conn
			closed    []int
		)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted = append(accepted, conn)
		}
		for index, conn := range conns {
			if conn.isClosed {
				closed = append(closed, index)
			}
		}
		if !slices.Equal(closed, test.expected) || admission.CountConnections() != 6 {
			t.Errorf("%s: connections %v are closed and %d are open, expected %v and 6", name, closed, admission.CountConnections(), test.expected)
		}
		for _, conn := range accepted {
			_ = conn.Close() // never fails
		}
		if count := admission.CountConnections(); count != 0 {
			t.Errorf("%s: connection count is %d after all were closed", name, count)
		}
	}
}

func TestSuspensionClosesOpenAndNewConnections(t *testing.T) {
	admission, socket := NewAdmission(6), new(fakeListener)
	listener := admission.pool.WrapListener(socket, slog.New(slog.DiscardHandler))
	connect := func() *fakeConn {
		conn := &fakeConn{address: "192.0.2.1:1"}
		socket.backlog = append(socket.backlog, conn)
		_, _ = listener.Accept() // fails if it has closed conn
		return conn
	}
	before := connect()
	admission.SetSuspended(true)
	during := connect()
	admission.SetSuspended(false)
	if after := connect(); !before.isClosed || !during.isClosed || after.isClosed || admission.CountConnections() != 1 {
		t.Errorf("closed: %t, %t and %t, with %d open; expected only the last one open", before.isClosed, during.isClosed, after.isClosed, admission.CountConnections())
	}
}

func TestActiveLimitClosesNoConnectionOfASharedAddress(t *testing.T) {
	const maxCount, activeCount, reserveCount = 40, 16, 16 / reserveDivisor
	var conns []*fakeConn
	for index := range maxCount + 1 {
		conns = append(conns, &fakeConn{address: fmt.Sprintf("192.0.2.%d:1", max(index-activeCount+1, 0))})
	}
	pool := NewAdmission(maxCount).pool
	pool.maxActiveCount = activeCount
	listener := pool.WrapListener(&fakeListener{backlog: conns}, slog.New(slog.DiscardHandler))
	var accepted []*pooledConn
	for index := range conns {
		conn, _ := listener.Accept()
		pooled, _ := conn.(*pooledConn)
		accepted = append(accepted, pooled)
		// Only the connection beyond maxCount replaces one, whose active slot it takes.
		hasClosed, isParked := slices.ContainsFunc(conns, func(c *fakeConn) bool { return c.isClosed }), pool.isParked(pooled.entry)
		if hasClosed != (index == maxCount) || isParked != (index >= activeCount+reserveCount && index < maxCount) {
			t.Fatalf("after connection %d, hasClosed is %t and isParked is %t", index, hasClosed, isParked)
		}
	}
	pool.park(accepted[activeCount].entry)
	_ = accepted[activeCount+1].Close() // never fails
	if pool.reserveCount.Load() != 0 || pool.countActive() != activeCount {
		t.Errorf("%d connections are in the reserve and %d are active, expected 0 and %d", pool.reserveCount.Load(), pool.countActive(), activeCount)
	}
}
