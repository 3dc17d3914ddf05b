package adversarial

import (
	"testing"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
)

const year = 365 * 24 * time.Hour

func TestNewMeterTakesNoRoleUnderExpiredTask(t *testing.T) {
	t.Parallel()
	t.Run("verifier", func(t *testing.T) {
		getRecording(t).attested.resume(t, func(s *script) {
			time.Sleep(time.Until(s.task.Lease.GetExpiry()) + year)
			s.disks[s.listMeters(s.round, protocol.NewVerifierRole(0))[0]] = new(store.Memory)
			if isObtained, _ := probeAttestation(s); isObtained {
				s.t.Error("a meter with an empty disk attested under a task that expired a year before its first boot")
			}
		})
	})
	t.Run("key holder", func(t *testing.T) {
		getRecording(t).attested.resume(t, func(s *script) {
			time.Sleep(time.Until(s.task.Lease.GetExpiry()) - time.Minute)
			s.renumberRound(0)
			time.Sleep(time.Minute)
			member := s.listMeters(s.round, protocol.KeyHolderRole)[0]
			s.disks[member] = new(store.Memory)
			delete(s.checkIns, member)
			_, _ = s.requestUpload(member)
			if _, hasCheckedIn := s.checkIns[member]; hasCheckedIn {
				s.t.Error("the meter sent a ticket under an expired task")
			}
		})
	})
}
