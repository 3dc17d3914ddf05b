package validity

import (
	"crypto/sha256"
	"fmt"

	"blindcohort/internal/protocol/wire"
)

// RepetitionCount is the number of independent proofs in one attempt. They answer the same three seeds, which each
// expands under its own binding. An invalid upload must pass all of them, so their soundness errors multiply.
const RepetitionCount = 2

// DeriveBinding returns the [Transcript.Binding] of one repetition of the attempt with attemptBinding. With equal
// bindings, a copy of one proof would get the same challenges.
func DeriveBinding(attemptBinding wire.Digest, repetitionIndex int) wire.Digest {
	return wire.Hash("validity repetition", &attemptBinding, wire.Func(func(c *wire.Codec) { c.Int(&repetitionIndex) }))
}

// RepeatedDigests holds the commitment, or the polynomial hash, of each repetition.
type RepeatedDigests [RepetitionCount]wire.Digest

// Hash returns the digest that the meter sends in place of d.
func (d *RepeatedDigests) Hash() wire.Digest {
	return wire.Hash("validity digests", wire.Func(func(c *wire.Codec) {
		for index := range d {
			d[index].Code(c)
		}
	}))
}

// RepeatedProjections is the concatenation of the [Projections] of all repetitions.
type RepeatedProjections [RepetitionCount * ProjectionsSize]byte

// Code implements [wire.Message].
func (p *RepeatedProjections) Code(c *wire.Codec) { c.Fixed(p[:]) }

// GetRepetition returns the part of p that belongs to one repetition. The result aliases p.
func (p *RepeatedProjections) GetRepetition(repetitionIndex int) *Projections {
	return (*Projections)(p[repetitionIndex*ProjectionsSize:])
}

// RepeatedTranscript is all that a replica retains of an attempt. Its fields are those of a [Transcript], for all
// repetitions together.
type RepeatedTranscript struct {
	Binding, CiphertextHash                wire.Digest
	Commitment, PolynomialHash             wire.Digest // see [RepeatedDigests.Hash]
	Projections                            RepeatedProjections
	ProjectionSeed, WeightSeed, ColumnSeed Seed
}

// Hash returns the digest that a meter signs when it sends PolynomialHash. It omits ColumnSeed: an
// honest proof passes at every column, so a failure is evidence for any value of that seed.
func (t *RepeatedTranscript) Hash() wire.Digest {
	return wire.Hash("validity transcript",
		&t.Binding, &t.Commitment, &t.ProjectionSeed, &t.Projections, &t.WeightSeed, &t.PolynomialHash)
}

// GetRepeatedProofSize returns the bytes that accompany the ciphertext: the commitment, the polynomial hash and the
// proof of each repetition.
func (s Sizes) GetRepeatedProofSize() int { return RepetitionCount * (2*sha256.Size + s.ProofSize) }

// CheckRepeatedProjections is [Statement.CheckProjections] for every repetition.
func (s *Statement) CheckRepeatedProjections(projections *RepeatedProjections) error {
	for index := range RepetitionCount {
		if err := s.CheckProjections(projections.GetRepetition(index)); err != nil {
			return fmt.Errorf("repetition %d: %w", index, err)
		}
	}
	return nil
}

// VerifyRepeated is [Statement.Verify] for every repetition of an attempt.
func (s *Statement) VerifyRepeated(t *RepeatedTranscript, ciphertext, repeatedProof []byte) error {
	size := s.GetSizes().GetRepeatedProofSize()
	if len(repeatedProof) != size {
		return fmt.Errorf("%w: it has %d bytes, expected %d", ErrMalformed, len(repeatedProof), size)
	}
	var (
		commitments, polynomialHashes RepeatedDigests
		proofs                        [RepetitionCount][]byte
	)
	for index := range proofs {
		part := repeatedProof[index*size/RepetitionCount:][:size/RepetitionCount]
		commitments[index], polynomialHashes[index], proofs[index] = wire.Digest(part), wire.Digest(part[sha256.Size:]), part[2*sha256.Size:]
	}
	if commitments.Hash() != t.Commitment || polynomialHashes.Hash() != t.PolynomialHash {
		return fmt.Errorf("%w: the digests of the repetitions differ from Commitment or PolynomialHash", ErrHashMismatch)
	}
	for index, proof := range proofs {
		repetition := Transcript{
			Binding: DeriveBinding(t.Binding, index), CiphertextHash: t.CiphertextHash,
			Commitment: commitments[index], Projections: *t.Projections.GetRepetition(index), PolynomialHash: polynomialHashes[index],
			ProjectionSeed: t.ProjectionSeed, WeightSeed: t.WeightSeed, ColumnSeed: t.ColumnSeed,
		}
		if err := s.Verify(&repetition, ciphertext, proof); err != nil {
			return fmt.Errorf("repetition %d: %w", index, err)
		}
	}
	return nil
}
