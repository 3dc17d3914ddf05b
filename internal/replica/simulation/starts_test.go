package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/vfs/memfs"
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

// The disks equal those of [TestCopiesFromBeforeTheMigrationAreRepaired].
func TestKnownIssueGroupFromBeforeTheMigrationAdoptsTheCommandsOfItsCopy(t *testing.T) {
	w := newWorld(0, 3, newLogger(t))
	err := catchViolation(func() {
		w.bootstrapWithoutHistory()
		w.powerOffMachines()
		w.rebootWithFirstDisk(w.runCopy(func(clone *world) { clone.commitCommands(1) })[1])
		w.runFor(5 * time.Second)
	})
	if err == nil || !strings.HasPrefix(err.Error(), "a foreign member neither votes nor acknowledges") {
		t.Errorf("error = %v, expected that the foreign member takes part", err)
	}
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
