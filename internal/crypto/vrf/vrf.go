// Package vrf implements the verifiable random function ECVRF-EDWARDS25519-SHA512-TAI of RFC 9381.
//
// The holder of a [PrivateKey] maps an input to a pseudorandom [Output] and proves the result to
// anyone who has the [PublicKey]. [Verify] always validates the key (section 5.4.5), so each key and
// input have exactly one output, even if the key was generated maliciously.
//
// The running time depends on the input, which must be public, but not on the private key.
// Variable names follow the RFC.
package vrf

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"blindcohort/internal/protocol/wire"
)

// Sizes of the fields of a proof, in bytes.
const (
	pointSize     = 32
	challengeSize = 16
	scalarSize    = 32
)

// Domain separators of the suite and of its three uses of SHA-512.
const (
	suiteID             = 0x03
	encodeToCurveDomain = 0x01
	challengeDomain     = 0x02
	proofToHashDomain   = 0x03
)

var (
	// ErrInvalidKey reports a public key that is not a canonical point encoding or has small order.
	ErrInvalidKey = errors.New("invalid VRF public key")
	// ErrInvalidProof reports a proof that is malformed or belongs to another key or input.
	ErrInvalidProof = errors.New("invalid VRF proof")
)

// PublicKey is the encoding of the point Y = x*B.
type PublicKey [pointSize]byte

// Code implements [wire.Message].
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// Proof is the string Gamma || c || s.
type Proof [pointSize + challengeSize + scalarSize]byte

// Code implements [wire.Message].
func (p *Proof) Code(c *wire.Codec) { c.Fixed(p[:]) }

// Output is the value of the function, beta in the RFC.
type Output [sha512.Size]byte

// PrivateKey evaluates the function. It is immutable and safe for concurrent use.
type PrivateKey struct {
	x           edwards25519.Scalar
	noncePrefix [32]byte
	publicKey   PublicKey
}

// NewPrivateKey expands seed as RFC 8032 does. The seed must not also serve as an Ed25519 signing
// key: the two schemes derive their nonces from the same prefix.
func NewPrivateKey(seed [32]byte) *PrivateKey {
	expanded := sha512.Sum512(seed[:])
	key := &PrivateKey{noncePrefix: [32]byte(expanded[32:])}
	key.x.Set(requireScalar(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])))
	key.publicKey = PublicKey(new(edwards25519.Point).ScalarBaseMult(&key.x).Bytes())
	return key
}

// GetPublicKey returns the key that verifies the proofs of k.
func (k *PrivateKey) GetPublicKey() PublicKey { return k.publicKey }

// Evaluate returns the output for input without a proof, at under half the cost of Prove.
func (k *PrivateKey) Evaluate(input []byte) Output {
	gamma := new(edwards25519.Point).ScalarMult(&k.x, encodeToCurve(k.publicKey, input))
	return hashGamma(gamma.MultByCofactor(gamma).Bytes())
}

// Prove returns the deterministic proof from which [Verify] recovers the output for input.
func (k *PrivateKey) Prove(input []byte) Proof {
	h := encodeToCurve(k.publicKey, input)
	hString := h.Bytes()
	gammaString := new(edwards25519.Point).ScalarMult(&k.x, h).Bytes()

	nonceString := sha512.Sum512(bytes.Join([][]byte{k.noncePrefix[:], hString}, nil))
	nonce := requireScalar(edwards25519.NewScalar().SetUniformBytes(nonceString[:]))
	u := new(edwards25519.Point).ScalarBaseMult(nonce)
	v := new(edwards25519.Point).ScalarMult(nonce, h)

	challenge := computeChallenge(k.publicKey, hString, gammaString, u.Bytes(), v.Bytes())
	s := edwards25519.NewScalar().MultiplyAdd(decodeChallenge(challenge), &k.x, nonce)
	return Proof(bytes.Join([][]byte{gammaString, challenge, s.Bytes()}, nil))
}

// hashInDomain returns SHA-512(suite || domain || parts || 0x00).
func hashInDomain(domain byte, parts ...[]byte) [sha512.Size]byte {
	message := append(make([]byte, 0, 256), suiteID, domain)
	for _, part := range parts {
		message = append(message, part...)
	}
	return sha512.Sum512(append(message, 0))
}

// encodeToCurve is the try-and-increment method of section 5.4.1.1, salted with the public key.
func encodeToCurve(key PublicKey, input []byte) *edwards25519.Point {
	for counter := range 256 {
		digest := hashInDomain(encodeToCurveDomain, key[:], input, []byte{byte(counter)})
		if h, ok := decodePoint(digest[:pointSize]); ok && !isIdentity(h.MultByCofactor(h)) {
			return h
		}
	}
	panic("vrf: 256 consecutive hashes are not curve points, an event of probability 2^-256")
}

// computeChallenge is section 5.4.3.
func computeChallenge(key PublicKey, hString, gammaString, uString, vString []byte) []byte {
	digest := hashInDomain(challengeDomain, key[:], hString, gammaString, uString, vString)
	return digest[:challengeSize]
}

// hashGamma is the last step of section 5.2. Its argument encodes the cofactor times Gamma.
func hashGamma(encoding []byte) Output { return hashInDomain(proofToHashDomain, encoding) }

// decodePoint follows RFC 8032, which unlike Point.SetBytes rejects non-canonical encodings.
func decodePoint(encoding []byte) (*edwards25519.Point, bool) {
	point, err := new(edwards25519.Point).SetBytes(encoding)
	if err != nil {
		return nil, false
	}
	x, y, z, _ := point.ExtendedCoordinates()
	if z.Equal(new(field.Element).One()) != 1 { // SetBytes returns affine coordinates, but does not promise to
		return point, bytes.Equal(point.Bytes(), encoding)
	}
	return point, bytes.Equal(encodeAffine(x, y), encoding)
}

func encodeAffine(x, y *field.Element) []byte {
	encoding := y.Bytes()
	encoding[pointSize-1] |= byte(x.IsNegative() << 7)
	return encoding
}

func decodeChallenge(challenge []byte) *edwards25519.Scalar {
	var padded [scalarSize]byte
	copy(padded[:], challenge)
	return requireScalar(edwards25519.NewScalar().SetCanonicalBytes(padded[:]))
}

func isIdentity(point *edwards25519.Point) bool {
	return point.Equal(edwards25519.NewIdentityPoint()) == 1
}

// requireScalar unwraps a conversion whose input has a valid length and range by construction.
func requireScalar(scalar *edwards25519.Scalar, err error) *edwards25519.Scalar {
	if err != nil {
		panic(fmt.Sprintf("vrf: scalar conversion: %v", err))
	}
	return scalar
}
