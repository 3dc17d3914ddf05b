package adversarial

import (
	"testing"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
)

// The verifier boots after check-in has closed, so it never joins the round.
func TestWaitingVerifierDoesNotAttestAfterExpiry(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		time.Sleep(time.Until(s.task.Lease.GetExpiry()) - time.Minute)
		verifier := s.listMeters(s.round, protocol.NewVerifierRole(0))[0]
		s.disks[verifier], s.attestations = new(store.Memory), nil
		s.announcement.Phase, s.progress.Phase = protocol.PhaseUpload, protocol.PhaseUpload
		s.bootMeters(verifier)
		s.waitUntilIdle()
		if len(s.attestations) > 0 {
			s.t.Fatal("the verifier attested before the attest phase")
		}
		time.Sleep(24 * time.Hour)
		s.enterPhase(protocol.PhaseAttest)
		if len(s.attestations) > 0 {
			s.t.Errorf("a meter that never checked in attested %v after the expiry", time.Since(s.task.Lease.GetExpiry()).Round(time.Hour))
		}
	})
}

// That return time is the estimated end of the round, which cannot end without the verifier.
func TestVerifierStartsBeforeTheReturnTimeOfItsReceipt(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		verifier := s.listMeters(s.round, protocol.NewVerifierRole(0))[0]
		s.disks[verifier], s.transcript, s.receiptReturnDelay = new(store.Memory), newTranscript(), protocol.MaxReturnDelay
		s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
		s.bootMeters(verifier)
		s.enterPhase(protocol.PhaseUpload)
		if !s.hasServed(protocol.RouteCiphertext) || !s.hasServed(protocol.RouteRangeRecords) {
			s.t.Errorf("the verifier has not both uploaded and fetched its range: %v", s.exchanges)
		}
	})
}
