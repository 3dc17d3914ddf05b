package adversarial

import (
	"testing"

	"blindcohort/internal/meter"
)

func TestBundleStaysUsableWhenOnlyTheNextTaskArrives(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		targetMeterID, expectedTask, expectedBundle := s.findTargetMeter(), s.task, s.bundle
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
		s.bundle.Models = nil
		s.bootMeters(targetMeterID)
		s.waitUntilIdle()
		s.checkRefusal(s.homes[targetMeterID].Err, "refusing bundle")
		rebooted, err := meter.New(s.newConfig(targetMeterID))
		requireNoError(s.t, err)
		task, bundle, err := rebooted.LoadForecastBundle()
		if bundle == nil || bundle.ComputeDigest() != expectedBundle.ComputeDigest() || task.Policy.ComputeDigest() != expectedTask.Policy.ComputeDigest() {
			s.t.Errorf("the meter lacks bundle %v or its policy, with error %v", expectedBundle.Version, err)
		}
	})
}

func TestKeyHolderThatRefusesNextTaskErasesItsSecrets(t *testing.T) {
	t.Parallel()
	getRecording(t).finished.resume(t, func(s *script) {
		member := s.listMembers(99, 100)[0]
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence), s.round.ID.GetNumber()+1)
		s.bootMeters(member)
		s.waitUntilIdle()
		if s.checkRefusal(s.homes[member].Err, "different policy"); s.hasSecrets(member) {
			s.t.Error("the secrets of the ended round are still on the disk")
		}
	})
}
