package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// peerConnections holds the connections to and from servers and operators, so that none outlives its certificate.
// It closes all of them when one certificate ends, which needs no record of who is at the other end, and has no
// race with a handshake in progress. The valid ones are opened again at once. The zero value is ready for use.
type peerConnections struct {
	mutex          sync.Mutex
	open           map[*peerConn]struct{}
	earliestExpiry atomic.Pointer[time.Time] // of the certificates since the last closeAll; written under mutex
}

// watchExpiry returns config, whose handshakes now record the expiry of the peer's certificate.
func (p *peerConnections) watchExpiry(config *tls.Config) *tls.Config {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if expiry, earliest := state.PeerCertificates[0].NotAfter, p.earliestExpiry.Load(); earliest == nil || expiry.Before(*earliest) {
			p.earliestExpiry.Store(&expiry)
		}
		return nil
	}
	return config
}

func (p *peerConnections) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for conn := range p.open {
		conn.isClosed.Store(true)
		_ = conn.Conn.Close()
	}
	p.earliestExpiry.Store(nil)
}

func (p *peerConnections) trackConn(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	tracked := &peerConn{Conn: conn, owner: p}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		p.open = map[*peerConn]struct{}{}
	}
	p.open[tracked] = struct{}{}
	return tracked, nil
}

// peerConn lies beneath TLS, and is tracked from before its handshake.
type peerConn struct {
	net.Conn
	owner    *peerConnections
	isClosed atomic.Bool // by closeAll
}

// Read returns nothing that arrives after an expiry. It reads the wall clock, whose steps a timer would miss.
func (c *peerConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if expiry := c.owner.earliestExpiry.Load(); expiry != nil && time.Now().After(*expiry) {
		c.owner.closeAll()
	}
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	return size, err
}

// SyscallConn implements [syscall.Conn], through which a transfer's progress monitor reads the send queue.
func (c *peerConn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *peerConn) Close() error {
	c.owner.mutex.Lock()
	delete(c.owner.open, c)
	c.owner.mutex.Unlock()
	return c.Conn.Close()
}

type peerListener struct {
	net.Listener
	owner *peerConnections
}

func (l peerListener) Accept() (net.Conn, error) { return l.owner.trackConn(l.Listener.Accept()) }

func (s *server) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	return s.connections.trackConn(s.environment.Dial(ctx, address))
}
