package vectors

import (
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// attempt holds the signed messages of one proof attempt for the fixture's record. The prover's values
// are arbitrary bytes.
type attempt struct {
	transcript     validity.Transcript
	status         protocol.UploadStatus
	commitment     protocol.Commitment
	projections    protocol.Projections
	polynomialHash protocol.PolynomialHash
	admission      protocol.Admission
}

func (f *fixture) newAttempt() *attempt {
	t := validity.Transcript{
		Binding: f.round.HashRecord(f.hashCertificate(), f.record), Commitment: deriveSeed("commitment", 0), ProjectionSeed: deriveSeed("proof seed", 1),
		Projections: validity.Projections{1, 2, 3}, WeightSeed: deriveSeed("proof seed", 2), PolynomialHash: deriveSeed("polynomial hash", 0),
	}
	a := &attempt{transcript: t, status: protocol.UploadStatus{AttemptCount: 1, ReplicaNonce: deriveSeed("nonce", 0)}}
	id, signer := protocol.AttemptID{MeterID: f.record.MeterID, ProjectionSeed: t.ProjectionSeed}, f.contributor.keys.Signer
	a.commitment = protocol.Commitment{Record: *f.record, ReplicaNonce: a.status.ReplicaNonce, AttemptIndex: a.status.AttemptCount, Commitment: t.Commitment}
	a.commitment.Signature = signer.Sign(a.commitment.Hash(t.Binding))
	a.projections = protocol.Projections{Attempt: id, Projections: t.Projections}
	a.projections.Signature = signer.Sign(a.projections.Hash())
	a.polynomialHash = protocol.PolynomialHash{Attempt: id, Hash: t.PolynomialHash, Signature: signer.Sign(t.Hash())}
	a.admission = protocol.Admission{ColumnSeed: deriveSeed("proof seed", 3), Offset: 16384}
	return a
}

func (f *fixture) generateAttempt() object {
	a := f.newAttempt()
	t := &a.transcript
	_, path := protocol.RouteCiphertext.Expand(f.round.ID, f.record.MeterID, f.record.CiphertextHash, wire.Digest(t.ProjectionSeed), a.admission.Offset)
	return object{
		"inputs":        object{"commitment": t.Commitment, "projections": t.Projections, "polynomial_hash": t.PolynomialHash},
		"upload_status": wire.Marshal(&a.status), "projection_seed": t.ProjectionSeed, "weight_seed": t.WeightSeed, "admission": wire.Marshal(&a.admission),
		"commitment_digest": a.commitment.Hash(t.Binding), "commitment_message": wire.Marshal(&a.commitment),
		"projections_digest": a.projections.Hash(), "projections_message": wire.Marshal(&a.projections),
		"transcript_digest": t.Hash(), "polynomial_hash_message": wire.Marshal(&a.polynomialHash),
		"ciphertext_path": path,
	}
}
