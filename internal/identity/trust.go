package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// ServerName is the DNS name in every server's certificate. Servers are interchangeable to their
// clients, so a certificate proves membership of the deployment and does not depend on an address.
const ServerName = "blindcohort"

// The types of the PEM blocks in trust and node files.
const (
	CertificateBlockType = "CERTIFICATE"
	PrivateKeyBlockType  = "PRIVATE KEY"                // PKCS #8
	ReceiptKeyBlockType  = "BLINDCOHORT RECEIPT KEY V1" // a 32-byte Ed25519 seed
)

// Trust is the authority's self-signed X.509 root. Its key also signs credentials and tasks.
type Trust struct {
	key   PublicKey
	root  *x509.Certificate
	roots *x509.CertPool // holds only root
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

// ParseTrust decodes a PEM root certificate.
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
	return &Trust{key: PublicKey(key), root: root, roots: roots}, nil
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

// Key returns the authority's public key.
func (t *Trust) Key() PublicKey { return t.key }

// Certificate returns the root certificate, which the caller must not modify.
func (t *Trust) Certificate() *x509.Certificate { return t.root }

// ClientTLS returns a new configuration for connecting to any server without a client certificate.
func (t *Trust) ClientTLS() *tls.Config {
	config := newTLSConfig()
	config.RootCAs = t.roots
	config.ServerName = ServerName
	return config
}

// newTLSConfig returns the settings common to all connections. The post-quantum key exchange would
// add 2.3 KB to each handshake, and privacy does not rest on TLS. Full-size records save framing.
func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}
