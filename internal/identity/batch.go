package identity

import (
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"blindcohort/internal/wire"
)

const (
	// batchChunkSize is the number of signatures per multiscalar multiplication. The library
	// allocates about 2 KB per point, and larger chunks are no faster.
	batchChunkSize = 64

	// weightSize is the length of a random weight in bytes. A chunk with an invalid signature is
	// accepted with probability at most 2^-128.
	weightSize = 16
)

// Batch verifies many signatures, in constant memory and at under half the cost of verifying each.
// The zero value is an empty batch.
//
// A signature (R, S) by the key A is valid under ZIP 215 if 8*(R + k*A - S*B) is the identity, where
// k = SHA-512(R || A || digest). Batch checks the sum of those equations, each with a random weight
// z. Signatures by one key share the term of A, which matters because the authority's key signs
// every credential.
type Batch struct {
	// The pending equation is the sum of scalars[i]*points[i], less baseScalar*B.
	scalars    []*edwards25519.Scalar
	points     []*edwards25519.Point
	baseScalar edwards25519.Scalar
	keyScalars map[PublicKey]*edwards25519.Scalar // elements of scalars

	pendingCount int
	failed       bool
}

// Add adds a signature to the batch. It may verify the signatures added so far.
func (b *Batch) Add(key PublicKey, digest wire.Digest, signature Signature) {
	if b.failed {
		return
	}
	if err := b.addEquation(key, digest, signature); err != nil {
		*b = Batch{failed: true}
		return
	}
	if b.pendingCount++; b.pendingCount == batchChunkSize {
		b.verifyChunk()
	}
}

// Verify reports whether every signature added so far is valid. It is true for an empty batch.
func (b *Batch) Verify() bool {
	if b.pendingCount > 0 {
		b.verifyChunk()
	}
	return !b.failed
}

// addEquation fails if A or R is not a curve point, or if S is not reduced.
func (b *Batch) addEquation(key PublicKey, digest wire.Digest, signature Signature) error {
	var weight [32]byte
	_, weightErr := rand.Read(weight[:weightSize])
	challenge := sha512.Sum512(slices.Concat(signature[:32], key[:], digest[:]))

	z, zErr := edwards25519.NewScalar().SetCanonicalBytes(weight[:])
	k, kErr := edwards25519.NewScalar().SetUniformBytes(challenge[:])
	s, sErr := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	r, rErr := new(edwards25519.Point).SetBytes(signature[:32])
	keyScalar, keyErr := b.getKeyScalar(key)
	if err := errors.Join(weightErr, zErr, kErr, sErr, rErr, keyErr); err != nil {
		return err
	}
	b.addTerm(z, r)
	keyScalar.MultiplyAdd(z, k, keyScalar)
	b.baseScalar.MultiplyAdd(z, s, &b.baseScalar)
	return nil
}

// getKeyScalar returns the scalar of key's term. It adds the term at the key's first occurrence.
func (b *Batch) getKeyScalar(key PublicKey) (*edwards25519.Scalar, error) {
	if scalar, exists := b.keyScalars[key]; exists {
		return scalar, nil
	}
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil, err
	}
	if b.keyScalars == nil {
		b.keyScalars = make(map[PublicKey]*edwards25519.Scalar)
	}
	scalar := edwards25519.NewScalar()
	b.keyScalars[key] = scalar
	b.addTerm(scalar, point)
	return scalar, nil
}

func (b *Batch) addTerm(scalar *edwards25519.Scalar, point *edwards25519.Point) {
	b.scalars, b.points = append(b.scalars, scalar), append(b.points, point)
}

func (b *Batch) verifyChunk() {
	b.addTerm(edwards25519.NewScalar().Negate(&b.baseScalar), edwards25519.NewGeneratorPoint())
	sum := new(edwards25519.Point).VarTimeMultiScalarMult(b.scalars, b.points)
	*b = Batch{failed: !hasSmallOrder(sum)}
}
