package server

import (
	"log/slog"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"blindcohort/internal/platform/sendqueue"
)

func TestAcceptedConnectionInheritsTheLimitOnUnsentBytes(t *testing.T) {
	const expectedSize = 64 << 10
	listener, err := NewEnvironment(slog.Default()).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	sendqueue.LimitUnsentBytes(listener, expectedSize)
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	accepted, err := listener.Accept()
	socket, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	file, err := socket.File()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if size, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); size != expectedSize {
		t.Errorf("TCP_NOTSENT_LOWAT is %d with error %v, expected %d", size, err, expectedSize)
	}
}
