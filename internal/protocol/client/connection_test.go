package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"blindcohort/internal/protocol"
)

// observedConn counts writes, and notes whether its Close is a reset.
type observedConn struct {
	net.Conn
	writeCount int
	isReset    bool
}

func (c *observedConn) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(data)
}

func (c *observedConn) SetLinger(seconds int) error {
	c.isReset = seconds == 0
	return nil
}

func TestRequestIsOneWriteAndEndsWithAResetUnlessItWasHeld(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Minute} {
		group, conn := newScriptedGroup(t), new(observedConn)
		group.responders = []responder{func(server net.Conn, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			respondWith("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")(server, request)
			_, _ = io.Copy(io.Discard, server)
		}}
		session := New(Options{TLS: group.clientTLS, Dial: func(ctx context.Context, address string) (_ net.Conn, err error) {
			conn.Conn, err = group.dial(ctx, address)
			return conn, err
		}}).NewSession([]string{"replica.invalid:1"})
		session.timeoutCount = maxTimeoutDoublings // for a loaded machine
		request := Request{Route: protocol.RouteRecord, Arguments: []any{0}, Body: [][]byte{make([]byte, 120<<10), make([]byte, 40<<10)}, Wait: wait}
		_, err := session.Try(t.Context(), request)
		if session.Close(); err != nil || conn.writeCount != 2 || conn.isReset != (wait == 0) {
			t.Errorf("Wait %v: error is %v after %d writes, and reset is %v; expected the TLS hello and one write", wait, err, conn.writeCount, conn.isReset)
		}
	}
}
