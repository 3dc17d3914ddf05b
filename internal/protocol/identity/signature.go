// Package identity holds the keys and certificates by which the parties recognize each other.
//
// Everything derives from one offline authority, whose root certificate is the [Trust]. A meter has
// [MeterKeys] and a [Credential], which the authority signs directly. A server or an operator is a
// [Node] with an X.509 certificate for TLS.
//
// Signatures are Ed25519 over a labelled [wire.Digest]. They are verified by the rules of ZIP 215,
// under which single and batch verification accept the same signatures. A record that a shard
// accepts is therefore never rejected by a verifier.
package identity

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"

	"blindcohort/internal/protocol/wire"
)

// PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

// Code implements [wire.Message].
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// String returns the key in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses a hexadecimal key. Its error omits text, which could be a private key.
func (k *PublicKey) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return fmt.Errorf("key has %d characters, expected %d hexadecimal digits", len(text), hex.EncodedLen(len(k)))
	}
	_, err := hex.Decode(k[:], text)
	return err
}

// Verify reports whether signature is k's signature of digest.
func (k PublicKey) Verify(digest wire.Digest, signature Signature) bool {
	return ed25519consensus.Verify(k[:], digest[:], signature[:])
}

// Validate rejects an encoding that is not a curve point, and a point of small order, for which
// anyone can sign. Verification accepts the latter, so whoever certifies a key must call this.
func (k PublicKey) Validate() error {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return fmt.Errorf("%v is not a point on edwards25519", k)
	}
	if hasSmallOrder(point) {
		return fmt.Errorf("%v is a point of small order", k)
	}
	return nil
}

// hasSmallOrder reports whether 8*point is the identity.
func hasSmallOrder(point *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Code implements [wire.Message].
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }

// Signer is an Ed25519 private key. It is safe for concurrent use.
type Signer struct {
	key ed25519.PrivateKey
}

// NewSigner returns the private key with the given RFC 8032 seed.
func NewSigner(seed [32]byte) *Signer {
	// Each call of ed25519.Sign searches a list with two entries for every key in the same span of the heap.
	// In a process with thousands of keys, that takes half as long as the signature, unless they are spread out.
	const allocationSize = 512
	key := ed25519.NewKeyFromSeed(seed[:])
	defer clear(key)
	return &Signer{key: append(make([]byte, 0, allocationSize), key...)}
}

// GetPublicKey returns the key that verifies s's signatures.
func (s *Signer) GetPublicKey() PublicKey { return PublicKey(s.key[ed25519.SeedSize:]) }

// Sign returns the deterministic signature of digest.
func (s *Signer) Sign(digest wire.Digest) Signature { return Signature(ed25519.Sign(s.key, digest[:])) }

// String names the public key, so that formatting a Signer never prints the private key.
func (s *Signer) String() string { return "signer of " + s.GetPublicKey().String() }
