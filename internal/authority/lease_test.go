package authority

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func startTask(registry *Registry) *policy.Task {
	return mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{}))
}

func TestCredentialRefusesWhatWasReplacedBeforeEnrollment(t *testing.T) {
	registry := newRegistry(t)
	mustSucceed(registry.Enroll(newRequests(1, 10)))
	earlier, beforeRevocation := startTask(registry), startTask(registry)
	mustSucceed(registry.Revoke([]identity.MeterID{1}))
	beforeLease := mustSucceed(registry.GetCurrentTask())
	releasedtest.Check(t, registry.ChangeLease(LeaseChange{AddedAddresses: []string{"a.example:7400"}}))
	latest := mustSucceed(registry.GetCurrentTask())

	credential := mustSucceed(registry.Enroll(newRequests(11, 10)))[0]
	expectError(t, earlier.CheckEnrollment(&credential), "task 1 is older than task 2")
	expectError(t, beforeRevocation.CheckEnrollment(&credential), "revocation list 0 is older than list 2")
	expectError(t, beforeLease.CheckEnrollment(&credential), "revocation list 1 is older than list 2")
	releasedtest.Check(t, latest.CheckEnrollment(&credential))
	releasedtest.Check(t, startTask(registry).CheckEnrollment(&credential))
	if listed := mustSucceed(registry.ListCredentials())[10]; listed != credential {
		t.Errorf("the listed credential is %+v, expected %+v", listed, credential)
	}
}

func TestFleetRefusesPilotTask(t *testing.T) {
	registry := newRegistry(t)
	pilotMeter := mustSucceed(registry.Enroll(newRequests(1, 10)))[0]
	pilot := startTask(registry)
	fleetMeter := mustSucceed(registry.Enroll(newRequests(11, 11)))[0]
	expectError(t, pilot.CheckEnrollment(&fleetMeter), "is older than")
	releasedtest.Check(t, pilot.CheckEnrollment(&pilotMeter))

	mustSucceed(registry.Revoke([]identity.MeterID{1}))
	expectError(t, mustSucceed(registry.GetCurrentTask()).CheckEnrollment(&fleetMeter), "is older than")
	releasedtest.Check(t, registry.ChangeLease(LeaseChange{}))
	laterMeter := mustSucceed(registry.Enroll(newRequests(22, 1)))[0]
	extended, next := mustSucceed(registry.GetCurrentTask()), startTask(registry)
	releasedtest.Check(t, extended.CheckEnrollment(&pilotMeter))
	for _, credential := range []*identity.Credential{&fleetMeter, &laterMeter} {
		expectError(t, extended.CheckEnrollment(credential), "is older than")
		releasedtest.Check(t, next.CheckEnrollment(credential))
		if credential.FirstSequence != next.Policy.Sequence {
			t.Errorf("meter %d is drawn from task %d on, expected task %d", credential.MeterID, credential.FirstSequence, next.Policy.Sequence)
		}
	}
}

func TestChangeLeaseKeepsPolicy(t *testing.T) {
	registry := newRegistry(t)
	releasedtest.Check(t, registry.ChangeLease(LeaseChange{AddedAddresses: []string{"b.example:1", "a.example:1", "b.example:1"}}))
	first := startTask(registry)
	releasedtest.Check(t, first.CheckCurrent(ComputeExpiry(DefaultLeaseDays-1)))
	expectError(t, first.CheckCurrent(ComputeExpiry(DefaultLeaseDays)), "expired")

	releasedtest.Check(t, registry.ChangeLease(LeaseChange{
		Expiry: ComputeExpiry(60), AddedAddresses: []string{"[2001:db8::1]:1"}, RemovedAddresses: []string{"a.example:1"},
	}))
	extended := mustSucceed(registry.GetCurrentTask())
	releasedtest.Check(t, extended.CheckCurrent(ComputeExpiry(59)))
	releasedtest.Check(t, protocol.CheckTaskSuccession(first, extended))
	expectError(t, protocol.CheckTaskSuccession(extended, first), "is older")
	if extended.Policy != first.Policy {
		t.Error("the policy has changed")
	}
	for _, task := range []*policy.Task{extended, startTask(registry)} {
		if expected := []string{"[2001:db8::1]:1", "b.example:1"}; !slices.Equal(task.Lease.Addresses, expected) {
			t.Errorf("task %d allows %v, expected %v", task.Policy.Sequence, task.Lease.Addresses, expected)
		}
	}
}

func TestReleasedAuthoritySignsCurrentTaskForReleasedCredentials(t *testing.T) {
	registry := mustSucceed(openConfirmedRegistry(releasedtest.First.CopyDirectory(t, "authority")))
	defer registry.Close()
	released, credentials := mustSucceed(registry.GetCurrentTask()), mustSucceed(registry.ListCredentials())
	expectError(t, released.CheckCurrent(time.Now()), "format version 1")

	mustSucceed(registry.Enroll(newRequests(4_000_000, 1))) // rewrites the enrollments in version 2
	next := mustSucceed(registry.StartTask(newPolicy(released.Policy.Epsilon, released.Policy.Delta), TaskOptions{}))
	releasedtest.Check(t, next.CheckCurrent(time.Now()))
	releasedtest.Check(t, protocol.CheckTaskSuccession(released, next))
	if next.Policy.BudgetEpoch != released.Policy.BudgetEpoch || !slices.Equal(next.Revocations.MeterIDs, released.Revocations.MeterIDs) {
		t.Errorf("task is %+v, expected the budget epoch and the revocations of %+v", next, released)
	}
	for index, credential := range mustSucceed(registry.ListCredentials())[:len(credentials)] {
		releasedtest.Check(t, next.CheckEnrollment(&credential))
		if credential != credentials[index] || !credential.IsVersion1 {
			t.Fatalf("credential is %+v, expected the released %+v", credential, credentials[index])
		}
	}
}
