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

// windowCase describes a new leader and its shard. By default, the leader has rebooted and the shard has no directive.
type windowCase struct {
	shardRound         protocol.RoundID
	outage             time.Duration // of the shard, from one second after the election
	pause              time.Duration // of the leader and the shard, after outage
	outageInterval     time.Duration // between further outages of one second, or zero for none
	termDuration       time.Duration // between further elections of the coordinator, or zero for none
	hasNeverRebooted   bool
	hasInheritedTask   bool
	firstObservedRound protocol.RoundID   // of the coordinator's processes
	window             presentationWindow // before the directive
	editState          func(*State)
}

// expectRosterWait sends a directive to the shard of test, and requests its roster after the outage, the pause and delay.
func expectRosterWait(t *testing.T, test windowCase, delay time.Duration, expected bool) {
	t.Helper()
	f, _ := newTrainedFixture(t)
	if test.hasNeverRebooted {
		f.service.Attach(neverRebootedLog{f})
	}
	synctest.Test(t, func(t *testing.T) {
		peers := control.NewClient(new(tls.Config), func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
		defer peers.Close()
		m, name := newShardMonitor(control.ReplicaStatus{IsServing: true, IsLeader: true, Round: test.shardRound}), control.FormatShardGroup(0)
		m.groups[control.CoordinatorGroup] = newShardMonitor(control.ReplicaStatus{IsServing: true, FirstObservedRound: test.firstObservedRound}).groups[name]
		m.peers, m.board, m.hasUnrecordedLoss = peers, httpapi.NewBoard(), func() bool { return false }
		m.groups[name].window = test.window
		member := &m.groups[name].replicas[0]
		member.paths = newPathSelector(replicaPath{Group: peers.NewGroup("shard.invalid:1")})
		state := *f.service.getState()
		state.shards = [][]replica.Member{{{ID: 1}}}
		if test.editState != nil {
			test.editState(&state)
		}
		m.board.Publish(&control.Directive{Revision: 1, Announcement: protocol.Announcement{Cursor: state.getCursor()}})
		runMonitor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			m.sendDirectives(ctx, name, m.groups[name])
		}
		runMonitor(time.Second)
		member.status.Round, member.status.Revision, member.status.IsServing = state.getCursor().Round, 1, false
		runMonitor(test.outage)
		member.status.IsServing = true
		time.Sleep(test.pause) // virtual
		for age := time.Duration(0); age < delay; age += time.Second {
			if test.termDuration > 0 && age%test.termDuration == 0 {
				m.groups[name] = &monitoredGroup{replicas: m.groups[name].replicas} // [Service.lead] starts with a new monitor
			}
			member.status.IsServing = test.outageInterval == 0 || age%test.outageInterval != 0
			runMonitor(time.Second)
		}
		seen := new(observations)
		(&driver{Service: f.service, monitor: m, hasInheritedTask: test.hasInheritedTask}).fetch(t.Context(), &state, fetchRosters, seen)
		if strings.Contains(seen.obstacle, "present their receipts") != expected {
			t.Errorf("the obstacle is %q after %v in %+v, expected a wait for receipts: %t", seen.obstacle, delay, test, expected)
		}
	})
}

// expectWholeWindow requires a wait that ends after 60 s of the shard's availability.
func expectWholeWindow(t *testing.T, test windowCase) {
	t.Helper()
	expectRosterWait(t, test, 58*time.Second, true)
	expectRosterWait(t, test, 61*time.Second, false)
}

func addPublishedReceipts(state *State) { state.losses.publishedReceiptCounts = []int{300} }

func enterRosterPhase(state *State) {
	state.round.phase, state.round.shardCount = protocol.PhaseRoster, 1
}

func setZeroPublishedReceipts(state *State) { state.losses.publishedReceiptCounts = []int{0} }

// neverRebootedLog is the log of a replica that has kept its witness.
type neverRebootedLog struct{ *operatorFixture }

func (neverRebootedLog) Status() replica.Status {
	return replica.Status{IsLeader: true, AcknowledgedSequence: replica.NeverRebooted}
}

func TestRebootedCoordinatorWaitsForTheReceiptsOfABootstrappedShard(t *testing.T) {
	expectWholeWindow(t, windowCase{})
}

func TestBootstrappedShardGetsAWindowInEachTask(t *testing.T) {
	hourAgo := time.Date(1999, 12, 31, 23, 0, 0, 0, time.UTC) // the virtual clock starts in 2000
	ended := presentationWindow{startTime: hourAgo, observationTime: hourAgo.Add(time.Hour)}
	expectWholeWindow(t, windowCase{shardRound: protocol.NewRoundID(0, 1), window: ended})
	ended.wasShardEmpty = true
	expectWholeWindow(t, windowCase{shardRound: protocol.NewRoundID(0, 1), window: ended, editState: addPublishedReceipts})
}

// The previous leader has just sent the shard its first directive.
func TestNewLeaderWaitsForABootstrappedShard(t *testing.T) {
	for _, editState := range []func(*State){nil, enterRosterPhase, setZeroPublishedReceipts} {
		expectWholeWindow(t, windowCase{shardRound: protocol.NewRoundID(1, 1), editState: editState})
	}
}

func TestPauseOfBothGroupsExtendsTheWindow(t *testing.T) {
	test := windowCase{pause: 65 * time.Second}
	expectRosterWait(t, test, 0, true) // the driver resumes before the monitor
	expectWholeWindow(t, test)
}

func TestMembershipChangeKeepsTheWindow(t *testing.T) {
	m, name := newShardMonitor(), control.FormatShardGroup(0)
	m.peers = control.NewClient(new(tls.Config), func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })
	defer m.peers.Close()
	expected := presentationWindow{startTime: time.Unix(1, 0), observationTime: time.Unix(31, 0), wasShardEmpty: true}
	m.groups[name].window, m.groups[name].stop = expected, func() {}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that nothing is polled
	m.trackGroup(ctx, name, []replica.Member{{ID: 4, PeerAddress: "shard.invalid:1"}})
	m.tasks.Wait()
	if group := m.groups[name]; len(group.members) != 1 || group.window != expected {
		t.Errorf("the window is %+v with %d members, expected %+v with 1", group.window, len(group.members), expected)
	}
}

// singleStepLog ends the term after the driver's first step, and keeps that driver.
type singleStepLog struct {
	*operatorFixture
	driver *driver
}

func (l *singleStepLog) Status() replica.Status {
	l.driver = l.service.driver.Load()
	return replica.Status{IsLeader: l.driver == nil}
}

func TestLeaderSuspectsARebootOnlyWithATaskFromBeforeItsTerm(t *testing.T) {
	trained, _ := newTrainedFixture(t)
	for expected, f := range map[bool]*operatorFixture{false: newOperatorFixture(t), true: trained} {
		log := &singleStepLog{operatorFixture: f}
		f.service.driver.Store(nil)
		f.service.Attach(log)
		f.service.lead(t.Context(), 0)
		if actual := log.driver.mayMajorityHaveRebooted(); actual != expected {
			t.Errorf("mayMajorityHaveRebooted is %t, expected %t", actual, expected)
		}
	}
}

func TestOutageOfABootstrappedShardExtendsItsWindow(t *testing.T) {
	expectWholeWindow(t, windowCase{outage: 90 * time.Second})
}

// The leader had missed the lost round, and the other replicas have restarted since the task's publication.
func TestLaggingLeaderWaitsForAnEmptyShard(t *testing.T) {
	expectWholeWindow(t, windowCase{hasNeverRebooted: true, hasInheritedTask: true, firstObservedRound: protocol.NewRoundID(1, 1)})
}

func TestFailoversAndNewDeploymentsDoNotWaitForReceipts(t *testing.T) {
	round := protocol.NewRoundID(1, 1)
	for name, test := range map[string]windowCase{
		"new deployment":                      {hasNeverRebooted: true},
		"failover before the first directive": {hasNeverRebooted: true, hasInheritedTask: true, firstObservedRound: 1},
		"failover in the first round":         {hasNeverRebooted: true, hasInheritedTask: true, firstObservedRound: 1, shardRound: round},
		"reboot after an endorsed round":      {hasInheritedTask: true, shardRound: round, editState: addPublishedReceipts},
		"reboot after the first roster":       {hasInheritedTask: true, shardRound: round, editState: func(state *State) { state.round.phase, state.round.shardCount = protocol.PhaseSeal, 1 }},
	} {
		t.Run(name, func(t *testing.T) { expectRosterWait(t, test, 0, false) })
	}
}

// The leader had missed the lost round, and the previous one has just sent the shard its first directive.
func TestKnownIssueLaggingLeaderDoesNotWaitForABootstrappedShard(t *testing.T) {
	round := protocol.NewRoundID(1, 1)
	expectRosterWait(t, windowCase{shardRound: round, hasNeverRebooted: true, hasInheritedTask: true, firstObservedRound: round}, 0, false)
}

// The shard has completed a round of an earlier task under the previous leader, and a lost task is published again.
func TestKnownIssueNewLeaderDoesNotWaitForABootstrappedShard(t *testing.T) {
	expectRosterWait(t, windowCase{shardRound: protocol.NewRoundID(0, 1), hasInheritedTask: true, editState: addPublishedReceipts}, 0, false)
}

// Each term lasts 40 s, and starts its window at zero, although the shard has had its directive since the first.
func TestKnownIssueCoordinatorElectionsHoldTheRoster(t *testing.T) {
	for name, receiptCounts := range map[string][]int{"first round": nil, "no receipts in the last endorsed round": {0}} {
		t.Run(name, func(t *testing.T) {
			test := windowCase{shardRound: protocol.NewRoundID(1, 1), hasInheritedTask: true, termDuration: 40 * time.Second, editState: func(state *State) {
				enterRosterPhase(state)
				state.losses.publishedReceiptCounts = receiptCounts
			}}
			expectRosterWait(t, test, 240*time.Second, true)
			test.termDuration = 0
			expectRosterWait(t, test, 61*time.Second, false)
		})
	}
}

// Outages of one second cover each presentation of a meter that tries every 30 s.
func TestKnownIssueShortOutagesHideAPresentedReceipt(t *testing.T) {
	expectRosterWait(t, windowCase{outageInterval: 30 * time.Second}, 64*time.Second, false)
}
