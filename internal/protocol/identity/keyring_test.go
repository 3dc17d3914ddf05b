package identity_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// storedAuthority is an authority in a directory.
type storedAuthority struct {
	t         *testing.T
	directory string
}

func newStoredAuthority(t *testing.T) storedAuthority {
	a := storedAuthority{t, t.TempDir()}
	_, err := authority.Create(a.directory)
	releasedtest.Check(t, err)
	return a
}

func (a storedAuthority) openAuthority() *authority.Authority {
	opened, err := authority.Open(a.directory)
	releasedtest.Check(a.t, err)
	return opened
}

func (a storedAuthority) changeKeyring(change func(*authority.Registry) error) *identity.Keyring {
	registry, err := authority.OpenRegistry(a.directory)
	releasedtest.Check(a.t, err)
	defer registry.Close()
	releasedtest.Check(a.t, change(registry))
	return registry.GetTrust().GetKeyring()
}

func (a storedAuthority) issueServer(name string) ([]byte, *identity.Node) {
	issuer := a.openAuthority()
	file, err := issuer.IssueServer(name)
	releasedtest.Check(a.t, err)
	node, err := identity.ParseNode(file, issuer.GetTrust())
	releasedtest.Check(a.t, err)
	return file, node
}

func adoptKeyring(t *testing.T, trust *identity.Trust, keyring *identity.Keyring) {
	t.Helper()
	if isNew, err := trust.AdoptKeyring(keyring); !isNew {
		t.Fatalf("keyring %d is not adopted: %v", keyring.Sequence, err)
	}
}

// resumeSession completes a handshake, and reads the session ticket that follows it.
func resumeSession(t *testing.T, clientConfig, serverConfig *tls.Config) (didResume bool, err error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	releasedtest.Check(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte{0})
			_ = conn.Close()
		}
	}()
	client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	if err != nil {
		return false, err
	}
	defer client.Close()
	_, err = client.Read(make([]byte, 1))
	return client.ConnectionState().DidResume, err
}

func TestRevokedServerIsRefusedInNewAndResumedSessions(t *testing.T) {
	for name, revoke := range map[string]func(r *authority.Registry, file []byte) error{
		"by file": func(r *authority.Registry, file []byte) error { return r.RevokeCertificates([][]byte{file}, nil) },
		"by name": func(r *authority.Registry, _ []byte) error { return r.RevokeCertificates(nil, []string{"a"}) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newStoredAuthority(t)
			trust := a.openAuthority().GetTrust()
			file, revoked := a.issueServer("a")
			_, other := a.issueServer("b")
			clientConfig, serverConfig := trust.NewClientTLS(), revoked.NewPublicTLS()
			clientConfig.SessionTicketsDisabled, clientConfig.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
			for _, expected := range []bool{false, true} {
				if didResume, err := resumeSession(t, clientConfig, serverConfig); err != nil || didResume != expected {
					t.Fatalf("didResume is %v with error %v, expected %v", didResume, err, expected)
				}
			}
			adoptKeyring(t, trust, a.changeKeyring(func(r *authority.Registry) error { return revoke(r, file) }))
			_, resumedErr := resumeSession(t, clientConfig, serverConfig)
			_, parseErr := identity.ParseNode(file, a.openAuthority().GetTrust())
			_, renewed := a.issueServer("a")
			for name, err := range map[string]error{
				"resumed session": resumedErr,
				"new session":     runHandshake(t, trust.NewClientTLS(), serverConfig).err,
				"as a client":     runHandshake(t, revoked.NewPeerClientTLS(), renewed.NewPeerServerTLS()).err,
				"start":           parseErr,
			} {
				if !errors.Is(err, identity.ErrCertificateRevoked) {
					t.Errorf("%s: error is %v, expected a revocation", name, err)
				}
			}
			releasedtest.Check(t, runHandshake(t, trust.NewClientTLS(), renewed.NewPublicTLS()).err)
			releasedtest.Check(t, runHandshake(t, trust.NewClientTLS(), other.NewPublicTLS()).err)
		})
	}
}

func TestTrustNeverReturnsToAnOlderKeyring(t *testing.T) {
	a := newStoredAuthority(t)
	first, second := a.changeKeyring((*authority.Registry).RotateReceiptKey), a.changeKeyring((*authority.Registry).RotateReceiptKey)
	trust, err := identity.ParseTrust(a.openAuthority().GetTrustPEM())
	releasedtest.Check(t, err)
	for _, older := range []*identity.Keyring{first, {}} {
		if _, err := trust.AdoptKeyring(older); !errors.Is(err, identity.ErrKeyringOutdated) {
			t.Errorf("error for keyring %d is %v, expected %v", older.Sequence, err, identity.ErrKeyringOutdated)
		}
	}
	unsigned := *second
	unsigned.Sequence++
	if _, err := trust.AdoptKeyring(&unsigned); err == nil || trust.GetKeyring().ComputeDigest() != second.ComputeDigest() {
		t.Errorf("an unsigned keyring gave the error %v, and the trust has keyring %d", err, trust.GetKeyring().Sequence)
	}
}

func TestTrustFileWithDamagedKeyringIsRefused(t *testing.T) {
	a := newStoredAuthority(t)
	a.changeKeyring((*authority.Registry).RotateReceiptKey)
	file := a.openAuthority().GetTrustPEM()
	if _, err := identity.ParseTrust(file[:bytes.LastIndex(file, []byte("-----END"))]); err == nil {
		t.Error("a trust file with a truncated keyring is accepted")
	}
}
