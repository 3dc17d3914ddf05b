package operator

import (
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/releasedtest"
	"blindcohort/internal/replica"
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

func TestLastKnownReplicaIsKeptWhileItRuns(t *testing.T) {
	for name, old := range map[string]control.ReplicaStatus{
		"a correction of the old ID": {ID: 3, IsServing: true, JoiningID: 6, LeavingID: 4},
		"a replica that is unready":  {ID: 3},
	} {
		t.Run(name, func(t *testing.T) {
			members := []control.MemberStatus{{ReplicaStatus: old}, {ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, IsReplacement: true}}}
			expectRefusal(t, checkRemainingReplicas(members, 3, 6, time.Hour), "no running replica of this group but 3")
			members[0].JoiningID, members[0].LeavingID = 6, 3
			releasedtest.Check(t, checkRemainingReplicas(members, 3, 6, time.Hour))
		})
	}
}

// Replica 3 answers, but is unready and has an empty disk.
func TestLeaseGuardTakesTheMembershipFromTheFurthestReplica(t *testing.T) {
	members := []replica.Member{{ID: 3, PublicAddress: "c.example:1"}, {ID: 4, PublicAddress: "d.example:1"}}
	replicas := []control.MemberStatus{
		{ReplicaStatus: control.ReplicaStatus{ID: 3}},
		{ReplicaStatus: control.ReplicaStatus{ID: 4, IsServing: true, CommitIndex: 9, Members: members, JoiningID: 6, LeavingID: 4}},
	}
	expectRefusal(t, checkLeasedReplicas(replicas, 3, 6, []string{"d.example:1"}), "no running replica of this group but 3")
	replicas[1].IsServing = false
	expectRefusal(t, checkLeasedReplicas(replicas, 3, 6, []string{"e.example:1"}), "no running replica of this group but 3")
	replicas[1].LeavingID = 3
	releasedtest.Check(t, checkLeasedReplicas(replicas, 3, 6, []string{"d.example:1"}))
}
