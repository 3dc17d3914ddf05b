package identity

import (
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/multiscalar"
	"blindcohort/internal/protocol/wire"
)

const (
	// batchChunkSize is the number of signatures per multiscalar multiplication. Its fixed cost is
	// that of about ten signatures.
	batchChunkSize = 512

	// weightSize is the length of a random weight in bytes. A chunk with an invalid signature is
	// accepted with probability at most 2^-128.
	weightSize = 16
)

// Batch verifies many signatures, in constant memory and at under half the cost of verifying each,
// or a sixth with vector instructions.
// The zero value is an empty batch.
//
// A signature (R, S) by the key A is valid under ZIP 215 if 8*(R + k*A - S*B) is the identity, where
// k = SHA-512(R || A || digest). Batch checks the sum of those equations, each with a random weight
// z. Signatures by one key share the term of A, which matters because the authority's key signs
// every credential.
type Batch struct {
	// The pending equation is the sum of terms, less baseScalar*B.
	terms      []multiscalar.Term
	baseScalar edwards25519.Scalar
	keyIndexes map[PublicKey]int // into terms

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

// addEquation fails if S is not reduced.
func (b *Batch) addEquation(key PublicKey, digest wire.Digest, signature Signature) error {
	var weight [32]byte
	_, weightErr := rand.Read(weight[:weightSize])
	challenge := sha512.Sum512(slices.Concat(signature[:32], key[:], digest[:]))

	z, zErr := edwards25519.NewScalar().SetCanonicalBytes(weight[:])
	k, kErr := edwards25519.NewScalar().SetUniformBytes(challenge[:])
	s, sErr := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err := errors.Join(weightErr, zErr, kErr, sErr); err != nil {
		return err
	}
	b.terms = append(b.terms, multiscalar.Term{Scalar: *z, Point: [32]byte(signature[:32])})
	keyScalar := b.getKeyScalar(key)
	keyScalar.MultiplyAdd(z, k, keyScalar)
	b.baseScalar.MultiplyAdd(z, s, &b.baseScalar)
	return nil
}

// getKeyScalar returns the scalar of key's term. It adds the term at the key's first occurrence.
func (b *Batch) getKeyScalar(key PublicKey) *edwards25519.Scalar {
	index, exists := b.keyIndexes[key]
	if !exists {
		if b.keyIndexes == nil {
			b.keyIndexes = make(map[PublicKey]int)
		}
		index = len(b.terms)
		b.keyIndexes[key], b.terms = index, append(b.terms, multiscalar.Term{Point: key})
	}
	return &b.terms[index].Scalar
}

var encodedGenerator = [32]byte(edwards25519.NewGeneratorPoint().Bytes())

// verifyChunk also fails if a key or an R is not a curve point.
func (b *Batch) verifyChunk() {
	baseTerm := multiscalar.Term{Scalar: *b.baseScalar.Negate(&b.baseScalar), Point: encodedGenerator}
	sum, err := multiscalar.SumTerms(append(b.terms, baseTerm))
	clear(b.keyIndexes)
	*b = Batch{terms: b.terms[:0], keyIndexes: b.keyIndexes, failed: err != nil || !hasSmallOrder(sum)}
}
