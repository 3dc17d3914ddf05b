package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
)

// delayedConn delays each write, as the queue of an uplink does.
type delayedConn struct {
	net.Conn
	delay time.Duration
	queue chan []byte
}

func newDelayedConn(conn net.Conn, delay time.Duration) *delayedConn {
	c := &delayedConn{conn, delay, make(chan []byte, 16)}
	go func() {
		defer conn.Close()
		for data := range c.queue {
			time.Sleep(delay)
			_, _ = conn.Write(data) // fails once the replica has closed the pipe
		}
	}()
	return c
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.queue <- append([]byte(nil), data...)
	return len(data), nil
}

func (c *delayedConn) SetWriteDeadline(time.Time) error { return nil }

func (c *delayedConn) Close() error {
	close(c.queue)
	return nil
}

// The bytes of an abandoned transfer delay every later packet of the meter. Only replica "b" is running.
func TestChargedSessionConnectsBehindALongQueue(t *testing.T) {
	for _, queueDelay := range []time.Duration{maxChargedSilence + 2*time.Second, 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*queueDelay+protocol.MaxRetryGap/2)
			defer cancel()
			group := newScriptedGroup(t)
			group.responders = []responder{func(conn net.Conn, request *http.Request) { respondStatus(200, "", request.Host)(conn, request) }}
			session := group.newSession()
			session.IsCharged = true
			session.client.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if err := ctxtime.Sleep(ctx, map[string]time.Duration{"a": time.Hour, "b": queueDelay, "c": time.Hour}[address]); err != nil {
					return nil, err
				}
				conn, err := group.dial(ctx, address)
				return newDelayedConn(conn, queueDelay), err
			}
			request := testRequest
			request.OnIdle = func(context.Context) {}
			if host, err := session.Send(ctx, request); err != nil || string(host) != "b" || session.index != 1 {
				t.Errorf("with a delay of %v, the request for host %q ends with %v at index %d, expected success at \"b\"", queueDelay, host, err, session.index)
			}
			time.Sleep(time.Hour) // the queue drains
		})
	}
}

// Replica "a" answers its attempt although that was canceled when "b" answered.
func TestUnusedConnectionOfAKeptAttemptIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newScriptedGroup(t)
		group.responders = []responder{respondStatus(200, "", "")}
		session := group.newSession()
		session.IsCharged = true
		local, remote := net.Pipe()
		session.client.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "b" {
				return group.dial(ctx, address)
			}
			<-ctx.Done()
			return local, nil
		}
		_, sendErr := session.Send(t.Context(), testRequest)
		_ = remote.SetReadDeadline(time.Now().Add(time.Second))                      // fails if local is closed
		if _, err := remote.Read(make([]byte, 1)); sendErr != nil || err != io.EOF { //nolint:errorlint // a pipe does not wrap it
			t.Errorf("the request ends with %v, and a read of the unused connection with %v; expected nil and EOF", sendErr, err)
		}
	})
}

// At 2 kbit/s, the bytes before the replica's answer take longer than maxChargedSilence.
func TestByteTimeSetsTheWindowAndTheTimeout(t *testing.T) {
	for byteTime, expectedWindow := range map[time.Duration]int{4 * time.Millisecond: minSendWindow, 200 * time.Microsecond: 10_000, 10 * time.Microsecond: 0, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			group := newScriptedGroup(t)
			session, request, window := group.newSession(), testRequest, make(chan int, 1)
			group.responders = []responder{func(conn net.Conn, request *http.Request) {
				window <- session.connection.socket.sendWindow
				time.Sleep(2 * minSendWindow * byteTime)
				respondStatus(200, "", "")(conn, request)
			}}
			session.IsCharged, request.ByteTime = true, byteTime
			_, err := session.Try(t.Context(), request)
			if actual := <-window; err != nil || actual != expectedWindow {
				t.Errorf("with ByteTime %v, the request ends with %v and the window is %d, expected success and %d", byteTime, err, actual, expectedWindow)
			}
		})
	}
}
