package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/wal"
	"blindcohort/internal/vfs/memfs"
)

// lossCommandNumber is above the number of every proposed command.
const lossCommandNumber = 1<<31 + 2

// encodeStateLoss makes every schedule check that tolerated faults are never reported as a loss.
func (m *machine) encodeStateLoss(loss core.StateLoss) []byte {
	require(m.expectsStateLoss, "no false report of a loss", "member %d reports members %v", m.id, loss.MemberIDs)
	return newCommand(lossCommandNumber)
}

func TestLostMajorityIsRecordedBeforeAnyMemberServes(t *testing.T) {
	for name, replaceDisk := range map[string]func(m *machine, oldDisk *memfs.FS){
		"empty disks after a reboot": func(m *machine, _ *memfs.FS) { m.disk, m.bootCount = memfs.New(), m.bootCount+1 },
		"old disks":                  func(m *machine, oldDisk *memfs.FS) { m.disk = oldDisk },
		"bootstrapped disks after a reboot": func(m *machine, _ *memfs.FS) {
			m.disk, m.bootCount = memfs.New(), m.bootCount+1
			requireNoError(wal.Bootstrap(m.getLogOptions(), m.members))
		},
	} {
		for _, groupSize := range []int{3, 5} {
			t.Run(name, func(t *testing.T) {
				runScenario(t, groupSize, func(w *world, leader *machine, followers []*machine) {
					loseMajority(w, append([]*machine{leader}, followers...), replaceDisk)
				})
			})
		}
	}
}

// loseMajority loses a command that only the first majority of machines has. It then restarts random
// members during the recovery, which must not erase the evidence.
func loseMajority(w *world, machines []*machine, replaceDisk func(m *machine, oldDisk *memfs.FS)) {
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
		replaceDisk(m, oldDisks[m])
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
