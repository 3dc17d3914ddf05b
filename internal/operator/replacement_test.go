package operator

import (
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/releasedtest"
)

func TestRefusalToRemoveTheLastKnownReplicaEndsAtTheStatedTime(t *testing.T) {
	members := []control.MemberStatus{
		{ReplicaStatus: control.ReplicaStatus{ID: 3, IsServing: true}},
		{ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, IsReplacement: true, UptimeSeconds: 3630}},
		{ReplicaStatus: control.ReplicaStatus{ID: 5, IsServing: true, IsReplacement: true, UptimeSeconds: 60}},
	}
	expectRefusal(t, checkRemainingReplicas(members, 3, 6, 4*time.Hour), "repeat the command in 3h0m0s")
	releasedtest.Check(t, checkRemainingReplicas(members, 4, 6, 4*time.Hour))
	members[1].UptimeSeconds += (3 * time.Hour).Seconds()
	releasedtest.Check(t, checkRemainingReplicas(members, 3, 6, 4*time.Hour))
}
