package coordinator

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

// startDirectives makes the fixture send a directive with a bundle of [testSumSize] bytes to its first replica. The others stand for further paths.
func (f *sumFixture) startDirectives(ctx context.Context) {
	name, leader := control.FormatShardGroup(0), f.members[0]
	group := &monitoredGroup{members: f.members, replicas: []monitoredReplica{{
		status: control.MemberStatus{PeerAddress: leader.PeerAddress, ReplicaStatus: control.ReplicaStatus{IsServing: true, IsLeader: true}},
		paths:  newPathSelector(replicaPath{Group: f.peers.NewGroup(leader.PeerAddress)}),
	}}}
	paths := []replicaPath{group.replicas[0].paths.polledPath}
	for _, relay := range f.members[1:] {
		paths = append(paths, replicaPath{Group: f.peers.NewGroup(relay.PeerAddress), relayAddress: relay.PeerAddress})
	}
	group.replicas[0].paths.recordPoll(paths, 0, nil)
	f.monitor.groups, f.monitor.publisher = map[string]*monitoredGroup{name: group}, httpapi.NewDirectivePublisher()
	f.monitor.publisher.Publish(&control.Directive{Bundle: f.sum, Announcement: protocol.Announcement{
		Cursor: protocol.Cursor{Round: 1}, BundleDigest: protocol.HashEncodedBundle(f.sum),
	}})
	go f.monitor.sendDirectives(ctx, name, group)
}

func TestDirectiveArrivesOverASlowLink(t *testing.T) {
	const transferTime = 20 * time.Second
	runSumFixture(t, []sumReplica{{bytesPerSecond: testSumSize / int(transferTime.Seconds())}}, func(t *testing.T, f *sumFixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.startDirectives(ctx)
		if time.Sleep(transferTime + 3*pollTimeout); f.directiveCount.Load() != 1 {
			t.Errorf("%d directives have arrived, expected 1%s", f.directiveCount.Load(), f.monitor.describeDirectiveFailure(1))
		}
	})
}

// The relays in the shard share the slow link of the coordinator's leader, and precede those in the coordinator.
func TestDirectiveTriesEveryPathBeforeItTakesASlowOne(t *testing.T) {
	slow := sumReplica{bytesPerSecond: testSumSize / 60}
	runSumFixture(t, []sumReplica{slow, slow, slow, {bytesPerSecond: 10 * testSumSize}}, func(t *testing.T, f *sumFixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.startDirectives(ctx)
		if time.Sleep(4 * pollTimeout); f.directiveCount.Load() == 0 {
			t.Error("no directive has arrived, expected one on the fourth path")
		}
	})
}

func TestRetriesOfADirectiveToASilentReplicaTimeOutEarly(t *testing.T) {
	runSumFixture(t, []sumReplica{{}}, func(t *testing.T, f *sumFixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.startDirectives(ctx)
		time.Sleep(time.Minute)
		f.monitor.mutex.Lock()
		defer f.monitor.mutex.Unlock()
		if age := time.Since(f.monitor.groups[control.FormatShardGroup(0)].replicas[0].paths.failureTimes[""]); age > pollTimeout*3/2 {
			t.Errorf("the last attempt ended %v ago, expected one about every %v", age, pollTimeout)
		}
	})
}
