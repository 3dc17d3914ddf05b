package validity_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol/wire"
)

var binding = wire.Digest{1}

// newSpec returns a spec with room for 1% of dishonest uploads and for 19 dishonest deals.
func newSpec(slotCount, dimension, rosterSize int) lattice.Spec {
	spec := latticetest.NewLegacySpec(slotCount, dimension, rosterSize)
	spec.StolenKeyBound, spec.DishonestUploadBound, spec.DishonestDealBound = rosterSize/100, rosterSize/100, lattice.Threshold-1
	return spec
}

func newReferenceSpec() lattice.Spec {
	spec := newSpec(8, 4100, 50_000)
	spec.RosterSize = 40_000
	return spec
}

func newCompactReferenceSpec() lattice.Spec { return latticetest.MakeCompact(newReferenceSpec()) }

func newFixture(tb testing.TB, spec lattice.Spec) *validitytest.Fixture {
	tb.Helper()
	p := latticetest.Derive(tb, spec)
	return validitytest.NewFixture(tb, p, validitytest.NewPublicKey(p, validity.GenerateSeed()))
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func expectError(tb testing.TB, name string, err, expected error) {
	tb.Helper()
	if !errors.Is(err, expected) {
		tb.Errorf("%s: the error is %v, expected %v", name, err, expected)
	}
}

// proveAndVerify returns the error of the real prover or of the verifier.
func proveAndVerify(u *validitytest.Upload) error {
	transcript, proof, err := u.Prove(binding)
	if err != nil {
		return err
	}
	return u.Statement.Verify(transcript, u.Ciphertext, proof)
}

func TestHonestAndAtBoundUploadsAreAccepted(t *testing.T) {
	var specs []lattice.Spec
	for _, shape := range [][3]int{
		{8, 4100, 40_000}, {1, 1, 300}, {1, 300, 300}, {3, 1024, 4000}, {8, 1600, 600}, {12, 513, 3000}, {8, 4100, 300_000},
	} {
		spec := newSpec(shape[0], shape[1], shape[2])
		specs = append(specs, spec, latticetest.MakeCompact(spec))
	}
	for _, spec := range specs {
		t.Run(fmt.Sprint(spec.SlotCount, spec.Dimension, spec.RosterSize, spec.IsCompact), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, spec)
			u := f.Encrypt(t, spec.SlotCount-1)
			requireNoError(t, proveAndVerify(u))
			hash := f.Parameters.HashHeaders(u.Ciphertext)
			requireNoError(t, u.Apply(validitytest.AtBound, 0))
			requireNoError(t, proveAndVerify(u))
			if f.Parameters.HashHeaders(u.Ciphertext) != hash {
				t.Error("AtBound changed c1, expected the one of the check-in")
			}
		})
	}
}

func TestStatementsShareThePoolsAmongGoroutines(t *testing.T) {
	fixtures := []*validitytest.Fixture{newFixture(t, newSpec(2, 700, 1000)), newFixture(t, latticetest.MakeCompact(newSpec(3, 100, 5000)))}
	var group sync.WaitGroup
	for index := range 8 {
		u := fixtures[index%2].Encrypt(t, 0)
		group.Go(func() {
			for range 3 {
				if err := proveAndVerify(u); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
}

func TestScenarioBehaviorsAreEvidence(t *testing.T) {
	f := newFixture(t, latticetest.MakeCompact(newSpec(3, 700, 1000)))
	for behavior, factor := range map[validitytest.Behavior]float64{
		validitytest.Garbage: 0, validitytest.BitFlip: 0, validitytest.ScaledUpdate: -1000, validitytest.InflatedCount: 334,
	} {
		u := f.Encrypt(t, 0)
		requireNoError(t, u.Apply(behavior, factor))
		dishonest, err := validitytest.NewProver(u, binding, validitytest.Strategy{})
		requireNoError(t, err)
		transcript, proof, err := validitytest.RunExchange(dishonest, binding, u.Ciphertext)
		requireNoError(t, err)
		requireNoError(t, f.Statement.CheckProjections(&transcript.Projections))
		expectError(t, string(behavior), f.Statement.Verify(transcript, u.Ciphertext, proof), validity.ErrEquation)
	}
	if err := f.Encrypt(t, 0).Apply("honest", 0); err == nil {
		t.Error("Apply accepted an unknown behavior")
	}
}

func TestReferenceSizes(t *testing.T) {
	for spec, expected := range map[lattice.Spec]validity.Sizes{
		newReferenceSpec():        {ProofSize: 43_721, RowCount: 109, CandidateCount: 10},
		newCompactReferenceSpec(): {ProofSize: 41_345, RowCount: 98, CandidateCount: 12},
	} {
		sizes, err := validity.ComputeSizes(latticetest.Derive(t, spec))
		if requireNoError(t, err); sizes != expected {
			t.Errorf("sizes are %+v, expected %+v", sizes, expected)
		}
	}
}

func TestProofExistsForEveryLargerRoster(t *testing.T) {
	transitionCount := 0
	for _, dimension := range []int{1, 5, 300, 4100, 45_000, 58_000, 100_000} {
		for _, multiplier := range []float64{0.05, 1, 15.7, 56.3} {
			spec := latticetest.NewLegacySpec(8, dimension, 300_000)
			spec.NoiseMultiplier, spec.StolenKeyBound, spec.IsCompact, spec.MinRosterSize = multiplier, 100, true, 204
			var hasProof, wasRefused bool
			for spec.RosterSize = 204; spec.RosterSize <= spec.MaxRosterSize; spec.RosterSize += spec.RosterSize / 8 {
				p, err := lattice.Derive(spec)
				if err != nil {
					continue
				}
				sizes, err := validity.ComputeSizes(p)
				if hasProof && err != nil || sizes.CandidateCount > 256 {
					t.Fatalf("%+v has the sizes %+v and the error %v, although a smaller roster has a proof", spec, sizes, err)
				}
				hasProof, wasRefused = err == nil, wasRefused || err != nil
			}
			if hasProof && wasRefused {
				transitionCount++
			}
		}
	}
	if transitionCount < 5 {
		t.Errorf("%d specs have a smallest roster with a proof, expected at least 5", transitionCount)
	}
}
