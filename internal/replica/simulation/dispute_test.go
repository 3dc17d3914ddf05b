package simulation

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
	"blindcohort/internal/vfs/memfs"
)

// requireDispute reboots the group with its first machine on disk. Every member must then wait, and give expectedReason.
func (w *world) requireDispute(disk *memfs.FS, expectedReason string) {
	w.rebootWithFirstDisk(disk)
	w.runFor(5 * time.Second)
	for _, m := range w.machines {
		m.requireReason(expectedReason)
	}
}

func TestDisjointForeignLogIsRefusedBeforeTheMigration(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.bootstrapWithoutHistory()
		w.requireDispute(w.newCompactedDiskWithoutHistory(), "member 1 cannot be compared with")
		w.eraseForeignDisks()
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// disjointElectionCount elections add one origin each, so that a lineage begins after the end of an earlier one.
const disjointElectionCount = 600

func TestCopyWithADisjointLineageIsRefused(t *testing.T) {
	runSeeds(t, 2, func(w *world) {
		w.bootstrap()
		w.runUntilServing()
		disks := w.runCopy(func(clone *world) { clone.changeLeaders(disjointElectionCount) })
		w.commitCommands(2)
		w.requireDispute(disks[1], "member 1 cannot be compared with")
		w.eraseForeignDisks()
		w.checkRecovery()
	})
}

func TestOwnDisjointLogSurvivesALaggingMemberAndAnOldDisk(t *testing.T) {
	w := newWorld(0, 3, newLogger(t))
	err := catchViolation(func() {
		w.bootstrap()
		w.runUntilServing()
		w.commitCommands(1)
		lagging, restored := w.machines[1], w.machines[2]
		backup := restored.disk.CloneAfterPowerLoss(w.random)
		lagging.kill()
		w.runFor(3 * time.Second)
		w.changeLeaders(disjointElectionCount)
		w.commitCommands(1)
		laggingDisk := lagging.disk.CloneAfterPowerLoss(w.random)

		w.rebootWithFirstDisk(w.machines[0].disk) // without an old disk, no operator is needed
		w.checkRecovery()

		lagging.rebootWithDisk(laggingDisk)
		restored.rebootWithDisk(backup)
		w.requireDispute(w.machines[0].disk, "member 1 cannot be compared with")
		restored.rebootWithDisk(memfs.New())
		w.checkRecovery()
	})
	if err != nil {
		t.Fatalf("step %d: %v", w.step, err)
	}
}

// The group loses power before any disk has stored the commit index of its only command since the copy.
func TestDiskOfACopyDoesNotReplaceACommandWithoutACommitIndex(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.commitCommands(1)
		disks := w.runCopy(func(clone *world) { clone.commitCommands(3) })
		leader.requireCommit(time.Second)
		w.rebootWithFirstDisk(disks[1])
		w.runFor(5 * time.Second)
		w.eraseForeignDisks()
	})
}

// The foreign disk has only a snapshot of format version 1, at a position that the group's log has too.
func TestKnownIssueForeignSnapshotAtTheSamePositionIsAccepted(t *testing.T) {
	w := newWorld(0, 3, newLogger(t))
	err := catchViolation(func() {
		w.bootstrapWithoutHistory()
		m := w.machines[0]
		m.cutPower()
		log, state, err := wal.Open(m.getLogOptions())
		requireNoError(err)
		data := (&sequence{numbers: []uint32{1 << 20}}).Snapshot()
		requireNoError(log.SaveSnapshot(&core.Snapshot{Position: state.Entries[0].Position, Membership: state.Snapshot.Membership, Size: len(data), Data: data}))
		requireNoError(log.Close())
		w.rebootWithFirstDisk(m.cloneAsForeign())
		w.runFor(5 * time.Second)
	})
	if err == nil || !strings.HasPrefix(err.Error(), "a foreign member neither votes nor acknowledges") {
		t.Errorf("error = %v, expected that the foreign member takes part", err)
	}
}
