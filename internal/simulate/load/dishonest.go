package load

import (
	"errors"
	"slices"

	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/scenario"
)

// tamperWithUpload is the Tamper function of a dishonest meter. An upload within the proof's bounds
// takes the real prover, and any other the strongest known dishonest one.
func (s *session) tamperWithUpload(encryption *meter.Encryption) (meter.ProverFactory, error) {
	upload, behavior := (*validitytest.Upload)(encryption), s.behavior.Dishonesty
	if err := upload.Apply(validitytest.Behavior(behavior), s.behavior.Factor); err != nil {
		return nil, err
	}
	s.claimedCounts = slices.Clone(upload.Noised.Counts)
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
	if behavior == scenario.BehaviorInflatedCount && s.home.ID%2 == 1 {
		// A replica checks the lattice ciphertext first, so every other meter inflates only its record's counts.
		return nil, upload.Apply(validitytest.InflatedCount, -s.behavior.Factor)
	}
	s.updateResult(func(result *MeterResult) { result.HasInvalidUpload = true })
	return func(binding wire.Digest) (meter.Prover, error) {
		return validitytest.NewProver(upload, binding, validitytest.Strategy{})
	}, nil
}

// tamperWithCounts puts the counts that the meter claims into its record. If they have no proof, it shifts a
// valid encryption to them.
func (s *session) tamperWithCounts(encryptCounts func([]int32) ([]byte, error), noisedCounts []int32) ([]byte, error) {
	if encrypted, err := encryptCounts(s.claimedCounts); err == nil {
		return encrypted, nil
	}
	s.updateResult(func(result *MeterResult) { result.HasInvalidUpload = true })
	encrypted, err := encryptCounts(noisedCounts)
	if err != nil {
		return nil, err
	}
	for slot, count := range s.claimedCounts {
		encrypted = countstest.ShiftCount(encrypted, slot, int64(count)-int64(noisedCounts[slot]))
	}
	return encrypted, nil
}

// computeHarmfulDirection returns the rotated gradient that raises every weight. Over a whole task it
// does the most harm among the strategies that journal/dishonest-meters.md compares.
func (r *round) computeHarmfulDirection() []float32 {
	training := r.plan.Policy.Recipe
	direction := make([]float32, training.GetDimension())
	for index := range training.WeightCount {
		direction[index] = -1
	}
	if training.HalvesGradients {
		direction = rotation.Halve(direction, training.WeightCount, r.plan.Step)
	}
	rotation.Rotate(direction, r.plan.Step)
	return direction
}
