package faultserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server"
)

// capture is a listener that terminates TLS with the server's own certificate, writes the plaintext to
// files, and hands the server a second TLS connection with the same protocol and client role.
type capture struct {
	net.Listener
	isPublic         bool
	trust            *identity.Trust
	server, operator *identity.Node
	pathPrefix       string

	accepted chan net.Conn
	failed   chan struct{} // closed after err is set
	err      error
}

func newCapture(listener net.Listener, config *server.Config, options Options, isPublic bool) (_ net.Listener, err error) {
	c := &capture{Listener: listener, isPublic: isPublic, accepted: make(chan net.Conn), failed: make(chan struct{})}
	c.pathPrefix = filepath.Join(options.TrafficDirectory, fmt.Sprint(time.Now().UnixMilli()))
	if c.trust, err = identity.LoadTrust(config.TrustFile); err != nil {
		return nil, err
	}
	if c.server, err = identity.LoadNode(config.CertificateFile, c.trust); err != nil {
		return nil, err
	}
	if c.operator, err = identity.LoadNode(options.OperatorFile, c.trust); err != nil {
		return nil, err
	}
	go c.acceptConnections()
	return c, os.MkdirAll(options.TrafficDirectory, 0o700)
}

func (c *capture) Accept() (net.Conn, error) {
	select {
	case conn := <-c.accepted:
		return conn, nil
	case <-c.failed:
		return nil, c.err
	}
}

// SyscallConn implements [syscall.Conn], through which the server sets the options that its connections inherit.
func (c *capture) SyscallConn() (syscall.RawConn, error) {
	return sendqueue.GetRawConnection(c.Listener)
}

// capturedConn is the server's end of a relay. It has the socket and the address of the client's connection, as in a run without a capture.
type capturedConn struct {
	net.Conn
	raw net.Conn
}

func (c *capturedConn) SyscallConn() (syscall.RawConn, error) {
	return sendqueue.GetRawConnection(c.raw)
}
func (c *capturedConn) SetLinger(seconds int) error { return sendqueue.SetLinger(c.raw, seconds) }
func (c *capturedConn) RemoteAddr() net.Addr        { return c.raw.RemoteAddr() }

func (c *capture) acceptConnections() {
	defer close(c.failed)
	for index := 0; ; index++ {
		var conn net.Conn
		if conn, c.err = c.Listener.Accept(); c.err != nil {
			return
		}
		go c.relayConnection(conn, index)
	}
}

func (c *capture) relayConnection(raw net.Conn, index int) {
	near, far := net.Pipe()
	closeBoth := func() { _, _ = raw.Close(), near.Close() }
	defer closeBoth()

	kind, outerConfig, innerConfig := "public", c.server.NewPublicTLS(), c.trust.NewClientTLS()
	if !c.isPublic {
		kind, outerConfig, innerConfig = "peer", c.server.NewPeerServerTLS(), c.server.NewPeerClientTLS()
		outerConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config := c.server.NewPeerServerTLS()
			config.NextProtos = hello.SupportedProtos
			return config, nil
		}
	}
	outer := tls.Server(raw, outerConfig)
	if outer.HandshakeContext(context.Background()) != nil {
		return
	}
	state := outer.ConnectionState()
	if identity.GetPeerRole(&state) == identity.RoleOperator {
		innerConfig = c.operator.NewPeerClientTLS()
	}
	if state.NegotiatedProtocol != "" {
		innerConfig.NextProtos = []string{state.NegotiatedProtocol}
	}
	select {
	case c.accepted <- &capturedConn{far, raw}:
	case <-c.failed:
		return
	}
	inner, path := tls.Client(near, innerConfig), fmt.Sprintf("%s.%d.%s", c.pathPrefix, index, kind)
	var directions sync.WaitGroup
	directions.Go(func() { defer closeBoth(); copyAndRecord(inner, outer, path+".in") })
	directions.Go(func() { defer closeBoth(); copyAndRecord(outer, inner, path+".out") })
	directions.Wait()
}

// copyAndRecord copies until either side or the file fails. No byte passes without being recorded.
func copyAndRecord(destination io.Writer, source io.Reader, path string) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	_, _ = io.Copy(destination, io.TeeReader(source, file))
}
