package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
)

func TestHandshakesMoveOnlyToFasterReplicasWithShorterQueues(t *testing.T) {
	source := control.ReplicaStatus{Group: control.FormatShardGroup(0), IsServing: true, Round: 5, BundleRequestCount: 3000, QueuedHandshakeCount: 900}
	for name, test := range map[string]struct {
		edit          func(*monitoredReplica)
		expectedCount int
	}{
		"idle":             {func(*monitoredReplica) {}, 600},
		"half as busy":     {func(r *monitoredReplica) { r.status.QueuedHandshakeCount = 450 }, 300},
		"almost as busy":   {func(r *monitoredReplica) { r.status.QueuedHandshakeCount = 700 }, 0},
		"deferring":        {func(r *monitoredReplica) { r.status.DeferredCount = 1000 }, 0},
		"unreached":        {func(r *monitoredReplica) { r.status.BundleRequestCount = 0 }, 0},
		"not serving":      {func(r *monitoredReplica) { r.status.IsServing = false }, 0},
		"in another round": {func(r *monitoredReplica) { r.status.Round-- }, 0},
		"silent":           {func(r *monitoredReplica) { r.answerTime = time.Now().Add(-time.Second) }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			group := &monitoredGroup{replicas: make([]monitoredReplica, 3)}
			group.replicas[0].setStatus(time.Now(), control.MemberStatus{ReplicaStatus: source})
			for index := 1; index < len(group.replicas); index++ {
				status := control.MemberStatus{ReplicaStatus: source}
				status.BundleRequestCount, status.QueuedHandshakeCount = 4000, 0
				group.replicas[index].setStatus(time.Now(), status)
				test.edit(&group.replicas[index])
			}
			m := &monitor{groups: map[string]*monitoredGroup{source.Group: group}}
			if move := m.planHandshakeMove(&source); move.Count != test.expectedCount {
				t.Errorf("the other replicas are %s: the move has %d connections, expected %d", name, move.Count, test.expectedCount)
			}
		})
	}
}
