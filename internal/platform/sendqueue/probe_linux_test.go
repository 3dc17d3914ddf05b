package sendqueue

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// acceptPeer returns the other end of near. Clients of other tests may still dial a server that had the listener's port.
func acceptPeer(t *testing.T, listener net.Listener, near net.Conn) net.Conn {
	t.Helper()
	for {
		far, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if far.RemoteAddr().String() == near.LocalAddr().String() {
			return far
		}
		_ = far.Close()
	}
}

func TestProbeFindsAConnectionThatHasEndedSilently(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	near, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = near.Close() }()
	far := acceptPeer(t, listener, near)
	// A socket in repair mode closes without a packet.
	useDescriptor(far, func(descriptor int) { err = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_REPAIR, 1) })
	if _ = far.Close(); err != nil {
		t.Skipf("TCP_REPAIR needs CAP_NET_ADMIN: %v", err)
	}
	defer ProbePeer(near)()
	_ = near.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error is %v, expected a reset", err)
	}
}

// The kernel reports a silence of zero until the jiffy of the last acknowledgment has ended.
func TestSilenceIsZeroOnlyWithoutASocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	for range 20 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		openSilence := MeasureSilence(conn)
		if _ = conn.Close(); openSilence <= 0 || MeasureSilence(conn) != 0 {
			t.Fatalf("the silence is %v while the socket is open and then %v, expected a positive one and 0", openSilence, MeasureSilence(conn))
		}
	}
}
