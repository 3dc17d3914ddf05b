package prover_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/prover"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

var stepNames = [...]string{"NewWitness", "New", "ComputeProjections", "ComputePolynomialHash", "OpenColumns"}

// timeSteps returns the duration of each step of one attempt.
func timeSteps(t *testing.T, u *validitytest.Upload, seed validity.Seed) (durations [len(stepNames)]time.Duration) {
	var witness *prover.Witness
	var p *prover.Prover
	for step := range durations {
		var err error
		start := time.Now()
		switch step {
		case 0:
			witness, err = prover.NewWitness(u.Statement, u.Ciphertext, u.Noised, u.Opening)
		case 1:
			p, err = prover.New(u.Statement, binding, u.Ciphertext, witness)
		default:
			_, err = sendSeed(p, step-2, seed)
		}
		durations[step] = time.Since(start)
		if errors.Is(err, prover.ErrRestart) {
			return timeSteps(t, u, seed)
		}
		requireError(t, err, nil)
	}
	return durations
}

// copyUpload overwrites target, so that both classes of witnesses have the same addresses.
func copyUpload(target, source *validitytest.Upload) {
	copy(target.Ciphertext, source.Ciphertext)
	copy(target.Noised.Counts, source.Noised.Counts)
	for slot, values := range source.Noised.Values {
		copy(target.Noised.Values[slot], values)
	}
	copy(target.Opening.Keys, source.Opening.Keys)
	target.Opening.U = source.Opening.U
}

func newZeroUpload(t *testing.T, f *validitytest.Fixture) *validitytest.Upload {
	u := f.Encrypt(t, 0)
	for _, values := range u.Noised.Values {
		clear(values)
	}
	clear(u.Noised.Counts)
	clear(u.Opening.Keys)
	clear(u.Opening.U[:])
	return validitytest.NewUpload(f.Statement, u.Noised, u.Opening, new(validitytest.Errors))
}

// Each trial times the zero witness and an honest one, in random order and with the same seeds. If the
// time of a step does not depend on the witness, either is the slower one with probability 1/2,
// whatever the load of the machine. A branch or a memory access that depends on a value makes the
// zero witness faster.
func TestStepTimesDoNotDependOnTheWitness(t *testing.T) {
	if testing.Short() {
		t.Skip("times thousands of proofs")
	}
	const trialCount, maxSigmas = 2000, 6
	p := latticetest.Derive(t, latticetest.NewSpec(2, 1100, 40_000))
	f := validitytest.NewFixture(t, p, validitytest.NewPublicKey(p, binding))
	current, zero := f.Encrypt(t, 0), newZeroUpload(t, f)

	var differences, honestTimes [len(stepNames)][]time.Duration
	for trial := range trialCount {
		uploads, seed := [2]*validitytest.Upload{f.Encrypt(t, trial%2), zero}, validity.GenerateSeed()
		var durations [2][len(stepNames)]time.Duration
		for _, class := range rand.Perm(2) {
			copyUpload(current, uploads[1-class]) // leaves the same data in the cache for both classes
			copyUpload(current, uploads[class])
			durations[class] = timeSteps(t, current, seed)
		}
		for step, honestTime := range durations[0] {
			differences[step] = append(differences[step], honestTime-durations[1][step])
			honestTimes[step] = append(honestTimes[step], honestTime)
		}
	}

	// The median of the differences is between these two of them, except with probability 2e-9.
	rank := trialCount/2 - int(maxSigmas*math.Sqrt(trialCount)/2)
	for step, name := range stepNames {
		slices.Sort(differences[step])
		slices.Sort(honestTimes[step])
		low, high := differences[step][rank], differences[step][trialCount-1-rank]
		t.Logf("%s takes %v, and from %v to %v longer than with the zero witness", name, honestTimes[step][trialCount/2], low, high)
		if low > 0 || high < 0 {
			t.Errorf("the time of %s depends on the witness, expected the interval to contain 0", name)
		}
	}
}
