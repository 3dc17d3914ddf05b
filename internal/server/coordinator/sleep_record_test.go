package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// The meters fall asleep, and a replica restarts a minute later, which is too early for the last roster to count.
func TestOpeningWaitsForRecordedSleepingMeters(t *testing.T) {
	for name, test := range map[string]struct {
		sleeping       shardTotals
		hasRoster      bool
		isNewTask      bool
		restartedGroup string
		isWaiting      bool
	}{
		"before the first round":       {shardTotals{sleepingCount: fleetSize, sleepTime: protocol.MaxIdleDelay}, false, false, "shard-0", true},
		"just after a round":           {shardTotals{sleepingCount: fleetSize, sleepTime: protocol.MaxIdleDelay}, true, false, "shard-0", true},
		"in the task after a pilot":    {shardTotals{nextTaskSleepTime: protocol.MaxIdleDelay}, true, true, control.CoordinatorGroup, true},
		"during a pilot":               {shardTotals{nextTaskSleepTime: protocol.MaxIdleDelay}, true, false, "shard-0", false},
		"no meter has slept":           {shardTotals{}, true, false, "shard-0", false},
		"they leave without a restart": {shardTotals{sleepingCount: fleetSize, sleepTime: protocol.MaxIdleDelay}, true, false, "", false},
	} {
		t.Run(name, func(t *testing.T) {
			f, now := newOperatorFixture(t), time.Now()
			f.addFirstShard()
			f.publishChanges(control.TaskChange{Task: f.signTask(1)})
			requireNoError(f.applyCommand(&setRemainingRoundCount{Count: 0}))
			for range 3 { // the default schedule, the idle start, and the sleeping meters
				if next := new(planner).chooseTransition(f.service.getState(), &observations{now: now, shards: test.sleeping}); next.command != nil {
					requireNoError(f.applyCommand(next.command))
				}
			}
			if test.isNewTask {
				f.publishChanges(control.TaskChange{Task: f.signTask(2)})
			}
			s := newState(f.authority.GetTrust().GetKey())
			requireNoError(wire.Unmarshal(wire.Marshal(f.service.getState()), s))
			if s.remainingRoundCount = 1; test.hasRoster {
				s.history = []control.RoundSummary{{Round: protocol.NewRoundID(1, 1), RosterCount: fleetSize}}
			}
			isOpening := func(uptime time.Duration, waitingCount int) bool {
				m, observed := &monitor{groups: map[string]*monitoredGroup{}}, &observations{now: now.Add(time.Minute + uptime)}
				for group, count := range map[string]int{control.CoordinatorGroup: 0, "shard-0": waitingCount} {
					status := control.ReplicaStatus{IsServing: true, IsLeader: true, UptimeSeconds: (uptime + time.Hour).Seconds(), WaitingCount: count}
					if group == test.restartedGroup {
						status.UptimeSeconds = uptime.Seconds()
					}
					m.groups[group] = newShardMonitor(status).groups["shard-0"]
				}
				observed.shards = m.addShards(1, 0, observed.now)
				return startsOpening(new(planner).chooseTransition(s, observed).command)
			}
			if isOpening(time.Minute, 0) == test.isWaiting {
				t.Errorf("whether the round waits for the meters is %v, expected %v", !test.isWaiting, test.isWaiting)
			}
			if !isOpening(time.Minute, s.task.Policy.MinRosterSize) || !isOpening(protocol.MaxIdleDelay, 0) {
				t.Error("the round still waits with its minimum roster, or after the longest sleep")
			}
		})
	}
}

// chooseAfterRestart returns the transition of a due round at the time elapsed after start. The shard restarted a minute after start.
func chooseAfterRestart(f *operatorFixture, start time.Time, elapsed time.Duration, waitingCount int) transition {
	state := *f.service.getState()
	state.schedule.RoundInterval, state.round.idleStartUnixNano = 0, start.UnixNano()
	state.isScheduleChosen = true
	return new(planner).chooseTransition(&state, &observations{now: start.Add(elapsed), shards: shardTotals{lastStartTime: start.Add(time.Minute), waitingCount: waitingCount}})
}

// The shard restarts before the next task, and only the pilot's meters have returned.
func TestTaskAfterAPilotWaitsForBothSetsOfSleepingMeters(t *testing.T) {
	now := time.Now()
	for name, newRecord := range map[string]func(inRound) command{
		"return times": func(round inRound) command {
			return &recordReturnTimes{round, newSleepRecord(now, time.Minute), newSleepRecord(now, 2*time.Hour)}
		},
		"counts of an earlier release": func(round inRound) command {
			half := sleepRecord{Count: fleetSize / 2, FirstUnixNano: now.UnixNano()}
			return &recordSleepingMeters{round, half, half}
		},
	} {
		f := newOperatorFixture(t)
		f.addFirstShard()
		f.publishChanges(control.TaskChange{Task: f.signTask(1)})
		requireNoError(f.applyCommand(newRecord(inRound{f.service.getState().bundle.Version})))
		f.publishChanges(control.TaskChange{Task: f.signTask(2)})
		if next := chooseAfterRestart(f, now, time.Hour, fleetSize/2); !strings.HasPrefix(next.waitingFor, "idle meters") {
			t.Errorf("%s: the transition is %+v, expected a wait for idle meters", name, next)
		}
	}
}

// Under each task of a pilot, the replicas report the same excluded meters.
func TestPilotTasksWaitForSleepingMetersOnlyUntilTheirReturn(t *testing.T) {
	f, now := newOperatorFixture(t), time.Now().Truncate(time.Minute)
	f.addFirstShard()
	for sequence := uint32(1); sequence <= 4; sequence++ {
		f.publishChanges(control.TaskChange{Task: f.signTask(sequence)})
		requireNoError(f.applyCommand(&recordReturnTimes{inRound{f.service.getState().bundle.Version}, sleepRecord{}, newSleepRecord(now, 10*time.Minute)}))
	}
	const expected = "idle meters to return, within 8m0s (2 are back, and the round needs "
	if next := chooseAfterRestart(f, now, 3*time.Minute, 2); !strings.HasPrefix(next.waitingFor, expected) {
		t.Errorf("the round waits for %q, expected %q", next.waitingFor, expected)
	}
	if next := chooseAfterRestart(f, now, 11*time.Minute, 2); next.command == nil || next.waitingFor != "" {
		t.Errorf("the transition is %+v after the meters' return time, expected no wait", next)
	}
}

func TestReleasedCountsOfSleepingMetersReplayToTheirSum(t *testing.T) {
	s := newPhaseState(protocol.PhaseIdle)
	requireNoError((&recordSleepingMeters{inRound{s.bundle.Version}, sleepRecord{Count: 3}, sleepRecord{Count: 4}}).Apply(s, nil))
	next := s.task.Policy
	next.Sequence++
	if s.carrySleepingMetersInto(&next); s.round.sleeping.Count != 7 {
		t.Errorf("Count is %d, expected 7 as in a snapshot of that release", s.round.sleeping.Count)
	}
}

func TestOpeningWaitsForTheSleepingMetersOfASilentReplica(t *testing.T) {
	f, now := newOperatorFixture(t), time.Now()
	f.addFirstShard()
	f.publishChanges(control.TaskChange{Task: f.signTask(1)})
	requireNoError(f.applyCommand(&setRemainingRoundCount{Count: 0}))
	f.runPlanner(&observations{now: now, shards: shardTotals{sleepingCount: fleetSize, sleepTime: time.Hour}})
	state := *f.service.getState()
	state.remainingRoundCount, state.schedule.RoundInterval = 1, 0
	minRosterSize := state.task.Policy.MinRosterSize
	for name, test := range map[string]struct {
		elapsed      time.Duration
		waitingCount int
		isOpening    bool
	}{
		"its meters may still sleep":    {time.Minute, minRosterSize - 1, false},
		"the minimum roster is waiting": {time.Minute, minRosterSize, true},
		"its meters are due":            {time.Hour + time.Minute, minRosterSize - 1, true},
	} {
		const uptimeSeconds = 1e6
		m := newShardMonitor(control.ReplicaStatus{IsServing: true, IsLeader: true, UptimeSeconds: uptimeSeconds, WaitingCount: test.waitingCount},
			control.ReplicaStatus{IsServing: true, UptimeSeconds: uptimeSeconds}, control.ReplicaStatus{})
		m.groups["shard-0"].replicas[2].status = control.MemberStatus{Error: "timeout", IsSilent: true}
		observed := &observations{now: now.Add(test.elapsed)}
		observed.shards = m.addShards(1, 0, observed.now)
		if next := new(planner).chooseTransition(&state, observed); startsOpening(next.command) != test.isOpening {
			t.Errorf("%s: the planner proposes %T and waits for %q, expected isOpening %v", name, next.command, next.waitingFor, test.isOpening)
		}
	}
}
