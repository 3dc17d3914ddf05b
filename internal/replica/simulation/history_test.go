package simulation

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

// foreignMarkerPath is a file by which the checks, not the replicas, recognize every copy of a foreign disk.
// It holds the last index that the disk's log shares with the group's.
const foreignMarkerPath = "/marker/foreign"

// cloneAsForeign returns a marked copy of the machine's disk.
func (m *machine) cloneAsForeign() *memfs.FS { return m.cloneAsFork(core.BootstrapIndex) }

// cloneAsFork is cloneAsForeign for a disk whose entries up to forkIndex are the group's.
func (m *machine) cloneAsFork(forkIndex uint64) *memfs.FS {
	disk := m.disk.CloneAfterPowerLoss(m.random)
	writeForeignMarker(disk, forkIndex)
	return disk
}

func writeForeignMarker(disk *memfs.FS, forkIndex uint64) {
	requireNoError(vfs.WriteFileAtomic(disk, foreignMarkerPath, binary.BigEndian.AppendUint64(nil, forkIndex)))
}

// hasForeignEntries is false for a marked disk from which a fault has removed every entry after the fork.
func (m *machine) hasForeignEntries(state *core.DiskState) bool {
	marker, err := vfs.ReadFile(m.disk, foreignMarkerPath)
	return err == nil && getLastIndex(state) > binary.BigEndian.Uint64(marker)
}

func (m *machine) hasForeignMarker() bool {
	_, err := vfs.ReadFile(m.disk, foreignMarkerPath)
	return err == nil
}

// updateForeignMarker removes the marker of a disk that had lost its foreign entries, once it stores those of the group.
func (m *machine) updateForeignMarker(p *process) {
	hasData := func(write core.Write) bool { return write.Snapshot != nil || len(write.Entries) > 0 }
	if !p.isForeign && !p.hasServed && slices.ContainsFunc(p.writes, hasData) && m.hasForeignMarker() {
		m.disk.FailAfter(-1)
		requireNoError(m.disk.Remove(foreignMarkerPath))
		requireNoError(m.disk.SyncDirectory("/marker"))
	}
}

func (m *machine) rebootWithDisk(disk *memfs.FS) {
	m.cutPower()
	m.disk = disk.CloneAfterPowerLoss(m.random)
}

// runUntilServing waits for every member whose disk is not foreign, and restarts the others as systemd does.
func (w *world) runUntilServing() {
	w.runUntil("every member of the group's history serves", recoveryTimeout, func() bool {
		for _, m := range w.listMembers() {
			if m.process == nil && w.step%stepsPerSecond == 0 {
				m.start()
			}
		}
		return w.isEveryMember(func(p *process) bool { return p.status.Serving || p.isForeign })
	})
}

// changeLeaders raises the term by count.
func (w *world) changeLeaders(count int) {
	for range count {
		w.findLeader().transferLeadership()
		w.runFor(time.Second)
		w.findLeader().requireCommit(time.Second)
	}
}

// bootstrapWithoutHistory is bootstrap for disks that have commands but no history ID, as those of format version 1.
func (w *world) bootstrapWithoutHistory() {
	w.mayAddHistoryID = true
	w.lastCommandNumber++
	command := newCommand(w.lastCommandNumber)
	entry := core.Entry{
		Position: core.Position{Term: 3, Index: 2}, Request: core.RequestID{Incarnation: w.random.Uint64() | 1, Sequence: 1},
		Size: len(command), Command: command,
	}
	entry.Digest = entry.ComputeDigest(core.ChecksumCommand(command))
	for _, m := range w.machines {
		requireNoError(wal.Bootstrap(m.getLogOptions(), w.members))
		options := m.getLogOptions()
		log, _, err := wal.Open(options)
		requireNoError(err)
		state := core.HardState{Term: 3, CommitIndex: 2}
		state.History.Ancestry = core.NewAncestry([]core.DiskVersion{{Incarnation: options.Incarnation, Sequence: 2}})
		requireNoError(log.Append([]core.Write{{Entries: []core.Entry{entry}, State: state, IsRecovered: true}}))
		requireNoError(log.Close())
		m.start()
	}
}

// runOtherGroup returns the disks of an unrelated group with the same IDs and higher terms.
func (w *world) runOtherGroup(bootstrap func(*world)) map[uint64]*memfs.FS {
	other := newWorld(w.random.Uint64(), w.groupSize, w.logger)
	other.lastCommandNumber = 1 << 20
	bootstrap(other)
	disks := map[uint64]*memfs.FS{}
	other.runUntil("a leader serves", recoveryTimeout, func() bool { return other.findLeader() != nil && other.findLeader().process.status.Serving })
	other.changeLeaders(8)
	for _, m := range other.machines {
		disks[m.id] = m.cloneAsForeign()
	}
	return disks
}

// forkHistory lets a majority commit commands and then lose its disks, which it returns.
func (w *world) forkHistory() map[uint64]*memfs.FS {
	w.findLeader().requireCommit(time.Second)
	w.runFor(time.Second)
	keptLength, majority := len(w.history), w.machines[:w.groupSize/2+1]
	forkIndex := w.machines[len(majority)].process.status.CommitIndex
	for _, m := range w.machines[len(majority):] {
		m.isolate()
	}
	w.runFor(4 * time.Second)
	w.changeLeaders(1 + w.random.IntN(3))
	disks := map[uint64]*memfs.FS{}
	for _, m := range majority {
		disks[m.id] = m.cloneAsFork(forkIndex)
		m.rebootWithDisk(memfs.New())
	}
	w.history, w.expectsStateLoss = w.history[:keptLength], true
	clear(w.leaderIDs)
	clear(w.blockedLinks)
	w.runUntilServing()
	w.runFor(time.Second)
	w.expectsStateLoss = false
	return disks
}

// foreignDiskSources return disks of another history, by member ID, for a group that serves.
var foreignDiskSources = map[string]func(*world) map[uint64]*memfs.FS{
	"rebuild":       func(w *world) map[uint64]*memfs.FS { return w.runOtherGroup((*world).bootstrap) },
	"lost majority": (*world).forkHistory,
	"copy": func(w *world) map[uint64]*memfs.FS {
		disks := w.runCopy(func(clone *world) { clone.changeLeaders(3) })
		w.commitCommands(1)
		w.compactLogs()
		return disks
	},
	"no history ID": func(w *world) map[uint64]*memfs.FS {
		return w.runOtherGroup(func(other *world) {
			other.usesWitness = true
			other.bootstrapWithoutHistory()
			other.machines[2].kill() // prevents the migration
		})
	},
}

// runForeignScenario runs script for each source of foreign disks. Members 1 and 2 always have one.
func runForeignScenario(t *testing.T, script func(w *world, disks map[uint64]*memfs.FS)) {
	t.Helper()
	for name, getDisks := range foreignDiskSources {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
				script(w, getDisks(w))
				w.eraseForeignDisks()
			})
		})
	}
}

// eraseForeignDisks is the operator's repair.
func (w *world) eraseForeignDisks() {
	for _, m := range w.machines {
		if m.hasForeignMarker() {
			m.rebootWithDisk(memfs.New())
		}
	}
}

// readDisk returns the state on a copy of disk.
func (m *machine) readDisk(disk *memfs.FS) core.DiskState {
	options := m.getLogOptions()
	options.FS, options.Witness = disk.CloneAfterPowerLoss(m.random), wal.WitnessOptions{}
	_, state, err := wal.Open(options)
	requireNoError(err)
	return state
}

func getLastIndex(state *core.DiskState) uint64 {
	return state.Snapshot.Index + uint64(len(state.Entries))
}

func TestForeignDiskIsRefusedAndKept(t *testing.T) {
	runForeignScenario(t, func(w *world, disks map[uint64]*memfs.FS) {
		foreign := w.machines[0]
		for _, rebootedCount := range []int{0, 1, 2} {
			for _, m := range w.machines[1:][:rebootedCount] {
				m.cutPower()
				m.start()
			}
			foreign.rebootWithDisk(disks[foreign.id])
			foreign.start()
			w.runUntil("the foreign member stops", 5*time.Second, func() bool { return foreign.process == nil })
			w.runFor(time.Second)
			w.machines[1].requireCommit(time.Second)
			actual, expected := foreign.readDisk(foreign.disk), foreign.readDisk(disks[foreign.id])
			require(reflect.DeepEqual(actual.HardState, expected.HardState) && getLastIndex(&actual) == getLastIndex(&expected),
				"a foreign disk is kept", "%v, expected %v", actual, expected)
		}
	})
}

func TestForeignMajorityDoesNotReplaceARecoveredMember(t *testing.T) {
	runForeignScenario(t, func(w *world, disks map[uint64]*memfs.FS) {
		for _, m := range w.machines[:2] {
			m.rebootWithDisk(disks[m.id])
			m.start()
		}
		w.runFor(5 * time.Second)
		w.machines[0].requireReason("belongs to another history")
		w.expectsStateLoss = true
	})
}

func (m *machine) requireReason(expected string) {
	reason := m.process.status.Reason
	require(strings.Contains(reason, expected), "the reason", "member %d gives %q, expected %q", m.id, reason, expected)
}

func TestDisksFromBeforeALossDoNotOutvoteTheSurvivor(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
		disks := w.forkHistory()
		disks[3] = w.machines[2].disk
		for _, m := range w.machines {
			m.rebootWithDisk(disks[m.id])
			m.start()
		}
		w.runFor(5 * time.Second)
		w.machines[0].requireReason("belongs to another history")
		w.machines[2].requireReason("different histories")
		w.expectsStateLoss = true
		w.eraseForeignDisks()
	})
}

func TestEmptyDiskDoesNotChooseBetweenTwoHistories(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
		disks := w.runOtherGroup((*world).bootstrap)
		disks[2], disks[3] = memfs.New(), w.machines[2].disk
		for _, m := range w.machines {
			m.rebootWithDisk(disks[m.id])
			m.start()
		}
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.requireReason("different histories")
		}
		w.expectsStateLoss = true
		w.eraseForeignDisks()
	})
}

// The member was down while it was replaced and the group was rebuilt, so its disk lists it as a voter.
func TestRemovedMemberDoesNotTakeOverARebuiltGroup(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		runScenario(t, 3, func(w *world, _ *machine, followers []*machine) {
			w.changeLeaders(8)
			removed := followers[0]
			removed.kill()
			if removed.disk = removed.cloneAsForeign(); isRebooted {
				removed.cutPower()
			}
			w.runFor(2 * time.Second)
			w.findLeader().requestReplacement(removed).start()
			w.runUntil("the member is replaced", 5*time.Second, func() bool { return !slices.Contains(w.listMembers(), removed) })

			for _, m := range w.listMembers() {
				m.cutPower()
				rebootWithBootstrappedDisk(m, nil)
			}
			w.history = nil
			clear(w.leaderIDs)
			w.runUntilServing()
			removed.start()
			w.findLeader().pausedUntil = w.step + 2*stepsPerSecond
			w.runUntil("the removed member stops", 10*time.Second, func() bool { return removed.process == nil })
		})
	}
}

func TestMigrationWaitsForAnAbsentMember(t *testing.T) {
	runSeeds(t, 10, func(w *world) {
		w.usesWitness = true
		w.bootstrapWithoutHistory()
		absent := w.machines[0]
		absent.cutPower()
		w.runFor(3 * time.Second)
		w.findLeader().requireCommit(time.Second)
		w.checkRecovery()
		w.requireOneHistory()
	})
}

func (w *world) requireOneHistory() {
	w.runFor(2 * time.Second)
	expected := w.findLeader().readDisk(w.findLeader().disk).History.ConfirmedIDs
	for _, m := range w.listMembers() {
		actual := m.readDisk(m.disk).History.ConfirmedIDs
		require(len(actual) > 0 && slices.Equal(actual, expected), "one history", "member %d has %v, the leader %v", m.id, actual, expected)
	}
}

// runSeeds runs script in count new worlds of both sizes.
func runSeeds(t *testing.T, count uint64, script func(*world)) {
	t.Helper()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, []int{3, 5}[seed%2], newLogger(t))
			if err := catchViolation(func() { script(w) }); err != nil {
				t.Errorf("step %d: %v", w.step, err)
			}
		})
	}
}

// TestSchedulesWithDisksFromBeforeTheMigration adds old and damaged disks.
func TestSchedulesWithMigration(t *testing.T) {
	runSeeds(t, getSeedCount()/10, func(w *world) {
		w.bootstrapWithoutHistory()
		w.runFaults([]fault{
			(*machine).killAndDisconnect, (*machine).cutPower, (*machine).failDiskSoon, (*machine).cutPowerOfAll, (*machine).pause,
			(*machine).stallDisk, (*machine).isolate, (*machine).blockRandomLinks, (*machine).eraseDisk, (*machine).replaceMember,
		})
		w.checkRecovery()
		w.requireOneHistory()
	})
}

func TestSchedulesWithForeignDisks(t *testing.T) {
	for name, getDisks := range foreignDiskSources {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, getSeedCount()/10, func(w *world) { w.runScheduleWithForeignDisks(getDisks) })
		})
	}
}

func (w *world) runScheduleWithForeignDisks(getDisks func(*world) map[uint64]*memfs.FS) {
	w.bootstrap()
	w.runUntilServing()
	disks := getDisks(w)
	useForeignDisk := func(m *machine) {
		if disk := disks[m.id]; disk != nil && m.beginStateLoss("foreign disk") {
			m.kill()
			m.disk = disk.CloneAfterPowerLoss(m.random)
		}
	}
	w.runFaults(append(slices.Repeat([]fault{useForeignDisk}, 6), faults...))
	w.eraseForeignDisks()
	w.checkRecovery()
}

// In this schedule, a missing file takes every entry after the fork from a disk of the lost majority.
func TestForkedDiskWithoutItsLaterEntriesIsRepaired(t *testing.T) {
	w := newWorld(1007, 5, newLogger(t))
	if err := catchViolation(func() { w.runScheduleWithForeignDisks((*world).forkHistory) }); err != nil {
		t.Errorf("step %d: %v", w.step, err)
	}
}

// Members 4 and 5 exist only in the foreign member's own group.
func TestForeignDiskWithMoreMembersStops(t *testing.T) {
	runScenario(t, 3, func(w *world, _ *machine, followers []*machine) {
		w.addMachine() // members 4 and 5 are down
		w.addMachine()
		followers[0].requireDiskRefusal(newWorld(0, 5, w.logger).runOtherGroup((*world).bootstrap)[followers[0].id])
		w.eraseForeignDisks()
	})
}

// runGroupWithReplacements returns the disks of another group that has replaced the members oldIDs. Their
// successors are down in w.
func (w *world) runGroupWithReplacements(oldIDs ...uint64) map[uint64]*memfs.FS {
	return w.runOtherGroup(func(other *world) {
		other.bootstrap()
		other.runUntilServing()
		for _, id := range oldIDs {
			other.findLeader().requestReplacement(other.machines[id-1]).start()
			other.runFor(5 * time.Second)
			w.addMachine()
		}
	})
}

func TestForeignDiskWithReplacedMembersStops(t *testing.T) {
	for _, oldIDs := range [][]uint64{{1}, {2}, {2, 3}} {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprint(oldIDs, isRebooted), func(t *testing.T) {
				t.Parallel()
				runScenario(t, 3, func(w *world, _ *machine, _ []*machine) {
					disks := w.runGroupWithReplacements(oldIDs...)
					if isRebooted {
						for _, m := range w.machines[1:3] {
							m.cutPower()
							m.start()
						}
					}
					w.machines[0].requireDiskRefusal(disks[1])
					w.eraseForeignDisks()
				})
			})
		}
	}
}

func TestReplacedMemberWithAnEmptyDiskSaysSo(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.requestReplacement(followers[0]).start()
		w.runFor(5 * time.Second)
		followers[0].contacts = []core.Member{newMember(leader.id)}
		followers[0].rebootWithDisk(memfs.New())
		followers[0].start()
		w.runFor(time.Second)
		followers[0].requireReason("has been replaced")
	})
}

// The first report that member 2 receives is from a group that has replaced its own member 2.
func TestEmptyDiskIgnoresAForeignRetirement(t *testing.T) {
	runScenario(t, 5, func(w *world, _ *machine, _ []*machine) {
		disks := w.runGroupWithReplacements(2)
		foreign, empty := w.machines[0], w.machines[1]
		foreign.rebootWithDisk(disks[foreign.id])
		foreign.start()
		empty.rebootWithDisk(memfs.New())
		for _, m := range w.machines[2:] {
			empty.setBlocked(m, true)
		}
		empty.start()
		w.runFor(time.Second)
		empty.requireReason("waiting for more members")
		clear(w.blockedLinks)
		w.runUntil("the empty member serves", 5*time.Second, func() bool { return empty.process.status.Serving })
		foreign.runUntilStopped()
		w.eraseForeignDisks()
	})
}
