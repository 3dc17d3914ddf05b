package validity_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

var projectionSeed, weightSeed, columnSeed = validity.Seed{1}, validity.Seed{2}, validity.Seed{3}

// runRepeatedExchange returns the arguments of [validity.Statement.VerifyRepeated] for the three fixed seeds.
func runRepeatedExchange[R prover.Repetition](u *upload, newRepetition func(wire.Digest) (R, error)) (*validity.RepeatedTranscript, []byte, error) {
	repeated, err := prover.NewRepeated(binding, newRepetition)
	if err != nil {
		return nil, nil, err
	}
	projections, projectionsErr := repeated.ComputeProjections(projectionSeed)
	polynomialHash, hashErr := repeated.ComputePolynomialHash(weightSeed)
	proof, err := repeated.OpenColumns(columnSeed)
	return &validity.RepeatedTranscript{
		Binding: binding, CiphertextHash: sha256.Sum256(u.Ciphertext), Commitment: repeated.GetCommitment(), Projections: projections,
		PolynomialHash: polynomialHash, ProjectionSeed: projectionSeed, WeightSeed: weightSeed, ColumnSeed: columnSeed,
	}, proof, errors.Join(projectionsErr, hashErr, err)
}

// guessingProver has guessed the columns of columnSeed, so its proof of an invalid upload passes.
type guessingProver struct{ *validitytest.Prover }

func (p guessingProver) ComputePolynomialHash(seed validity.Seed) (wire.Digest, error) {
	_, err := p.Prover.ComputePolynomialHash(seed)
	columns := p.Attempt.NewChallenge(columnSeed).DeriveColumns()
	err = errors.Join(err, p.CorrectSum(seed, columns[:]))
	return p.Polynomials.Hash(), err
}

func TestInvalidUploadMustPassEveryRepetition(t *testing.T) {
	u := newHalfModulusUpload(t, newFixture(t, newSpec(2, 3, 1000)))
	newGuessingProver := func(binding wire.Digest) (prover.Repetition, error) {
		dishonest, err := validitytest.NewProver(u, binding, strategy{KeepsTrueF: true})
		return guessingProver{dishonest}, err
	}
	verifyAttempt := func(newRepetition func(wire.Digest) (prover.Repetition, error)) error {
		transcript, proof, err := runRepeatedExchange(u, newRepetition)
		requireNoError(t, err)
		return u.Statement.VerifyRepeated(transcript, u.Ciphertext, proof)
	}
	expectError(t, "all columns are guessed", verifyAttempt(newGuessingProver), nil)
	for guessedIndex := range validity.RepetitionCount {
		guessedBinding := validity.DeriveBinding(binding, guessedIndex)
		guessing, err := newGuessingProver(guessedBinding)
		requireNoError(t, err)
		expectError(t, fmt.Sprint("only a guess for repetition ", guessedIndex), verifyAttempt(func(binding wire.Digest) (prover.Repetition, error) {
			if binding == guessedBinding {
				return guessing, nil
			}
			return validitytest.NewProver(u, binding, strategy{})
		}), validity.ErrColumnF)
		expectError(t, fmt.Sprint("copies of repetition ", guessedIndex),
			verifyAttempt(func(wire.Digest) (prover.Repetition, error) { return guessing, nil }), validity.ErrHashMismatch)
	}
}

func TestCorruptedRepetitionIsNeitherAcceptedNorEvidence(t *testing.T) {
	u := newFixture(t, newSpec(2, 3, 1000)).Encrypt(t, 0)
	witness, err := prover.NewWitness(u.Statement, u.Ciphertext, u.Noised, u.Opening)
	requireNoError(t, err)
	var (
		transcript *validity.RepeatedTranscript
		proof      []byte
	)
	for err = prover.ErrRestart; errors.Is(err, prover.ErrRestart); {
		transcript, proof, err = runRepeatedExchange(u, func(binding wire.Digest) (*prover.Prover, error) {
			return prover.New(u.Statement, binding, u.Ciphertext, witness)
		})
	}
	requireNoError(t, errors.Join(err, u.Statement.VerifyRepeated(transcript, u.Ciphertext, proof)))
	expectError(t, "truncated", u.Statement.VerifyRepeated(transcript, u.Ciphertext, proof[1:]), validity.ErrMalformed)
	partSize := len(proof) / validity.RepetitionCount
	for index := range validity.RepetitionCount {
		for _, offset := range []int{0, sha256.Size, 2 * sha256.Size, 2*sha256.Size + 1, partSize - 1} {
			corrupted := bytes.Clone(proof)
			corrupted[index*partSize+offset] ^= 1
			if err := u.Statement.VerifyRepeated(transcript, u.Ciphertext, corrupted); !isCorruptionError(err) {
				t.Errorf("repetition %d, offset %d: the error is %v, expected ErrMalformed or ErrHashMismatch", index, offset, err)
			}
		}
		projections := transcript.Projections
		projections.GetRepetition(index)[0]++
		expectError(t, fmt.Sprint("projections version of repetition ", index), u.Statement.CheckRepeatedProjections(&projections), validity.ErrMalformed)
	}
}

// stubRepetition answers the first seed with nonzero projections and err.
type stubRepetition struct {
	prover.Repetition
	err      error
	isErased bool
}

func (*stubRepetition) GetCommitment() wire.Digest { return wire.Digest{} }
func (r *stubRepetition) Erase()                   { r.isErased = true }

func (r *stubRepetition) ComputeProjections(validity.Seed) (validity.Projections, error) {
	return validity.Projections{1}, r.err
}

func TestRestartOfOneRepetitionDisclosesNothingAndErasesAll(t *testing.T) {
	var stubs []*stubRepetition
	repeated, err := prover.NewRepeated(binding, func(wire.Digest) (*stubRepetition, error) {
		stubs = append(stubs, new(stubRepetition))
		return stubs[len(stubs)-1], nil
	})
	requireNoError(t, err)
	stubs[len(stubs)-1].err = prover.ErrRestart
	projections, err := repeated.ComputeProjections(projectionSeed)
	expectError(t, "restart", err, prover.ErrRestart)
	if projections != (validity.RepeatedProjections{}) || slices.ContainsFunc(stubs, func(r *stubRepetition) bool { return !r.isErased }) {
		t.Error("a restart returned projections or left a repetition unerased")
	}
}

// These are the figures of docs/validity.md. TestSoundnessErrorIsBelowItsBound checks the error of one repetition.
func TestSoundnessErrorOfATaskIsBelowItsBound(t *testing.T) {
	const (
		stolenKeyCount, replicaCount, maxParticipations = 500, 3, 32
		shardChangeCount, restartCount                  = 10, 1000
		attemptCount                                    = stolenKeyCount * validity.MaxAttemptCount * (replicaCount*maxParticipations*(1+shardChangeCount) + restartCount)
	)
	headerEvaluationCount := 1 + math.Log2(lattice.MaxHeaderBatchSize) // of one upload, in a bisection
	attemptError := math.Pow(0x1p-21, validity.RepetitionCount) + math.Ldexp(headerEvaluationCount, -lattice.HeaderBatchErrorBits)
	if taskError := attemptCount * attemptError; taskError >= 0x1p-20 {
		t.Errorf("the soundness error of a task is 2^%.1f, expected less than 2^-20", math.Log2(taskError))
	}
}
