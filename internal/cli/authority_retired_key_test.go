package cli

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// recoverTrustAfterLostRotation recovers, in a copy with task 1, a trust file that retires the copy's receipt key after task 3,
// and rotates that key. Task 3 is a pilot, in pilot.bin. acceptsRetiredKey reports whether that key can sign a receipt of task.
func recoverTrustAfterLostRotation(t *testing.T) (s offlineSession, acceptsRetiredKey func(task *policy.Task) bool) {
	s = newSessionWithTask(t)
	s.expectSuccess("authority server stolen --output stolen.pem")
	stolen, err := identity.LoadNode("stolen.pem", s.loadTrust())
	s.requireNoError(err)
	s.copyAuthority("lost")
	for _, command := range []string{"task policy.toml", "task policy.toml --pilot-meters 1-300 -o pilot.bin", "rotate-receipt-key"} {
		s.expectSuccess("authority " + command + " -d lost")
	}
	if _, err := s.execute("authority recover lost/trust.pem"); err == nil || !strings.Contains(err.Error(), "the keyring is recorded") {
		t.Fatalf("error is %v, expected one for the retired receipt key", err)
	}
	s.expectSuccess("authority rotate-receipt-key")
	return s, func(task *policy.Task) bool {
		receipt := protocol.Receipt{Round: protocol.NewRoundID(task.Policy.Sequence, 1)}
		receipt.Signature = stolen.GetReceiptSigner().Sign(receipt.ComputeDigest())
		return receipt.IsSignedUnder(task)
	}
}

func TestRetiredKeyCoversNoTaskAfterTrustRecovery(t *testing.T) {
	s, acceptsRetiredKey := recoverTrustAfterLostRotation(t)
	pilot, err := policy.LoadTask("pilot.bin", s.loadTrust().GetKey())
	s.requireNoError(err)
	for _, command := range []string{"show", "lease", "task policy.toml"} {
		s.expectSuccess("authority " + command)
		if task := s.loadTask(); acceptsRetiredKey(task) {
			t.Errorf("after %q, task %d accepts a receipt of the retired key", command, task.Policy.Sequence)
		}
		s.expectNoDescent(t, pilot) // the higher number must not end the lost pilot
	}
}

func TestTaskAboveTheLostSequencesRefusesTheRetiredKey(t *testing.T) {
	const signPilot = "authority task policy.toml --pilot-meters 1-300"
	for name, commands := range map[string][]string{
		"with a task file":    {"authority recover pilot.bin"},
		"without a task file": {signPilot + " --override-lost-tasks --add-address a.example:1"},
	} {
		t.Run(name, func(t *testing.T) {
			s, acceptsRetiredKey := recoverTrustAfterLostRotation(t)
			for _, command := range commands {
				s.expectSuccess(command)
			}
			task := s.loadTask()
			if acceptsRetiredKey(task) {
				t.Errorf("task %d accepts a receipt of the retired key", task.Policy.Sequence)
			}
			if task.PilotMeters.Admits(301) {
				t.Errorf("PilotMeters is %v, expected 1-300", task.PilotMeters)
			}
		})
	}
}

// A breached cluster can keep the refused task of a copy from before the rotation, and return it to `operator save-task`.
func TestRecoveryExtendsARetiredKeyOnlyWithTheFlag(t *testing.T) {
	for _, lastCommand := range []string{"lease", "rotate-receipt-key"} {
		t.Run(lastCommand, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.copyAuthority("copy")
			s.expectSuccess("authority rotate-receipt-key")
			for _, command := range []string{"task policy.toml", "task policy.toml", lastCommand} {
				s.expectSuccess("authority " + command + " -d copy")
			}
			s.expectRefusal("authority recover copy/task.bin", "valid up to task 3 instead of task 1")
			s.expectSuccess("authority recover copy/task.bin --discard-restrictions")
			recovered, err := policy.LoadTask("copy/task.bin", s.loadTrust().GetKey())
			s.requireNoError(err)
			s.requireNoError(protocol.CheckTaskPublication(recovered, s.loadTask()))
		})
	}
}
