package validitytest

import (
	"crypto/sha256"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/wire"
)

// Responder is a [Prover] or a prover.Prover.
type Responder interface {
	GetCommitment() wire.Digest
	ComputeProjections(seed validity.Seed) (validity.Projections, error)
	ComputePolynomialHash(seed validity.Seed) (wire.Digest, error)
	OpenColumns(seed validity.Seed) ([]byte, error)
	Erase()
}

// RunExchange sends three fresh seeds to responder, and returns the arguments of
// [validity.Statement.Verify].
func RunExchange(responder Responder, binding wire.Digest, ciphertext []byte) (t *validity.Transcript, proof []byte, err error) {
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
