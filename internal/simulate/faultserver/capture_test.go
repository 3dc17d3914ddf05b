package faultserver

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol/identity"
)

func TestCapturedConnectionHasTheSocketAndTheAddressOfItsClient(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	issuer, err := authority.New()
	requireNoError(err)
	certificate, err := issuer.IssueServer("test")
	requireNoError(err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	requireNoError(err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(err)
	c := &capture{
		Listener: listener, isPublic: true, trust: issuer.GetTrust(), server: node, pathPrefix: filepath.Join(t.TempDir(), "absent", "traffic"),
		accepted: make(chan net.Conn), failed: make(chan struct{}),
	}
	defer c.Close()
	go c.acceptConnections()
	client, err := (&tls.Dialer{Config: issuer.GetTrust().NewMeterTLS()}).DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(err)
	defer client.Close()
	conn, err := c.Accept()
	requireNoError(err)
	defer conn.Close()
	if address, expected := conn.RemoteAddr().String(), client.LocalAddr().String(); address != expected {
		t.Errorf("the remote address is %s, expected %s", address, expected)
	}
	for _, socket := range []any{c, conn} {
		if _, err := sendqueue.GetRawConnection(socket); err != nil {
			t.Errorf("%T has no socket: %v", socket, err)
		}
	}
}
