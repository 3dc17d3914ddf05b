package coordinator

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/protocol"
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

func TestBundleRequestsOutlastAFailedPollOrARestart(t *testing.T) {
	m, name := newShardMonitor(control.ReplicaStatus{}, control.ReplicaStatus{Round: 7, BundleRequestCount: 200}), control.FormatShardGroup(0)
	for _, step := range []struct {
		round         protocol.RoundID
		count         int
		err           error
		observedRound protocol.RoundID
		expectedCount int
	}{
		{7, 184, nil, 7, 384},
		{7, 184, context.DeadlineExceeded, 7, 384},
		{7, 3, nil, 7, 384},
		{7, 190, nil, 7, 390},
		{7, 190, context.DeadlineExceeded, 8, 0},
		{8, 5, nil, 8, 5},
	} {
		status := &control.ReplicaStatus{Group: name, Round: step.round, BundleRequestCount: step.count}
		m.groups[name].replicas[0].setStatus(newMemberStatus(name, replica.Member{}, status, step.err))
		if count := m.addShards(1, step.observedRound, time.Now()).bundleRequestCount; count != step.expectedCount {
			t.Errorf("after %+v, bundleRequestCount is %d", step, count)
		}
	}
}
