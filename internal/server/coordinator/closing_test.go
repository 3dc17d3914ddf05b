package coordinator

import (
	"math"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

const (
	fleetSize = 1000
	// isNeverClosed is the closing time of a phase that is still open after 20 minutes.
	isNeverClosed = math.MaxFloat64
)

// newPhaseState returns a state in the given phase, whose roster will be, or is, fleetSize meters.
func newPhaseState(phase protocol.Phase) *State {
	s := newOpenState()
	s.schedule, s.round.phase, s.round.openingUnixNano = control.DefaultSchedule, phase, time.Now().UnixNano()
	var err error
	s.round.context, err = protocol.NewRound(s.bundle.Version, s.task, s.authority)
	requireNoError(err)
	parameters, err := s.round.context.DeriveParameters(fleetSize)
	requireNoError(err)
	s.round.committee, s.round.session = &protocol.Committee{RosterSize: fleetSize}, &protocol.Session{Parameters: parameters}
	return s
}

// findCommand returns the first command of a planner that starts at startSeconds into the phase, and its time.
func findCommand(s *State, startSeconds float64, observe func(seconds float64, seen *observations)) (command, float64) {
	p, startTime := new(planner), time.Now()
	if age := time.Duration(startSeconds) * time.Second; age > 0 {
		s.round.clock = roundClock{PhaseAge: age, TimeoutAge: age, UnixNano: startTime.Add(age).UnixNano()}
	}
	for age := time.Duration(startSeconds) * time.Second; age < 20*time.Minute; age += 50 * time.Millisecond {
		seen := &observations{now: startTime.Add(age), roundAge: age, phaseAge: age, hasComparedShard: true}
		observe(age.Seconds(), seen)
		if next := p.chooseTransition(s, seen).command; next != nil {
			return next, age.Seconds()
		}
	}
	return nil, isNeverClosed
}

func checkClosingTime(t *testing.T, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 0.2+expected/500 {
		t.Errorf("the phase ends after %g s, expected %g s", actual, expected)
	}
}

// countArrivals returns how many of count meters, spread evenly over duration seconds, have arrived.
func countArrivals(seconds, duration float64, count int) int {
	return int(min(seconds/duration, 1) * float64(count))
}

func TestCheckInCloses(t *testing.T) {
	for name, test := range map[string]struct {
		duration     float64
		count        int
		edit         func(seconds float64, shards *shardTotals)
		leaderChange float64
		expected     float64
	}{
		"a burst":                       {duration: 5, count: fleetSize, expected: 6},
		"a slow fleet":                  {duration: 90, count: fleetSize, expected: 99.7},
		"at the window":                 {duration: 300, count: fleetSize, expected: 240},
		"late, while meters arrive":     {duration: 500, count: fleetSize, expected: 300},
		"too few, after the window":     {duration: 5, count: 100, expected: 240},
		"too few, only at the stall":    {duration: 360, count: 500, expected: 399},
		"a new leader":                  {duration: 5, count: fleetSize, leaderChange: 5, expected: 6},
		"a new leader after the window": {duration: 5, count: 100, leaderChange: 1000, expected: 1111.1},
		"usual dropouts": {duration: 1, count: 970, expected: 13, edit: func(_ float64, shards *shardTotals) {
			shards.bundleRequestCount = fleetSize
		}},
		"negligible dropouts": {duration: 1, count: 998, expected: 2, edit: func(_ float64, shards *shardTotals) {
			shards.bundleRequestCount = fleetSize
		}},
		"14% are still downloading": {duration: 1, count: 860, expected: 16, edit: func(_ float64, shards *shardTotals) {
			shards.bundleRequestCount = fleetSize
		}},
		"10% cannot reach their replica": {duration: 1, count: 900, expected: 8.2, edit: func(_ float64, shards *shardTotals) {
			shards.bundleRequestCount, shards.unseenRequestCount = 900, 100
		}},
		"a replica has restarted without its count": {duration: 1, count: fleetSize, expected: 12, edit: func(_ float64, shards *shardTotals) {
			shards.bundleRequestCount, shards.unseenRequestCount = fleetSize, 500
		}},
		"a flood of bundle requests": {duration: 1, count: fleetSize, expected: 30, edit: func(seconds float64, shards *shardTotals) {
			shards.bundleRequestCount = int(1e6 * seconds)
		}},
		"meters that were told to return": {duration: 1, count: fleetSize, expected: 20, edit: func(seconds float64, shards *shardTotals) {
			shards.deferredCount = 10 - countArrivals(seconds, 20, 1)*10
		}},
		"an election": {duration: 5, count: fleetSize, expected: 6.2, edit: func(seconds float64, shards *shardTotals) {
			setOutage(shards, seconds > 5 && seconds <= 5.2)
		}},
		"an outage of 40 s": {duration: 5, count: fleetSize, expected: 57, edit: func(seconds float64, shards *shardTotals) {
			setOutage(shards, seconds > 5 && seconds <= 45)
		}},
		"a failover": {duration: 5, count: fleetSize, expected: 13, edit: func(seconds float64, shards *shardTotals) {
			shards.isFailingOver = seconds > 5 && seconds < 13
		}},
		"a replica that was silent before": {duration: 1, count: fleetSize, expected: 8, edit: func(_ float64, shards *shardTotals) {
			shards.hasSilentReplica = true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			next, actual := findCommand(newPhaseState(protocol.PhaseCheckIn), test.leaderChange, func(seconds float64, seen *observations) {
				seen.shards.rosterCount, seen.shards.ticketCount = countArrivals(seconds, test.duration, test.count), lattice.CommitteeSize
				if test.edit != nil {
					test.edit(seconds, &seen.shards)
				}
			})
			if _, ok := next.(*closeCheckIn); !ok {
				t.Fatalf("the command is %+v, expected the end of check-in", next)
			}
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func setOutage(shards *shardTotals, isDown bool) {
	if isDown {
		shards.unavailable = []string{control.FormatShardGroup(0)}
	}
}

func TestUploadCloses(t *testing.T) {
	for name, test := range map[string]struct {
		duration     float64
		count        int
		others       shardTotals
		roundTimeout time.Duration
		expected     float64
	}{
		"every meter has a receipt":          {duration: 5, count: fleetSize, others: shardTotals{isFailingOver: true}, expected: 5},
		"usual dropouts":                     {duration: 5, count: 970, expected: 17},
		"negligible dropouts":                {duration: 5, count: 998, expected: 6},
		"0.5% are missing":                   {duration: 5, count: 995, expected: 9},
		"7% are missing":                     {duration: 5, count: 930, expected: 17},
		"25% are missing":                    {duration: 5, count: 750, expected: 35},
		"1% have weak uplinks":               {duration: 5, count: 970, others: shardTotals{activeUploadCount: 10}, expected: 17},
		"2% have weak uplinks":               {duration: 5, count: 980, others: shardTotals{activeUploadCount: 20}, expected: 300},
		"10% have weak uplinks":              {duration: 5, count: 900, others: shardTotals{activeUploadCount: 100}, expected: 300},
		"1% withhold their last byte":        {duration: 5, count: 970, others: shardTotals{activeUploadCount: 10, finishingUploadCount: 10}, expected: 17},
		"1% were told to return":             {duration: 5, count: 970, others: shardTotals{deferredCount: 10}, expected: 17},
		"1% withhold in a long phase":        {duration: 60, count: 970, others: shardTotals{activeUploadCount: 10, finishingUploadCount: 10}, expected: 80},
		"too few, after the window":          {duration: 5, count: 100, expected: 300},
		"too few, while receipts trickle in": {duration: 1000, count: 40, expected: 1052.6},
		"too few, while many are active":     {duration: 5, count: 100, others: shardTotals{activeUploadCount: 800}, expected: isNeverClosed},
		"receipts flow beyond the window":    {duration: 600, count: 990, expected: 630},
		"enough, before the round times out": {duration: 1000, count: 990, roundTimeout: 20 * time.Minute, expected: 900},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			if test.roundTimeout > 0 {
				s.schedule.RoundTimeout = test.roundTimeout
			}
			next, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				seen.shards = test.others
				seen.shards.receiptCount = countArrivals(seconds, test.duration, test.count)
			})
			if _, ok := next.(*closeUpload); !ok && next != nil {
				t.Fatalf("the command is %+v, expected the end of the uploads", next)
			}
			checkClosingTime(t, actual, test.expected)
		})
	}
}

// The counter of a replica that restarts falls to 0.
func TestFirstProofAttemptsHoldTheUploadOpenDespiteARestart(t *testing.T) {
	_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, seen *observations) {
		seen.shards.receiptCount, seen.shards.startedUploadCount = 970, countArrivals(seconds, 8, 80)
		if seconds < 0.5 {
			seen.shards.startedUploadCount += 500
		}
	})
	checkClosingTime(t, actual, 19.7)
}

func TestReplicaCountsAsSilentJustAfterItsReturn(t *testing.T) {
	serving, silent := control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true}}, control.MemberStatus{IsSilent: true}
	for name, test := range map[string]struct {
		previous control.MemberStatus
		pollGap  time.Duration
		expected bool
	}{
		"no fault":                {serving, 50 * time.Millisecond, false},
		"a poll that timed out":   {silent, 50 * time.Millisecond, true},
		"a poll that was stalled": {serving, 2 * staleAge, true},
	} {
		group := &monitoredGroup{replicas: []monitoredReplica{{status: serving}}}
		m, timer := &monitor{groups: map[string]*monitoredGroup{control.FormatShardGroup(0): group}}, &group.replicas[0].failover
		returnTime := time.Now()
		timer.observe(returnTime.Add(-test.pollGap), &test.previous)
		for age := time.Duration(0); age <= returnGrace; age += 50 * time.Millisecond {
			timer.observe(returnTime.Add(age), &serving)
			if actual, expected := m.addShards(1, 0, returnTime.Add(age)).hasSilentReplica, test.expected && age < returnGrace; actual != expected {
				t.Errorf("%s: hasSilentReplica is %v after %v, expected %v", name, actual, age, expected)
			}
		}
	}
}

func TestFailoverTimer(t *testing.T) {
	var (
		serving = control.MemberStatus{ReplicaStatus: control.ReplicaStatus{IsServing: true}}
		unready = control.MemberStatus{}
		refused = control.MemberStatus{Error: "connection refused"}
		silent  = control.MemberStatus{Error: "timeout", IsSilent: true}
	)
	for name, test := range map[string]struct {
		polls    []control.MemberStatus // one per 100 ms after the last that showed it serving; the last repeats
		expected time.Duration
	}{
		"an election":                {[]control.MemberStatus{unready, serving}, 200 * time.Millisecond},
		"a killed process":           {[]control.MemberStatus{refused}, refusalGrace},
		"a follower that is cut off": {[]control.MemberStatus{unready}, unreadyGrace},
		"a paused process":           {[]control.MemberStatus{silent}, silenceGrace},
		"a reboot":                   {[]control.MemberStatus{silent, refused, unready}, silenceGrace},
	} {
		t.Run(name, func(t *testing.T) {
			var timer failoverTimer
			startTime, age := time.Now(), time.Duration(0)
			timer.observe(startTime, &serving)
			if timer.isRunning(startTime.Add(staleAge)) || !timer.isRunning(startTime.Add(time.Second)) {
				t.Errorf("expected a failover only once a poll is unanswered for more than %v", staleAge)
			}
			if timer.isRunning(startTime.Add(-time.Microsecond)) {
				t.Error("expected no failover if a successful poll is newer than the caller's time")
			}
			for index := 0; index == 0 || timer.isRunning(startTime.Add(age)); index++ {
				age += 100 * time.Millisecond
				timer.observe(startTime.Add(age), &test.polls[min(index, len(test.polls)-1)])
			}
			if age != test.expected {
				t.Errorf("the failover lasts %v, expected %v", age, test.expected)
			}
		})
	}
}

func TestLargeUploadClosesSoonAfterAnAbruptEnd(t *testing.T) {
	const rosterSize = 300_000
	for name, test := range map[string]struct {
		stragglersPerSecond float64
		expected            float64
	}{
		"no stragglers":                     {0, 111.7},
		"a few stragglers":                  {30, 111.8},
		"stragglers near the stalled rate":  {90, 132},
		"stragglers above the stalled rate": {250, 133.1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			s.round.committee.RosterSize = rosterSize
			_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				seen.shards.receiptCount = countArrivals(seconds, 100, rosterSize*97/100) + int(min(max(seconds-100, 0), 30)*test.stragglersPerSecond)
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestAbruptEndIsNoticedAtOnceIfFewMetersAreMissing(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.round.committee.RosterSize = 300_000
	_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
		seen.shards.receiptCount = countArrivals(seconds, 100, 299_400)
	})
	checkClosingTime(t, actual, 101)
}

func TestUploadWaitsForMetersOnDeadConnections(t *testing.T) {
	for name, test := range map[string]struct {
		count                  int
		leaderChange, failover float64
		expected               float64
	}{
		"6% are missing after a failover":   {count: 940, failover: 2, expected: 17},
		"6% are missing under a new leader": {count: 940, leaderChange: 1, expected: 17},
		"usual dropouts after a failover":   {count: 970, failover: 2, expected: 17},
	} {
		t.Run(name, func(t *testing.T) {
			_, actual := findCommand(newPhaseState(protocol.PhaseUpload), test.leaderChange, func(seconds float64, seen *observations) {
				seen.shards.receiptCount, seen.shards.isFailingOver = countArrivals(seconds, 5, test.count), seconds < test.failover
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestRepeatedFailoversDoNotHoldTheUploadsOpen(t *testing.T) {
	_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, seen *observations) {
		seen.shards.receiptCount, seen.shards.isFailingOver = countArrivals(seconds, 5, 940), int(seconds)%5 == 0
	})
	checkClosingTime(t, actual, 17)
}

func TestEstimateUnseenRequests(t *testing.T) {
	for expected, cases := range map[int][][]int{
		0:   {nil, {200}, {0, 0, 0}, {170, 200, 210}, {12_000, 13_500, 13_500}},
		100: {{200, 100, 200}, {0, 100}},
	} {
		for _, requestCounts := range cases {
			if actual := estimateUnseenRequests(requestCounts); actual != expected {
				t.Errorf("the estimate for %v is %d, expected %d", requestCounts, actual, expected)
			}
		}
	}
}

func TestDeferredConnectionsDelayAPhaseForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		phase        protocol.Phase
		receiptCount int
		expected     float64
	}{
		"check-in":                  {protocol.PhaseCheckIn, 0, 132},
		"one meter lacks a receipt": {protocol.PhaseUpload, fleetSize - 1, 1},
		"3% lack a receipt":         {protocol.PhaseUpload, 970, 132},
		"too few receipts":          {protocol.PhaseUpload, 100, isNeverClosed},
	} {
		t.Run(name, func(t *testing.T) {
			_, actual := findCommand(newPhaseState(test.phase), 0, func(_ float64, seen *observations) {
				seen.shards = shardTotals{rosterCount: fleetSize, ticketCount: lattice.CommitteeSize, receiptCount: test.receiptCount, deferredCount: fleetSize}
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}
