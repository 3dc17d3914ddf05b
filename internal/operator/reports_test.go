package operator

import (
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

func TestReplicaIsNotHealthyWhileItAsksTheLeader(t *testing.T) {
	for _, isAskingLeader := range []bool{false, true} {
		member := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true, IsAskingLeader: isAskingLeader}}
		if err := checkReplicaHealth(&overview.Report{Status: new(control.Status)}, member); (err != nil) != isAskingLeader {
			t.Errorf("with IsAskingLeader %v the error is %v", isAskingLeader, err)
		}
	}
}
