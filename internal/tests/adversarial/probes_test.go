package adversarial

import (
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// newMemberProbe returns the probe that boots member 0 and asks it for the message of phase.
func newMemberProbe(phase protocol.Phase, kind protocol.MessageKind) probe {
	return func(s *script) (bool, error) {
		member := s.listMembers(0, 1)[0]
		s.bootMeters(member)
		s.takeMessages(kind)
		s.progress.DealerCount = 1
		s.enterPhase(phase)
		return len(s.takeMessages(kind)) > 0, s.homes[member].Err
	}
}

var (
	probeDeal         = newMemberProbe(protocol.PhaseDeal, protocol.KindDeal)
	probeSignature    = newMemberProbe(protocol.PhaseCertify, protocol.KindCertify)
	probeConfirmation = newMemberProbe(protocol.PhaseCertify, protocol.KindConfirm)
	probeEndorsement  = newMemberProbe(protocol.PhaseEndorse, protocol.KindEndorse)
	probeGateShare    = newMemberProbe(protocol.PhaseDecrypt, protocol.KindGate)
)

// probeAttestation asks a verifier of range 0 for its attestation.
func probeAttestation(s *script) (bool, error) {
	verifier := s.listMeters(s.round, protocol.NewVerifierRole(0))[0]
	s.attestations = nil
	s.bootMeters(verifier)
	s.enterPhase(protocol.PhaseAttest)
	return len(s.attestations) > 0, s.homes[verifier].Err
}

// probeUpload asks a meter with an empty disk for an upload under the server's key.
func probeUpload(s *script) (bool, error) {
	targetMeterID := s.findTargetMeter()
	s.disks[targetMeterID] = new(store.Memory)
	return s.requestUpload(targetMeterID)
}

// findTargetMeter returns a meter without a role in the round.
func (s *script) findTargetMeter() identity.MeterID { return s.listMeters(s.round, policy.Role{})[0] }

// requestUpload boots the meter at the check-in and opens the upload phase as soon as it has checked in.
func (s *script) requestUpload(meterID identity.MeterID) (isObtained bool, err error) {
	s.dropUploads(meterID)
	s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
	s.bootMeters(meterID)
	s.waitUntilIdle()
	_, isObtained = s.records[meterID]
	return isObtained, s.homes[meterID].Err
}
