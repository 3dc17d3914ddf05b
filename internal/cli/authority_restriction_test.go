package cli

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

// restoreCopyAfter runs lostCommand, restores the authority's directory from before it, and returns the task that it signed.
func restoreCopyAfter(t *testing.T, lostCommand string) (offlineSession, *policy.Task) {
	s := newSessionWithTask(t)
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
	s.expectSuccess("authority lease --add-address a.example:1,b.example:1")
	s.copyAuthority("copy")
	s.expectSuccess("authority " + lostCommand)
	published := s.loadTask()
	s.requireNoError(os.Rename("authority", "lost"))
	s.requireNoError(os.Rename("copy", "authority"))
	return s, published
}

var restrictingCommands = map[string]string{
	"smaller budget":  "task lower.toml",
	"pilot":           "task policy.toml --pilot-meters 1-5 --days 3",
	"removed address": "lease --remove-address b.example:1",
}

// expectNoDescent requires that both the coordinator and a meter refuse the directory's task after published.
func (s offlineSession) expectNoDescent(t *testing.T, published *policy.Task) {
	t.Helper()
	task := s.loadTask()
	for _, err := range []error{protocol.CheckTaskPublication(published, task), protocol.CheckTaskDescentAtMeter(published, task)} {
		if err == nil || !strings.Contains(err.Error(), "does not descend") {
			t.Errorf("the error is %v, expected that task %d does not descend from the published one", err, task.Policy.Sequence)
		}
	}
}

func TestOlderCopyCannotUndoARestriction(t *testing.T) {
	for name, lostCommand := range restrictingCommands {
		t.Run(name, func(t *testing.T) {
			s, published := restoreCopyAfter(t, lostCommand)
			for _, command := range []string{"task policy.toml", "task policy.toml", "lease", "lease"} {
				s.expectSuccess("authority " + command)
			}
			s.expectNoDescent(t, published)
			discarded := s.loadTask()
			s.expectSuccess("authority recover lost/task.bin")
			task := s.loadTask()
			s.requireNoError(errors.Join(protocol.CheckTaskPublication(published, task), protocol.CheckTaskPublication(discarded, task)))
			if task.Policy.Epsilon != published.Policy.Epsilon || !slices.Equal(task.PilotMeters, published.PilotMeters) || !reflect.DeepEqual(task.Lease, published.Lease) {
				t.Errorf("the recovered task is:\n%s\nexpected the restrictions of:\n%s", describeSignedTask(task), describeSignedTask(published))
			}
		})
	}
}

// A breached cluster can keep the refused task of an older copy, and return it to `operator save-task`.
func TestRecoveryDiscardsARestrictionOnlyWithTheFlag(t *testing.T) {
	for name, command := range restrictingCommands {
		t.Run(name, func(t *testing.T) {
			s, published := restoreCopyAfter(t, command)
			s.expectSuccess("authority task policy.toml")
			s.expectSuccess("authority task policy.toml -o refused.bin")
			s.requireNoError(errors.Join(os.RemoveAll("authority"), os.Rename("lost", "authority")))
			s.expectSuccess("authority revoke 3")
			s.expectRefusal("authority recover refused.bin", "--discard-restrictions")
			expected := "Task 3: epsilon 4"
			if strings.HasPrefix(command, "task") { // the directory's last policy is no ancestor, so any of its keys may be later than the seed
				expected = "Task 4: epsilon 4"
			}
			s.expectSuccess("authority recover refused.bin --discard-restrictions", expected)
			s.requireNoError(protocol.CheckTaskPublication(published, s.loadTask()))
		})
	}
}

func TestOverrideReplacesOnlyEarlierTasks(t *testing.T) {
	const override = "authority task policy.toml --after-task 2 --after-list 5 --override-lost-tasks"
	s, lost := restoreCopyAfter(t, "task lower.toml")
	s.expectRefusal(override+" --add-address c.example:1", "--pilot-meters or --all-meters")
	s.expectRefusal(override+" --all-meters", "--add-address")
	s.expectRefusal("authority task policy.toml --after-task 4294967295", "expected at most")
	s.expectSuccess(override+" --all-meters --add-address c.example:1", "Task 3", "list 6", "for 1 server addresses")
	s.expectSuccess("authority lease")
	s.requireNoError(protocol.CheckTaskPublication(lost, s.loadTask()))
	s.expectSuccess("authority recover lost/task.bin", "has superseded it")

	s.copyAuthority("later")
	for _, directory := range []string{"lost", "later"} {
		s.expectSuccess("authority task lower.toml -d " + directory)
		published, err := policy.LoadTask(directory+"/task.bin", s.loadTrust().GetKey())
		s.requireNoError(err)
		s.expectSuccess("authority task policy.toml")
		s.expectNoDescent(t, published)
	}
}

func TestDescentDoesNotDependOnTheNumberOfSignedFiles(t *testing.T) {
	s, restricted := restoreCopyAfter(t, "task lower.toml")
	ancestor := s.loadTask()
	for range 300 {
		s.expectSuccess("authority lease")
	}
	s.expectSuccess("authority task policy.toml")
	s.expectSuccess("authority task policy.toml")
	if protocol.CheckTaskDescentAtMeter(restricted, s.loadTask()) == nil {
		t.Error("a meter that has stored the smaller budget accepts the task of the older copy")
	}
	s.requireNoError(protocol.CheckTaskDescentAtMeter(ancestor, s.loadTask()))
	s.requireNoError(protocol.CheckTaskPublication(ancestor, s.loadTask()))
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
