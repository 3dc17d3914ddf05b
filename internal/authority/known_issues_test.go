package authority

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// Each of these tests passes only while its bug shows. Their copies count as complete, like a disk image.

func TestKnownIssueCopyShrinksThePolicyBelowAnUnknownEnrollment(t *testing.T) {
	original, larger := newRegistry(t), newLargerPolicy()
	mustSucceed(original.Enroll(newRequests(0, populationLimit)))
	mustSucceed(original.StartTask(larger, TaskOptions{}))
	older := openCopy(t, original)
	credential := mustSucceed(original.Enroll(newRequests(populationLimit, 1)))[0]
	if _, err := original.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}); !errors.Is(err, ErrPopulationTooLarge) {
		t.Fatalf("the original's error is %v, expected %v", err, ErrPopulationTooLarge)
	}
	task := mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
	releasedtest.Check(t, task.CheckEnrollment(&credential))
}

// The lost directory's clock was an hour ahead.
func TestKnownIssueCopyWithAnEarlierClockMissesARenewedCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, older := newRegistryWithCopy(t)
		lost := identity.Keyring{RevokedNames: []identity.RevokedName{{Name: "operator", Sequence: uint32(time.Now().Add(time.Hour).Unix())}}}
		releasedtest.Check(t, original.extendKeyring(&lost, original.authority.receiptSeed))
		file := mustSucceed(original.authority.IssueOperator("operator"))
		releasedtest.Check(t, older.RevokeCertificates(nil, []string{"operator"}))
		mustSucceed(identity.ParseNode(file, older.GetTrust()))

		releasedtest.Check(t, older.RevokeCertificates([][]byte{file}, nil))
		if _, err := identity.ParseNode(file, older.GetTrust()); !errors.Is(err, identity.ErrCertificateRevoked) {
			t.Errorf("after the revocation of its file, the certificate gets %v, expected %v", err, identity.ErrCertificateRevoked)
		}
	})
}
