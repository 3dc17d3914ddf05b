package coordinator

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/nettest"
)

// votersLog is the log of member 1, which does not serve.
type votersLog struct {
	machine.Log
	members []replica.Member
}

func (l votersLog) GetStatus() replica.Status { return replica.Status{ID: 1, Members: l.members} }

// clockFailover describes the failure of member 3, and how far the clocks of members 2 and 3 are ahead of member 1's.
type clockFailover struct {
	survivorOffset, failedOffset time.Duration
	suspensionTime               time.Duration // of member 1, after the failure
	isLeading                    bool          // during that suspension
	isOnlyWallClockSet           bool          // member 2's wall clock advances by suspensionTime, and its uptime does not
	isTermEarlier                bool          // than the failure
	hasRestarted                 bool          // both survivors, since the current version
}

// observe returns the observations of member 1 as the leader, a minute after the failure.
func (f clockFailover) observe(t *testing.T) *observations {
	members := []replica.Member{{ID: 1, PeerAddress: "1.invalid:1"}, {ID: 2, PeerAddress: "2.invalid:1"}, {ID: 3, PeerAddress: "3.invalid:1"}}
	issuer, err := authority.New()
	requireNoError(err)
	certificate, err := issuer.IssueServer("test")
	requireNoError(err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	requireNoError(err)
	state, firstObservedRound := newOpenState(), protocol.RoundID(1)
	if f.hasRestarted {
		firstObservedRound = state.bundle.Version + 1
	}
	var hasFailed, hasResumed atomic.Bool
	startTime := time.Now()
	networks, servers := map[string]*nettest.Network{}, map[string]*http.Server{}
	for _, member := range members {
		mux, network := http.NewServeMux(), nettest.NewNetwork(0)
		httpapi.NewRouter(mux)(control.RouteReplica, func(_ context.Context, call *httpapi.Call) error {
			offset := map[uint64]time.Duration{2: f.survivorOffset, 3: f.failedOffset}[member.ID]
			uptime := time.Since(startTime)
			if hasResumed.Load() && member.ID == 2 {
				if offset += f.suspensionTime; !f.isOnlyWallClockSet {
					uptime += f.suspensionTime
				}
			}
			return call.WriteJSON(&control.ReplicaStatus{
				Group: control.CoordinatorGroup, ID: member.ID, Time: time.Now().Add(offset), UptimeSeconds: uptime.Seconds(), FirstObservedRound: firstObservedRound,
			})
		})
		server := &http.Server{Handler: mux}
		networks[member.PeerAddress], servers[member.PeerAddress] = network, server
		go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
		defer server.Close()
	}
	peers := control.NewClient(issuer.GetTrust().NewClientTLS(), func(ctx context.Context, address string) (net.Conn, error) {
		if hasFailed.Load() && address == members[2].PeerAddress {
			return nil, syscall.ECONNREFUSED
		}
		return networks[address].Dial(ctx, address)
	})
	defer peers.Close()
	s := NewService(identity.PublicKey{}, peers, slog.New(slog.DiscardHandler))
	s.Attach(votersLog{members: members})
	d := &driver{Service: s, memberID: 1, monitor: &monitor{peers: peers, publisher: s.publisher, groups: map[string]*monitoredGroup{}}}
	d.firstCertainVersion.Store(uint64(state.bundle.Version + 1))
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer d.monitor.tasks.Wait()
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.Run(ctx) })
	if f.isTermEarlier {
		d.monitor.trackGroup(ctx, control.CoordinatorGroup, members)
	}
	time.Sleep(5*time.Second + clockSampleInterval/2)
	hasFailed.Store(true)
	hasResumed.Store(!f.isLeading)
	_ = servers[members[2].PeerAddress].Close()
	time.Sleep(time.Minute)
	d.monitor.trackGroup(ctx, control.CoordinatorGroup, members)
	time.Sleep(5 * time.Second)
	if f.isLeading {
		d.observeCoordinator(state)
		hasResumed.Store(true)
		time.Sleep(5 * time.Second)
	}
	return d.observeCoordinator(state)
}

func TestNewLeaderKnowsTheClockOfAFailedReplica(t *testing.T) {
	for name, test := range map[string]struct{ survivorOffset, failedOffset, expectedOffset time.Duration }{
		"the follower is behind":      {-24 * time.Hour, 0, 0},
		"the follower is ahead":       {24 * time.Hour, 0, 0},
		"the leader is behind":        {24 * time.Hour, 24 * time.Hour, 24 * time.Hour},
		"the leader is ahead":         {-24 * time.Hour, -24 * time.Hour, -24 * time.Hour},
		"the failed replica is ahead": {0, 24 * time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			observed := clockFailover{survivorOffset: test.survivorOffset, failedOffset: test.failedOffset}.observe(t)
			if expected := (majorityClock{minOffset: test.expectedOffset, maxOffset: test.expectedOffset}); observed.clock != expected {
				t.Errorf("%s: the clock is %+v, expected %+v", name, observed.clock, expected)
			}
		})
	}
}

func TestLeaderThatMayHaveForgottenStepsUsesNoEarlierClockSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observed := clockFailover{survivorOffset: time.Hour, hasRestarted: true}.observe(t)
		if expected := (majorityClock{maxOffset: time.Hour}); !observed.mayHaveForgottenSteps || observed.clock != expected {
			t.Errorf("mayHaveForgottenSteps is %v and the clock is %+v, expected true and %+v", observed.mayHaveForgottenSteps, observed.clock, expected)
		}
	})
}

func TestSuspendedReplicaUsesNoEarlierClockSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if clock, expected := (clockFailover{suspensionTime: 2 * time.Hour}).observe(t).clock, (majorityClock{maxOffset: 2 * time.Hour}); clock != expected {
			t.Errorf("the clock is %+v, expected %+v", clock, expected)
		}
	})
}

func TestSuspendedLeaderDiscardsTheSampleOfAFailedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		failover clockFailover
		expected majorityClock
	}{
		"the leader was suspended":     {clockFailover{suspensionTime: 2 * time.Hour}, majorityClock{maxOffset: 2 * time.Hour}},
		"the follower was suspended":   {clockFailover{suspensionTime: -2 * time.Hour}, majorityClock{}},
		"the follower's clock was set": {clockFailover{suspensionTime: 2 * time.Hour, isOnlyWallClockSet: true}, majorityClock{}},
	} {
		for _, isTermEarlier := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				test.failover.isLeading, test.failover.isTermEarlier = true, isTermEarlier
				expected := test.expected
				if offset := test.failover.suspensionTime; !isTermEarlier { // both survivors may have been suspended, so only their clocks count
					expected = majorityClock{minOffset: min(offset, 0), maxOffset: max(offset, 0)}
				}
				if clock := test.failover.observe(t).clock; clock != expected {
					t.Errorf("%s, with isTermEarlier %v: the clock is %+v, expected %+v", name, isTermEarlier, clock, expected)
				}
			})
		}
	}
}

// The leader's poll is the first that member 2 answers after the suspension.
func TestLeaderAdoptsNoSampleBeforeItHasNoticedItsSuspension(t *testing.T) {
	members, now := []replica.Member{{ID: 2}, {ID: 3}}, time.Now()
	var earlier peerClocks
	for _, member := range members {
		earlier.addSample(member, newClockSample(now, 0))
	}
	replicas := []monitoredReplica{{clock: newClockSample(now, 2*time.Hour)}, {status: control.MemberStatus{Error: "connection refused"}}}
	m := &monitor{groups: map[string]*monitoredGroup{control.CoordinatorGroup: {members: members, replicas: replicas}}}
	if m.adoptSamples(&earlier, newClockSample(now, 0)); !replicas[1].clock.reading.IsZero() {
		t.Errorf("the failed replica has the sample %+v, expected none", replicas[1].clock)
	}
}

// Members 1 and 2 have been suspended together, which no clock shows until one of theirs is corrected.
func TestCorrectionOfASurvivorsClockDiscardsTheAdoptedSample(t *testing.T) {
	for name, test := range map[string]struct {
		leaderStep, followerStep time.Duration
		isSampleExpected         bool
	}{
		"the leader's clock":   {leaderStep: 2 * time.Hour},
		"the follower's clock": {followerStep: 2 * time.Hour},
		"no clock, a control":  {isSampleExpected: true},
	} {
		members, now := []replica.Member{{ID: 2}, {ID: 3}}, time.Now()
		var earlier peerClocks
		for _, member := range members {
			earlier.addSample(member, newClockSample(now, 0))
		}
		replicas := []monitoredReplica{{clock: newClockSample(now, 0)}, {status: control.MemberStatus{Error: "connection refused"}}}
		m := &monitor{groups: map[string]*monitoredGroup{control.CoordinatorGroup: {members: members, replicas: replicas}}}
		if m.adoptSamples(&earlier, newClockSample(now, 0)); replicas[1].clock.reading.IsZero() {
			t.Fatalf("%s: the failed replica has no sample before the correction", name)
		}
		now = now.Add(time.Minute)
		replicas[0].clock = newClockSample(now, test.followerStep)
		m.adoptSamples(&earlier, newClockSample(now, test.leaderStep))
		if hasSample := !replicas[1].clock.reading.IsZero(); hasSample != test.isSampleExpected {
			t.Errorf("%s: hasSample is %v, expected %v", name, hasSample, test.isSampleExpected)
		}
	}
}
