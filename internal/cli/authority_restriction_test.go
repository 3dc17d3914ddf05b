package cli

import (
	"os"
	"testing"

	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
)

// restoreCopyAfter runs lostCommand, restores the authority's directory from before it, and returns the task that it signed.
func restoreCopyAfter(t *testing.T, lostCommand string) (offlineSession, *policy.Task) {
	s := newSessionWithTask(t)
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
	s.expectSuccess("authority lease --add-address a.example:1,b.example:1")
	s.requireNoError(os.CopyFS("copy", os.DirFS("authority")))
	s.expectSuccess("authority " + lostCommand)
	published := s.loadTask()
	s.requireNoError(os.Rename("authority", "lost"))
	s.requireNoError(os.Rename("copy", "authority"))
	return s, published
}

func TestKnownIssueOlderCopyThatSignsTwiceRaisesTheBudget(t *testing.T) {
	s, published := restoreCopyAfter(t, "task lower.toml")
	s.expectSuccess("authority task policy.toml")
	s.expectSuccess("authority task policy.toml")
	task := s.loadTask()
	if err := protocol.CheckTaskPublication(published, task); err != nil || task.Policy.Epsilon <= published.Policy.Epsilon {
		t.Errorf("epsilon %v follows %v with the error %v, expected a larger one to be accepted", task.Policy.Epsilon, published.Policy.Epsilon, err)
	}
}

func TestKnownIssueRecoveryOfACopyWithALaterPolicyEndsAPilot(t *testing.T) {
	s, published := restoreCopyAfter(t, "task policy.toml --pilot-meters 1-5 --days 3")
	s.expectSuccess("authority task policy.toml")
	s.expectSuccess("authority task policy.toml")
	s.expectSuccess("authority recover lost/task.bin")
	task := s.loadTask()
	if err := protocol.CheckTaskPublication(published, task); err != nil || len(task.PilotMeters) > 0 {
		t.Errorf("the pilot is %v with the error %v, expected a task for all meters to be accepted", task.PilotMeters, err)
	}
}

func TestEmptyAddressFlagDoesNotExtendTheLease(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority lease --days 2")
	for _, flag := range []string{"--add-address", "--remove-address"} {
		s.expectRefusal("authority lease "+flag+"=", flag+" is empty")
	}
}

func TestExpiryAdviceKeepsAPilotShort(t *testing.T) {
	newSessionWithTask(t).expectSuccess("authority task policy.toml --pilot-meters 1-5 --days 5", "for a pilot", "with a short --days")
}
