package shard_test

import (
	"testing"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func (r *uploadRound) endRound() {
	r.EnterPhase(&protocol.Round{ID: r.round.ID + 1, Task: r.round.Task}, protocol.PhaseIdle, &r.key)
}

func TestLostRoundDeniesNeitherRecordNorCiphertext(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		admitted := r.admitUpload(r.meter, 0)
		r.Publication = control.Publication{Round: r.round.ID, CheckpointDigests: []wire.Digest{{1}}}
		r.endRound()
		r.expectError(admitted.SendCiphertext(), protocol.NotFound, "were lost")
		r.expectError(admitted.SendRecord(), protocol.NotFound, "were lost")
	})
}

func TestRoundThatEndsDuringARecordsVerificationDeniesNothing(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		verifyRecord := r.GetService(0).PrepareRecordVerification(&r.newAttempt(r.meter, 0, validitytest.Strategy{}).Record)
		r.uploadTo(1)
		r.endRound()
		r.expectError(verifyRecord(), protocol.Unavailable, "has ended")
	})
}
