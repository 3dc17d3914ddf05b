package prover

import (
	"slices"

	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/protocol/wire"
)

// Repetition is the meter's side of one proof, as in [Prover].
type Repetition interface {
	GetCommitment() wire.Digest
	ComputeProjections(seed validity.Seed) (validity.Projections, error)
	ComputePolynomialHash(seed validity.Seed) (wire.Digest, error)
	OpenColumns(seed validity.Seed) ([]byte, error)
	Erase()
}

// Repeated is one attempt. Each of its methods combines the answers of all repetitions. If one of those fails, it
// discloses none of them and erases all. It is not safe for concurrent use.
type Repeated struct {
	Repetitions []Repetition

	commitments, polynomialHashes validity.RepeatedDigests
}

// NewRepeated starts an attempt for [validity.RepeatedTranscript.Binding]. It calls newRepetition with the
// binding of each repetition, which must draw fresh randomness.
func NewRepeated[R Repetition](binding wire.Digest, newRepetition func(binding wire.Digest) (R, error)) (*Repeated, error) {
	r := new(Repeated)
	for index := range validity.RepetitionCount {
		repetition, err := newRepetition(validity.DeriveBinding(binding, index))
		if err != nil {
			r.Erase()
			return nil, err
		}
		r.Repetitions, r.commitments[index] = append(r.Repetitions, repetition), repetition.GetCommitment()
	}
	return r, nil
}

// GetCommitment returns the first message.
func (r *Repeated) GetCommitment() wire.Digest { return r.commitments.Hash() }

// ComputeProjections answers the first seed.
func (r *Repeated) ComputeProjections(seed validity.Seed) (projections validity.RepeatedProjections, err error) {
	answers, err := collectAnswers(r, Repetition.ComputeProjections, seed)
	for index, answer := range answers {
		*projections.GetRepetition(index) = answer
	}
	return projections, err
}

// ComputePolynomialHash answers the second seed.
func (r *Repeated) ComputePolynomialHash(seed validity.Seed) (wire.Digest, error) {
	answers, err := collectAnswers(r, Repetition.ComputePolynomialHash, seed)
	if err != nil {
		return wire.Digest{}, err
	}
	r.polynomialHashes = validity.RepeatedDigests(answers)
	return r.polynomialHashes.Hash(), nil
}

// OpenColumns answers the third seed with the bytes that accompany the ciphertext.
func (r *Repeated) OpenColumns(seed validity.Seed) (repeatedProof []byte, err error) {
	proofs, err := collectAnswers(r, Repetition.OpenColumns, seed)
	for index, proof := range proofs {
		repeatedProof = slices.Concat(repeatedProof, r.commitments[index][:], r.polynomialHashes[index][:], proof)
	}
	return repeatedProof, err
}

// Erase clears the secrets of all repetitions.
func (r *Repeated) Erase() {
	for _, repetition := range r.Repetitions {
		repetition.Erase()
	}
}

func collectAnswers[Answer any](r *Repeated, answerSeed func(Repetition, validity.Seed) (Answer, error), seed validity.Seed) (answers []Answer, err error) {
	for _, repetition := range r.Repetitions {
		answer, err := answerSeed(repetition, seed)
		if err != nil {
			r.Erase()
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}
