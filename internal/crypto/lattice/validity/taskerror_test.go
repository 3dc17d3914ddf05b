package validity_test

import (
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/validity"
)

// These are the figures of docs/spec/validity.md. TestSoundnessErrorIsBelowItsBound checks the error of one attempt.
func TestSoundnessErrorOfATaskIsBelowItsBound(t *testing.T) {
	const (
		stolenKeyCount, replicaCount, maxParticipations = 500, 3, 32
		shardChangeCount, restartCount                  = 10, 1000
		attemptCount                                    = stolenKeyCount * validity.MaxAttemptCount * (replicaCount*maxParticipations*(1+shardChangeCount) + restartCount)
	)
	headerEvaluationCount := 1 + math.Log2(lattice.MaxHeaderBatchSize) // of one upload, in a bisection
	attemptError := 0x1p-42 + math.Ldexp(headerEvaluationCount, -lattice.HeaderBatchErrorBits)
	if taskError := attemptCount * attemptError; taskError >= 0x1p-20 {
		t.Errorf("the soundness error of a task is 2^%.1f, expected less than 2^-20", math.Log2(taskError))
	}
}
