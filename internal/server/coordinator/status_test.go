package coordinator

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
)

func TestWeatherWithoutATaskWaitsForTheTask(t *testing.T) {
	s := newState(identity.PublicKey{})
	if s.pending.hasWeather = true; !strings.HasPrefix(s.findBlockingReason(), "a task") {
		t.Errorf("the blocking reason is %q, expected a task", s.findBlockingReason())
	}
}

func TestOwnLossNamesEachForgottenShard(t *testing.T) {
	s := newOpenState()
	s.losses.own = []replica.StateLoss{testLoss}
	reason := s.prepareOwnLoss(&control.Comparison{Round: s.bundle.Version, ShardCount: 2}).describe()
	if !strings.Contains(reason, "forgot shard-1") || strings.Count(reason, "forgot") != 1 {
		t.Errorf("the reason is %q, expected it to name shard-1 alone", reason)
	}
}

func TestNewLeaderReportsNoOutageBeforeItsFirstPolls(t *testing.T) {
	f, group := newOperatorFixture(t), &monitoredGroup{members: []replica.Member{{ID: 1}}, replicas: make([]monitoredReplica, 1)}
	leader := f.service.driver.Load()
	leader.monitor.groups = map[string]*monitoredGroup{control.CoordinatorGroup: group}
	synctest.Test(t, func(t *testing.T) {
		leader.startTime = time.Now()
		time.AfterFunc(4*pollInterval, func() {
			leader.monitor.mutex.Lock()
			defer leader.monitor.mutex.Unlock()
			group.replicas[0].status.ReplicaStatus = control.ReplicaStatus{ID: 1, IsServing: true, IsLeader: true}
		})
		if status, err := f.service.getLeaderStatus(t.Context(), 0); err != nil || !status.Groups[0].IsAvailable {
			t.Errorf("the status is %+v with error %v, expected an available coordinator", status, err)
		}
	})
}
