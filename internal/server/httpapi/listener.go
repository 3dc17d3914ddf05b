package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/sendqueue"
)

const (
	// sourcePrefixLength is the length of the IPv6 prefix that one subscriber controls.
	sourcePrefixLength  = 64
	acceptRetryInterval = 20 * time.Millisecond
	// writeTimeout limits the write of up to maxWriteSize bytes. It is long because the kernel
	// wakes a blocked writer only when a third of its send buffer is free. [http.Server.WriteTimeout] is
	// no substitute: it also counts the time that the request's body takes and that the handler waits.
	writeTimeout = 5 * time.Minute
	maxWriteSize = 64 << 10
)

// WrapListener returns a listener whose connections belong to the pool, with their source address as the
// owner, and have a timeout for each write. Its Accept fails only once it is closed: [http.Server.Serve]
// would give up on errors that concern one connection or one moment, such as EPROTO and ENOBUFS.
func (p *Pool) WrapListener(listener net.Listener, logger *slog.Logger) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &pooledListener{Listener: listener, pool: p, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}, ctx: ctx, cancel: cancel}
}

type pooledListener struct {
	net.Listener
	pool     *Pool
	logger   *slog.Logger
	warnings rate.Sometimes
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc
}

func (l *pooledListener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		switch {
		case err == nil && l.pool.isSuspended.Load():
			sendqueue.ResetOnClose(raw)
			_ = raw.Close()
		case err == nil:
			if conn := (&pooledConn{Conn: raw}); conn.moveTo(l.pool, getSource(raw.RemoteAddr()).String()) {
				return conn, nil
			}
		case errors.Is(err, net.ErrClosed) || ctxtime.Sleep(l.ctx, acceptRetryInterval) != nil:
			return nil, err
		default:
			l.warnings.Do(func() { l.logger.Warn("cannot accept a connection; retrying", "error", err) })
		}
	}
}

func (l *pooledListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// getSource returns the IPv4 address or the IPv6 prefix of a client.
func getSource(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String()) // other address families share the zero source
	source := parsed.Addr().Unmap()
	if prefix, err := source.Prefix(sourcePrefixLength); err == nil {
		return prefix.Addr()
	}
	return source
}

// AdoptClient moves conn, which has come from [Pool.WrapListener] and has completed a handshake with a
// client certificate, to the pool. Its owner is then that certificate and the negotiated protocol.
func (p *Pool) AdoptClient(conn *tls.Conn) {
	if pooled, ok := conn.NetConn().(*pooledConn); ok {
		state := conn.ConnectionState()
		pooled.moveTo(p, string(state.PeerCertificates[0].Signature)+state.NegotiatedProtocol)
	}
}

// GetSocket returns the listener's own connection beneath conn, which has come from [Pool.WrapListener].
func GetSocket(conn *tls.Conn) net.Conn {
	if pooled, ok := conn.NetConn().(*pooledConn); ok {
		return pooled.Conn
	}
	return conn.NetConn()
}

// pooledConn is a connection that counts toward one pool until it is closed.
type pooledConn struct {
	net.Conn

	// isProductive says that the connection has completed a step of a round since it last became active.
	isProductive atomic.Bool
	isCorked     atomic.Bool

	deadlineMutex    sync.Mutex
	hasWriteDeadline bool // the caller's deadline replaces writeTimeout

	mutex    sync.Mutex
	pool     *Pool
	entry    *poolEntry // nil until a pool has admitted the connection
	isClosed bool
}

// moveTo reports whether pool has admitted the connection. Otherwise its gate closes the connection.
func (c *pooledConn) moveTo(pool *Pool, owner string) bool {
	var evicted *pooledConn
	c.mutex.Lock()
	if c.pool != pool && !c.isClosed {
		c.leavePool()
		c.pool = pool
		c.entry, evicted = pool.add(c, owner)
	}
	isAdmitted := c.entry != nil
	c.mutex.Unlock()
	if !isAdmitted {
		pool.gate.refuseConnection(c)
	}
	if evicted != nil {
		_ = evicted.Close()
	}
	return isAdmitted
}

func (c *pooledConn) leavePool() {
	if c.entry != nil {
		c.pool.remove(c.entry)
	}
}

// corkUntilClose sends the last response in one packet with the FIN. Close must follow that response at once.
func (c *pooledConn) corkUntilClose() {
	c.isCorked.Store(true)
	sendqueue.Cork(c.Conn)
}

func (c *pooledConn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.leavePool()
	c.mutex.Unlock()
	if socket, ok := c.Conn.(*net.TCPConn); ok && c.isCorked.Load() {
		_ = socket.CloseWrite() // with unread bytes, Close would discard the response
	}
	return c.Conn.Close()
}

func (c *pooledConn) Write(data []byte) (int, error) {
	return writeInParts(data, maxWriteSize, func(part []byte) (int, error) {
		c.deadlineMutex.Lock()
		if !c.hasWriteDeadline {
			_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // a closed connection fails the write
		}
		c.deadlineMutex.Unlock()
		return c.Conn.Write(part)
	})
}

func (c *pooledConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *pooledConn) SetWriteDeadline(deadline time.Time) error {
	c.deadlineMutex.Lock()
	defer c.deadlineMutex.Unlock()
	c.hasWriteDeadline = !deadline.IsZero()
	return c.Conn.SetWriteDeadline(deadline)
}
