package shard_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/server/shard/shardtest"
)

// addUploads returns the encoded sum of the meters' ciphertexts.
func (r *uploadRound) addUploads(meters ...*testMeter) []byte {
	parameters, err := r.round.DeriveParameters(protocoltest.RosterSize)
	r.check(err)
	sum := parameters.NewSum()
	for _, m := range meters {
		r.check(sum.Add(m.upload.Ciphertext))
	}
	return sum.Marshal()
}

// expectSealedSum seals the round, and checks that every replica has each meter's upload exactly once.
func (r *uploadRound) expectSealedSum(meters ...*testMeter) {
	r.t.Helper()
	r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
	expected := wire.Marshal(&control.Sum{ContributorCount: len(meters), Ciphertext: r.addUploads(meters...)})
	for index := range shardtest.ReplicaCount {
		descriptor := control.NewDescriptor(expected)
		if encoded, err := r.SendRequest(index, client.Request{Route: control.RouteSum, Arguments: []any{r.round.ID}}); !bytes.Equal(encoded, wire.Marshal(&descriptor)) {
			r.t.Errorf("replica %d returned the descriptor %x with error %v, expected %+v", index, encoded, err, descriptor)
		}
		request := client.Request{Route: control.RouteSummaryRange, Arguments: []any{descriptor.Digest, 1, len(expected) - 1}}
		if sum, err := r.SendRequest(index, request); !bytes.Equal(sum, expected[1:]) {
			r.t.Errorf("replica %d does not have the sum of the %d uploads; the error is %v", index, len(meters), err)
		}
	}
	r.expectFaults()
}

func (r *uploadRound) admitUpload(m *testMeter, replicaIndex int) *uploadtest.Attempt {
	r.t.Helper()
	a := r.newAttempt(m, replicaIndex, validitytest.Strategy{KeepsTrueF: true})
	r.check(a.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep))
	r.restartUnlessMaskFits(a)
	return a
}

// startUpload returns when the upload waits for its batch. waitForAnswer returns nil after a receipt.
func (r *uploadRound) startUpload(m *testMeter, replicaIndex int) (waitForAnswer func() error) {
	r.t.Helper()
	return startCiphertext(r.admitUpload(m, replicaIndex))
}

func startCiphertext(a *uploadtest.Attempt) (waitForAnswer func() error) {
	answer := make(chan error, 1)
	go func() { answer <- a.SendCiphertext() }()
	synctest.Wait()
	return sync.OnceValue(func() error { return <-answer })
}

func isBatchEntry(entry []byte) bool { return len(entry) > 10_000 }

func (r *uploadRound) countBatchEntries(start int) int {
	return len(slices.DeleteFunc(slices.Clone(r.GetEntries()[start:]), func(entry []byte) bool { return !isBatchEntry(entry) }))
}

func TestUploadsShareOneEntry(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		entryCount := len(r.GetEntries())
		first, second := r.startUpload(r.other, 0), r.startUpload(r.meter, 0)
		r.check(first())
		r.check(second())
		if count := r.countBatchEntries(entryCount); count != 1 {
			r.t.Errorf("two uploads took %d entries, expected 1", count)
		}
		if verdict := r.GetLog().Propose(r.t.Context(), r.GetEntries()[entryCount]); protocol.GetCode(verdict) != protocol.Conflict {
			r.t.Errorf("the verdict on a repeated batch is %v, expected Conflict", verdict)
		}
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestMeterThatUploadsToAllReplicasDelaysNoOther(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		// Every replica has summed its batch before the first one commits. That of replica 0 commits last.
		var proposals [][]byte
		r.InterceptEntries(func(entry []byte) error {
			if isBatchEntry(entry) {
				proposals = append(proposals, entry)
			}
			return nil
		})
		r.GetService(0).Attach(delayedLog{r.GetLog(), 10 * time.Millisecond})
		r.GetService(1).Attach(delayedLog{r.GetLog(), time.Millisecond})
		r.GetService(2).Attach(delayedLog{r.GetLog(), 2 * time.Millisecond})
		attempts := []*uploadtest.Attempt{r.admitUpload(r.other, 0), r.admitUpload(r.meter, 0), r.admitUpload(r.meter, 1), r.admitUpload(r.meter, 2)}
		start, answers := time.Now(), []func() error(nil)
		for _, a := range attempts {
			answers = append(answers, startCiphertext(a))
		}
		for _, waitForAnswer := range answers {
			r.check(waitForAnswer())
		}
		if elapsed := time.Since(start); elapsed > 230*time.Millisecond || len(proposals) != 4 {
			r.t.Errorf("the receipts took %v and %d batches, expected one batch delay and one repeated batch", elapsed, len(proposals))
		}
		r.InterceptEntries(nil)
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestReplicaDiesBetweenSummingAndCommitting(t *testing.T) {
	for name, isCommittedFirst := range map[string]bool{"its batch commits first": true, "its batch commits after a meter has failed over": false} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				var delayed []byte
				r.InterceptEntries(func(entry []byte) error {
					delayed = entry
					return replica.ErrUnavailable
				})
				for _, waitForAnswer := range []func() error{r.startUpload(r.meter, 0), r.startUpload(r.other, 0)} {
					r.expectError(waitForAnswer(), protocol.Unavailable, "not committed")
				}
				r.InterceptEntries(nil)
				r.RestartReplica(0)
				failedOver := r.startUpload(r.meter, 1)
				if !isCommittedFirst {
					r.check(failedOver())
				}
				if verdict := r.GetLog().Propose(r.t.Context(), delayed); (verdict == nil) != isCommittedFirst {
					r.t.Errorf("the verdict on the delayed batch is %v", verdict)
				}
				if r.check(failedOver()); !isCommittedFirst {
					r.expectNoReceipt(r.other)
					r.check(r.startUpload(r.other, 1)())
				}
				r.expectReceiptFromEveryReplica(r.other)
				r.expectSealedSum(r.meter, r.other)
			})
		})
	}
}

// expectNoReceipt checks that the meter has no receipt, and may still upload.
func (r *uploadRound) expectNoReceipt(m *testMeter) {
	r.t.Helper()
	a := r.newAttempt(m, 1, validitytest.Strategy{})
	if r.check(a.SendRecord()); a.Status.Receipt != nil {
		r.t.Errorf("meter %d has a receipt, expected none", m.id)
	}
}

func TestCorruptedBatchHasNoEffectAndCostsNoReceipt(t *testing.T) {
	for name, getOffset := range map[string]func(entry []byte) int{
		"sum":    func(entry []byte) int { return len(entry) - 100 },
		"record": func([]byte) int { return 30 },
	} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				remainingCount := 2
				r.InterceptEntries(func(entry []byte) error {
					if isBatchEntry(entry) && remainingCount > 0 {
						entry[getOffset(entry)] ^= 1
						remainingCount--
					}
					return nil
				})
				first, second := r.startUpload(r.meter, 0), r.startUpload(r.other, 0)
				r.check(first())
				r.check(second())
				r.expectSealedSum(r.meter, r.other)
			})
		})
	}
}

func TestReplicaThatCorruptsEveryBatchSendsItsMetersElsewhere(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.InterceptEntries(func(entry []byte) error {
			entry[len(entry)-100] ^= 1
			return nil
		})
		r.expectError(r.startUpload(r.meter, 0)(), protocol.Unavailable, "memory")
		r.InterceptEntries(nil)
		r.expectNoReceipt(r.meter)
		r.uploadTo(1)
		r.expectSealedSum(r.meter)
	})
}

func TestRecordThatChangesAfterItsVerificationIsSentAgain(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		corrupted, intact := r.startUpload(r.meter, 0), r.startUpload(r.other, 0)
		r.GetService(0).CorruptOpenRecord()
		r.expectError(corrupted(), protocol.Unavailable, "send it again")
		r.check(intact())
		r.uploadTo(1)
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestReplicaWithACorruptedKeyAccusesNobody(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.GetService(0).CorruptPublicKey()
		attempt := r.newAttempt(r.meter, 0, validitytest.Strategy{KeepsTrueF: true})
		r.expectError(attempt.RunSteps(uploadtest.RecordStep, uploadtest.PolynomialHashStep), protocol.Unavailable, "public key")
		r.uploadTo(1)
		r.expectSealedSum(r.meter)
	})
}

func TestCiphertextThatChangesAfterItsVerificationIsSentAgain(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		corrupted, intact := r.startUpload(r.meter, 0), r.startUpload(r.other, 0)
		r.GetService(0).CorruptOpenBatch()
		r.expectError(corrupted(), protocol.Unavailable, "send it again")
		r.check(intact())
		r.uploadTo(0)
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestSealRefusesAnOpenBatch(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		late := r.startUpload(r.other, 0)
		r.expectSealedSum(r.meter)
		r.expectError(late(), protocol.Closed, "has ended")
		r.expectSealedSum(r.meter)
	})
}

// delayedLog takes some time for each commit.
type delayedLog struct {
	machine.Log
	delay time.Duration
}

func (l delayedLog) Propose(ctx context.Context, parts ...[]byte) error {
	time.Sleep(l.delay) // virtual
	return l.Log.Propose(ctx, parts...)
}

func TestSumThatIsWrongInBothCopiesIsAddedAgain(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.GetService(0).CorruptNextSums(2)
		waitForAnswer := r.startUpload(r.other, 0)
		r.uploadTo(0)
		r.check(waitForAnswer())
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestReplicaWhoseSumsAreAlwaysWrongCommitsNone(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.GetService(0).CorruptNextSums(1000)
		r.expectError(r.startUpload(r.meter, 0)(), protocol.Unavailable, "memory")
		r.expectSealedSum()
	})
}
