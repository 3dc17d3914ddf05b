package hostile

import (
	"testing"
	"time"

	"blindcohort/internal/meter"
)

// Nothing binds a round number to a time. Each test passes only while its failure shows; see journal/untimed-rounds.md.

// The server has known the round's key holders for a week, in which it could steal their identity keys.
func TestKnownIssueMeterJoinsRoundWhoseCommitteeIsLongKnown(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		time.Sleep(7 * 24 * time.Hour)
		if home, _, hasUploaded := s.runNewMeter(keepConfig); !hasUploaded {
			s.t.Errorf("the meter has not uploaded (%v): if the issue is fixed, invert this test", home.Err)
		}
	})
}

func TestKnownIssueServerAdvancesMeterToEndOfTask(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		task, nextNumber := s.task, s.round.ID.Number()+1
		s.openRound(&task, task.Policy.MaxRound)
		home, _, _ := s.runNewMeter(keepConfig)
		lastRound := s.round.ID

		s.openRound(&task, nextNumber)
		hasCheckedIn := s.runForAnHour(home)
		rebooted, err := meter.New(home.Config)
		requireNoError(s.t, err)
		if _, bundle := rebooted.GetBundle(); hasCheckedIn || bundle == nil || bundle.Version != lastRound {
			s.t.Errorf("the meter is not held at round %v: if the issue is fixed, invert this test", lastRound)
		}
	})
}
