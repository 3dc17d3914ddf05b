package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func newIdleState(remainingRoundCount int) *State {
	s := newPhaseState(protocol.PhaseIdle)
	s.remainingRoundCount, s.schedule.RoundInterval = remainingRoundCount, time.Hour
	return s
}

func TestNextRoundScheduleFollowsPauseAndSchedule(t *testing.T) {
	round := newIdleState(0).bundle.Version
	now := time.Now() // after the task was signed
	for name, test := range map[string]struct {
		state    *State
		phaseAge time.Duration
		expected control.NextRoundSchedule
	}{
		"paused":     {newIdleState(0), 0, control.NextRoundSchedule{Round: round, IsPaused: true}},
		"scheduled":  {newIdleState(1), 20 * time.Minute, control.NextRoundSchedule{Round: round, OpeningDelay: 40 * time.Minute}},
		"due":        {newIdleState(1), time.Hour, control.NextRoundSchedule{}},
		"last round": {newPhaseState(protocol.PhaseUpload), 0, control.NextRoundSchedule{}},
	} {
		if nextRound := predictOpening(test.state, &observations{now: now, phaseAge: test.phaseAge}); nextRound != test.expected {
			t.Errorf("%s: the next-round schedule is %+v, expected %+v", name, nextRound, test.expected)
		}
	}
}

func TestOpeningWaitsOnlyForSleepingMetersThatItNeeds(t *testing.T) {
	s := newIdleState(1)
	s.round.idleStartUnixNano = 1
	for name, test := range map[string]struct {
		waitingPercent, sleepingPercent int // of the minimum roster
		isOpening                       bool
	}{
		"no meter is known":       {0, 0, true},
		"the fleet sleeps":        {30, 500, false},
		"barely enough are awake": {100, 500, false},
		"enough are awake":        {130, 500, true},
		"nearly all are awake":    {100, 2, true},
		"some are not reported":   {10, 50, false},
		"too few, and none sleep": {60, 0, true},
	} {
		size := s.task.Policy.MinRosterSize
		shards := shardTotals{waitingCount: size * test.waitingPercent / 100, sleepingCount: size * test.sleepingPercent / 100}
		if next := chooseOpening(s, &observations{now: time.Now(), phaseAge: time.Hour, shards: shards}); (next.command != nil) != test.isOpening {
			t.Errorf("%s: the transition is %+v, expected an opening: %v", name, next, test.isOpening)
		}
	}
}

// A meter that loses power closes no connection, so it counts as both sleeping and waiting after its reboot.
func TestOpeningStopsWaitingForMetersThatDoNotReturn(t *testing.T) {
	for name, test := range map[string]struct {
		surplusCount  int // of waiting meters over the minimum roster
		returnSeconds float64
		failureCount  int
		expected      float64
	}{
		"the minimum roster is back": {expected: 120},
		"meters keep returning":      {returnSeconds: 300, expected: 420},
		"too few are back":           {surplusCount: -1, expected: isNeverClosed},
		"the last round has failed":  {failureCount: 1, expected: isNeverClosed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newIdleState(1)
			s.schedule.RoundInterval, s.failureCount, s.round.idleStartUnixNano = 0, test.failureCount, 1
			size := s.task.Policy.MinRosterSize
			next, actual := findCommand(s, 0, func(seconds float64, observed *observations) {
				observed.shards = shardTotals{waitingCount: size + test.surplusCount + int(min(seconds, test.returnSeconds)/10), sleepingCount: size / 2}
			})
			if _, ok := next.(*openRound); !ok && next != nil {
				t.Fatalf("the command is %+v, expected an opening", next)
			}
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func newShardMonitor(statuses ...control.ReplicaStatus) *monitor {
	group := new(monitoredGroup)
	for _, status := range statuses {
		group.replicas = append(group.replicas, monitoredReplica{status: control.MemberStatus{ReplicaStatus: status}})
	}
	return &monitor{groups: map[string]*monitoredGroup{control.FormatShardGroup(0): group}}
}

func TestOpeningWaitsForMetersThatARestartedReplicaHasForgotten(t *testing.T) {
	for name, test := range map[string]struct {
		idleTime, uptime        time.Duration // when the round becomes due
		returnSeconds, expected float64
	}{
		"they return":                 {time.Hour, time.Minute, 300, 300},
		"they never return":           {4 * time.Hour, protocol.MaxIdleDelay - 9*time.Minute, isNeverClosed, 540},
		"an early restart":            {400 * time.Second, 250 * time.Second, 900, 900},
		"a restart before they slept": {time.Hour, time.Hour - time.Minute, 300, 0},
		"a restart long ago":          {24 * time.Hour, 4 * time.Hour, 300, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newIdleState(1)
			s.schedule.RoundInterval = 0
			rosterCount := 2 * s.task.Policy.MinRosterSize
			s.history = []control.RoundSummary{{Round: s.bundle.Version, RosterCount: rosterCount}}
			_, actual := findCommand(s, 0, func(seconds float64, observed *observations) {
				s.round.idleStartUnixNano = observed.now.Add(-test.idleTime - observed.phaseAge).UnixNano()
				observed.shards = newShardMonitor(control.ReplicaStatus{
					IsServing: true, IsLeader: true, UptimeSeconds: test.uptime.Seconds() + seconds, WaitingCount: countArrivals(seconds, test.returnSeconds, 1) * rosterCount,
				}).addShards(1, 0, observed.now)
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestRestartDoesNotDelayARoundThatHasItsMinimumRoster(t *testing.T) {
	for failureCount := range 2 {
		s := newIdleState(1)
		size := s.task.Policy.MinRosterSize
		s.failureCount, s.history = failureCount, []control.RoundSummary{{Round: s.bundle.Version, RosterCount: size * 5 / 4}}
		expectOpeningAfterRestart(t, s, time.Minute, size)
	}
}

// expectOpeningAfterRestart requires a round to open after an idle hour, although a replica has the given uptime.
func expectOpeningAfterRestart(t *testing.T, s *State, uptime time.Duration, waitingCount int) {
	t.Helper()
	now := time.Now()
	next := new(planner).chooseTransition(s, &observations{now: now, phaseAge: time.Hour, shards: shardTotals{waitingCount: waitingCount, lastStartTime: now.Add(-uptime)}})
	if _, ok := next.command.(*openRound); !ok {
		t.Errorf("the transition is %+v with %d waiting meters, expected an opening", next, waitingCount)
	}
}

// A meter that has accepted no task knows only the coordinator's addresses.
func TestMetersThatWaitAtTheCoordinatorAreCounted(t *testing.T) {
	m := newShardMonitor(control.ReplicaStatus{WaitingCount: 1, SleepingCount: 10})
	m.groups[control.CoordinatorGroup] = m.groups[control.FormatShardGroup(0)]
	if totals := m.addShards(1, 0, time.Now()); totals.waitingCount != 2 || totals.sleepingCount != 20 {
		t.Errorf("%d meters wait and %d sleep, expected 2 and 20", totals.waitingCount, totals.sleepingCount)
	}
}

func TestRoundWithoutRosterDoesNotHideForgottenMeters(t *testing.T) {
	s, now := newIdleState(1), time.Now()
	s.history = []control.RoundSummary{{Round: s.bundle.Version, RosterCount: fleetSize}, {Round: s.bundle.Version}}
	observed := &observations{now: now, phaseAge: time.Hour, shards: shardTotals{lastStartTime: now.Add(-time.Minute)}}
	if addForgottenMeters(s, observed); observed.shards.sleepingCount != fleetSize {
		t.Errorf("%d meters count as sleeping, expected the last roster's %d", observed.shards.sleepingCount, fleetSize)
	}
}
