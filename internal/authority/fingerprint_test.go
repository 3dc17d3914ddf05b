package authority

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

// reopenRegistry closes registry, and opens its directory again.
func reopenRegistry(t *testing.T, registry *Registry) {
	releasedtest.Check(t, registry.Close())
	*registry = *mustSucceed(OpenRegistry(registry.directory))
}

func openUnconfirmedCopy(t *testing.T, original *Registry) *Registry {
	older := mustSucceed(OpenRegistry(copyDirectory(t, original)))
	t.Cleanup(func() { releasedtest.Check(t, older.Close()) })
	return older
}

func expectUnconfirmedCopy(t *testing.T, operation string, err error) {
	t.Helper()
	if !errors.Is(err, ErrUnconfirmedCopy) {
		t.Errorf("the error of %s is %v, expected %v", operation, err, ErrUnconfirmedCopy)
	}
}

func TestCopySignsNoPolicyBeforeItsConfirmation(t *testing.T) {
	original := newRegistry(t)
	mustSucceed(original.Enroll(newRequests(0, populationLimit)))
	published := mustSucceed(original.StartTask(newLargerPolicy(), TaskOptions{}))
	older := openUnconfirmedCopy(t, original)
	lostRequests := newRequests(populationLimit, 1)
	mustSucceed(original.Enroll(lostRequests))

	mustSucceed(older.RecoverTask(published, false))
	reopenRegistry(t, older)
	_, err := older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise})
	expectUnconfirmedCopy(t, "a smaller policy", err)
	expectUnconfirmedCopy(t, "a rotation", older.RotateReceiptKey())

	mustSucceed(older.Enroll(lostRequests))
	older.AssumeComplete()
	if _, err := older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}); !errors.Is(err, ErrPopulationTooLarge) {
		t.Errorf("with the lost enrollment, the error is %v, expected %v", err, ErrPopulationTooLarge)
	}
}

func TestCopyIssuesNoCredentialUnderAPublicSeed(t *testing.T) {
	original, _ := newRegistryWithCopy(t)
	older := openUnconfirmedCopy(t, original)
	published := startTask(original)
	releasedtest.Check(t, older.ChangeLease(LeaseChange{}))
	reopenRegistry(t, older)
	_, err := older.Enroll(newRequests(10, 1))
	expectUnconfirmedCopy(t, "an enrollment before the recovery", err)

	mustSucceed(older.RecoverTask(published, false))
	reopenRegistry(t, older)
	if credentials := mustSucceed(older.Enroll(newRequests(10, 1))); len(credentials) > 0 {
		t.Errorf("the enrollment returns %d credentials, expected none before the confirmation", len(credentials))
	}
	_, err = older.ListCredentials()
	expectUnconfirmedCopy(t, "the list of credentials", err)

	older.AssumeComplete()
	releasedtest.Check(t, older.SaveFingerprint())
	reopenRegistry(t, older)
	credential := mustSucceed(older.ListCredentials())[10]
	if published.Policy.IsEligible(&credential) || !startTask(older).Policy.IsEligible(&credential) {
		t.Errorf("the credential is eligible from task %d, expected the one after task %d", credential.FirstSequence, published.Policy.Sequence)
	}
}

func TestCopyRevokesOnlyFilesBeforeItsConfirmation(t *testing.T) {
	original, _ := newRegistryWithCopy(t)
	older := openUnconfirmedCopy(t, original)
	mustSucceed(older.RecoverKeyring(original.GetTrust()))
	expectUnconfirmedCopy(t, "a name's revocation", older.RevokeCertificates(nil, []string{"operator"}))
	releasedtest.Check(t, older.RevokeCertificates([][]byte{mustSucceed(original.authority.IssueOperator("operator"))}, nil))
}

func TestFilesThatAreRestoredInPlaceCountAsACopy(t *testing.T) {
	for _, names := range [][]string{{enrollmentsFileName}, {keyFileName, enrollmentsFileName, tasksFileName, fingerprintFileName}} {
		registry, backup := newRegistryWithCopy(t)
		mustSucceed(registry.Enroll(newRequests(10, 1)))
		if reopenRegistry(t, registry); !registry.IsComplete() {
			t.Fatal("the original counts as a copy")
		}
		for _, name := range names {
			content := mustSucceed(os.ReadFile(filepath.Join(backup.directory, name)))
			releasedtest.Check(t, os.WriteFile(filepath.Join(registry.directory, name), content, 0o600))
		}
		if reopenRegistry(t, registry); registry.IsComplete() {
			t.Errorf("after the restore of %v, the directory counts as complete", names)
		}
	}
}

func TestReleasedDirectoryCountsAsACopy(t *testing.T) {
	registry := mustSucceed(OpenRegistry(releasedtest.Fifth.CopyDirectory(t, "authority")))
	defer registry.Close()
	_, err := registry.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise})
	expectUnconfirmedCopy(t, "a new task", err)
}

func TestUndoneTaskKeepsTheStatusOfTheDirectory(t *testing.T) {
	original, _ := newRegistryWithCopy(t)
	for registry, isComplete := range map[*Registry]bool{original: true, openUnconfirmedCopy(t, original): false} {
		reopenRegistry(t, registry)
		registry.AssumeComplete()
		startTask(registry)
		releasedtest.Check(t, registry.UndoTaskChanges())
		if reopenRegistry(t, registry); registry.IsComplete() != isComplete {
			t.Errorf("IsComplete is %v after the undo, expected %v", registry.IsComplete(), isComplete)
		}
	}
}
