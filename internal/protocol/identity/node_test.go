package identity_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/identity"
)

// deployment is an authority with one server and one operator.
type deployment struct {
	root                     *authority.Authority
	serverFile, operatorFile []byte
	server, operator         *identity.Node
}

func newDeployment(t testing.TB) *deployment {
	t.Helper()
	root, err := authority.New()
	if err != nil {
		t.Fatal(err)
	}
	d := &deployment{root: root}
	var errs [4]error
	d.serverFile, errs[0] = root.IssueServer("shard-0-a")
	d.operatorFile, errs[1] = root.IssueOperator("alice")
	d.server, errs[2] = identity.ParseNode(d.serverFile, root.GetTrust())
	d.operator, errs[3] = identity.ParseNode(d.operatorFile, root.GetTrust())
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	return d
}

// countingConn counts the bytes of both directions.
type countingConn struct {
	net.Conn
	byteCount int
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.byteCount += size
	return size, err
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	size, err := c.Conn.Write(buffer)
	c.byteCount += size
	return size, err
}

type handshakeResult struct {
	clientState, serverState tls.ConnectionState
	byteCount                int
	err                      error
}

// runHandshake connects the two configurations over a loopback socket.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) handshakeResult {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clientConn, dialErr := net.Dial("tcp", listener.Addr().String())
	if dialErr != nil {
		t.Fatal(dialErr)
	}
	serverConn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer serverConn.Close()
	counter := &countingConn{Conn: clientConn}
	client, server := tls.Client(counter, clientConfig), tls.Server(serverConn, serverConfig)
	clientErr := make(chan error)
	go func() { clientErr <- errors.Join(client.Handshake(), clientConn.Close()) }()
	err = errors.Join(server.Handshake(), <-clientErr)
	return handshakeResult{client.ConnectionState(), server.ConnectionState(), counter.byteCount, err}
}

func TestMeterHandshakeIsSmall(t *testing.T) {
	d := newDeployment(t)
	result := runHandshake(t, d.root.GetTrust().NewClientTLS(), d.server.NewPublicTLS())
	if result.err != nil {
		t.Fatal(result.err)
	}
	state := result.clientState
	if state.Version != tls.VersionTLS13 || state.CurveID != tls.X25519 || len(state.PeerCertificates) != 1 {
		t.Errorf("version %x, curve %v, %d certificates", state.Version, state.CurveID, len(state.PeerCertificates))
	}
	t.Logf("handshake: %d bytes, certificate: %d bytes", result.byteCount, len(state.PeerCertificates[0].Raw))
	if result.byteCount > 1200 {
		t.Errorf("the handshake has %d bytes, expected at most 1200", result.byteCount)
	}
	if role := identity.GetPeerRole(&result.serverState); role != identity.RoleNone {
		t.Errorf("a meter has role %v", role)
	}
}

func TestPeerRole(t *testing.T) {
	d := newDeployment(t)
	for expected, node := range map[identity.Role]*identity.Node{identity.RoleServer: d.server, identity.RoleOperator: d.operator} {
		result := runHandshake(t, node.NewPeerClientTLS(), d.server.NewPeerServerTLS())
		if actual := identity.GetPeerRole(&result.serverState); result.err != nil || actual != expected {
			t.Errorf("role is %v (error %v), expected %v", actual, result.err, expected)
		}
	}
	if role := identity.GetPeerRole(nil); role != identity.RoleNone {
		t.Errorf("a plaintext connection has role %v", role)
	}
}

func TestHandshakeRejectsUnauthorizedParties(t *testing.T) {
	d, other := newDeployment(t), newDeployment(t)
	foreignClient := d.root.GetTrust().NewClientTLS()
	foreignClient.Certificates = other.server.NewPeerClientTLS().Certificates
	for name, configs := range map[string][2]*tls.Config{
		"server of another authority": {d.root.GetTrust().NewClientTLS(), other.server.NewPublicTLS()},
		"operator as a server":        {d.root.GetTrust().NewClientTLS(), d.operator.NewPublicTLS()},
		"peer without a certificate":  {d.root.GetTrust().NewClientTLS(), d.server.NewPeerServerTLS()},
		"peer of another authority":   {foreignClient, d.server.NewPeerServerTLS()},
	} {
		if runHandshake(t, configs[0], configs[1]).err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
}

func TestHandshakeToleratesClockSkew(t *testing.T) {
	d := newDeployment(t)
	for skew, expected := range map[time.Duration]bool{-6 * authority.Day: true, -8 * authority.Day: false} {
		config := d.root.GetTrust().NewClientTLS()
		config.Time = func() time.Time { return time.Now().Add(skew) }
		if err := runHandshake(t, config, d.server.NewPublicTLS()).err; (err == nil) != expected {
			t.Errorf("skew %v: error is %v", skew, err)
		}
	}
}

func TestOnlyServersHoldTheReceiptKey(t *testing.T) {
	d := newDeployment(t)
	if d.server.GetReceiptSigner().GetPublicKey() != d.root.GetReceiptKey() {
		t.Error("the server's receipt key is not the deployment's")
	}
	if d.operator.GetReceiptSigner() != nil || bytes.Contains(d.operatorFile, []byte(identity.ReceiptKeyBlockType)) {
		t.Error("an operator holds the receipt key")
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	d := newDeployment(t)
	path := filepath.Join(t.TempDir(), "file.pem")
	withoutReceiptKey, _, _ := bytes.Cut(d.serverFile, []byte("-----BEGIN "+identity.ReceiptKeyBlockType))
	loadNode := func() error { _, err := identity.LoadNode(path, d.root.GetTrust()); return err }
	loadTrust := func() error { _, err := identity.LoadTrust(path); return err }
	for _, test := range []struct {
		load     func() error
		content  []byte
		expected string
	}{
		{loadNode, d.root.GetTrustPEM(), "private key"},
		{loadNode, withoutReceiptKey, identity.ReceiptKeyBlockType},
		{loadNode, newDeployment(t).serverFile, "unknown authority"},
		{loadTrust, nil, "no PEM block"},
		{loadTrust, d.serverFile, "not a self-signed Ed25519 root"},
	} {
		if err := os.WriteFile(path, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := test.load(); err == nil || !strings.Contains(err.Error(), test.expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("error is %v, expected the path and %q", err, test.expected)
		}
	}
}

func TestExpiredCertificateIsRefusedUntilRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDeployment(t)
		time.Sleep(time.Until(d.server.GetExpiry()) + time.Second)
		if _, err := identity.ParseNode(d.serverFile, d.root.GetTrust()); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("error is %v, expected an expired certificate", err)
		}
		renewed, err := d.root.Renew(d.serverFile, authority.Day)
		if err != nil {
			t.Fatal(err)
		}
		node, err := identity.ParseNode(renewed, d.root.GetTrust())
		if err != nil {
			t.Fatal(err)
		}
		if node.GetName() != d.server.GetName() || node.GetReceiptSigner().GetPublicKey() != d.root.GetReceiptKey() {
			t.Errorf("renewal changed the name to %q, or the receipt key", node.GetName())
		}
	})
}

func FuzzParsePEM(f *testing.F) {
	d := newDeployment(f)
	for _, seed := range [][]byte{d.serverFile, d.operatorFile, d.root.GetTrustPEM()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if trust, err := identity.ParseTrust(data); err == nil && !trust.GetCertificate().IsCA {
			t.Error("a certificate that is no CA was accepted as the root")
		}
		node, err := identity.ParseNode(data, d.root.GetTrust())
		if err == nil && (node.GetReceiptSigner() != nil) != (node.GetRole() == identity.RoleServer) {
			t.Errorf("role %v has receipt signer %v", node.GetRole(), node.GetReceiptSigner())
		}
	})
}
