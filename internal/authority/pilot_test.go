package authority

import (
	"errors"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

// Only `authority task` may admit a fleet that has outgrown the latest policy.
func TestRevocationDoesNotAdmitFleetToPilotTask(t *testing.T) {
	registry := newRegistry(t)
	mustSucceed(registry.Enroll(newRequests(1, 10)))
	pilot := startTask(registry)
	fleetMeter := mustSucceed(registry.Enroll(newRequests(11, 100)))[0]
	expectError(t, pilot.CheckEnrollment(&fleetMeter), "is older than")

	mustSucceed(registry.Revoke([]identity.MeterID{1}))
	if reissued := mustSucceed(registry.GetCurrentTask()); reissued.Policy == pilot.Policy && reissued.CheckEnrollment(&fleetMeter) == nil {
		t.Error("after a revocation the fleet accepts the pilot's policy, expected a refusal")
	}
}

// newPolicy has a smallest roster of 300, which protects 7,500 meters.
const populationLimit = 7500

func TestPilotTaskMustNameItsMeters(t *testing.T) {
	registry, p := newRegistry(t), newPolicy(4, 1e-7)
	credentials := mustSucceed(registry.Enroll(newRequests(0, populationLimit+1)))
	for _, pilotMeters := range []policy.MeterRanges{nil, {{First: 0, Last: populationLimit}}} {
		if _, err := registry.StartTask(p, TaskOptions{PilotMeters: pilotMeters}); !errors.Is(err, ErrPopulationTooLarge) {
			t.Errorf("with the meters %v the error is %v, expected %v", pilotMeters, err, ErrPopulationTooLarge)
		}
	}
	if _, err := registry.GetCurrentTask(); !errors.Is(err, ErrNoTask) {
		t.Errorf("error is %v, expected that the refused tasks are not recorded", err)
	}

	pilot := mustSucceed(registry.StartTask(p, TaskOptions{PilotMeters: []policy.MeterRange{{First: 0, Last: 449}}}))
	mustSucceed(registry.Revoke([]identity.MeterID{1}))
	releasedtest.Check(t, registry.ChangeLease(LeaseChange{}))
	for _, task := range []*policy.Task{pilot, mustSucceed(registry.GetCurrentTask())} {
		releasedtest.Check(t, task.CheckEnrollment(&credentials[449]))
		expectError(t, task.CheckEnrollment(&credentials[450]), "is a pilot that does not name meter 450")
	}
	// The revocation has brought the fleet within the limit, and a new task does not inherit the ranges.
	releasedtest.Check(t, startTask(registry).CheckEnrollment(&credentials[450]))
}

func TestEnrollmentAbovePopulationLimitWaitsForNewTask(t *testing.T) {
	const outsiderID = 1_000_000
	registry := newRegistry(t)
	mustSucceed(registry.Enroll(newRequests(0, populationLimit-1)))
	pilot := mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{PilotMeters: []policy.MeterRange{{First: 0, Last: outsiderID - 1}}}))
	mustSucceed(registry.Enroll(newRequests(outsiderID, 10)))
	releasedtest.Check(t, pilot.CheckEnrollment(&mustSucceed(registry.Enroll(newRequests(populationLimit-1, 1)))[0]))
	expectError(t, pilot.CheckEnrollment(&mustSucceed(registry.Enroll(newRequests(populationLimit, 1)))[0]), "is older than")
}
