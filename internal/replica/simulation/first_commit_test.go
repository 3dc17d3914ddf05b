package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
)

// A group without entries starts a new history whenever all its members restart. The copy has only
// the first leader's no-op, which was never committed.
func TestCopyFromBeforeTheFirstCommitIsRepaired(t *testing.T) {
	runSeedsWithThreeMembers(t, func(w *world) {
		w.bootstrap()
		isLeader := func(m *machine) bool { return m.process.core.GetStatus().IsLeader }
		var disksWithoutEntries []*memfs.FS
		for !slices.ContainsFunc(w.machines, isLeader) {
			disksWithoutEntries = nil
			for _, m := range w.machines {
				disksWithoutEntries = append(disksWithoutEntries, m.disk.CloneAfterPowerLoss(w.random))
			}
			w.runStep()
		}
		leader := w.machines[slices.IndexFunc(w.machines, isLeader)]
		for _, m := range w.machines {
			if m != leader {
				m.cutPower()
			}
		}
		w.runFor(time.Second)
		backup := leader.disk.CloneAfterPowerLoss(w.random)
		leader.cutPower()
		for index, m := range w.machines {
			m.disk = disksWithoutEntries[index]
			m.start()
		}
		w.runUntilServing()
		leader.requireDiskRepair(backup)
		leader.requireDiskRepair(leader.disk) // the earlier history must not return

		w.findLeader().requestReplacement(w.machines[leader.id%3]).start()
		w.checkRecovery()
		leader.requireDiskRepair(backup)
	})
}

// This schedule restores such a copy.
func TestScheduleWithACopyFromBeforeTheFirstCommit(t *testing.T) {
	t.Parallel()
	if w, err := runSchedule(1874, mutation{}, newLogger(t)); err != nil {
		t.Errorf("step %d: %v", w.step, err)
	}
}
