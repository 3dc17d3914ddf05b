package simulation

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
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
		w.requireDispute(disks[1], "member 1 replaces an entry in")
		w.eraseForeignDisks()
	})
}

// The isolated leader keeps an uncommitted entry at an index that the others commit in a later term.
func TestUncommittedEntryOfADeposedLeaderCausesNoDispute(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.commitCommands(1)
		leader.isolate()
		leader.propose()
		w.runFor(4 * time.Second)
		w.commitCommands(1)
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
	})
}

// editLog ends the machine's process, and calls edit with its log.
func (m *machine) editLog(edit func(log *wal.Log, state *core.DiskState)) {
	m.kill()
	log, state, err := wal.Open(m.getLogOptions())
	requireNoError(err)
	edit(log, &state)
	requireNoError(log.Close())
}

// removeSnapshotOrigins gives the machine's snapshot the content of format version 1.
func (m *machine) removeSnapshotOrigins() {
	m.editLog(func(log *wal.Log, state *core.DiskState) {
		state.Snapshot.Origins = nil
		requireNoError(log.SaveSnapshot(&state.Snapshot))
	})
}

// commitAfterSnapshotsWithoutOrigins stops a group without a history ID in which member 3 has missed a snapshot and the
// later commands. It returns a copy of member 2's disk from before those commands.
func (w *world) commitAfterSnapshotsWithoutOrigins() *memfs.FS {
	w.usesWitness, w.limits.SnapshotBytes = true, 1<<30
	w.bootstrapWithoutHistory()
	w.machines[2].kill() // also prevents the migration
	w.runFor(3 * time.Second)
	w.commitCommands(1)
	w.compactLogs()
	for _, m := range w.machines[:2] {
		m.removeSnapshotOrigins()
		m.start()
	}
	backup := w.machines[1].disk.CloneAfterPowerLoss(w.random)
	w.runFor(3 * time.Second)
	w.commitCommands(1)
	return backup
}

// runSeedsWithThreeMembers is runSeeds for groups of three only.
func runSeedsWithThreeMembers(t *testing.T, script func(*world)) {
	t.Helper()
	for seed := range uint64(10) {
		w := newWorld(seed, 3, newLogger(t))
		if err := catchViolation(func() { script(w) }); err != nil {
			t.Fatalf("seed %d, step %d: %v", seed, w.step, err)
		}
	}
}

func TestMissingLogBesideALaggingMemberIsRepairedBeforeTheMigration(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		w.commitAfterSnapshotsWithoutOrigins()
		damaged := w.machines[1]
		damaged.cutPower()
		names, err := damaged.disk.ListDirectory(dataDirectory)
		requireNoError(err)
		for _, name := range names {
			if strings.HasPrefix(name, "log-") {
				requireNoError(damaged.disk.Remove(filepath.Join(dataDirectory, name)))
			}
		}
		requireNoError(damaged.disk.SyncDirectory(dataDirectory))
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// A log that is truncated between two batches equals an old copy.
func TestTruncatedLogBesideALaggingMemberIsRepairedBeforeTheMigration(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		w.machines[1].rebootWithDisk(w.commitAfterSnapshotsWithoutOrigins())
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// Both shorter logs end before the snapshot of the longest. The reason's remedy, on either of the members that it
// names, must keep every command.
func TestKnownIssueLogsBeforeAReleasedSnapshotStopTheUpgrade(t *testing.T) {
	for _, emptiedID := range []int{2, 3} {
		runSeedsWithThreeMembers(t, func(w *world) {
			backup := w.commitAfterSnapshotsWithoutOrigins()
			w.compactLogs()
			w.machines[0].removeSnapshotOrigins()
			w.machines[1].rebootWithDisk(backup)
			w.requireDispute(w.machines[0].disk, "member 1 cannot be compared with")
			w.machines[0].requireReason("member 1 may have the only copy of confirmed commands")
			w.machines[0].requireReason("start members [2 3] on empty directories, one at a time")
			w.machines[emptiedID-1].rebootWithDisk(memfs.New())
			w.checkRecovery()
		})
	}
}

// saveSnapshotWithoutOrigins stores a snapshot, as of format version 1, whose state is the single command commandNumber.
func (m *machine) saveSnapshotWithoutOrigins(position core.Position, commandNumber uint32) {
	m.editLog(func(log *wal.Log, state *core.DiskState) {
		data := (&sequence{numbers: []uint32{commandNumber}}).Snapshot()
		requireNoError(log.SaveSnapshot(&core.Snapshot{Position: position, Membership: state.Snapshot.Membership, Size: len(data), Digest: core.ChecksumCommand(data), Data: data}))
	})
}

// bootstrapWithLaterTerms starts a group without a history ID. It stops the machines from firstIndex on, and gives them
// the committed entries 3 to 6 with the terms 5, 5, 5 and 7.
func (w *world) bootstrapWithLaterTerms(firstIndex int) {
	w.usesWitness = true
	w.bootstrapWithoutHistory()
	for _, m := range w.machines[firstIndex:] {
		m.editLog(func(log *wal.Log, state *core.DiskState) {
			var entries []core.Entry
			for offset, term := range []uint64{5, 5, 5, 7} {
				entries = append(entries, core.Entry{Position: core.Position{Term: term, Index: uint64(3 + offset)}})
			}
			state.Term, state.CommitIndex = 7, 6
			requireNoError(log.Append([]core.Write{{Entries: entries, State: state.HardState, IsRecovered: true}}))
		})
	}
}

// bootstrapWithForeignSnapshot stops such a group, and returns a foreign disk of member 1 that has only a snapshot at position.
func (w *world) bootstrapWithForeignSnapshot(position core.Position) *memfs.FS {
	w.bootstrapWithLaterTerms(1)
	w.machines[0].saveSnapshotWithoutOrigins(position, 1<<20)
	return w.machines[0].cloneAsForeign()
}

// checkForeignDiskRefusal starts member 1 of a stopped group on the disk that prepareDisk returns.
func checkForeignDiskRefusal(t *testing.T, prepareDisk func(*world) *memfs.FS) {
	t.Helper()
	t.Run("after a reboot", func(t *testing.T) {
		runSeeds(t, 20, func(w *world) {
			w.requireDispute(prepareDisk(w), "different histories")
			w.eraseForeignDisks()
			w.checkRecovery()
			w.requireOneHistory()
		})
	})
	t.Run("with witnesses", func(t *testing.T) {
		runSeeds(t, 20, func(w *world) {
			disk := prepareDisk(w)
			for _, m := range w.machines[1:] {
				m.start()
			}
			w.machines[0].requireDiskRefusal(disk)
			w.eraseForeignDisks()
			w.checkRecovery()
			w.requireOneHistory()
		})
	})
}

func TestForeignSnapshotInsideTheLogIsRefused(t *testing.T) {
	for name, term := range map[string]uint64{"lower term": 4, "same term": 5, "higher term": 6} {
		t.Run(name, func(t *testing.T) {
			checkForeignDiskRefusal(t, func(w *world) *memfs.FS { return w.bootstrapWithForeignSnapshot(core.Position{Term: term, Index: 4}) })
		})
	}
}

// No log has an entry at that index, so only the positions of the state digests have its term.
func TestForeignSnapshotAtTheSnapshotIndexIsRefused(t *testing.T) {
	checkForeignDiskRefusal(t, func(w *world) *memfs.FS {
		disk := w.bootstrapWithForeignSnapshot(core.Position{Term: 4, Index: 4})
		for _, m := range w.machines[1:] {
			m.saveSnapshotWithoutOrigins(core.Position{Term: 5, Index: 4}, w.lastCommandNumber)
		}
		return disk
	})
}

// The foreign disk has only a snapshot of format version 1, at a position that the group has too.
func TestForeignSnapshotAtTheSamePositionIsRefused(t *testing.T) {
	position := core.Position{Term: 7, Index: 6}
	for name, editMember := range map[string]func(*machine){
		"committed entry": func(*machine) {},
		"snapshot":        func(m *machine) { m.saveSnapshotWithoutOrigins(position, m.lastCommandNumber) },
		"entry without a stored commit index": func(m *machine) {
			m.editLog(func(log *wal.Log, state *core.DiskState) {
				state.CommitIndex = position.Index - 1
				requireNoError(log.Append([]core.Write{{State: state.HardState, IsRecovered: true}}))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkForeignDiskRefusal(t, func(w *world) *memfs.FS {
				disk := w.bootstrapWithForeignSnapshot(position)
				for _, m := range w.machines[1:] {
					editMember(m)
				}
				return disk
			})
		})
	}
}

func TestOwnSnapshotsAtDifferentPositionsAreAccepted(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.bootstrapWithLaterTerms(0)
		w.machines[0].saveSnapshotWithoutOrigins(core.Position{Term: 7, Index: 6}, w.lastCommandNumber)
		w.machines[1].saveSnapshotWithoutOrigins(core.Position{Term: 5, Index: 4}, w.lastCommandNumber)
		w.rebootWithFirstDisk(w.machines[0].disk)
		w.checkRecovery()
		w.requireOneHistory()
	})
}
