package simulation

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

// migrateWithBackups returns once the group has a history ID. The first backup of each machine is from
// before its rejoin, and the others are from random steps of the migration.
func (w *world) migrateWithBackups() {
	w.bootstrapWithoutHistory()
	for step := range stepsPerSecond {
		for _, m := range w.machines {
			if step == 0 || w.drawBool(0.1) {
				m.backups = append(m.backups, m.disk.CloneAfterPowerLoss(w.random))
			}
		}
		w.runStep()
	}
	w.runUntilServing()
	w.requireOneHistory()
	w.findLeader().requireCommit(time.Second)
}

// rebootWithMajorityDisks reboots every machine, a majority of them onto the results of getDisk.
func (w *world) rebootWithMajorityDisks(getDisk func(*machine) *memfs.FS) {
	for index, m := range w.machines {
		if m.cutPower(); index <= w.groupSize/2 {
			m.rebootWithDisk(getDisk(m))
		}
		m.start()
	}
}

// Without witnesses, the migration begins with a cold start, and the disks then equal those
// of [TestGroupFromBeforeTheMigrationDisputesTheDiskOfItsCopy]. No command is lost either way.
func TestCopiesFromBeforeTheMigrationAreRepaired(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.migrateWithBackups()
		w.rebootWithMajorityDisks(func(m *machine) *memfs.FS { return m.backups[0] })
		if !w.usesWitness {
			w.runFor(5 * time.Second)
			for _, m := range w.machines {
				m.requireReason("follows a restart of the whole group")
			}
			w.machines[0].rebootWithDisk(memfs.New())
		}
		w.checkRecovery()
		w.requireOneHistory()
	})
}

func TestDisksWithoutAnIDDoNotOutvoteAMigratedDisk(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.migrateWithBackups()
		disks := foreignDiskSources["no history ID"](w)
		w.rebootWithMajorityDisks(func(m *machine) *memfs.FS { return disks[m.id] })
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.requireReason("different histories")
		}
	})
}

func TestLogThatHasLostTheMigrationIsRepaired(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.migrateWithBackups()
		m := w.machines[0]
		m.kill()
		m.expectsWitness = false
		names, err := m.disk.ListDirectory(dataDirectory)
		requireNoError(err)
		for _, name := range names {
			if strings.HasPrefix(name, "log-") && name != slices.Min(names) {
				requireNoError(m.disk.Remove(filepath.Join(dataDirectory, name)))
			}
		}
		w.checkRecovery()
		w.requireOneHistory()
	})
}

func (m *machine) requireDiskRefusal(disk *memfs.FS) {
	m.rebootWithDisk(disk)
	m.disk = m.cloneAsForeign()
	m.start()
	m.runUntilStopped()
}

// requireDiskRepair reboots the machine onto disk, from which it must serve.
func (m *machine) requireDiskRepair(disk *memfs.FS) {
	m.rebootWithDisk(disk)
	m.checkRecovery()
	m.requireOneHistory()
}

func TestCopyFromBeforeTheMigrationIsRepairedAfterALoss(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.migrateWithBackups()
		w.forkHistory()
		w.machines[0].requireDiskRepair(w.machines[0].backups[0])
	})
}

// The copy does not know that its last command was committed, so its lineage does not conflict with the group's.
func TestCopyFromBeforeTheMigrationIsRefusedWithALostCommand(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3, newLogger(t))
		err := catchViolation(func() {
			w.mutation.changeMessage = func(message *core.Message) { message.RecipientIncarnation = 0 } // prevents the migration
			w.bootstrapWithoutHistory()
			w.runUntilServing()
			w.runFor(time.Second)
			leader, keptLength := w.findLeader(), len(w.history)
			m, survivor := w.machines[leader.id%3], w.machines[(leader.id+1)%3]
			survivor.linkBusyUntil = never // it receives queries, but no appends
			leader.requireCommit(time.Second)
			backup := m.disk.CloneAfterPowerLoss(w.random)
			state := m.readDisk(backup)
			require(getLastIndex(&state) == state.CommitIndex+1 && len(state.History.ConfirmedIDs) == 0, "the scenario", "the copy has %v", state.HardState)
			w.mutation.changeMessage = nil
			w.runFor(time.Second)
			require(len(survivor.readDisk(survivor.disk).History.Ancestry.MigrationIDs) > 0, "the scenario", "the survivor has no migration ID")
			w.eraseMajority([]*machine{leader, m}, keptLength)
			survivor.linkBusyUntil = 0
			w.checkRecovery()
			m.requireDiskRefusal(backup)
		})
		if err != nil {
			t.Fatalf("seed %d, step %d: %v", seed, w.step, err)
		}
	}
}

// loseMajorityAfterBackups gives each machine a backup whose commands all survive the loss. It returns the disks that have lost commands.
func (w *world) loseMajorityAfterBackups() map[uint64]*memfs.FS {
	w.bootstrap()
	w.runUntilServing()
	w.commitCommands(2)
	for _, m := range w.machines {
		m.backups = append(m.backups, m.disk.CloneAfterPowerLoss(w.random))
	}
	return w.forkHistory()
}

func TestCopyFromBeforeALossIsRefusedOnlyWithLostCommands(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.machines[0].requireDiskRefusal(w.loseMajorityAfterBackups()[1])
		for _, m := range w.machines {
			m.requireDiskRepair(m.backups[0])
		}
	})
}

func TestSchedulesWithDisksFromBeforeALoss(t *testing.T) {
	runSeeds(t, getSeedCount()/10, func(w *world) {
		w.loseMajorityAfterBackups()
		w.runFaults(append(slices.Repeat([]fault{(*machine).restoreBackup}, 4), faults...))
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// The copy has an entry that the member's disk had lost before the migration.
func TestCopyThatNoMemberHasContinuedIsRefused(t *testing.T) {
	runSeeds(t, 2, func(w *world) {
		w.migrateWithBackups()
		m := w.machines[0]
		options := m.getLogOptions()
		options.FS, options.Witness = m.backups[0], wal.WitnessOptions{}
		log, state, err := wal.Open(options)
		requireNoError(err)
		state.History.Ancestry.OwnVersion.Sequence++
		entry := core.Entry{Position: core.Position{Term: state.Term, Index: getLastIndex(&state) + 1}}
		requireNoError(log.Append([]core.Write{{Entries: []core.Entry{entry}, State: state.HardState}}))
		requireNoError(log.Close())
		m.requireDiskRefusal(m.backups[0])
	})
}

func TestSchedulesWithDisksFromBeforeTheMigration(t *testing.T) {
	runSeeds(t, getSeedCount()/10, func(w *world) {
		w.migrateWithBackups()
		w.runFaults(append(slices.Repeat([]fault{(*machine).restoreBackup}, 4), faults...))
		w.checkRecovery()
		w.requireOneHistory()
	})
}

// No disk that took part in the migration has a batch of the copy's writer, but their logs have its last command.
func TestCopyOfADiskLostBeforeTheMigrationIsRepaired(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.bootstrapWithoutHistory()
		m := w.machines[0]
		backup := m.disk.CloneAfterPowerLoss(w.random)
		m.requireDiskRepair(memfs.New())
		m.requireDiskRepair(backup)
	})
}

// Snapshots of format version 1 have also replaced the copy's commands, so it shares as little with the group as
// another deployment's disk.
func TestKnownIssueCopyWithoutARecordedAncestorIsRefused(t *testing.T) {
	runSeeds(t, 2, func(w *world) {
		w.bootstrapWithoutHistory()
		backup := w.machines[0].disk.CloneAfterPowerLoss(w.random)
		for _, m := range w.machines {
			m.cutPower()
			log, state, err := wal.Open(m.getLogOptions())
			requireNoError(err)
			data := (&sequence{numbers: []uint32{w.lastCommandNumber}}).Snapshot()
			requireNoError(log.SaveSnapshot(&core.Snapshot{Position: state.Entries[0].Position, Membership: state.Snapshot.Membership, Size: len(data), Digest: core.ChecksumCommand(data), Data: data}))
			requireNoError(log.Close())
		}
		w.machines[0].requireDiskRepair(memfs.New())
		w.machines[0].requireDiskRefusal(backup)
	})
}
