package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"blindcohort/internal/protocol/wire"
)

const (
	// MaxKeyringListLength limits each list of a [Keyring].
	MaxKeyringListLength = 1024
	// MaxKeyringSize exceeds the encoding of any keyring that the authority signs.
	MaxKeyringSize = 256 << 10

	// issuanceScheme is the scheme of the URI in which a certificate names the last revocation of its name.
	issuanceScheme = "blindcohort"
)

var (
	// ErrKeyringOutdated is wrapped by the error for a keyring that the authority has since replaced.
	ErrKeyringOutdated = errors.New("the keyring has been replaced")
	// ErrCertificateRevoked is wrapped by the error for a certificate that a keyring revokes.
	ErrCertificateRevoked = errors.New("the authority has revoked the certificate")
)

// RevokedName revokes the certificates of Name whose number is below Sequence; see [Keyring.ListCertificateURIs].
type RevokedName struct {
	Name     string
	Sequence uint32   // the Unix time of the revocation, or the keyring's Sequence if an earlier release signed it
	Nonce    [32]byte // random, so that two copies of the authority's directory cannot sign the same revocation
}

// Code implements [wire.Message].
func (r *RevokedName) Code(c *wire.Codec) {
	c.String(&r.Name)
	wire.Uint32(c, &r.Sequence)
	c.Fixed(r.Nonce[:])
}

// RetiredReceiptKey verifies receipts only of the tasks up to LastTaskSequence.
type RetiredReceiptKey struct {
	Key              PublicKey
	LastTaskSequence uint32
}

// Code implements [wire.Message].
func (r *RetiredReceiptKey) Code(c *wire.Codec) {
	r.Key.Code(c)
	wire.Uint32(c, &r.LastTaskSequence)
}

// Keyring is the authority's cumulative statement of which certificates are revoked and which receipt keys are
// retired. The zero value is that of a deployment without either, and needs no signature.
type Keyring struct {
	Sequence     uint32      // rises with every change
	RevokedKeys  []PublicKey // of certificates
	RevokedNames []RevokedName
	ReceiptKeys  []RetiredReceiptKey
	Signature    Signature // the authority's, of ComputeDigest
}

// Code implements [wire.Message].
func (k *Keyring) Code(c *wire.Codec) {
	if k.codeSignedFields(c); k.Sequence > 0 {
		k.Signature.Code(c)
	}
}

func (k *Keyring) codeSignedFields(c *wire.Codec) {
	if wire.Uint32(c, &k.Sequence); k.Sequence > 0 {
		wire.List(c, &k.RevokedKeys)
		wire.List(c, &k.RevokedNames)
		wire.List(c, &k.ReceiptKeys)
	}
}

// ComputeDigest returns the hash of every field but Signature.
func (k *Keyring) ComputeDigest() wire.Digest {
	return wire.Hash("keyring", wire.Func(k.codeSignedFields))
}

// Verify checks that the authority signed the keyring, and that it is within its limits.
func (k *Keyring) Verify(authority PublicKey) error {
	if length := max(len(k.RevokedKeys), len(k.RevokedNames), len(k.ReceiptKeys)); length > MaxKeyringListLength {
		return fmt.Errorf("keyring %d has a list of %d entries, above the limit %d", k.Sequence, length, MaxKeyringListLength)
	}
	if k.Sequence > 0 && !authority.Verify(k.ComputeDigest(), k.Signature) {
		return fmt.Errorf("keyring %d is not signed by authority %v", k.Sequence, authority)
	}
	return nil
}

// CheckSuccessor returns an error unless next equals k, or is later and has every revocation and retirement of k.
func (k *Keyring) CheckSuccessor(next *Keyring) error {
	if next.Sequence < k.Sequence {
		return fmt.Errorf("%w: keyring %d is older than keyring %d", ErrKeyringOutdated, next.Sequence, k.Sequence)
	}
	for _, key := range k.RevokedKeys {
		if !slices.Contains(next.RevokedKeys, key) {
			return fmt.Errorf("keyring %d omits the revoked certificate with key %v", next.Sequence, key)
		}
	}
	for _, revoked := range k.RevokedNames {
		if !next.IncludesRevocation(revoked) {
			return fmt.Errorf("keyring %d omits revoked certificates of %q", next.Sequence, revoked.Name)
		}
	}
	for _, retired := range k.ReceiptKeys {
		if !next.IsReceiptKeyRetired(retired.Key) {
			return fmt.Errorf("keyring %d omits the retired receipt key %v", next.Sequence, retired.Key)
		}
	}
	if next.Sequence == k.Sequence && next.ComputeDigest() != k.ComputeDigest() {
		return fmt.Errorf("keyring %d already has different content", next.Sequence)
	}
	return nil
}

// IsReceiptKeyRetired reports whether key may be the receipt key of no further task.
func (k *Keyring) IsReceiptKeyRetired(key PublicKey) bool {
	return slices.ContainsFunc(k.ReceiptKeys, func(retired RetiredReceiptKey) bool { return retired.Key == key })
}

// GetLastRetiredSequence returns the highest policy sequence for which a retired receipt key is valid, or 0.
func (k *Keyring) GetLastRetiredSequence() (sequence uint32) {
	for _, retired := range k.ReceiptKeys {
		sequence = max(sequence, retired.LastTaskSequence)
	}
	return sequence
}

// IncludesRevocation reports whether the keyring has revoked, or a later revocation of its name.
func (k *Keyring) IncludesRevocation(revoked RevokedName) bool {
	return slices.Contains(k.RevokedNames, revoked) || k.isNameRevoked(revoked.Name, revoked.Sequence)
}

func (k *Keyring) isNameRevoked(name string, issuanceSequence uint32) bool {
	return issuanceSequence < k.GetNameSequence(name)
}

// GetNameSequence returns the Sequence of the last revocation of name, or 0.
func (k *Keyring) GetNameSequence(name string) (sequence uint32) {
	for _, revoked := range k.RevokedNames {
		if revoked.Name == name {
			sequence = max(sequence, revoked.Sequence)
		}
	}
	return sequence
}

// ListCertificateURIs returns the URIs of a certificate for name that is issued under the keyring. They state the lowest
// number that the keyring permits, so that every later revocation of name covers the certificate, whichever keyring has it.
func (k *Keyring) ListCertificateURIs(name string) []*url.URL {
	sequence := k.GetNameSequence(name)
	if sequence == 0 {
		return nil
	}
	return []*url.URL{{Scheme: issuanceScheme, Opaque: strconv.FormatUint(uint64(sequence), 10)}}
}

// checkRevocation returns an error if the keyring revokes certificate. It verifies no signature.
func (k *Keyring) checkRevocation(certificate *x509.Certificate) error {
	var issuanceSequence uint64
	if len(certificate.URIs) > 0 {
		issuanceSequence, _ = strconv.ParseUint(certificate.URIs[0].Opaque, 10, 32) // the authority writes no other URI
	}
	name := certificate.Subject.CommonName
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if isEd25519 && slices.Contains(k.RevokedKeys, PublicKey(key)) || k.isNameRevoked(name, uint32(issuanceSequence)) {
		return fmt.Errorf("%w %q in keyring %d", ErrCertificateRevoked, name, k.Sequence)
	}
	return nil
}
