package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// No task has the keyring yet, as during a round.
func TestAdoptedKeyringSurvivesRestartWithOlderTrustFile(t *testing.T) {
	authorityDirectory, dataDirectory := t.TempDir(), t.TempDir()
	first, err := authority.Create(authorityDirectory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(authorityDirectory)
	releasedtest.Check(t, err)
	defer registry.Close()
	releasedtest.Check(t, registry.RevokeCertificates(nil, []string{"operator"}))
	for expected := range uint32(2) {
		s := &server{environment: NewEnvironment(slog.New(slog.DiscardHandler))}
		s.keyring, err = loadKeyringState(first.GetTrust().Clone(), s.environment.FS, dataDirectory, filepath.Join(t.TempDir(), "server.pem"))
		releasedtest.Check(t, err)
		if actual := s.keyring.trust.GetKeyring().Sequence; actual != expected {
			t.Errorf("the server starts with keyring %d, expected %d", actual, expected)
		}
		releasedtest.Check(t, s.adoptKeyring(registry.GetTrust().GetKeyring()))
	}
}

// The server's own trust file predates the revocation, so the saved file is its only record of it.
func TestDamagedKeyringIsRefusedWithAWorkingRemedy(t *testing.T) {
	authorityDirectory, dataDirectory := t.TempDir(), t.TempDir()
	first, err := authority.Create(authorityDirectory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(authorityDirectory)
	releasedtest.Check(t, err)
	defer registry.Close()
	releasedtest.Check(t, registry.RevokeCertificates(nil, []string{"operator"}))
	intact := registry.GetTrust().EncodePEM()
	loadSequence := func(content []byte) (uint32, error) {
		releasedtest.Check(t, os.WriteFile(filepath.Join(dataDirectory, savedTrustName), content, 0o600))
		trust := first.GetTrust().Clone()
		_, err := loadKeyringState(trust, vfs.OS, dataDirectory, filepath.Join(dataDirectory, "server.pem"))
		return trust.GetKeyring().Sequence, err
	}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for damage, content := range map[string][]byte{"a flipped bit": flipped, "a truncation": intact[:offset]} {
			if sequence, err := loadSequence(content); err == nil && sequence != 1 {
				t.Fatalf("after %s at offset %d, the server starts without the revocation", damage, offset)
			} else if err != nil && !strings.Contains(err.Error(), "overwrite it with the trust file that the latest `operator task` has updated") {
				t.Fatalf("after %s at offset %d, the error %q lacks the remedy", damage, offset, err)
			}
		}
	}
	if sequence, err := loadSequence(intact); sequence != 1 || err != nil {
		t.Errorf("after the remedy, the server starts with keyring %d and error %v, expected keyring 1", sequence, err)
	}
}

// newRevokingAuthority returns an authority before and after it has revoked the name "operator".
func newRevokingAuthority(t *testing.T) (before, after *authority.Authority) {
	directory := t.TempDir()
	before, err := authority.Create(directory)
	releasedtest.Check(t, err)
	registry, err := authority.OpenRegistry(directory)
	releasedtest.Check(t, err)
	releasedtest.Check(t, errors.Join(registry.RevokeCertificates(nil, []string{"operator"}), registry.Close()))
	after, err = authority.Open(directory)
	releasedtest.Check(t, err)
	return before, after
}

func TestAdoptedKeyringSurvivesAnEmptiedDataDirectory(t *testing.T) {
	before, after := newRevokingAuthority(t)
	other, _ := newRevokingAuthority(t)
	certificatePath := filepath.Join(t.TempDir(), "server.pem")
	startServer := func(trust *identity.Trust, certificatePath string, expected uint32) (s *server) {
		keyring, err := loadKeyringState(trust.Clone(), vfs.OS, t.TempDir(), certificatePath)
		if releasedtest.Check(t, err); keyring.trust.GetKeyring().Sequence != expected {
			t.Errorf("the server starts with keyring %d, expected %d", keyring.trust.GetKeyring().Sequence, expected)
		}
		return &server{environment: NewEnvironment(slog.New(slog.DiscardHandler)), keyring: keyring}
	}
	releasedtest.Check(t, startServer(before.GetTrust(), certificatePath, 0).adoptKeyring(after.GetTrust().GetKeyring()))
	startServer(before.GetTrust(), certificatePath, 1)
	startServer(other.GetTrust(), certificatePath, 0)

	unwritable := startServer(before.GetTrust(), filepath.Join(t.TempDir(), "absent", "server.pem"), 0)
	if err := unwritable.adoptKeyring(after.GetTrust().GetKeyring()); err != nil || !unwritable.keyring.lacksCopy() {
		t.Errorf("without a writable copy, the error is %v and lacksCopy is %v, expected only a warning", err, unwritable.keyring.lacksCopy())
	}
	repaired := startServer(after.GetTrust(), filepath.Join(t.TempDir(), "absent", "server.pem"), 1)
	if err := repaired.adoptKeyring(after.GetTrust().GetKeyring()); err != nil || repaired.keyring.lacksCopy() {
		t.Errorf("with the keyring in the trust file, the error is %v and lacksCopy is %v, expected no warning", err, repaired.keyring.lacksCopy())
	}
}

func TestKnownIssueMachineWithOnlyOlderFilesAcceptsARevokedCertificate(t *testing.T) {
	before, after := newRevokingAuthority(t)
	serverFile, serverErr := before.IssueServer("coordinator.1")
	revokedFile, operatorErr := before.IssueOperator("operator")
	releasedtest.Check(t, errors.Join(serverErr, operatorErr))
	revoked, err := tls.X509KeyPair(revokedFile, revokedFile)
	releasedtest.Check(t, err)
	s := &server{environment: NewEnvironment(slog.New(slog.DiscardHandler))}
	s.keyring, err = loadKeyringState(before.GetTrust().Clone(), vfs.OS, t.TempDir(), filepath.Join(t.TempDir(), "server.pem"))
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(serverFile, s.keyring.trust)
	releasedtest.Check(t, err)
	connection := tls.ConnectionState{PeerCertificates: []*x509.Certificate{revoked.Leaf}}
	if err := node.NewPeerServerTLS().VerifyConnection(connection); err != nil {
		t.Errorf("the verdict before the first task is %v, expected the known acceptance", err)
	}
	releasedtest.Check(t, s.adoptKeyring(after.GetTrust().GetKeyring()))
	if err := node.NewPeerServerTLS().VerifyConnection(connection); !errors.Is(err, identity.ErrCertificateRevoked) {
		t.Errorf("the verdict under the task's keyring is %v, expected %v", err, identity.ErrCertificateRevoked)
	}
}

// A reinstalled machine has only the files that it is given, and its trust file may be the first one.
func TestServerFileCarriesTheRevocationsThatPrecedeIt(t *testing.T) {
	before, after := newRevokingAuthority(t)
	file, err := after.IssueServer("coordinator.1")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(file, before.GetTrust())
	releasedtest.Check(t, err)
	for issuer, isRevoked := range map[*authority.Authority]bool{before: true, after: false} {
		peerFile, err := issuer.IssueOperator("operator")
		releasedtest.Check(t, err)
		peer, err := tls.X509KeyPair(peerFile, peerFile)
		releasedtest.Check(t, err)
		for _, config := range []*tls.Config{node.NewPeerServerTLS(), node.NewPeerClientTLS()} {
			if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{peer.Leaf}}); errors.Is(err, identity.ErrCertificateRevoked) != isRevoked {
				t.Errorf("the verdict is %v, expected isRevoked = %v", err, isRevoked)
			}
		}
	}
}
