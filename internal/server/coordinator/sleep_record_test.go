package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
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
		"before the first round":       {shardTotals{sleepingCount: fleetSize}, false, false, "shard-0", true},
		"just after a round":           {shardTotals{sleepingCount: fleetSize}, true, false, "shard-0", true},
		"in the task after a pilot":    {shardTotals{nextTaskSleepingCount: fleetSize}, true, true, control.CoordinatorGroup, true},
		"during a pilot":               {shardTotals{nextTaskSleepingCount: fleetSize}, true, false, "shard-0", false},
		"no meter has slept":           {shardTotals{}, true, false, "shard-0", false},
		"they leave without a restart": {shardTotals{sleepingCount: fleetSize}, true, false, "", false},
	} {
		t.Run(name, func(t *testing.T) {
			f, now := newOperatorFixture(t), time.Now()
			f.addFirstShard()
			f.publishChanges(control.TaskChange{Task: f.signTask(1)})
			requireNoError(f.applyCommand(&setAllowance{Count: 0}))
			for range 3 { // the default schedule, the idle start, and the sleeping meters
				if next := new(planner).chooseTransition(f.service.getState(), &observations{now: now, shards: test.sleeping}); next.command != nil {
					requireNoError(f.applyCommand(next.command))
				}
			}
			if test.isNewTask {
				f.publishChanges(control.TaskChange{Task: f.signTask(2)})
			}
			s := newState(f.authority.Trust().Key())
			requireNoError(wire.Unmarshal(wire.Marshal(f.service.getState()), s))
			if s.allowance = 1; test.hasRoster {
				s.history = []control.RoundSummary{{Round: protocol.NewRoundID(1, 1), RosterCount: fleetSize}}
			}
			isOpening := func(uptime time.Duration, waitingCount int) bool {
				m, seen := &monitor{groups: map[string]*monitoredGroup{}}, &observations{now: now.Add(time.Minute + uptime)}
				for group, count := range map[string]int{control.CoordinatorGroup: 0, "shard-0": waitingCount} {
					status := control.ReplicaStatus{IsServing: true, IsLeader: true, UptimeSeconds: (uptime + time.Hour).Seconds(), WaitingCount: count}
					if group == test.restartedGroup {
						status.UptimeSeconds = uptime.Seconds()
					}
					m.groups[group] = newShardMonitor(status).groups["shard-0"]
				}
				seen.shards = m.addShards(1, 0, seen.now)
				_, ok := new(planner).chooseTransition(s, seen).command.(*openRound)
				return ok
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

// The pilot's meters and as many others sleep. The shard restarts before the next task, and one half returns.
func TestTaskAfterAPilotWaitsForBothSetsOfSleepingMeters(t *testing.T) {
	f, now := newOperatorFixture(t), time.Now()
	f.addFirstShard()
	f.publishChanges(control.TaskChange{Task: f.signTask(1)})
	half := sleepRecord{fleetSize / 2, now.UnixNano()}
	requireNoError(f.applyCommand(&recordSleepingMeters{inRound{f.service.getState().bundle.Version}, half, half}))
	f.publishChanges(control.TaskChange{Task: f.signTask(2)})
	m, seen := &monitor{groups: map[string]*monitoredGroup{}}, &observations{now: now.Add(2 * time.Minute)}
	for group, count := range map[string]int{control.CoordinatorGroup: 0, "shard-0": half.Count} {
		m.groups[group] = newShardMonitor(control.ReplicaStatus{IsServing: true, IsLeader: true, UptimeSeconds: 60, WaitingCount: count}).groups["shard-0"]
	}
	seen.shards = m.addShards(1, 0, seen.now)
	state := f.service.getState()
	if addForgottenMeters(state, seen); seen.shards.sleepingCount != half.Count || !needsSleepingMeters(&seen.shards, state.task.Policy.MinRosterSize) {
		t.Errorf("%d meters count as sleeping, expected the round to wait for %d", seen.shards.sleepingCount, half.Count)
	}
}

// Under each task of a pilot, the replicas report the same excluded meters.
func TestKnownIssuePilotTasksCountSleepingMetersAgain(t *testing.T) {
	f, now := newOperatorFixture(t), time.Now()
	f.addFirstShard()
	excluded := sleepRecord{8, now.UnixNano()}
	for sequence := uint32(1); sequence <= 4; sequence++ {
		f.publishChanges(control.TaskChange{Task: f.signTask(sequence)})
		requireNoError(f.applyCommand(&recordSleepingMeters{inRound{f.service.getState().bundle.Version}, sleepRecord{}, excluded}))
	}
	seen := &observations{now: now.Add(2 * time.Minute), shards: shardTotals{lastStartTime: now.Add(time.Minute)}}
	if addForgottenMeters(f.service.getState(), seen); seen.shards.sleepingCount != 3*excluded.Count {
		t.Errorf("%d meters count as sleeping, expected the %d excluded ones three times", seen.shards.sleepingCount, excluded.Count)
	}
}
