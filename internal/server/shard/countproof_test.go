package shard_test

import (
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/uploadtest"
)

// The lattice ciphertext and its proof are valid in every case. An honest upload shares the batch.
func TestInvalidEncryptedCountsAreRefusedAndAttributed(t *testing.T) {
	for name, forge := range map[string]func(own, other []byte) []byte{
		"inflated":         func(own, _ []byte) []byte { return countstest.ShiftCount(own, 0, 1<<30) },
		"of another meter": func(_, other []byte) []byte { return other },
		"truncated":        func(own, _ []byte) []byte { return own[:len(own)-1] },
		"missing":          func(_, _ []byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				strategy := validitytest.Strategy{KeepsTrueF: true}
				dishonest, honest := r.newAttempt(r.meter, 0, strategy), r.newAttempt(r.other, 0, strategy)
				countContext, err := r.round.NewCountContext(&r.key)
				r.check(err)
				coefficients, own := countContext.SplitCounts(&dishonest.Record)
				_, other := countContext.SplitCounts(&honest.Record)
				dishonest.Record.Counts = slices.Concat(coefficients, forge(own, other))
				r.signRecord(dishonest, r.meter.upload, strategy)
				for _, a := range []*uploadtest.Attempt{dishonest, honest} {
					r.check(a.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
					r.restartUnlessMaskFits(a)
				}

				var (
					group        sync.WaitGroup
					dishonestErr error
				)
				group.Go(func() { dishonestErr = dishonest.SendCiphertext() })
				r.check(honest.SendCiphertext())
				group.Wait()
				r.expectError(dishonestErr, protocol.InvalidUpload, "count")
				expected := control.MeterFault{MeterID: r.meter.id, Kind: control.FaultInvalidUpload, Round: r.round.ID}
				if receiptCount, faults := r.GetStatus(0).ReceiptCount, r.ListFaults(); receiptCount != 1 || len(faults) != 1 || faults[0] != expected {
					t.Errorf("the shard has %d receipts and the faults %v, expected one receipt and %v", receiptCount, faults, expected)
				}
			})
		})
	}
}
