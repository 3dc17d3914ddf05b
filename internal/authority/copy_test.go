package authority

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

// openConfirmedRegistry opens a copied directory that counts as complete, like a disk image.
func openConfirmedRegistry(directory string) (*Registry, error) {
	registry, err := OpenRegistry(directory)
	if err == nil {
		registry.AssumeComplete()
	}
	return registry, err
}

func copyDirectory(t *testing.T, original *Registry) string {
	directory := t.TempDir()
	releasedtest.Check(t, os.CopyFS(directory, os.DirFS(original.directory)))
	return directory
}

// openCopy returns a registry on a copy of the directory of original, which counts as complete.
func openCopy(t *testing.T, original *Registry) *Registry {
	older := mustSucceed(openConfirmedRegistry(copyDirectory(t, original)))
	t.Cleanup(func() { releasedtest.Check(t, older.Close()) })
	return older
}

// newRegistryWithCopy returns a registry with ten meters and a task, and a copy of its directory.
func newRegistryWithCopy(t *testing.T) (original, older *Registry) {
	original = newRegistry(t)
	mustSucceed(original.Enroll(newRequests(0, 10)))
	startTask(original)
	return original, openCopy(t, original)
}

// newLargerPolicy returns a policy that protects twice populationLimit.
func newLargerPolicy() policy.Policy {
	return mustSucceed(policy.Plan(policy.Request{
		MinRosterSize: 600, MaxRosterSize: 900, EligibleFraction: 1, Epsilon: 4, Delta: 1e-7,
		Recipe: mustSucceed(models.NewRecipe(8, 10, 0)),
	}))
}

func TestOutgrownFleetRefusesACopyUntilThatHasEnrolledIt(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	requests := newRequests(10, populationLimit)
	credential := mustSucceed(original.Enroll(slices.Clone(requests)))[0]
	for range 3 {
		expectError(t, startTask(older).CheckEnrollment(&credential), "enroll the meter there")
		releasedtest.Check(t, older.ChangeLease(LeaseChange{}))
	}
	// Under the larger policy, none of these files outgrows the fleet after the first.
	for part := range slices.Chunk(requests, populationLimit*2/3) {
		mustSucceed(older.Enroll(part))
		mustSucceed(older.StartTask(newLargerPolicy(), TaskOptions{Budget: BudgetRaise}))
	}
	for _, task := range []*policy.Task{mustSucceed(older.GetCurrentTask()), mustSucceed(original.StartTask(newLargerPolicy(), TaskOptions{Budget: BudgetRaise}))} {
		releasedtest.Check(t, task.CheckEnrollment(&credential))
	}
}

func TestFleetThatPrecedesTheFirstTaskRefusesAnEmptyCopy(t *testing.T) {
	original := newRegistry(t)
	older := openCopy(t, original)
	credential := mustSucceed(original.Enroll(newRequests(0, 2*policy.MetersPerStolenKey)))[0]
	expectError(t, startTask(older).CheckEnrollment(&credential), "enroll the meter there")
	releasedtest.Check(t, startTask(original).CheckEnrollment(&credential))
}

func TestRecoveredTaskCountsTheMetersThatTheCopyLacks(t *testing.T) {
	for name, signTask := range map[string]func(*Registry) error{
		"lease": func(r *Registry) error { return r.ChangeLease(LeaseChange{}) },
		"policy": func(r *Registry) error {
			_, err := r.StartTask(newLargerPolicy(), TaskOptions{Budget: BudgetRaise})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			original, older := newRegistryWithCopy(t)
			overriding := openCopy(t, original)
			credential := mustSucceed(original.Enroll(newRequests(10, populationLimit)))[0]
			releasedtest.Check(t, signTask(original))
			published := mustSucceed(original.GetCurrentTask())
			if published.Revocations.Sequence < credential.MinRevocationSequence {
				t.Errorf("the list is %d, expected at least %d, so that the meter follows its lease", published.Revocations.Sequence, credential.MinRevocationSequence)
			}

			mustSucceed(older.RecoverTask(published, false))
			_, err := older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise})
			expectError(t, err, "meters that the directory lacks")
			pilot := mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise, PilotMeters: []policy.MeterRange{{First: 0, Last: populationLimit - 1}}}))
			releasedtest.Check(t, protocol.CheckTaskPublication(published, pilot))

			// The recovery would give the override the list number of the whole fleet.
			mustSucceed(overriding.StartTask(newPolicy(4, 1e-7), TaskOptions{OverridesLostTasks: true, AfterPolicySequence: 5}))
			if _, err := overriding.RecoverTask(published, false); !errors.Is(err, ErrPopulationTooLarge) {
				t.Errorf("the recovery's error is %v, expected %v", err, ErrPopulationTooLarge)
			}
		})
	}
}

func TestRecoveryAdmitsNoOutgrownFleetToTheOtherCopysPolicy(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	mustSucceed(original.Enroll(newRequests(10, populationLimit)))
	releasedtest.Check(t, original.ChangeLease(LeaseChange{}))
	if _, err := original.RecoverTask(startTask(older), false); !errors.Is(err, ErrPopulationTooLarge) {
		t.Errorf("the recovery's error is %v, expected %v", err, ErrPopulationTooLarge)
	}
}

func TestRecoveryAdmitsTheCopysEnrollmentsUnlessTheyHaveOutgrownThePolicy(t *testing.T) {
	const countedCount = 1500
	for addedCount, expectedRefusingCount := range map[int]int{0: 0, 200: 0, countedCount + 1: 2*countedCount + 1 - 10} {
		original, older := newRegistryWithCopy(t)
		requests := newRequests(10, countedCount-10+addedCount)
		mustSucceed(original.Enroll(slices.Clone(requests[:countedCount-10])))
		published := startTask(original)
		credentials := mustSucceed(older.Enroll(requests))
		mustSucceed(older.RecoverTask(published, false))
		task := mustSucceed(older.GetCurrentTask())
		releasedtest.Check(t, protocol.CheckTaskPublication(published, task))
		if count := mustSucceed(older.CountRefusingMeters(task)); count != expectedRefusingCount || (task.CheckEnrollment(&credentials[0]) != nil) != (count > 0) {
			t.Errorf("with %d further meters, %d refuse the task, expected %d", addedCount, count, expectedRefusingCount)
		}
		if hasNewSeed := task.Policy.Seed != published.Policy.Seed; hasNewSeed != (expectedRefusingCount == 0) {
			t.Errorf("with %d further meters, hasNewSeed is %v", addedCount, hasNewSeed)
		}
	}
}

// The copy has left the recovered task's number unused, so that task draws none of its later keys, and only their list number excludes them.
func TestRecoveryAdmitsEnrollmentsThatOutgrewOnlyTheCopysPolicy(t *testing.T) {
	original := newRegistry(t)
	mustSucceed(original.Enroll(newRequests(0, populationLimit)))
	startTask(original)
	older := openCopy(t, original)
	published := mustSucceed(original.StartTask(newLargerPolicy(), TaskOptions{Budget: BudgetRaise}))
	credential := mustSucceed(older.Enroll(newRequests(populationLimit, 200)))[0]
	mustSucceed(older.RecoverTask(published, false))
	task := mustSucceed(older.GetCurrentTask())
	releasedtest.Check(t, errors.Join(protocol.CheckTaskPublication(published, task), task.CheckEnrollment(&credential)))
	if task.Policy.Seed == published.Policy.Seed {
		t.Error("the recovered task has the published seed, expected a new one")
	}
}

func TestCopyRevokesANameUnderAnUnpublishedKeyring(t *testing.T) {
	for _, lostNames := range [][]string{{"other"}, {"operator"}, {"operator", "other", "operator"}} {
		synctest.Test(t, func(t *testing.T) {
			original, older := newRegistryWithCopy(t)
			for _, name := range lostNames {
				releasedtest.Check(t, original.RevokeCertificates(nil, []string{name}))
			}
			file := mustSucceed(original.authority.IssueOperator("operator"))
			mustSucceed(identity.ParseNode(file, original.GetTrust()))
			releasedtest.Check(t, older.RevokeCertificates(nil, []string{"operator"}))
			if _, err := identity.ParseNode(file, older.GetTrust()); !errors.Is(err, identity.ErrCertificateRevoked) {
				t.Errorf("after the lost revocations of %v, the certificate gets %v, expected %v", lostNames, err, identity.ErrCertificateRevoked)
			}
			mustSucceed(identity.ParseNode(mustSucceed(older.authority.IssueOperator("operator")), older.GetTrust()))
		})
	}
}

func TestRevocationOfANameRisesAfterAClockThatWasAhead(t *testing.T) {
	const futureSequence uint32 = 1 << 31
	latest := &identity.Keyring{Sequence: 1, RevokedNames: []identity.RevokedName{{Name: "operator", Sequence: futureSequence}}}
	if revoked := newRevokedName("operator", latest); revoked.Sequence <= futureSequence {
		t.Errorf("the revocation has the number %d, expected more than %d", revoked.Sequence, futureSequence)
	}
}

func TestRecoveryMergesTwoRevocationsOfTheSameSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, older := newRegistryWithCopy(t)
		var revocations sync.WaitGroup
		for _, registry := range []*Registry{original, older} {
			revocations.Go(func() { releasedtest.Check(t, registry.RevokeCertificates(nil, []string{"operator"})) })
		}
		revocations.Wait()
		published, own := mustSucceed(original.GetCurrentTask()), older.GetTrust().GetKeyring()
		mustSucceed(older.RecoverTask(published, false))
		recovered := mustSucceed(older.GetCurrentTask())
		releasedtest.Check(t, errors.Join(protocol.CheckTaskPublication(published, recovered), own.CheckSuccessor(&recovered.Keyring)))
	})
}

// Whoever knows a seed can choose keys that it draws for every committee.
func TestRecoveryReplacesASeedThatMayPrecedeTheCopysKeys(t *testing.T) {
	enroll := func(older *Registry) { mustSucceed(older.Enroll(newRequests(10, 1))) }
	for name, test := range map[string]struct {
		useCopy    func(*Registry)
		hasNewSeed bool
	}{
		"nothing":                  {func(*Registry) {}, false},
		"a lease":                  {func(older *Registry) { releasedtest.Check(t, older.ChangeLease(LeaseChange{})) }, false},
		"an enrollment":            {enroll, true},
		"an enrollment and a task": {func(older *Registry) { enroll(older); startTask(older) }, true},
	} {
		original, older := newRegistryWithCopy(t)
		startTask(original)
		published := startTask(original)
		test.useCopy(older)
		mustSucceed(older.RecoverTask(published, false))
		task := mustSucceed(older.GetCurrentTask())
		releasedtest.Check(t, protocol.CheckTaskPublication(published, task))
		if hasNewSeed := task.Policy.Seed != published.Policy.Seed; hasNewSeed != test.hasNewSeed {
			t.Errorf("after %s of the copy, hasNewSeed is %v", name, hasNewSeed)
		}
	}
}

// This test passes only while its limit shows.
func TestKnownIssueCopyEnrollsKeysAfterTheirSeed(t *testing.T) {
	original, older := newRegistryWithCopy(t)
	published := startTask(original)
	if credential := mustSucceed(older.Enroll(newRequests(10, 1)))[0]; !published.Policy.IsEligible(&credential) {
		t.Error("the copy's credential is not eligible under the task that preceded it")
	}
}
