package validity_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/keyshare"
	"blindcohort/internal/crypto/lattice/latticetest"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
)

// runRound adds 39,500 honest uploads and 500 at their bounds, and reports whether the round is exact.
// The last slot has no honest member.
func runRound(t *testing.T, spec lattice.Spec) (isExact bool) {
	const dishonestCount = 500
	p := latticetest.Derive(t, spec)
	committee := latticetest.NewCommittee(t, p)
	f := validitytest.NewFixture(t, p, committee.EncodedPublicKey)
	// With u at zero, c0 has no rounding error, which leaves the whole bound of r for one coefficient.
	atBound := encryptEdited(t, f, func(s *secrets) { clear(s.U[:]); s.E1[0] = 384 })
	requireNoError(t, atBound.MoveToBounds(-int32(p.GetCountMargin())))
	requireNoError(t, proveAndVerify(atBound))

	sum, expected := p.NewSum(), &encrypt.Noised{}
	for range spec.SlotCount {
		expected.Values = append(expected.Values, make([]int32, spec.Dimension))
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		workers.Go(func() {
			for meter := worker; meter < spec.RosterSize; meter += workerCount {
				u := atBound
				if meter >= dishonestCount {
					u = f.Encrypt(t, meter%(spec.SlotCount-1))
				}
				mutex.Lock()
				expectError(t, "Add", sum.Add(u.Ciphertext), nil)
				for slot, values := range u.Noised.Values {
					for index, value := range values {
						expected.Values[slot][index] += value
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()

	gate, err := keyshare.DecodeGate(p, sum.Header(), spec.RosterSize, committee.GateShares(t, sum.Header()))
	requireNoError(t, err)
	isExact = !gate.HasImpossibleCounts && !gate.Passed[spec.SlotCount-1]
	for slot, total := range committee.DecryptSlots(t, sum, gate.Passed)[:spec.SlotCount-1] {
		isExact = isExact && slices.Equal(total, expected.Values[slot]) && p.CheckTotalNorm(total, gate.Counts[slot], spec.RosterSize) == nil
	}
	return isExact
}

func TestRoundWithUploadsAtTheirBoundsIsExact(t *testing.T) {
	if testing.Short() {
		t.Skip("encrypts 79,000 uploads")
	}
	spec := newReferenceSpec()
	if !runRound(t, spec) {
		t.Error("the round is wrong, expected exact totals")
	}
	spec.DishonestUploadBound = 0
	if runRound(t, spec) {
		t.Error("the round is exact with DishonestUploadBound 0, expected the uploads to overflow the header")
	}
}
