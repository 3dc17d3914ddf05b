package authority

import (
	"testing"

	"blindcohort/internal/identity"
)

// Only `authority task` may admit a fleet that has outgrown the latest policy.
func TestRevocationDoesNotAdmitFleetToPilotTask(t *testing.T) {
	registry := newRegistry(t)
	mustSucceed(registry.Enroll(newRequests(1, 10)))
	pilot := startTask(registry)
	fleetMeter := mustSucceed(registry.Enroll(newRequests(11, 100)))[0]
	expectError(t, pilot.CheckEnrollment(&fleetMeter), "is older than")

	mustSucceed(registry.Revoke([]identity.MeterID{1}))
	if reissued := mustSucceed(registry.CurrentTask()); reissued.Policy == pilot.Policy && reissued.CheckEnrollment(&fleetMeter) == nil {
		t.Error("after a revocation the fleet accepts the pilot's policy, expected a refusal")
	}
}
