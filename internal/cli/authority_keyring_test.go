package cli

import (
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

func TestAuthorityRevokesCertificates(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority server a")
	s.expectSuccess("authority operator b")
	first := s.loadTask()
	s.expectRefusal("authority revoke-certificate a missing.pem", "no such file")
	s.expectRefusal("authority revoke-certificate a authority/trust.pem", "is not a server or operator")
	s.expectRefusal("authority revoke-certificate a,b", "does not match")
	s.expectSuccess("authority revoke-certificate a a b.pem", "Keyring 1: 1 revoked certificates, 1 revoked names")
	s.requireNoError(protocol.CheckTaskReplacement(first, s.loadTask()))
	for _, path := range []string{"a.pem", "b.pem"} {
		if _, err := identity.LoadNode(path, s.loadTrust()); !errors.Is(err, identity.ErrCertificateRevoked) {
			t.Errorf("%s: error is %v, expected a revocation", path, err)
		}
		s.expectSuccess("authority renew " + path)
		s.loadNode(path)
	}
}

func TestRotationKeepsBudgetLeaseAndPilot(t *testing.T) {
	s := newSessionWithTask(t)
	s.expectSuccess("authority task policy.toml --pilot-meters 1-5 --days 9")
	s.copyAuthority("copy")
	first := s.loadTask()
	s.expectSuccess("authority rotate-receipt-key", "Task 3", "budget epoch 1", "1 retired receipt keys")
	s.expectSuccess("authority server a")
	task := s.loadTask()
	if key := task.Policy.ReceiptKey; key == first.Policy.ReceiptKey || key != s.loadNode("a.pem").GetReceiptSigner().GetPublicKey() ||
		task.Lease.ExpiryUnix != first.Lease.ExpiryUnix || !slices.Equal(task.PilotMeters, first.PilotMeters) {
		t.Errorf("task is %+v, expected the new server's receipt key, and the lease and the meters of %+v", task, first)
	}

	s.expectSuccess("authority recover authority/task.bin -d copy")
	s.expectRefusal("authority renew a.pem -d copy", "rotate-receipt-key")
	s.expectRefusal("authority task policy.toml --pilot-meters 1-5 -d copy", "rotate-receipt-key")
}

func TestChangeThatCannotBeSignedIsUndone(t *testing.T) {
	s := newSessionWithTask(t)
	s.writeMeters("later.csv", 10, 30)
	s.expectSuccess("authority enroll later.csv -o later-credentials.csv")
	if _, err := s.execute("authority rotate-receipt-key"); err == nil {
		t.Fatal("the rotation signed a task for a fleet that has outgrown its policy")
	}
	for _, command := range []string{"revoke 1", "lease --add-address b.example:7400"} {
		s.expectRefusal("authority "+command, "nothing has changed")
	}
	s.expectSuccess("authority task policy.toml")
	if task := s.loadTask(); len(task.Revocations.MeterIDs) > 0 || slices.Contains(task.Lease.Addresses, "b.example:7400") {
		t.Errorf("the task has the revocations %v and the addresses %v of refused commands", task.Revocations.MeterIDs, task.Lease.Addresses)
	}
}

func TestRotationSaysToPauseBeforeTheRestarts(t *testing.T) {
	newSessionWithTask(t).expectSuccess("authority rotate-receipt-key", "Next, run `blindcohort operator pause")
}
