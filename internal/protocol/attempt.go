package protocol

import (
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// An attempt is one run of the upload proof with one replica. Each message of this file is signed for
// that attempt alone, so neither a copy nor a third party can start or end another.

// MaxMeterAttemptCount is the number of attempts that a meter may start with one replica, which allows
// one more. A commitment for that one is therefore signed evidence that the meter abandons proofs, which
// no link failure and no reboot can produce. A replica judges fewer attempts at the seal.
const MaxMeterAttemptCount = validity.MaxAttemptCount - 1

// Commitment starts an attempt. The replica answers with [validity.Transcript.ProjectionSeed].
type Commitment struct {
	Record       Record
	ReplicaNonce wire.Digest // from the replica's UploadStatus or NonceHeader
	AttemptIndex int         // the AttemptCount of that status, or zero
	Commitment   wire.Digest
	Signature    identity.Signature // over [Commitment.Hash]
}

// Code implements [wire.Message].
func (m *Commitment) Code(c *wire.Codec) {
	m.Record.Code(c)
	m.codeContent(c)
	m.Signature.Code(c)
}

func (m *Commitment) codeContent(c *wire.Codec) {
	m.ReplicaNonce.Code(c)
	c.Int(&m.AttemptIndex)
	m.Commitment.Code(c)
}

// Hash returns the digest that the meter signs. recordDigest is the result of [Round.HashRecord].
func (m *Commitment) Hash(recordDigest wire.Digest) wire.Digest {
	return wire.Hash("proof-commitment", &recordDigest, wire.Func(m.codeContent))
}

// AttemptID names an attempt after its first message.
type AttemptID struct {
	MeterID        identity.MeterID
	ProjectionSeed validity.Seed
}

// Code implements [wire.Message].
func (m *AttemptID) Code(c *wire.Codec) {
	m.MeterID.Code(c)
	m.ProjectionSeed.Code(c)
}

// Projections answers the first seed. The replica answers with [validity.Transcript.WeightSeed].
type Projections struct {
	Attempt     AttemptID
	Projections validity.Projections
	Signature   identity.Signature // over [Projections.Hash]
}

// Code implements [wire.Message].
func (m *Projections) Code(c *wire.Codec) {
	m.Attempt.Code(c)
	m.Projections.Code(c)
	m.Signature.Code(c)
}

// Hash returns the digest that the meter signs.
func (m *Projections) Hash() wire.Digest {
	return wire.Hash("proof-projections", &m.Attempt, &m.Projections)
}

// PolynomialHash answers the second seed. The replica answers with an [Admission].
type PolynomialHash struct {
	Attempt   AttemptID
	Hash      wire.Digest
	Signature identity.Signature // over [validity.Transcript.Hash]
}

// Code implements [wire.Message].
func (m *PolynomialHash) Code(c *wire.Codec) {
	m.Attempt.Code(c)
	m.Hash.Code(c)
	m.Signature.Code(c)
}

// Admission says that the replica has reserved a buffer for the ciphertext followed by its proof.
type Admission struct {
	ColumnSeed validity.Seed
	Offset     int // how many bytes of the two the replica already holds
}

// Code implements [wire.Message].
func (m *Admission) Code(c *wire.Codec) {
	m.ColumnSeed.Code(c)
	c.Int(&m.Offset)
}
