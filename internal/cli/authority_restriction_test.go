package cli

import (
	"os"
	"slices"
	"strings"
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

func TestOlderCopyDoesNotUndoARestriction(t *testing.T) {
	for _, lostCommand := range []string{
		"task lower.toml",
		"task policy.toml --pilot-meters 1-5 --days 3",
		"task policy.toml --remove-address b.example:1",
		"lease --remove-address b.example:1",
	} {
		t.Run(lostCommand, func(t *testing.T) {
			s, published := restoreCopyAfter(t, lostCommand)
			for _, command := range []string{"task policy.toml", "task policy.toml", "lease", "lease"} {
				s.expectSuccess("authority " + command)
				if err := protocol.CheckTaskReplacement(published, s.loadTask()); err == nil || !strings.Contains(err.Error(), "authority recover") {
					t.Errorf("after %q the error is %v, expected a refusal with the remedy", command, err)
				}
			}
			s.expectSuccess("authority recover lost/task.bin")
			s.expectSuccess("authority revoke 9")
			task := s.loadTask()
			s.requireNoError(protocol.CheckTaskPublication(published, task))
			if task.Policy.Epsilon != published.Policy.Epsilon || !slices.Equal(task.PilotMeters, published.PilotMeters) ||
				!slices.Equal(task.Lease.Addresses, published.Lease.Addresses) || len(task.PilotMeters) > 0 && task.Lease.ExpiryUnix != published.Lease.ExpiryUnix {
				t.Errorf("the recovered task is %q, expected the restrictions of %q", describeSignedTask(task), describeSignedTask(published))
			}
		})
	}
}

func TestKnownIssueOlderCopyWithItsOwnRestrictionRaisesTheBudget(t *testing.T) {
	s, published := restoreCopyAfter(t, "task lower.toml")
	s.expectSuccess("authority task policy.toml --remove-address b.example:1")
	s.expectSuccess("authority task policy.toml")
	task := s.loadTask()
	if err := protocol.CheckTaskPublication(published, task); err != nil || task.Policy.Epsilon <= published.Policy.Epsilon {
		t.Errorf("epsilon %v follows %v with the error %v, expected a larger one to be accepted", task.Policy.Epsilon, published.Policy.Epsilon, err)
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
