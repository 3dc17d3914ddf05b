package prover

import "blindcohort/internal/crypto/lattice/validity/internal/proving"

func (p *Prover) GetPackedEntries() []byte { return p.packedEntries }

func (p *Prover) IsErased() bool {
	return p.packedEntries == nil && p.attempt.Randomness == proving.Randomness{}
}

// GetRandomness returns the keys of the attempt.
func (p *Prover) GetRandomness() proving.Randomness { return p.attempt.Randomness }
