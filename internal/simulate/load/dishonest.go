package load

import (
	"errors"

	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/meter"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/internal/wire"
)

// tamperWithUpload is the Tamper function of a dishonest meter. An upload within the proof's bounds
// takes the real prover, and any other the strongest known dishonest one.
func (s *session) tamperWithUpload(encryption *meter.Encryption) (meter.ProverFactory, error) {
	upload, behavior := (*validitytest.Upload)(encryption), s.behavior.Dishonesty
	if err := upload.Apply(validitytest.Behavior(behavior), s.behavior.Factor); err != nil {
		return nil, err
	}
	if behavior == scenario.BehaviorAtBound {
		// Without training, the norm stays in one coordinate, which is the worst case for decryption.
		if s.round.scenario.Assignment == scenario.AssignmentLearned {
			upload.TurnValues(s.round.computeHarmfulDirection())
		}
		return nil, nil
	}
	if behavior.HasFactor() {
		// A small factor may leave the upload valid.
		if _, err := prover.NewWitness(upload.Statement, upload.Ciphertext, upload.Noised, upload.Opening); !errors.Is(err, prover.ErrWitnessRange) {
			return nil, err
		}
	}
	s.updateResult(func(result *MeterResult) { result.HasInvalidUpload = true })
	return func(binding wire.Digest) (meter.Prover, error) {
		return validitytest.NewProver(upload, binding, validitytest.Strategy{})
	}, nil
}

// computeHarmfulDirection returns the rotated gradient that raises every weight. Over a whole task it
// does the most harm among the strategies that journal/dishonest-meters.md compares.
func (r *round) computeHarmfulDirection() []float32 {
	training := r.plan.Policy.Recipe
	direction := make([]float32, training.Dimension())
	for index := range training.ParameterCount() {
		direction[index] = -1
	}
	rotation.Rotate(direction, r.plan.Step)
	return direction
}
