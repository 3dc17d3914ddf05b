package cli

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// recoverLostTask recovers lost/task.bin, which must need --discard-restrictions exactly if extendsRetiredKey is set.
func (s offlineSession) recoverLostTask(extendsRetiredKey bool) {
	command := "authority recover lost/task.bin"
	if extendsRetiredKey {
		s.expectRefusal(command, "retired receipt key")
		command += " --discard-restrictions"
	}
	s.expectSuccess(command, "Recorded")
}

func TestOlderCopyOfAuthorityRecovers(t *testing.T) {
	const newTask, reset, rotate = "task policy.toml", "task policy.toml --reset-privacy-budget", "rotate-receipt-key"
	for name, test := range map[string]struct{ lostCommands, copyCommands []string }{
		"same list sequence":   {[]string{"revoke 7"}, []string{"lease"}},
		"later enrollment":     {[]string{"enroll later.csv -o later-credentials.csv", "revoke 11", "lease", "lease"}, []string{"revoke 3"}},
		"same policy sequence": {[]string{newTask, "revoke 7"}, []string{newTask, "revoke 3"}},
		"later policies":       {[]string{newTask, reset}, nil},
		"earlier budget epoch": {[]string{reset}, []string{newTask, newTask}},
		"other certificates":   {[]string{"revoke-certificate a"}, []string{"revoke-certificate b", "revoke-certificate c"}},
		"lost rotation":        {[]string{rotate}, []string{newTask, newTask}},
		"rotation by the copy": {[]string{newTask, newTask}, []string{rotate}},
		"two rotations":        {[]string{rotate}, []string{rotate}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.writeMeters("later.csv", 10, 12)
			s.copyAuthority("copy")
			for _, command := range test.lostCommands {
				s.expectSuccess("authority " + command)
			}
			published := s.loadTask()
			s.requireNoError(os.Rename("authority", "lost"))
			s.requireNoError(os.Rename("copy", "authority"))
			for _, command := range test.copyCommands {
				s.expectSuccess("authority " + command)
			}

			s.recoverLostTask(name == "rotation by the copy")
			s.expectSuccess("authority recover lost/task.bin", "already has everything")
			for _, command := range []string{"show", "lease", rotate, newTask} {
				s.expectSuccess("authority " + command)
				task := s.loadTask()
				s.requireNoError(protocol.CheckTaskPublication(published, task))
				if task.Policy.ReceiptKey != published.Policy.ReceiptKey && !slices.ContainsFunc(task.Keyring.ReceiptKeys, func(retired identity.RetiredReceiptKey) bool {
					return retired.Key == published.Policy.ReceiptKey && retired.LastTaskSequence >= published.Policy.Sequence
				}) {
					t.Errorf("after %q the task does not verify the published task's receipts: %+v", command, task.Keyring)
				}
				if task.Policy.BudgetEpoch != published.Policy.BudgetEpoch ||
					task.Revocations.Contains(3) != strings.Contains(strings.Join(test.copyCommands, ","), "revoke 3") {
					t.Errorf("after %q the task is %+v, expected budget epoch %d and the copy's revocations", command, task, published.Policy.BudgetEpoch)
				}
			}
		})
	}
}

func TestRecoverRefusesTaskOfAnotherAuthority(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority init -d other")
	s.expectRefusal("authority recover authority/task.bin -d other", "is not signed by authority")
}

func TestRecoverKeepsThePublishedAddresses(t *testing.T) {
	for _, copyCommands := range [][]string{{"task policy.toml"}, {"revoke 1", "lease"}} {
		s := newSessionWithTask(t)
		s.expectSuccess("authority lease --add-address b.example:1")
		s.copyAuthority("other")
		s.expectSuccess("authority lease --add-address d.example:1 --remove-address b.example:1 -d other")
		for _, command := range append(copyCommands, "recover other/task.bin", "task policy.toml") {
			s.expectSuccess("authority " + command)
		}
		if addresses := s.loadTask().Lease.Addresses; !slices.Equal(addresses, []string{"d.example:1"}) {
			t.Errorf("after %q the lease has the addresses %v, expected the published d.example:1", copyCommands, addresses)
		}
	}
}

func TestRecoverDoesNotRaiseThePublishedBudget(t *testing.T) {
	for _, flag := range []string{"", " --reset-privacy-budget"} {
		s := newSessionWithTask(t)
		s.copyAuthority("other")
		s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
		s.expectSuccess("authority task lower.toml -d other" + flag)
		for _, command := range []string{"task policy.toml", "task policy.toml", "recover other/task.bin", "lease"} {
			s.expectSuccess("authority " + command)
		}
		if epsilon := s.loadTask().Policy.Epsilon; epsilon != 3 {
			t.Errorf("epsilon is %v after the recovery from a task with flags %q, expected the published 3", epsilon, flag)
		}
		s.expectRefusal("authority task policy.toml", "--raise-privacy-budget")
	}
}

// A coordinator that has recorded a loss refuses a later task with an earlier signing time.
func TestTaskThatRecoverCreatesHasItsOwnSigningTime(t *testing.T) {
	s := newSessionWithTask(t)
	s.copyAuthority("other")
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
	for _, command := range []string{"task lower.toml -d other", "task policy.toml", "task policy.toml"} {
		s.expectSuccess("authority " + command)
	}
	previous := s.loadTask().Policy
	s.expectSuccess("authority recover other/task.bin")
	if next := s.loadTask().Policy; next.Sequence != previous.Sequence+1 || next.SigningUnixNano <= previous.SigningUnixNano {
		t.Errorf("task %d has SigningUnixNano %d, expected a later task and time than %d and %d",
			next.Sequence, next.SigningUnixNano, previous.Sequence, previous.SigningUnixNano)
	}
}

// The holder of the lock may be about to change the keys, so another command must not have read them.
func TestAuthorityLocksBeforeItReadsItsKeys(t *testing.T) {
	s := newSessionWithTask(t)
	lock, err := vfs.OS.Lock("authority")
	s.requireNoError(err)
	defer lock.Close()
	s.requireNoError(os.WriteFile("authority/authority.pem", nil, 0o600))
	s.expectRefusal("authority revoke-certificate a", vfs.ErrLocked.Error())
}

// recoverFromOlderCopy runs lostCommands, restores the directory of before them, and runs copyCommands. It requires
// that the copy's task cannot replace the lost directory's until `authority recover` has run.
func recoverFromOlderCopy(t *testing.T, lostCommands, copyCommands []string, extendsRetiredKey bool) *identity.Trust {
	s := newSessionWithTask(t)
	s.copyAuthority("lost")
	for _, command := range lostCommands {
		s.expectSuccess("authority " + command + " -d lost")
	}
	for _, command := range copyCommands {
		s.expectSuccess("authority " + command)
	}
	published, err := policy.LoadTask("lost/task.bin", s.loadTrust().GetKey())
	s.requireNoError(err)
	refused := s.loadTask()
	if protocol.CheckTaskPublication(published, refused) == nil {
		t.Error("the older copy's task may replace the published one, expected a refusal")
	}
	s.recoverLostTask(extendsRetiredKey)
	s.requireNoError(protocol.CheckTaskPublication(published, s.loadTask()))
	s.requireNoError(refused.Keyring.CheckSuccessor(&s.loadTask().Keyring)) // replicas may have adopted the refused task's keyring
	return s.loadTrust()
}

func TestOlderCopyRevokesCertificatesIssuedSinceTheCopy(t *testing.T) {
	const revokeA, revokeB, issueA = "revoke-certificate a", "revoke-certificate b", "operator a"
	for name, test := range map[string]struct{ lostCommands, copyCommands []string }{
		"same keyring sequence":   {[]string{revokeA, issueA}, []string{revokeA}},
		"higher keyring sequence": {[]string{revokeA, issueA}, []string{revokeA, revokeB}},
		"another name":            {[]string{revokeB, issueA}, []string{revokeA}},
	} {
		t.Run(name, func(t *testing.T) {
			trust := recoverFromOlderCopy(t, test.lostCommands, test.copyCommands, false)
			if _, err := identity.LoadNode("a.pem", trust); !errors.Is(err, identity.ErrCertificateRevoked) {
				t.Errorf("error is %v, expected a revocation", err)
			}
		})
	}
}

func TestRotationByOlderCopyKeepsReceiptsValid(t *testing.T) {
	const newTask, rotate = "task policy.toml", "rotate-receipt-key"
	for name, lostCommands := range map[string][]string{
		"later task":     {newTask},
		"same rotation":  {rotate},
		"later rotation": {newTask, rotate},
	} {
		t.Run(name, func(t *testing.T) {
			recoverFromOlderCopy(t, lostCommands, []string{rotate, rotate, newTask}, lostCommands[0] == newTask)
		})
	}
	t.Run("equal keyrings", func(t *testing.T) { recoverFromOlderCopy(t, []string{rotate}, []string{rotate, newTask}, false) })
}

func TestRecoverFromSupersededTaskChangesNothing(t *testing.T) {
	for name, commands := range map[string][]string{
		"signed by the directory":               nil,
		"older than a recovered task":           {"recover lost/task.bin"},
		"older than a task that was not needed": {"lease --add-address d.example:1", "lease", "lease", "task policy.toml", "task policy.toml", "task policy.toml", "recover lost/task.bin"},
		"recovered before":                      {"recover superseded.bin", "lease --add-address d.example:1 --remove-address b.example:1", "task policy.toml --raise-privacy-budget"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.copyAuthority("copy")
			s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
			for _, command := range []string{
				"task lower.toml", "lease --add-address b.example:1 -o superseded.bin",
				"lease --add-address d.example:1 --remove-address b.example:1", "task policy.toml --raise-privacy-budget",
			} {
				s.expectSuccess("authority " + command)
			}
			if commands != nil {
				s.requireNoError(errors.Join(os.Rename("authority", "lost"), os.Rename("copy", "authority")))
			}
			for _, command := range commands {
				s.expectSuccess("authority " + command)
			}
			expected := s.loadTask()
			s.expectSuccess("authority recover superseded.bin", "already has everything")
			if actual := s.loadTask(); actual.ComputeDigest() != expected.ComputeDigest() {
				t.Errorf("the task has the addresses %v and epsilon %v, expected the unchanged task with %v and %v",
					actual.Lease.Addresses, actual.Policy.Epsilon, expected.Lease.Addresses, expected.Policy.Epsilon)
			}
		})
	}
}

func TestRecoverFromDiscardedTaskGrantsNoBudgetWithoutTheFlag(t *testing.T) {
	for _, flag := range []string{"--reset-privacy-budget", "--raise-privacy-budget"} {
		t.Run(flag, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --epsilon 3 --output lower.toml")
			s.expectSuccess("authority task lower.toml")
			s.copyAuthority("lost")
			for _, command := range []string{"task lower.toml -d lost", "task policy.toml -o discarded.bin " + flag, "recover lost/task.bin"} {
				s.expectSuccess("authority " + command)
			}
			expected := s.loadTask()
			if flag == "--reset-privacy-budget" { // a cluster that runs the file accepts no earlier epoch
				s.expectRefusal("authority recover discarded.bin", flag)
			} else {
				s.expectSuccess("authority recover discarded.bin", "has superseded it")
			}
			s.expectSuccess("authority recover lost/task.bin", "already has everything")
			if actual := s.loadTask(); actual.ComputeDigest() != expected.ComputeDigest() {
				t.Errorf("the policy is %+v after the refusal, expected the unchanged %+v", actual.Policy, expected.Policy)
			}

			s.expectSuccess("authority task policy.toml " + flag)
			s.expectSuccess("authority recover discarded.bin")
			discarded, err := policy.LoadTask("discarded.bin", s.loadTrust().GetKey())
			s.requireNoError(err)
			s.requireNoError(protocol.CheckTaskPublication(discarded, s.loadTask()))
		})
	}
}

func TestRecoverReadsTheKeyringOfATrustFile(t *testing.T) {
	for name, test := range map[string]struct{ lostCommands, copyCommands []string }{
		"revoked file":       {[]string{"revoke-certificate a.pem"}, nil},
		"revocation by both": {[]string{"revoke-certificate b", "renew a.pem"}, []string{"revoke-certificate a"}},
		"two rotations":      {[]string{"revoke-certificate a.pem", "rotate-receipt-key", "rotate-receipt-key"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSessionWithTask(t)
			s.expectSuccess("authority operator a")
			s.copyAuthority("lost")
			for _, command := range test.lostCommands {
				s.expectSuccess("authority " + command + " -d lost")
			}
			for _, command := range test.copyCommands {
				s.expectSuccess("authority " + command)
			}
			previous := s.loadTask()
			if slices.Contains(test.lostCommands, "rotate-receipt-key") {
				if _, err := s.execute("authority recover lost/trust.pem"); err == nil || !strings.Contains(err.Error(), "the keyring is recorded") {
					t.Errorf("error is %v, expected one for the retired receipt key", err)
				}
				s.expectSuccess("authority rotate-receipt-key")
			} else {
				s.expectSuccess("authority recover lost/trust.pem", "Recorded")
			}
			s.expectSuccess("authority recover lost/trust.pem", "already has everything")
			lost, err := identity.LoadTrust("lost/trust.pem")
			s.requireNoError(err)
			s.requireNoError(errors.Join(lost.GetKeyring().CheckSuccessor(&s.loadTask().Keyring), protocol.CheckTaskPublication(previous, s.loadTask())))
			if _, err := identity.LoadNode("a.pem", s.loadTrust()); !errors.Is(err, identity.ErrCertificateRevoked) {
				t.Errorf("error is %v, expected a revocation", err)
			}
			s.expectSuccess("authority init -d other")
			s.expectRefusal("authority recover lost/trust.pem -d other", "another authority")
		})
	}
}
