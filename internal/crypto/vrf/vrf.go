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

// PublicKey returns the key that verifies the proofs of k.
func (k *PrivateKey) PublicKey() PublicKey { return k.publicKey }

// Evaluate returns the output for input without a proof, at under half the cost of Prove.
func (k *PrivateKey) Evaluate(input []byte) Output {
	return hashGamma(new(edwards25519.Point).ScalarMult(&k.x, encodeToCurve(k.publicKey, input)))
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

	challenge := computeChallenge(k.publicKey, hString, gammaString, u, v)
	s := edwards25519.NewScalar().MultiplyAdd(decodeChallenge(challenge), &k.x, nonce)
	return Proof(bytes.Join([][]byte{gammaString, challenge, s.Bytes()}, nil))
}

// Verify returns the output that proof establishes for key and input. Its error wraps
// [ErrInvalidKey] or [ErrInvalidProof].
func Verify(key PublicKey, input []byte, proof Proof) (Output, error) {
	y, ok := decodePoint(key[:])
	if !ok {
		return Output{}, fmt.Errorf("%w: %x is not a canonical point encoding", ErrInvalidKey, key)
	}
	if isIdentity(new(edwards25519.Point).MultByCofactor(y)) {
		return Output{}, fmt.Errorf("%w: %x has small order", ErrInvalidKey, key)
	}

	gammaString := proof[:pointSize]
	challenge := proof[pointSize : pointSize+challengeSize]
	sString := proof[pointSize+challengeSize:]
	gamma, ok := decodePoint(gammaString)
	if !ok {
		return Output{}, fmt.Errorf("%w: Gamma %x is not a canonical point encoding", ErrInvalidProof, gammaString)
	}
	s, err := edwards25519.NewScalar().SetCanonicalBytes(sString)
	if err != nil {
		return Output{}, fmt.Errorf("%w: s %x is not below the group order", ErrInvalidProof, sString)
	}

	// The points are negated, not c: they may lie outside the prime-order subgroup, where
	// multiplying by the scalar -c is not the same as subtracting c times the point.
	c := decodeChallenge(challenge)
	h := encodeToCurve(key, input)
	u := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(c, new(edwards25519.Point).Negate(y), s)
	v := new(edwards25519.Point).VarTimeMultiScalarMult(
		[]*edwards25519.Scalar{s, c}, []*edwards25519.Point{h, new(edwards25519.Point).Negate(gamma)})
	if !bytes.Equal(challenge, computeChallenge(key, h.Bytes(), gammaString, u, v)) {
		return Output{}, fmt.Errorf("%w: challenge mismatch for key %x", ErrInvalidProof, key)
	}
	return hashGamma(gamma), nil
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
func computeChallenge(key PublicKey, hString, gammaString []byte, u, v *edwards25519.Point) []byte {
	digest := hashInDomain(challengeDomain, key[:], hString, gammaString, u.Bytes(), v.Bytes())
	return digest[:challengeSize]
}

// hashGamma is the last step of section 5.2.
func hashGamma(gamma *edwards25519.Point) Output {
	return hashInDomain(proofToHashDomain, new(edwards25519.Point).MultByCofactor(gamma).Bytes())
}

// decodePoint follows RFC 8032, which unlike Point.SetBytes rejects non-canonical encodings.
func decodePoint(encoding []byte) (*edwards25519.Point, bool) {
	point, err := new(edwards25519.Point).SetBytes(encoding)
	return point, err == nil && bytes.Equal(point.Bytes(), encoding)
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
