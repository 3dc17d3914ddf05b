package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
)

// expectRosterWait sends a directive to a shard in shardRound, and requests its roster after delay. The coordinator has rebooted.
func expectRosterWait(t *testing.T, shardRound protocol.RoundID, delay time.Duration, expected bool, edits ...func(*operatorFixture, *monitoredGroup)) {
	t.Helper()
	f, _ := newTrainedFixture(t)
	synctest.Test(t, func(t *testing.T) {
		peers := control.NewClient(new(tls.Config), func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
		defer peers.Close()
		m, name := newShardMonitor(control.ReplicaStatus{IsServing: true, IsLeader: true, Round: shardRound}), control.FormatShardGroup(0)
		m.peers, m.board, m.hasUnrecordedLoss = peers, httpapi.NewBoard(), func() bool { return false }
		m.groups[name].replicas[0].paths = newPathSelector(replicaPath{Group: peers.NewGroup("shard.invalid:1")})
		for _, edit := range edits {
			edit(f, m.groups[name])
		}
		state := *f.service.getState()
		state.shards = [][]replica.Member{{{ID: 1}}}
		m.board.Publish(&control.Directive{Revision: 1, Announcement: protocol.Announcement{Cursor: state.getCursor()}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		m.sendDirectives(ctx, name, m.groups[name])
		time.Sleep(delay) // virtual
		seen := new(observations)
		(&driver{Service: f.service, monitor: m}).fetch(t.Context(), &state, fetchRosters, seen)
		if strings.Contains(seen.obstacle, "present their receipts") != expected {
			t.Errorf("the obstacle is %q after %v, expected a wait for receipts: %t", seen.obstacle, delay, expected)
		}
	})
}

func TestRebootedCoordinatorWaitsForTheReceiptsOfABootstrappedShard(t *testing.T) {
	expectRosterWait(t, 0, 58*time.Second, true)
	expectRosterWait(t, 0, 61*time.Second, false)
}

func TestBootstrappedShardGetsAWindowInEachTask(t *testing.T) {
	expectRosterWait(t, protocol.NewRoundID(0, 1), 58*time.Second, true, func(_ *operatorFixture, group *monitoredGroup) {
		group.firstDirectiveTime = time.Now().Add(-time.Hour)
	})
}

// neverRebootedLog is the log of a replica that has kept its witness.
type neverRebootedLog struct{ *operatorFixture }

func (neverRebootedLog) Status() replica.Status {
	return replica.Status{IsLeader: true, AcknowledgedSequence: replica.NeverRebooted}
}

// The leader had missed the lost round, and cannot tell that the other replicas have rebooted.
func TestKnownIssueLaggingLeaderDoesNotWaitForABootstrappedShard(t *testing.T) {
	expectRosterWait(t, 0, 0, false, func(f *operatorFixture, _ *monitoredGroup) { f.service.Attach(neverRebootedLog{f}) })
}

// The previous leader has just sent the shard its first directive.
func TestKnownIssueNewLeaderDoesNotWaitForABootstrappedShard(t *testing.T) {
	expectRosterWait(t, protocol.NewRoundID(1, 1), 0, false)
}
