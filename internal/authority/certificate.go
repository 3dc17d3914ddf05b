package authority

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"regexp"
	"time"

	"blindcohort/internal/protocol/identity"
)

const (
	// Day is the unit in which validity is stated to users.
	Day = 24 * time.Hour
	// DefaultValidity is the lifetime of a server's or operator's certificate.
	DefaultValidity = 365 * Day

	rootName     = "blindcohort root"
	rootValidity = 30 * 365 * Day // longer than a meter's service life
	// backdating lets a device whose clock is behind accept a new certificate.
	backdating = 7 * Day
)

var nodeNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

func checkNodeName(name string) error {
	if !nodeNamePattern.MatchString(name) {
		return fmt.Errorf("name %q does not match %v", name, nodeNamePattern)
	}
	return nil
}

// IssueServer returns the PEM file of a server: a certificate of DefaultValidity, its new private
// key, the deployment's receipt key and the keyring. [identity.ParseNode] reads it.
func (a *Authority) IssueServer(name string) ([]byte, error) {
	return a.Issue(identity.RoleServer, name, DefaultValidity)
}

// IssueOperator is like [Authority.IssueServer] for an operator, who gets no receipt key.
func (a *Authority) IssueOperator(name string) ([]byte, error) {
	return a.Issue(identity.RoleOperator, name, DefaultValidity)
}

// Issue returns the PEM file of a server or an operator. The file omits the root, so that a
// handshake carries only the leaf.
func (a *Authority) Issue(role identity.Role, name string, validity time.Duration) ([]byte, error) {
	if err := checkNodeName(name); err != nil {
		return nil, err
	}
	template, keyring := newTemplate(name, validity), a.trust.GetKeyring()
	template.URIs = keyring.ListCertificateURIs(name)
	if rootExpiry := a.trust.GetCertificate().NotAfter; validity <= 0 || template.NotAfter.After(rootExpiry) {
		return nil, fmt.Errorf("validity is %d days, expected a positive period that ends before the root expires on %s",
			validity/Day, rootExpiry.Format(time.DateOnly))
	}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	switch role {
	case identity.RoleOperator:
		return certifyNewKey(template, a, nil)
	case identity.RoleServer:
		if keyring.IsReceiptKeyRetired(a.GetReceiptKey()) {
			return nil, errors.New("the authority's directory is an older copy with a retired receipt key: run `blindcohort authority rotate-receipt-key`")
		}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{identity.ServerName}
		file, err := certifyNewKey(template, a, a.receiptSeed[:])
		return append(file, keyring.EncodePEM()...), err
	default:
		return nil, fmt.Errorf("role is %v, expected server or operator", role)
	}
}

// Renew returns a PEM file with a new key and the name and role of the certificate in nodeFile,
// which a must have issued and which may have expired or been revoked.
func (a *Authority) Renew(nodeFile []byte, validity time.Duration) ([]byte, error) {
	certificate, err := a.parseOwnCertificate(nodeFile)
	if err != nil {
		return nil, err
	}
	return a.Issue(identity.GetCertificateRole(certificate), certificate.Subject.CommonName, validity)
}

func (a *Authority) parseOwnCertificate(nodeFile []byte) (*x509.Certificate, error) {
	encoded, found := identity.FindPEMBlock(nodeFile, identity.CertificateBlockType)
	if !found {
		return nil, errors.New("no PEM block of type " + identity.CertificateBlockType)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse certificate: %w", err)
	}
	name := certificate.Subject.CommonName
	if certificate.IsCA || certificate.CheckSignatureFrom(a.trust.GetCertificate()) != nil {
		return nil, fmt.Errorf("certificate %q is not a server or operator of authority %v", name, a.trust.GetKey())
	}
	return certificate, nil
}

func newTemplate(name string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: now.Add(-backdating),
		NotAfter:  now.Add(validity),
	}
}

// certifyNewKey generates a key and returns the PEM blocks of its certificate, of the key and of
// receiptSeed, unless that is nil. A nil issuer makes the certificate self-signed.
func certifyNewKey(template *x509.Certificate, issuer *Authority, receiptSeed []byte) ([]byte, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	parent, parentKey := template, privateKey
	if issuer != nil {
		parent, parentKey = issuer.trust.GetCertificate(), issuer.key
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, parentKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	keyBlocks, err := encodeKeys(privateKey, receiptSeed)
	return append(encodePEM(identity.CertificateBlockType, certificate), keyBlocks...), err
}

// encodeKeys returns the PEM blocks of privateKey and of receiptSeed, unless that is nil.
func encodeKeys(privateKey ed25519.PrivateKey, receiptSeed []byte) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	file := encodePEM(identity.PrivateKeyBlockType, encodedKey)
	if receiptSeed != nil {
		file = append(file, encodePEM(identity.ReceiptKeyBlockType, receiptSeed)...)
	}
	return file, nil
}
