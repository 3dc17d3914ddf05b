package shard_test

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/uploadtest"
)

// sendCorruptedTransfers sends count complete transfers, each with one bit of the byte at byteIndex inverted.
func (r *uploadRound) sendCorruptedTransfers(a *uploadtest.Attempt, byteIndex, count int) {
	r.t.Helper()
	cause := "its hash differs"
	if byteIndex >= len(a.Ciphertext) {
		cause = "proof of meter"
	}
	for range count {
		r.check(a.SendPolynomialHash())
		request := a.NewCiphertextRequest(0)
		request.Body[0][byteIndex] ^= 1
		r.expectRefusal(request, protocol.Malformed, cause)
	}
}

func TestMeterWithCorruptedTransfersIsInactiveButMayUpload(t *testing.T) {
	for partIndex := range 2 {
		runUploadRound(t, func(r *uploadRound) {
			a := r.startAttempt(uploadtest.PolynomialHashStep)
			byteIndex := []int{0, len(a.Ciphertext) + len(a.Proof)/2}[partIndex]
			r.sendCorruptedTransfers(a, byteIndex, 2)
			r.expectActiveCount(1, "after two corrupted transfers")
			r.sendCorruptedTransfers(a, byteIndex, 1)
			r.check(a.SendPolynomialHash())
			r.expectActiveCount(0, "after three corrupted transfers and a further request")
			r.finishAttempt(a, uploadtest.CiphertextStep)
			r.expectFaults()
		})
	}
}

// The meter has not signed the wrong bytes, so they cannot accuse it.
func TestTransfersWithAWrongHashAreRateLimited(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		const unlimitedCount, limitedCount = 3, 6
		a, start := r.startAttempt(uploadtest.ProjectionsStep), time.Now()
		r.sendCorruptedTransfers(a, 0, unlimitedCount+limitedCount)
		if elapsed, expected := time.Since(start).Round(time.Second/4), (limitedCount-1)*time.Second; elapsed != expected {
			r.t.Errorf("%d corrupted transfers took %v, expected %v", unlimitedCount+limitedCount, elapsed, expected)
		}
		r.expectFaults()

		other, start := r.newAttempt(r.other, 0, validitytest.Strategy{KeepsTrueF: true}), time.Now()
		r.check(other.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
		if elapsed := time.Since(start).Round(time.Second / 4); elapsed != 0 {
			r.t.Errorf("another meter waited %v for its admission, expected no wait", elapsed)
		}
		r.sendCorruptedTransfers(other, 0, unlimitedCount+1)
		if elapsed := time.Since(start).Round(time.Second / 4); elapsed != time.Second {
			r.t.Errorf("its first limited transfer ended after %v, expected the shared interval of 1s", elapsed)
		}
	})
}
