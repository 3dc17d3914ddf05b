package overview

import (
	"testing"

	"blindcohort/internal/protocol/control"
)

func TestRedundancyLossNeedsABareMajority(t *testing.T) {
	for _, test := range []struct{ replicaCount, servingCount, expectedCount int }{{3, 3, 0}, {3, 2, 1}, {3, 1, 0}, {5, 4, 0}, {5, 3, 1}} {
		group := control.GroupStatus{Name: "shard-0", IsAvailable: test.servingCount > test.replicaCount/2}
		for index := range test.replicaCount {
			group.Replicas = append(group.Replicas, control.MemberStatus{ReplicaStatus: control.ReplicaStatus{Group: group.Name, IsServing: index < test.servingCount}})
		}
		report := Report{Status: &control.Status{Groups: []control.GroupStatus{group}}}
		if losses := report.ListRedundancyLosses(); len(losses) != test.expectedCount {
			t.Errorf("%+v: the losses are %q", test, losses)
		}
	}
}
