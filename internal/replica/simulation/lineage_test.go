package simulation

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

// runCopy runs script on a copy of the group in another network, and returns the copy's disks.
func (w *world) runCopy(script func(*world)) map[uint64]*memfs.FS {
	clone := newWorld(w.random.Uint64(), w.groupSize, w.logger)
	clone.lastCommandNumber = 1 << 20
	for index, m := range clone.machines {
		m.disk = w.machines[index].disk.CloneAfterPowerLoss(w.random)
		m.start()
	}
	clone.runUntilServing()
	script(clone)
	disks := map[uint64]*memfs.FS{}
	for _, m := range clone.machines {
		disks[m.id] = m.cloneAsForeign()
	}
	return disks
}

// commitCommands returns once every reachable member has stored that count commands are committed.
func (w *world) commitCommands(count int) {
	for range count + 1 {
		w.findLeader().requireCommit(time.Second)
	}
	w.runFor(time.Second)
}

func (w *world) compactLogs() {
	for _, m := range w.machines {
		m.requestSnapshot()
	}
	w.runFor(2 * time.Second)
}

// rebootWithFirstDisk reboots every machine, the first one onto disk.
func (w *world) rebootWithFirstDisk(disk *memfs.FS) {
	w.machines[0].rebootWithDisk(disk)
	for _, m := range w.machines {
		m.cutPower()
		m.start()
	}
}

func (m *machine) runUntilStopped() {
	m.runUntil("the foreign member stops", 5*time.Second, func() bool { return m.process == nil })
}

func TestDiskOfACopyIsRefused(t *testing.T) {
	scripts := map[string]func(*world){
		"few commands":  func(w *world) { w.commitCommands(1) },
		"many commands": func(w *world) { w.commitCommands(10); w.compactLogs() },
		"elections":     func(w *world) { w.changeLeaders(3); w.compactLogs() },
	}
	for copyName, copyScript := range scripts {
		for originalName, originalScript := range scripts {
			t.Run("copy with "+copyName+" and original with "+originalName, func(t *testing.T) {
				runSeeds(t, 6, func(w *world) {
					w.bootstrap()
					w.runUntilServing()
					disks := w.runCopy(copyScript)
					if w.drawBool(0.5) { // then both use the same term
						w.rebootWithFirstDisk(w.machines[0].disk)
						w.runUntilServing()
					}
					originalScript(w)
					w.machines[0].requireDiskRefusal(disks[1])
					w.rebootWithFirstDisk(disks[1])
					w.machines[0].runUntilStopped()
					w.eraseForeignDisks()
					w.checkRecovery()
				})
			})
		}
	}
}

func TestIdleGroupRefusesTheDiskOfACopy(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, followers []*machine) {
		followers[0].requireDiskRefusal(w.runCopy(func(clone *world) { clone.commitCommands(1) })[followers[0].id])
		w.eraseForeignDisks()
	})
}

// No later batch of entries stores the commit index of the group's only command.
func TestDiskOfACopyDoesNotReplaceASingleCommand(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, _ []*machine) {
		disks := w.runCopy(func(clone *world) { clone.commitCommands(1) })
		leader.requireCommit(time.Second)
		w.runFor(1200 * time.Millisecond)
		w.rebootWithFirstDisk(disks[1])
		w.machines[0].runUntilStopped()
		w.eraseForeignDisks()
	})
}

// The log of member 2 is a prefix of both others.
func TestLaggingMemberDoesNotChooseBetweenAGroupAndItsCopy(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
		disks := w.runCopy(func(clone *world) { clone.changeLeaders(3) })
		w.machines[1].kill()
		w.runFor(3 * time.Second)
		w.commitCommands(1)
		w.rebootWithFirstDisk(disks[1])
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.requireReason("different histories")
		}
		w.eraseForeignDisks()
	})
}

// The copy's only entry has a higher term than the group's, and is not known to be committed.
func TestUncommittedEntryOfACopyDoesNotReplaceCommands(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		m := followers[0]
		disk, options := m.disk.CloneAfterPowerLoss(w.random), m.getLogOptions()
		options.FS, options.Witness = disk, wal.WitnessOptions{}
		log, state, err := wal.Open(options)
		requireNoError(err)
		state.Term += 2
		entry := core.Entry{Position: core.Position{Term: state.Term, Index: getLastIndex(&state) + 1}}
		requireNoError(log.Append([]core.Write{{Entries: []core.Entry{entry}, State: state.HardState}}))
		requireNoError(log.Close())
		w.commitCommands(2)
		m.rebootWithDisk(disk)
		m.start()
		w.runUntil("the member has its recovery position", time.Second, func() bool { return m.process.status.Term > state.Term })
		leader.kill()
		w.runFor(5 * time.Second)
		require(w.findLeader() != m, "a leader has every committed command", "member %d leads", m.id)
	})
}

// runGroupWithoutHistory returns the disk of member 1 of another group that has no history ID.
func (w *world) runGroupWithoutHistory(script func(*world)) *memfs.FS {
	other := newWorld(w.random.Uint64(), w.groupSize, w.logger)
	other.usesWitness, other.lastCommandNumber, other.limits.SnapshotBytes = true, 1<<20, 1<<30
	other.bootstrapWithoutHistory()
	other.machines[2].kill() // prevents the migration
	other.runFor(3 * time.Second)
	script(other)
	return other.machines[0].cloneAsForeign()
}

func TestForeignDiskIsRefusedBeforeTheMigration(t *testing.T) {
	runSeeds(t, 20, func(w *world) {
		w.bootstrapWithoutHistory()
		w.rebootWithFirstDisk(w.runGroupWithoutHistory(func(other *world) { other.commitCommands(3) }))
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.requireReason("different histories")
		}
		w.eraseForeignDisks()
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// newCompactedDiskWithoutHistory returns a foreign disk of member 1 whose log begins after those of bootstrapWithoutHistory.
// Its snapshot has no origins, as in format version 1.
func (w *world) newCompactedDiskWithoutHistory() *memfs.FS {
	options := w.machines[0].getLogOptions()
	disk := w.runGroupWithoutHistory(func(other *world) { other.commitCommands(10); other.compactLogs(); other.commitCommands(1) })
	options.FS, options.Witness = disk, wal.WitnessOptions{}
	log, state, err := wal.Open(options)
	requireNoError(err)
	state.Snapshot.Origins = nil
	requireNoError(log.SaveSnapshot(&state.Snapshot))
	requireNoError(log.Close())
	return disk
}

func TestWitnessedMajorityRefusesALongerLogBeforeTheMigration(t *testing.T) {
	runSeeds(t, 20, func(w *world) {
		w.usesWitness = true
		w.bootstrapWithoutHistory()
		w.machines[0].requireDiskRefusal(w.newCompactedDiskWithoutHistory())
		w.eraseForeignDisks()
		w.checkRecovery()
	})
}

// An isolated command takes one block for its entry and one for its commit index, and an idle group writes nothing.
func TestCommitIndexBatchesKeepTheLogBounded(t *testing.T) {
	const (
		snapshotBytes = 32 << 10
		// A command counts as more than 1 KiB. The numbers below avoid the large commands, which would shorten the log.
		maxCommandCount = snapshotBytes >> 10
		// A segment of 4 blocks is preallocated to 9. One more segment has the snapshot's batches, and the snapshot takes a block.
		maxBytes = ((2*maxCommandCount/4+1)*9 + 1) * vfs.BlockSize
	)
	runSeeds(t, 2, func(w *world) {
		w.limits.SnapshotBytes = snapshotBytes
		w.bootstrap()
		w.runUntilServing()
		readFiles := func() (content []byte) {
			disk := w.machines[0].disk
			names, err := disk.ListDirectory(dataDirectory)
			requireNoError(err)
			for _, name := range slices.Sorted(slices.Values(names)) {
				data, err := vfs.ReadFile(disk, filepath.Join(dataDirectory, name))
				requireNoError(err)
				content = append(content, data...)
			}
			return content
		}
		for range 200 {
			if (w.lastCommandNumber+1)%16 == 0 { // see newCommand
				w.lastCommandNumber++
			}
			w.findLeader().requireCommit(time.Second)
			w.runFor(time.Second)
			byteCount := len(readFiles())
			require(byteCount <= maxBytes, "bounded disk use", "%d bytes, expected at most %d", byteCount, maxBytes)
		}
		w.runFor(2 * time.Second)
		expected := readFiles()
		w.runFor(200 * time.Second)
		require(slices.Equal(readFiles(), expected), "bounded disk use", "the files of an idle replica have changed")
	})
}
