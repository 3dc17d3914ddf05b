package client

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// newQueuedSocket returns a socket whose send queue holds most of size bytes, and the other end of its connection.
func newQueuedSocket(t *testing.T, size int, timeout time.Duration) (*socket, net.Conn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10)
		})
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(conn.Close(), peer.Close()) })
	_ = conn.SetWriteDeadline(time.Now().Add(time.Minute))
	_ = conn.SetWriteBuffer(4 * size) // otherwise the write fails
	if _, err := conn.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	return &socket{Conn: conn, timeout: timeout}, peer
}

// The peer reads without a pause, and needs 16 s for the request.
func TestReadWaitsWhileTheSendQueueDrains(t *testing.T) {
	t.Parallel()
	const kibibyteCount = 160
	s, peer := newQueuedSocket(t, kibibyteCount<<10, time.Second)
	go func() {
		for range kibibyteCount {
			time.Sleep(100 * time.Millisecond)
			_, _ = io.CopyN(io.Discard, peer, 1<<10)
		}
		_, _ = peer.Write([]byte{1})
	}()
	if _, err := s.Read(make([]byte, 1)); err != nil {
		t.Errorf("error is %v with %d bytes in the send queue, expected the response", err, sendqueue.CountUnacknowledgedBytes(s.Conn))
	}
}

// The kernel of a paused replica keeps acknowledging window probes.
func TestSocketTimesOutIfThePeerStopsReading(t *testing.T) {
	t.Parallel()
	for name, transfer := range map[string]func(*socket, []byte) (int, error){"read": (*socket).Read, "write": (*socket).Write} {
		s, _ := newQueuedSocket(t, 160<<10, time.Second)
		timer := time.AfterFunc(time.Minute, func() { _ = s.Close() })
		if _, err := transfer(s, make([]byte, 8<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: error is %v, expected a timeout", name, err)
		}
		timer.Stop()
	}
}

// The margins of a slow link would allow an hour.
func TestMaxSilenceLimitsTheTimeoutAndTheGrace(t *testing.T) {
	t.Parallel()
	for name, transfer := range map[string]func(*socket, []byte) (int, error){"read": (*socket).Read, "write": (*socket).Write} {
		s, _ := newQueuedSocket(t, 160<<10, 0)
		s.setTimeout(time.Hour, time.Second)
		s.grace = time.Hour
		timer := time.AfterFunc(time.Minute, func() { _ = s.Close() })
		if _, err := transfer(s, make([]byte, 8<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: error is %v, expected a timeout", name, err)
		}
		timer.Stop()
	}
}

// The peer reads nothing until the window is full, and then everything. Its buffer takes a few KiB more than the window.
func TestSendWindowLimitsTheUnacknowledgedBytes(t *testing.T) {
	t.Parallel()
	const size = 40 << 10
	s, peer := newQueuedSocket(t, 0, time.Minute)
	_ = s.Conn.(*net.TCPConn).SetWriteBuffer(4 * size) // otherwise the test passes without a window
	s.sendWindow = minSendWindow
	_ = s.SetWriteDeadline(time.Now().Add(time.Second)) // fails only if it is closed
	written, err := s.writeWithinWindow(make([]byte, size))
	if queuedSize := sendqueue.CountUnacknowledgedBytes(s.Conn); !errors.Is(err, os.ErrDeadlineExceeded) || queuedSize > minSendWindow {
		t.Fatalf("the write ends with %v and %d unacknowledged bytes, expected a timeout and at most %d", err, queuedSize, minSendWindow)
	}
	go func() {
		_, _ = s.Write(make([]byte, size-written)) // the reader notices a failure
		_ = s.Close()
	}()
	if readSize, err := io.Copy(io.Discard, peer); readSize != size {
		t.Errorf("the peer has read %d bytes with error %v, expected %d", readSize, err, size)
	}
}

// The send queue of a connection keeps its size after a reset.
func TestResetEndsTheWaitForTheSendWindow(t *testing.T) {
	t.Parallel()
	s, peer := newQueuedSocket(t, 160<<10, time.Minute)
	s.sendWindow = minSendWindow
	_ = peer.Close() // with unread bytes, so it sends a reset
	if _, err := s.Write([]byte{1}); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error is %v, expected a reset", err)
	}
}
