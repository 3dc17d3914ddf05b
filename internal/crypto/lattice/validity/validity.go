// Package validity verifies the zero-knowledge proof that an upload encrypts small values. It
// handles no plaintext; meters prove with package prover.
//
// A replica calls [NewStatement] once per round, and fills one [Transcript] per attempt:
//
//	meter                                    replica
//	prover.New              commitment  ->
//	                                    <-   ProjectionSeed
//	ComputeProjections      projections ->   Statement.CheckProjections
//	                                    <-   WeightSeed
//	ComputePolynomialHash   hash        ->
//	                                    <-   ColumnSeed
//	OpenColumns       ciphertext, proof ->   Statement.Verify
//
// An invalid upload passes one attempt with probability below 2^-42, provided that the replica draws
// each seed with [GenerateSeed], discloses it only after it has stored the message before it, and
// never replaces a stored message or seed. It must also enforce [MaxAttemptCount].
//
// docs/spec/validity.md has the statement and the arguments, and docs/spec/wire/proof.md the formats.
package validity

import (
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/protocol/wire"
)

const (
	// MaxAttemptCount is the number of attempts, abandoned ones included, that a replica allows a
	// meter in a round. Each is a chance to pass with an invalid upload.
	MaxAttemptCount = 4
	// MaxCommitmentCount is the number of commitments that a meter may make in a round. Each gives
	// a replica four samples of the meter's timing.
	MaxCommitmentCount = 20

	// ProjectionsSize is the size of [Projections].
	ProjectionsSize = constraint.ProjectionsSize
)

// Seed is one challenge of the replica.
type Seed [32]byte

// GenerateSeed returns a seed from the operating system's generator.
func GenerateSeed() Seed { return keystream.GenerateKey() }

// Code implements [wire.Message].
func (s *Seed) Code(c *wire.Codec) { c.Fixed(s[:]) }

// Projections is the meter's answer to the first seed. [Statement.CheckProjections] validates it.
type Projections [ProjectionsSize]byte

// Code implements [wire.Message].
func (p *Projections) Code(c *wire.Codec) { c.Fixed(p[:]) }

// Transcript is all that a replica retains of an attempt, in the order of the exchange.
type Transcript struct {
	// Binding is the digest that the meter signed for its record. It must cover
	// the round, the public key, the meter and CiphertextHash.
	Binding        wire.Digest
	CiphertextHash wire.Digest
	Commitment     wire.Digest
	ProjectionSeed Seed
	Projections    Projections
	WeightSeed     Seed
	PolynomialHash wire.Digest
	ColumnSeed     Seed
}

// Hash returns the digest that a meter signs when it sends PolynomialHash. It omits ColumnSeed: an
// honest proof passes at every column, so a failure is evidence for any value of that seed.
func (t *Transcript) Hash() wire.Digest {
	return wire.Hash("validity transcript",
		&t.Binding, &t.Commitment, &t.ProjectionSeed, &t.Projections, &t.WeightSeed, &t.PolynomialHash)
}

func (t *Transcript) newChallenge(seed Seed) constraint.Challenge {
	return constraint.Challenge{Binding: t.Binding, Commitment: t.Commitment, Seed: seed}
}

// Sizes describes the proof for one parameter set.
type Sizes struct {
	ProofSize      int // the bytes that accompany the ciphertext
	RowCount       int // of the witness; time and memory are proportional to it
	CandidateCount int // of masks for the projections; a proof exists up to 256
}

// ComputeSizes returns an error if no proof exists for p. If one does, one also exists for every
// larger Spec.RosterSize of the same task. It builds no table and takes microseconds.
func ComputeSizes(p *lattice.Parameters) (Sizes, error) {
	shape, err := constraint.NewShape(p)
	if err != nil {
		return Sizes{}, err
	}
	return getSizes(shape), nil
}

func getSizes(shape *constraint.Shape) Sizes {
	return Sizes{ProofSize: shape.GetProofSize(), RowCount: shape.WitnessRowCount, CandidateCount: shape.CandidateCount}
}

// Statement is what the uploads of one round have in common. It is immutable and safe for
// concurrent use.
type Statement struct{ system *constraint.System }

// NewStatement returns the statement for the result of [lattice.Parameters.CombinePieces]. It takes
// milliseconds, so callers should reuse the result.
func NewStatement(p *lattice.Parameters, publicKey []byte) (*Statement, error) {
	system, err := constraint.NewSystem(p, publicKey)
	if err != nil {
		return nil, err
	}
	return &Statement{system}, nil
}

// GetSizes returns the result of [ComputeSizes] for the statement's parameters.
func (s *Statement) GetSizes() Sizes { return getSizes(s.system.Shape) }

// GetSystem returns the constraints, for the subpackages of validity.
func (s *Statement) GetSystem() *constraint.System { return s.system }
