package coordinator

import (
	"context"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

func TestTrackGroupKeepsTheStatusOfRemainingMembers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // no replica is polled
	m, name := &monitor{groups: map[string]*monitoredGroup{}}, control.FormatShardGroup(0)
	defer m.tasks.Wait()
	m.trackGroup(ctx, name, []replica.Member{{ID: 1}, {ID: 2}, {ID: 3}})
	m.groups[name].replicas[0].status = control.MemberStatus{ReplicaStatus: control.ReplicaStatus{ID: 1, IsServing: true, IsLeader: true}}
	m.groups[name].replicas[2].status = control.MemberStatus{ReplicaStatus: control.ReplicaStatus{ID: 3, IsServing: true}}

	m.trackGroup(ctx, name, []replica.Member{{ID: 1}, {ID: 3}, {ID: 4}})
	if group := m.getGroup(name); !group.IsAvailable || group.Replicas[1].ID != 3 || group.Replicas[2].IsServing {
		t.Errorf("group is %+v, expected it to be available through replicas 1 and 3", group)
	}
}
