package server_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"blindcohort/internal/authority"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/releasedtest"
)

func TestPublicConnectionHasAtMost416KiBInFlight(t *testing.T) {
	const maxBufferSize, transferSize = 416 << 10, 64 << 20
	client, accepted := connectToPublicSocket(t)
	// The kernel enlarges the buffers of a fast transfer, unless their sizes are fixed.
	for _, direction := range [][2]net.Conn{{client, accepted}, {accepted, client}} {
		var transfer errgroup.Group
		transfer.Go(func() error {
			_, err := direction[0].Write(make([]byte, transferSize))
			return err
		})
		_, err := io.ReadFull(direction[1], make([]byte, transferSize))
		releasedtest.Check(t, errors.Join(err, transfer.Wait()))
	}
	socket, err := accepted.SyscallConn()
	releasedtest.Check(t, err)
	releasedtest.Check(t, socket.Control(func(descriptor uintptr) {
		for name, option := range map[string]int{"SO_SNDBUF": unix.SO_SNDBUF, "SO_RCVBUF": unix.SO_RCVBUF} {
			if size, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option); err != nil || size > maxBufferSize {
				t.Errorf("%s is %d bytes with error %v, expected at most %d", name, size, err, maxBufferSize)
			}
		}
	}))
}

// connectToPublicSocket starts a server up to its peer listener, and returns both ends of a connection to its public socket.
func connectToPublicSocket(t *testing.T) (client net.Conn, accepted *net.TCPConn) {
	t.Helper()
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	layout, err := localcluster.CreateLayout(localcluster.Spec{Directory: t.TempDir(), Authority: issuer, ShardCount: 1, ReplicaCount: 3})
	releasedtest.Check(t, err)
	member := layout.Groups[1][0]
	errNoPeerListener := errors.New("the test has no peer listener")
	environment := server.NewEnvironment(slog.New(slog.DiscardHandler))
	environment.Dial = func(context.Context, string) (net.Conn, error) { return nil, errNoPeerListener }
	listen := environment.Listen
	var publicSocket *net.TCPListener
	environment.Listen = func(address string) (net.Listener, error) {
		if address == member.PeerListenAddress {
			client, err = new(net.Dialer).DialContext(t.Context(), "tcp", publicSocket.Addr().String())
			releasedtest.Check(t, err)
			accepted, err = publicSocket.AcceptTCP()
			return nil, errors.Join(err, errNoPeerListener)
		}
		socket, err := listen("127.0.0.1:0")
		publicSocket, _ = socket.(*net.TCPListener)
		return socket, err
	}
	if err := server.Run(t.Context(), member.Config, environment); accepted == nil {
		t.Fatalf("the server has stopped before its listeners: %v", err)
	}
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted
}
