package vectors

import (
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

// generateRepeatedProof returns a whole attempt for the binding and the seeds of r.
func (r *referenceProof) generateRepeatedProof(t *testing.T, statement *validity.Statement) object {
	var randomness []validitytest.Randomness
	repeated, err := prover.NewRepeated(r.Binding, func(binding wire.Digest) (*validitytest.Prover, error) {
		index := 1 + len(randomness)
		keys := validitytest.Randomness{Masks: deriveSeed("masks", index), Polynomials: deriveSeed("polynomials", index), Salts: deriveSeed("salts", index)}
		randomness = append(randomness, keys)
		return validitytest.NewProver(r.newUpload(statement), binding, validitytest.Strategy{KeepsTrueF: true, Randomness: &keys})
	})
	requireNoError(t, err)
	projections, projectionsErr := repeated.ComputeProjections(r.ProjectionSeed)
	hash, hashErr := repeated.ComputePolynomialHash(r.WeightSeed)
	proof, err := repeated.OpenColumns(r.ColumnSeed)
	transcript := validity.RepeatedTranscript{
		Binding: r.Binding, CiphertextHash: r.CiphertextHash, Commitment: repeated.GetCommitment(), Projections: projections,
		PolynomialHash: hash, ProjectionSeed: r.ProjectionSeed, WeightSeed: r.WeightSeed, ColumnSeed: r.ColumnSeed,
	}
	requireNoError(t, errors.Join(projectionsErr, hashErr, err, statement.VerifyRepeated(&transcript, r.ciphertext, proof)))
	if expected := wire.Hash("validity transcript", wire.Func(func(c *wire.Codec) {
		c.Fixed(slices.Concat(r.Binding[:], transcript.Commitment[:], r.ProjectionSeed[:], projections[:], r.WeightSeed[:], hash[:]))
	})); transcript.Hash() != expected {
		t.Errorf("the transcript hash is %v, expected %v", transcript.Hash(), expected)
	}
	return object{"randomness": randomness, "transcript": transcript, "transcript_hash": transcript.Hash(), "proof": proof}
}
