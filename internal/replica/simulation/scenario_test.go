package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
)

// runScenario runs script with several seeds, each on a serving group without random faults, and
// then checks the recovery.
func runScenario(t *testing.T, groupSize int, script func(w *world, leader *machine, followers []*machine)) {
	t.Helper()
	runScenarioWithSeeds(t, 20, groupSize, script)
}

func runScenarioWithSeeds(t *testing.T, seedCount uint64, groupSize int, script func(w *world, leader *machine, followers []*machine)) {
	t.Helper()
	for seed := range seedCount {
		w := newWorld(seed, groupSize, newLogger(t))
		w.usesWitness = true
		err := catchViolation(func() {
			w.bootstrap()
			w.runUntil("the new group serves", time.Second, func() bool {
				return w.isEveryMember(func(p *process) bool { return p.status.Serving })
			})
			w.runFor(time.Duration(seed) * stepDuration)
			leader := w.findLeader()
			var followers []*machine
			for _, m := range w.machines {
				if m != leader {
					followers = append(followers, m)
				}
			}
			script(w, leader, followers)
			w.checkRecovery()
		})
		if err != nil {
			t.Fatalf("seed %d, step %d: %v", seed, w.step, err)
		}
	}
}

const never = 1 << 30

func (w *world) runFor(duration time.Duration) {
	for range duration / stepDuration {
		w.runStep()
	}
}

// requireCommit proposes a command, which must be acknowledged within timeout.
func (m *machine) requireCommit(timeout time.Duration) {
	m.process.successfulWrites = 0
	m.propose()
	m.runUntil("the command is acknowledged", timeout, func() bool { return m.process.successfulWrites > 0 })
}

func (m *machine) setBlocked(other *machine, isBlocked bool) {
	m.blockedLinks[[2]uint64{m.id, other.id}], m.blockedLinks[[2]uint64{other.id, m.id}] = isBlocked, isBlocked
}

// A message takes one step of 25 ms here, so about 0.3 s of each limit is network latency.
func TestFailoverCommitsAPendingCommandOnce(t *testing.T) {
	for _, groupSize := range []int{3, 5} {
		for timeout, fail := range map[time.Duration]fault{
			700 * time.Millisecond:  (*machine).killAndDisconnect,
			1500 * time.Millisecond: (*machine).isolate,
		} {
			runScenario(t, groupSize, func(w *world, leader *machine, followers []*machine) {
				fail(leader)
				followers[1].requireCommit(timeout)
				w.runFor(6 * time.Second)
				require(len(w.history) == 1, "no needless duplicate", "history %v", w.history)
			})
		}
	}
}

func TestIsolatedFollowerCausesNoElection(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		termCount := len(w.leaderIDs)
		followers[0].isolate()
		w.runFor(5 * time.Second)
		clear(w.blockedLinks)
		leader.reportDisconnectToAll()
		w.runFor(2 * time.Second)
		require(len(w.leaderIDs) == termCount, "stable leader", "leaders by term: %v", w.leaderIDs)
	})
}

func TestRejoinInterruptsTheGroupBriefly(t *testing.T) {
	for _, groupSize := range []int{3, 5} {
		runScenario(t, groupSize, func(w *world, _ *machine, followers []*machine) {
			followers[0].cutPower()
			followers[0].start()
			w.runUntil("the member serves", time.Second, func() bool { return followers[0].process.status.Serving })
		})
	}
}

func TestElectionCompletesWhenFsyncIsSlowerThanItsTimeout(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.killAndDisconnect()
		w.runUntil("a leader is elected", 20*time.Second, func() bool {
			for _, m := range followers {
				if len(m.process.writes) == 0 || w.step > m.diskStalledUntil {
					m.diskStalledUntil = w.step + 3*stepsPerSecond/2
				}
			}
			return w.findLeader() != nil
		})
	})
}

func TestLeaderWithAStalledDiskStepsDown(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.diskStalledUntil = never
		followers[0].requireCommit(time.Second)
		w.runUntil("the leader has changed", 3*time.Second, func() bool { return w.findLeader() != nil && w.findLeader() != leader })
		leader.diskStalledUntil = 0
	})
}

// While one follower is behind, nothing is committed without the leader's own disk, so the commit index
// does not show how slow that disk is.
func TestSlowLeaderHandsOverWhileAFollowerIsBehind(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		fast, behind := followers[0], followers[1]
		leader.diskStepsPerEntry, behind.linkStepsPerEntry = 20, 40
		w.runUntil("the fast follower leads", 6*time.Second, func() bool {
			if w.step%4 == 0 {
				fast.propose()
			}
			return fast.process.status.IsLeader
		})
	})
}

// A member that restarts waits for an absent one, until the other three have replaced that.
func TestReplacementUnblocksARejoin(t *testing.T) {
	runScenario(t, 5, func(w *world, leader *machine, followers []*machine) {
		absent, restarted := followers[0], followers[1]
		absent.kill()
		restarted.cutPower()
		restarted.start()
		w.runFor(3 * time.Second)
		require(!restarted.process.status.Serving, "rejoin needs all members", "member %d serves", restarted.id)
		leader.requestReplacement(absent).start()
		w.runUntil("the member serves", 5*time.Second, func() bool { return restarted.process.status.Serving })
	})
}

// A removed leader whose disk is stalled does not yet know that it must step down, and the rejoin
// rule no longer queries it. It must not commit with an acknowledgement that has been forgotten.
func TestRemovedLeaderCannotUseAForgottenAcknowledgement(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		stateLossReplica, intactReplica := followers[0], followers[1]
		joining := leader.requestReplacement(leader)
		w.runUntil("the learner is added", 2*time.Second, func() bool { return leader.process.status.JoiningID != 0 })
		w.runFor(time.Second)
		joining.start()
		w.runUntil("the leader has proposed its removal", 5*time.Second, func() bool {
			return slices.ContainsFunc(leader.process.writes, func(write core.Write) bool {
				return len(write.Entries) > 0 && write.Entries[0].Membership != nil && !write.Entries[0].Membership.HasMember(leader.id)
			})
		})
		leader.diskStalledUntil = never
		w.runUntil("the others have removed it", time.Second, func() bool { return len(joining.process.status.Members) == 3 })

		leader.setBlocked(intactReplica, true)
		leader.setBlocked(joining, true)
		leader.propose()
		w.runFor(4 * stepDuration)
		leader.setBlocked(stateLossReplica, true)
		stateLossReplica.eraseDisk()
		stateLossReplica.start()
		w.runUntil("the term is raised", time.Second, func() bool { return stateLossReplica.process.status.Term > leader.process.status.Term })

		intactReplica.isolate()
		leader.setBlocked(intactReplica, false)
		w.runFor(3 * time.Second)
		joining.requireCommit(time.Second)
		leader.diskStalledUntil = 0
	})
}
