package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"blindcohort/internal/protocol/wire"
)

// ServerName is the DNS name in every server's certificate. Servers are interchangeable to their
// clients, so a certificate proves membership of the deployment and does not depend on an address.
const ServerName = "blindcohort"

// The types of the PEM blocks in trust and node files.
const (
	CertificateBlockType = "CERTIFICATE"
	PrivateKeyBlockType  = "PRIVATE KEY"                // PKCS #8
	ReceiptKeyBlockType  = "BLINDCOHORT RECEIPT KEY V1" // a 32-byte Ed25519 seed
	KeyringBlockType     = "BLINDCOHORT KEYRING V1"
)

// Trust is the authority's self-signed X.509 root, with the newest [Keyring] that its holder has seen. The root's
// key also signs credentials and tasks. It is safe for concurrent use.
type Trust struct {
	key   PublicKey
	root  *x509.Certificate
	roots *x509.CertPool // holds only root

	keyring atomic.Pointer[Keyring]
}

// LoadTrust reads the root certificate from a PEM file.
func LoadTrust(path string) (*Trust, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read trust file: %w", err)
	}
	trust, err := ParseTrust(data)
	if err != nil {
		return nil, fmt.Errorf("trust file %s: %w", path, err)
	}
	return trust, nil
}

// ParseTrust decodes the PEM blocks of a root certificate and, if there is one, of a keyring.
func ParseTrust(data []byte) (*Trust, error) {
	encoded, found := FindPEMBlock(data, CertificateBlockType)
	if !found {
		return nil, errors.New("no PEM block of type " + CertificateBlockType)
	}
	root, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse root certificate: %w", err)
	}
	key, isEd25519 := root.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || root.CheckSignatureFrom(root) != nil {
		return nil, fmt.Errorf("certificate %q is not a self-signed Ed25519 root", root.Subject.CommonName)
	}
	roots := x509.NewCertPool()
	roots.AddCert(root)
	trust := &Trust{key: PublicKey(key), root: root, roots: roots}
	keyring, err := parseKeyring(data, trust.key)
	if err != nil {
		return nil, err
	}
	trust.keyring.Store(keyring)
	return trust, nil
}

// parseKeyring decodes the PEM block of a keyring. Without one, it returns the zero value.
func parseKeyring(data []byte, authority PublicKey) (*Keyring, error) {
	keyring := new(Keyring)
	if encoded, found := FindPEMBlock(data, KeyringBlockType); found || bytes.Contains(data, []byte(KeyringBlockType)) { // pem skips a damaged block
		if err := cmp.Or(wire.Unmarshal(encoded, keyring), keyring.Verify(authority)); err != nil {
			return nil, fmt.Errorf("parse keyring: %w", err)
		}
	}
	return keyring, nil
}

// EncodePEM returns the keyring's PEM block, or nil for the zero value.
func (k *Keyring) EncodePEM() []byte {
	if k.Sequence == 0 {
		return nil
	}
	return pem.EncodeToMemory(&pem.Block{Type: KeyringBlockType, Bytes: wire.Marshal(k)})
}

// EncodePEM is the inverse of [ParseTrust].
func (t *Trust) EncodePEM() []byte {
	return append(pem.EncodeToMemory(&pem.Block{Type: CertificateBlockType, Bytes: t.root.Raw}), t.GetKeyring().EncodePEM()...)
}

// Clone returns a trust that adopts keyrings independently of t.
func (t *Trust) Clone() *Trust {
	clone := &Trust{key: t.key, root: t.root, roots: t.roots}
	clone.keyring.Store(t.GetKeyring())
	return clone
}

// GetKeyring returns the newest keyring, which the caller must not modify.
func (t *Trust) GetKeyring() *Keyring { return t.keyring.Load() }

// AdoptKeyring verifies next and retains it, if it is newer. It applies to every later handshake of the TLS
// configurations of t, so the caller need only close the connections that are open.
func (t *Trust) AdoptKeyring(next *Keyring) (isNew bool, err error) {
	if err := next.Verify(t.key); err != nil {
		return false, err
	}
	for {
		current := t.GetKeyring()
		if err := current.CheckSuccessor(next); err != nil || next.Sequence == current.Sequence {
			return false, err
		}
		if t.keyring.CompareAndSwap(current, new(*next)) {
			return true, nil
		}
	}
}

// checkPeerRevocation is a VerifyConnection callback, which also runs for a resumed session.
func (t *Trust) checkPeerRevocation(state tls.ConnectionState) error {
	return t.GetKeyring().checkRevocation(state.PeerCertificates[0])
}

// FindPEMBlock returns the content of the first block of the given type.
func FindPEMBlock(data []byte, blockType string) (content []byte, found bool) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			return block.Bytes, true
		}
	}
	return nil, false
}

// HasPrivateKey reports whether path is a regular file with a private key. It opens no pipe or device.
func HasPrivateKey(path string) (bool, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false, err
	}
	data, err := os.ReadFile(path)
	_, found := FindPEMBlock(data, PrivateKeyBlockType)
	return found, err
}

// GetKey returns the authority's public key.
func (t *Trust) GetKey() PublicKey { return t.key }

// GetCertificate returns the root certificate, which the caller must not modify.
func (t *Trust) GetCertificate() *x509.Certificate { return t.root }

// NewClientTLS returns a new configuration for connecting to any server without a client certificate.
func (t *Trust) NewClientTLS() *tls.Config {
	config := newTLSConfig()
	config.RootCAs = t.roots
	config.ServerName = ServerName
	config.VerifyConnection = t.checkPeerRevocation
	return config
}

// NewMeterTLS is [Trust.NewClientTLS] with the key exchange on P-256, which takes each end two thirds of the time of X25519.
// Only the public listener accepts it.
func (t *Trust) NewMeterTLS() *tls.Config {
	config := t.NewClientTLS()
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	return config
}

// newTLSConfig returns the settings common to all connections. The post-quantum key exchange would
// add 2.3 KB to each handshake, and privacy does not rest on TLS. The writer chooses the size of records.
func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}
