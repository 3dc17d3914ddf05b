package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestNewLeaderAbandonsWithoutAShardUnlessAMajorityHasRestarted(t *testing.T) {
	round := newOpenState().bundle.Version
	for name, test := range map[string]struct {
		firstRounds []protocol.RoundID
		isAbandoned bool
	}{
		"one replica is down":         {[]protocol.RoundID{1, round, 0}, true},
		"one replica has restarted":   {[]protocol.RoundID{1, 1, round + 1}, true},
		"two replicas have restarted": {[]protocol.RoundID{1, round + 1, round + 1}, false},
		"one of each":                 {[]protocol.RoundID{1, round + 1, 0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, group := newOperatorFixture(t), new(monitoredGroup)
			requireNoError(f.service.machine.Read(func(state *State) error { *state = *newPhaseState(protocol.PhaseUpload); return nil }))
			for index, firstRound := range test.firstRounds {
				status := control.ReplicaStatus{ID: uint64(index), IsServing: true, FirstObservedRound: firstRound}
				group.replicas = append(group.replicas, monitoredReplica{status: control.MemberStatus{ReplicaStatus: status}, clock: newClockSample(time.Now(), 0)})
			}
			leader := f.service.driver.Load()
			leader.hasComparedShard.Store(false)
			leader.firstCertainVersion.Store(uint64(round + 1))
			leader.monitor.groups = map[string]*monitoredGroup{control.CoordinatorGroup: group}
			err := f.AbandonRound(t.Context(), round)
			if isAbandoned := len(f.getStatus().History) == 1; isAbandoned != test.isAbandoned || (err == nil) != isAbandoned || err != nil && !strings.Contains(err.Error(), firstComparison) {
				t.Errorf("isAbandoned is %v with error %v, expected %v", isAbandoned, err, test.isAbandoned)
			}
		})
	}
}
