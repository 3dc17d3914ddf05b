package validitytest

import (
	"errors"
	"testing"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/protocol/wire"
)

// NewPublicKey returns a uniform public key, whose secret key nobody knows. The proof needs none.
func NewPublicKey(p *lattice.Parameters, seed [32]byte) []byte {
	key, stream := packing.NewMessage(p.GetPublicKeySize()), keystream.New(seed)
	for len(key) < p.GetPublicKeySize() {
		key = append(key, stream.Next(min(p.GetPublicKeySize()-len(key), keystream.MaxReadSize))...)
	}
	return key
}

// Fixture encrypts and proves under one public key. It is safe for concurrent use.
type Fixture struct {
	Parameters *lattice.Parameters
	PublicKey  *encrypt.PublicKey
	Statement  *validity.Statement
}

// NewFixture returns the fixture for an encoded public key, or fails the test.
func NewFixture(tb testing.TB, p *lattice.Parameters, encodedKey []byte) *Fixture {
	tb.Helper()
	key, keyErr := encrypt.ParsePublicKey(p, encodedKey)
	statement, err := validity.NewStatement(p, encodedKey)
	if err := errors.Join(keyErr, err); err != nil {
		tb.Fatal(err)
	}
	return &Fixture{p, key, statement}
}

// Encrypt returns an honest upload whose update has the largest norm.
func (f *Fixture) Encrypt(tb testing.TB, slot int) *Upload {
	tb.Helper()
	p := f.Parameters
	contribution := encrypt.Contribution{Slot: slot, Weight: 1, Values: make([]int32, p.GetSpec().Dimension)}
	for index := range p.GetClipNorm() * p.GetClipNorm() / (p.GetCoordinateBound() * p.GetCoordinateBound()) {
		contribution.Values[index] = int32(p.GetCoordinateBound())
	}
	noised, err := encrypt.AddNoise(p, contribution)
	if err != nil {
		tb.Fatal(err)
	}
	ephemeral, _ := encrypt.NewEphemeral(p)
	ciphertext, opening, err := ephemeral.EncryptWithOpening(p, f.PublicKey, noised)
	if err != nil {
		tb.Fatal(err)
	}
	return &Upload{f.Statement, ciphertext, noised, opening}
}

// Prove runs the real prover on u, and starts again after [prover.ErrRestart].
func (u *Upload) Prove(binding wire.Digest) (t *validity.Transcript, proof []byte, err error) {
	witness, err := prover.NewWitness(u.Statement, u.Ciphertext, u.Noised, u.Opening)
	if err != nil {
		return nil, nil, err
	}
	for range validity.MaxAttemptCount {
		var attempt *prover.Prover
		if attempt, err = prover.New(u.Statement, binding, u.Ciphertext, witness); err == nil {
			t, proof, err = RunExchange(attempt, binding, u.Ciphertext)
		}
		if !errors.Is(err, prover.ErrRestart) {
			break
		}
	}
	return t, proof, err
}
