package authority

import (
	"errors"
	"os"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/releasedtest"
)

// Each of these tests passes only while its bug shows.

// newRegistryWithCopy returns a registry with ten meters and a task, and a copy of its directory.
func newRegistryWithCopy(t *testing.T) (original, older *Registry) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	mustSucceed(Create(directory))
	original = mustSucceed(OpenRegistry(directory))
	mustSucceed(original.Enroll(newRequests(0, 10)))
	startTask(original)
	releasedtest.Check(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	older = mustSucceed(OpenRegistry(copyDirectory))
	t.Cleanup(func() { releasedtest.Check(t, errors.Join(original.Close(), older.Close())) })
	return original, older
}

func TestKnownIssueCopyWithoutAnEnrollmentAdmitsAnOutgrownFleet(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	published, credential := mustSucceed(original.GetCurrentTask()), mustSucceed(original.Enroll(newRequests(10, populationLimit)))[0]
	expectError(t, published.CheckEnrollment(&credential), "is older than")
	if _, err := original.StartTask(newPolicy(4, 1e-7), TaskOptions{}); !errors.Is(err, ErrPopulationTooLarge) {
		t.Fatalf("the original's error is %v, expected %v", err, ErrPopulationTooLarge)
	}
	task := startTask(older)
	if err := errors.Join(protocol.CheckTaskPublication(published, task), task.CheckEnrollment(&credential)); err != nil {
		t.Errorf("the copy's task gets %v, expected the known acceptance by servers and meters", err)
	}
}

func TestKnownIssueCopyRevokesNoNameUnderAnUnpublishedKeyring(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	releasedtest.Check(t, original.RevokeCertificates(nil, []string{"other"}))
	file := mustSucceed(original.authority.IssueOperator("operator"))
	releasedtest.Check(t, older.RevokeCertificates(nil, []string{"operator"}))
	if _, err := identity.ParseNode(file, older.GetTrust()); err != nil {
		t.Errorf("after the revocation of its name, the certificate gets %v, expected the known acceptance", err)
	}
	releasedtest.Check(t, older.RevokeCertificates([][]byte{file}, nil))
	if _, err := identity.ParseNode(file, older.GetTrust()); !errors.Is(err, identity.ErrCertificateRevoked) {
		t.Errorf("after the revocation of its file, the certificate gets %v, expected %v", err, identity.ErrCertificateRevoked)
	}
}
