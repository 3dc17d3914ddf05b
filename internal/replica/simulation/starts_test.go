package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

const missedStartReason = "member 1 follows a restart of the whole group"

func (w *world) powerOffMachines() {
	for _, m := range w.machines {
		m.cutPower()
	}
}

func TestStoppedGroupDisputesTheDiskOfItsCopy(t *testing.T) {
	for _, abortedStartCount := range []int{0, 3} {
		t.Run(fmt.Sprint(abortedStartCount, " aborted starts"), func(t *testing.T) {
			runSeeds(t, 20, func(w *world) {
				w.bootstrap()
				w.runUntilServing()
				w.commitCommands(1)
				w.powerOffMachines()
				disks := w.runCopy(func(clone *world) { clone.commitCommands(1) })
				for range abortedStartCount {
					first := w.machines[0]
					w.rebootWithFirstDisk(first.disk)
					term := first.process.core.GetStatus().Term
					first.runUntil("member 1 has confirmed the start", 5*time.Second, func() bool { return first.process.core.GetStatus().Term > term })
				}
				w.requireDispute(disks[1], missedStartReason)
				w.eraseForeignDisks()
				w.checkRecovery()
			})
		})
	}
}

// The disks equal those of the previous test, but member 1 has the only copy of confirmed commands.
func TestMajorityRestoredAcrossAColdStartKeepsEveryCommand(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		backups := w.commitAfterAColdStart(func() {})
		w.machines[1].disk, w.machines[2].disk = backups[1], backups[2]
		w.requireDispute(w.machines[0].disk, missedStartReason)
		w.machines[1].rebootWithDisk(memfs.New())
		w.checkRecovery()
	})
}

// An upgrade is rehearsed on a copy while the group is stopped.
func TestGroupFromBeforeTheMigrationDisputesTheDiskOfItsCopy(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.bootstrapWithoutHistory()
		w.powerOffMachines()
		w.requireDispute(w.runCopy(func(clone *world) { clone.commitCommands(1) })[1], missedStartReason)
		w.eraseForeignDisks()
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// Each power loss follows the confirmations of all members but the one with the longest log.
func TestRepeatedlyAbortedColdStartsCauseNoDispute(t *testing.T) {
	const abortedStartCount = 40
	runSeeds(t, 4, func(w *world) {
		w.bootstrap()
		w.runUntilServing()
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.runUntilServing()
		w.runFor(3 * time.Second)
		w.commitCommands(1)
		leader := w.findLeader()
		leader.isolate()
		leader.propose()
		w.runFor(100 * time.Millisecond)
		clear(w.blockedLinks)
		w.mutation.changeMessage = func(message *core.Message) {
			if message.Kind == core.KindReport && message.To == leader.id {
				message.Request = core.RequestID{} // answers no query, as if it were still in transit
			}
		}
		for range abortedStartCount {
			w.rebootWithFirstDisk(w.machines[0].disk)
			w.runFor(time.Second)
		}
		w.mutation.changeMessage = nil
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
	})
}

func TestColdStartNamesTheVoterThatHasNotStoredIt(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.machines[2].diskStalledUntil = w.step + 2*stepsPerSecond
		w.runFor(time.Second)
		w.machines[0].requireReason("waiting for members [3] to record this restart")
		awaitedIDs := w.machines[0].process.status.AwaitedIDs
		require(slices.Equal(awaitedIDs, []uint64{3}), "the status", "AwaitedIDs is %v, expected [3]", awaitedIDs)
	})
}

// The learner answers the queries, but stores nothing.
func TestColdStartDoesNotWaitForALearner(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		w.bootstrap()
		w.runUntilServing()
		w.commitCommands(1)
		learner := w.findLeader().requestReplacement(w.machines[w.findLeader().id%3])
		learner.start()
		w.runUntil("the learner has entries", 5*time.Second, func() bool {
			state := learner.readDisk(learner.disk)
			return getLastIndex(&state) > core.BootstrapIndex
		})
		clear(w.packets)
		w.rebootWithFirstDisk(w.machines[0].disk)
		learner.diskStalledUntil = never
		w.runUntil("the voters serve", 10*time.Second, func() bool {
			return !slices.ContainsFunc(w.machines[:3], func(m *machine) bool { return !m.process.status.Serving })
		})
		learner.diskStalledUntil = 0
		w.checkRecovery()
	})
}

// Member 2 answers the queries of the cold start, and loses power before it gets any entry.
func TestOldDiskBesideAMemberThatOnlyStoredTheStartIsRepaired(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		backups := w.commitAfterAColdStart(func() {
			term := w.machines[0].process.core.GetStatus().Term
			w.runUntil("the others have confirmed the start", 5*time.Second, func() bool {
				return min(w.machines[0].process.core.GetStatus().Term, w.machines[2].process.core.GetStatus().Term) > term
			})
			w.machines[1].cutPower()
		})
		w.machines[2].disk = backups[2]
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
	})
}

// commitAfterAColdStart reboots a new group, calls duringStart, commits commands and stops the group. It returns
// copies of the disks from before the reboot.
func (w *world) commitAfterAColdStart(duringStart func()) (backups []*memfs.FS) {
	w.bootstrap()
	w.runUntilServing()
	w.commitCommands(1)
	for _, m := range w.machines {
		backups = append(backups, m.disk.CloneAfterPowerLoss(w.random))
	}
	w.rebootWithFirstDisk(w.machines[0].disk)
	duringStart()
	w.runFor(3 * time.Second)
	w.commitCommands(1)
	w.powerOffMachines()
	return backups
}

// Two members propose a start at once, and each first sees the other's in the reports of the third.
func TestStartThatIsLearnedFromAReportIsStored(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.requireCommit(time.Second)
		w.runFor(time.Second)
		w.mutation.changeMessage = func(message *core.Message) {
			if message.Kind == core.KindQuery && message.From != leader.id && message.To != leader.id {
				message.Start = core.Start{}
			}
		}
		for _, m := range w.machines {
			m.cutPower()
			m.start()
		}
		w.runFor(2 * time.Second)
		w.mutation.changeMessage = nil
		w.runUntil("a follower serves", 5*time.Second, func() bool { return followers[0].process.status.Serving })
	})
}
