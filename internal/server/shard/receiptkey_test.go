package shard_test

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/uploadtest"
)

func TestReplicaWithoutTheReceiptKeyRefusesCheckIns(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		task := protocoltest.NewTask(2)
		task.Policy.ReceiptKey = identity.NewSigner([32]byte{2}).GetPublicKey()
		var err error
		r.round, err = protocol.NewRound(protocol.NewRoundID(2, 1), task, r.authority.GetPublicKey())
		r.check(err)
		r.openCheckIn(r.round.ID)
		if _, err := r.checkIn(r.meter.id); protocol.GetCode(err) != protocol.Unavailable {
			r.t.Errorf("error is %v, expected status %d", err, protocol.Unavailable)
		}
	})
}

// A meter is charged when it encrypts, for which it needs the round key.
func TestReplicaWhoseReceiptKeyChangesDuringARoundRefusesKeyAndUploads(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		keyRequest := client.Request{Route: protocol.RouteRoundKey, Arguments: []any{r.round.ID}}
		attempt := r.startAttempt(uploadtest.RecordStep)
		recordRequest := attempt.NewRecordRequest()
		rotated := identity.NewSigner([32]byte{2})
		r.RestartWithReceiptKey(0, rotated)
		for _, request := range []client.Request{keyRequest, recordRequest} {
			r.expectRefusal(request, protocol.Unavailable, "lacks the receipt key")
			_, err := r.SendRequest(1, request)
			r.check(err)
		}
		r.expectRefusal(attempt.NewCommitmentRequest(), protocol.Unavailable, "lacks the receipt key")
		if key := r.GetStatus(0).ReceiptKey; key != rotated.GetPublicKey() {
			r.t.Errorf("the status has receipt key %v, expected %v", key, rotated.GetPublicKey())
		}
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		r.expectRefusal(recordRequest, protocol.Closed, "")
	})
}
