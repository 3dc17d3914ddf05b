package overview

import (
	"strings"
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

func TestLossWarningNamesAReplicaThatIsFarWorseThanAnother(t *testing.T) {
	for _, test := range []struct {
		fractions []*float64
		expected  string
	}{
		{[]*float64{new(0.0), new(0.1), nil}, "replica 2 of shard-0 at b:1 has retransmitted 10% of its packets to the meters; repair its link"},
		{[]*float64{new(0.0), new(0.02), new(0.0)}, ""},
		{[]*float64{new(0.05), new(0.1), new(0.05)}, ""},
		{[]*float64{nil, new(0.1), nil}, ""},
	} {
		group := control.GroupStatus{Name: "shard-0"}
		for index, fraction := range test.fractions {
			group.Replicas = append(group.Replicas, control.MemberStatus{PeerAddress: "b:1", ReplicaStatus: control.ReplicaStatus{ID: uint64(index + 1), MeterLossFraction: fraction}})
		}
		if actual := strings.Join(listLossWarnings(&control.Status{Groups: []control.GroupStatus{group}}), "\n"); actual != test.expected {
			t.Errorf("the warnings are %q, expected %q", actual, test.expected)
		}
	}
}
