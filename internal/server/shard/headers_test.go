package shard_test

import (
	"sync"
	"testing"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/uploadtest"
)

// Two meters encrypt with the c1 to which the other committed at check-in, so the errors of their header
// hashes cancel in one batch. Either could then leave the batch, by committing through another replica.
func TestHeaderHashErrorsCannotCancelInABatch(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		parameters, err := r.round.DeriveParameters(r.key.Certificate.RosterSize)
		r.check(err)
		var attempts []*uploadtest.Attempt
		for _, pair := range [][2]*testMeter{{r.meter, r.other}, {r.other, r.meter}} {
			sender, upload := pair[0], pair[1].upload
			a := r.newAttempt(&testMeter{sender.id, sender.signer, upload}, 0, validitytest.Strategy{})
			a.Record.HeaderHash = parameters.HashHeaders(sender.upload.Ciphertext)
			a.Transcript.Binding = r.round.HashRecord(r.round.HashCertificate(&r.key.Certificate), &a.Record)
			a.Record.Signature = sender.signer.Sign(a.Transcript.Binding)
			a.Prover, err = validitytest.NewProver(upload, a.Transcript.Binding, validitytest.Strategy{KeepsTrueF: true})
			r.check(err)
			r.check(a.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
			r.restartUnlessMaskFits(a)
			attempts = append(attempts, a)
		}

		var group sync.WaitGroup
		for _, a := range attempts {
			group.Go(func() {
				if err := a.SendCiphertext(); protocol.GetCode(err) != protocol.InvalidUpload {
					t.Errorf("meter %d: the error is %v, expected status %d", a.Record.MeterID, err, protocol.InvalidUpload)
				}
			})
		}
		group.Wait()
		if receiptCount, faults := r.GetStatus(0).ReceiptCount, r.ListFaults(); receiptCount != 0 || len(faults) != 2 {
			t.Errorf("the shard has %d receipts and the faults %v, expected no receipt and both meters", receiptCount, faults)
		}
	})
}
