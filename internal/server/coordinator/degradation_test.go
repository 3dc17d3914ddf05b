package coordinator

import (
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

func TestStatusNamesADegradedReplicaEvenIfItIsSilent(t *testing.T) {
	const name, cause = "shard-0", "its disk is slow"
	for expectedRole, degraded := range map[string]control.MemberStatus{
		"degraded":    {ReplicaStatus: control.ReplicaStatus{Group: name, ID: 2, IsServing: true}},
		"unreachable": {ReplicaStatus: control.ReplicaStatus{Group: name, ID: 2}, IsSilent: true},
	} {
		healthy := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{Group: name, ID: 1, IsServing: true, DegradedMembers: map[uint64]string{2: cause}}}
		m := &monitor{groups: map[string]*monitoredGroup{name: {replicas: []monitoredReplica{{status: healthy}, {status: degraded}}}}}
		group := m.getGroup(name)
		if role, _ := overview.DescribeRole(&group.Replicas[1]); role != expectedRole || group.Replicas[0].Degradation != "" {
			t.Errorf("role = %q, expected %q; the healthy replica has the degradation %q", role, expectedRole, group.Replicas[0].Degradation)
		}
		report, err := overview.NewReport(&control.Status{Groups: []control.GroupStatus{group}})
		if err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(report.Warnings, func(warning string) bool {
			return strings.HasPrefix(warning, "replica 2 of shard-0") && strings.Contains(warning, cause)
		}) {
			t.Errorf("%s: no warning names the replica and %q: %q", expectedRole, cause, report.Warnings)
		}
	}
}
