package validity_test

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/keyshare/keysharetest"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

// runRound adds a full roster, in which every stolen key uploads at its bounds, under 19 equal deals at
// theirs. It reports whether the round is exact. The last slot has no honest member.
func runRound(t *testing.T, spec lattice.Spec) (isExact bool) {
	p := latticetest.Derive(t, spec)
	extreme := keyshare.SampleSecrets(p, &keyshare.Seed{1})
	keysharetest.SetAtBounds(p, extreme)
	dealers := append(slices.Repeat([]*keyshare.Secrets{extreme}, lattice.Threshold-1), keyshare.SampleSecrets(p, &keyshare.Seed{2}))
	committee := latticetest.NewCommitteeFromSecrets(t, p, dealers)
	f := validitytest.NewFixture(t, p, committee.EncodedPublicKey)
	// With u at zero, c0 has no rounding error, which leaves the whole bound of r for one coefficient.
	atBound := encryptEdited(t, f, func(s *secrets) { clear(s.U[:]); s.E1[0] = int32(60 * math.Sqrt(p.GetHeaderScheme().GetC1Variance())) })
	requireNoError(t, atBound.MoveToBounds(-int32(p.GetCountMargin())))
	requireNoError(t, proveAndVerify(atBound))

	sum, expected := p.NewSum(), &encrypt.Noised{Counts: make([]int32, spec.SlotCount)}
	for range spec.SlotCount {
		expected.Values = append(expected.Values, make([]int32, spec.Dimension))
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		workers.Go(func() {
			for meter := worker; meter < spec.RosterSize; meter += workerCount {
				u := atBound
				if meter >= spec.StolenKeyBound {
					u = f.Encrypt(t, meter%(spec.SlotCount-1))
				}
				mutex.Lock()
				expectError(t, "Add", sum.Add(u.Ciphertext), nil)
				for slot, values := range u.Noised.Values {
					expected.Counts[slot] += u.Noised.Counts[slot]
					for index, value := range values {
						expected.Values[slot][index] += value
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()

	gate, err := keyshare.DecodeGate(p, sum.GetHeader(), spec.RosterSize, committee.ComputeGateShares(t, sum.GetHeader()))
	requireNoError(t, err)
	isExact = !gate.HasImpossibleCounts && !gate.Passed[spec.SlotCount-1]
	for slot, total := range committee.DecryptSlots(t, sum, gate.Passed)[:spec.SlotCount-1] {
		isExact = isExact && slices.Equal(total, expected.Values[slot]) && gate.Counts[slot] == int64(expected.Counts[slot]) &&
			p.CheckTotalNorm(total, gate.Counts[slot], spec.RosterSize) == nil
	}
	return isExact
}

func TestRoundWithUploadsAtTheirBoundsIsExact(t *testing.T) {
	if testing.Short() {
		t.Skip("encrypts 87,000 uploads")
	}
	if !runRound(t, latticetest.MakeCompact(newSpec(2, 1100, 8000))) {
		t.Error("the round with independent keys is wrong, expected exact totals")
	}
	spec := newCompactReferenceSpec()
	if !runRound(t, spec) {
		t.Error("the round with a common key is wrong, expected exact totals")
	}
	spec.DishonestUploadBound = 0
	if runRound(t, spec) {
		t.Error("the round is exact with DishonestUploadBound 0, expected the uploads to overflow the header")
	}
}
