package validitytest

import (
	"crypto/sha256"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/protocol/wire"
)

// RunExchange sends three fresh seeds to responder, and returns the arguments of
// [validity.Statement.Verify].
func RunExchange(responder prover.Responder, binding wire.Digest, ciphertext []byte) (t *validity.Transcript, proof []byte, err error) {
	t = &validity.Transcript{
		Binding: binding, CiphertextHash: sha256.Sum256(ciphertext), Commitment: responder.GetCommitment(),
		ProjectionSeed: validity.GenerateSeed(), WeightSeed: validity.GenerateSeed(), ColumnSeed: validity.GenerateSeed(),
	}
	if t.Projections, err = responder.ComputeProjections(t.ProjectionSeed); err != nil {
		return nil, nil, err
	}
	if t.PolynomialHash, err = responder.ComputePolynomialHash(t.WeightSeed); err != nil {
		return nil, nil, err
	}
	proof, err = responder.OpenColumns(t.ColumnSeed)
	return t, proof, err
}
