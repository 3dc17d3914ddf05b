package prover_test

import (
	"testing"

	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/protocol/wire"
)

// One fresh key suffices for distinct commitments, but zero knowledge needs all three.
func TestEveryAttemptHasThreeFreshKeys(t *testing.T) {
	u, witness := newWitness(t, 2, 3)
	isUsed := map[[32]byte]bool{{}: true}
	for range 2 {
		p, _ := startProver(t, u, witness, 0)
		randomness := p.GetRandomness()
		for name, key := range map[string][32]byte{"Masks": randomness.Masks, "Polynomials": randomness.Polynomials, "Salts": randomness.Salts} {
			if isUsed[key] {
				t.Errorf("the key of %s is zero or has been used, expected a fresh one", name)
			}
			isUsed[key] = true
		}
	}
}

func TestSavedWitnessBeyondABoundGetsNoCommitment(t *testing.T) {
	u, witness := newWitness(t, 2, 3)
	saved := wire.Marshal(witness)
	saved[len(saved)-8], saved[len(saved)-7] = 0xff, 0xff // the first count has its largest encoding
	requireError(t, wire.Unmarshal(saved, witness), nil)
	_, err := prover.New(u.Statement, binding, u.Ciphertext, witness)
	requireError(t, err, prover.ErrWitnessRange)
}
