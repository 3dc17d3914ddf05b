package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
)

// lossCommandNumber is above the number of every proposed command.
const lossCommandNumber = 1<<31 + 2

// encodeStateLoss makes every schedule check that tolerated faults are never reported as a loss.
func (m *machine) encodeStateLoss(loss core.StateLoss) []byte {
	m.mayAddHistoryID = true
	require(m.expectsStateLoss, "no false report of a loss", "member %d reports members %v", m.id, loss.MemberIDs)
	return newCommand(lossCommandNumber)
}

// diskFault replaces the disk of a stopped machine.
type diskFault func(m *machine, oldDisk *memfs.FS)

func rebootWithEmptyDisk(m *machine, _ *memfs.FS) { m.disk, m.bootCount = memfs.New(), m.bootCount+1 }

func restoreOldDisk(m *machine, oldDisk *memfs.FS) { m.disk = oldDisk }

func rebootWithBootstrappedDisk(m *machine, _ *memfs.FS) {
	rebootWithEmptyDisk(m, nil)
	requireNoError(wal.Bootstrap(m.getLogOptions(), m.members))
}

func TestLostMajorityIsRecordedBeforeAnyMemberServes(t *testing.T) {
	diskFaults := map[string]diskFault{"empty": rebootWithEmptyDisk, "old": restoreOldDisk, "bootstrapped": rebootWithBootstrappedDisk}
	for leaderName, leaderFault := range diskFaults {
		for followerName, followerFault := range diskFaults {
			for _, groupSize := range []int{3, 5} {
				t.Run(fmt.Sprintf("%s leader and %s followers of %d", leaderName, followerName, groupSize), func(t *testing.T) {
					t.Parallel()
					runScenario(t, groupSize, func(w *world, leader *machine, followers []*machine) {
						loseMajority(w, append([]*machine{leader}, followers...), leaderFault, followerFault)
					})
				})
			}
		}
	}
}

// loseMajority loses a command that only the first majority of machines has. It then restarts random
// members during the recovery, which must not erase the evidence.
func loseMajority(w *world, machines []*machine, leaderFault, followerFault diskFault) {
	majority, minority := machines[:len(machines)/2+1], machines[len(machines)/2+1:]
	machines[0].requireCommit(time.Second)
	w.runFor(time.Second)
	oldDisks, keptLength := map[*machine]*memfs.FS{}, len(w.history)
	for _, m := range minority {
		m.isolate()
	}
	for _, m := range majority {
		oldDisks[m] = m.disk.CloneAfterPowerLoss(w.random)
	}
	machines[0].requireCommit(time.Second)
	w.runFor(4 * time.Second)
	w.history, w.expectsStateLoss = w.history[:keptLength], true
	clear(w.leaderIDs)
	for _, m := range majority {
		m.kill()
		if m == majority[0] {
			leaderFault(m, oldDisks[m])
		} else {
			followerFault(m, oldDisks[m])
		}
		m.expectsWitness = false
	}
	for _, m := range majority {
		m.start()
	}
	w.runFor(time.Second) // the minority is still cut off
	clear(w.blockedLinks)
	w.runUntil("every member serves", time.Minute, func() bool {
		if m := majority[w.random.IntN(len(majority))]; !slices.Contains(w.history, lossCommandNumber) && w.drawBool(0.05) {
			m.kill()
			m.start()
		}
		for _, m := range machines {
			require(!m.process.status.Serving || slices.Contains(m.process.state.numbers, lossCommandNumber),
				"a loss precedes serving", "member %d serves with the commands %v", m.id, m.process.state.numbers)
		}
		return w.isEveryMember(func(p *process) bool { return p.status.Serving })
	})
}

// During a first start, members that are still bootstrapped must not form a lost majority with one real loss.
func TestSlowFirstStartIsNoLoss(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(seed, []int{3, 5}[seed%2], newLogger(t))
		err := catchViolation(func() {
			w.bootstrap()
			for range 20 {
				w.machines[0].blockRandomLinks()
				if w.drawBool(0.2) {
					w.drawMachine().stallDisk()
				}
				w.runFor(time.Duration(w.random.IntN(12)) * stepDuration)
			}
			w.machines[0].cutPowerOfAll()
			w.drawMachine().eraseDisk()
			w.checkRecovery()
		})
		if err != nil {
			t.Fatalf("seed %d, step %d: %v", seed, w.step, err)
		}
	}
}

// One member keeps the reports of a majority that was still bootstrapped, and then hears of the first entry.
func TestOutdatedBootstrapReportsAreNoLoss(t *testing.T) {
	w := newWorld(0, 5, newLogger(t))
	err := catchViolation(func() {
		w.bootstrap()
		observer, majority := w.machines[0], w.machines[2:]
		for _, m := range majority {
			m.diskStalledUntil = w.step + stepsPerSecond
		}
		w.runFor(time.Second - 2*stepDuration)
		for _, m := range majority {
			observer.setBlocked(m, true)
		}
		w.runUntil("the others serve", 5*time.Second, func() bool { return w.machines[1].process.status.Serving })
		w.runFor(time.Second)
		w.checkRecovery()
	})
	if err != nil {
		t.Fatalf("step %d: %v", w.step, err)
	}
}

// A replacement starts with an empty disk. It may be promoted before its recovery is durable, so it must
// drop its marker earlier, or it would form a lost majority with one real loss.
func TestUnrecoveredReplacementIsNoLoss(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		joining := leader.requestReplacement(followers[0])
		w.runUntil("the learner is added", 2*time.Second, func() bool { return leader.process.status.JoiningID != 0 })
		w.runFor(time.Second)
		joining.start()
		w.runUntil("the learner is about to store its recovery", 5*time.Second, func() bool {
			return slices.ContainsFunc(joining.process.writes, func(write core.Write) bool { return write.IsRecovered })
		})
		names, err := joining.disk.ListDirectory(dataDirectory)
		requireNoError(err)
		require(!slices.Contains(names, "lost-state"), "a learner has no loss marker", "member %d has the files %v", joining.id, names)
	})
}
