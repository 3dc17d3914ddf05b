package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

// eraseMajority stops the machines of majority and empties their disks. The first keptLength commands survive.
func (w *world) eraseMajority(majority []*machine, keptLength int) {
	for _, m := range majority {
		m.rebootWithDisk(memfs.New())
	}
	w.runFor(4 * time.Second) // the others apply what they have received, and stop serving
	w.history, w.expectsStateLoss, w.membersIndex = w.history[:keptLength], true, 0
	clear(w.leaderIDs)
}

// runUntilCaughtUp starts a learner, and returns before its promotion once it has the commit index of leader.
func (m *machine) runUntilCaughtUp(leader *machine) {
	m.start()
	commitIndex := leader.process.status.CommitIndex
	m.mutation.changeMessage = func(message *core.Message) {
		if message.From == m.id && message.Kind == core.KindAppendResponse && !message.IsRejection && message.Position.Index >= commitIndex {
			message.Term = 1 // the leader ignores an outdated term
		}
	}
	m.runFor(2 * time.Second)
	m.mutation.changeMessage = nil
	commitIndex = leader.process.status.CommitIndex // the learner's rejoin has forced an election
	require(m.process.status.CommitIndex == commitIndex && m.process.status.JoiningID == m.id,
		"the scenario", "the learner has the commit index %d, expected %d", m.process.status.CommitIndex, commitIndex)
}

// learnerRestarts are what may happen to a learner during the recovery from a lost majority.
var learnerRestarts = map[string]fault{
	"running":   func(*machine) {},
	"restarted": func(m *machine) { m.kill(); m.start() },
	"rebooted":  func(m *machine) { m.cutPower(); m.start() },
}

// recoverMajority starts majority, and applies restart to the learner m at a random step of the recovery.
func (m *machine) recoverMajority(majority []*machine, restart fault) {
	for _, voter := range majority {
		voter.start()
	}
	m.runFor(time.Duration(m.random.IntN(stepsPerSecond)) * stepDuration)
	restart(m)
	m.runUntil("the loss is recorded", 10*time.Second, func() bool { return slices.Contains(m.history, lossCommandNumber) })
}

func TestLearnerWithLostCommandsIsRefused(t *testing.T) {
	for name, restart := range learnerRestarts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
				learner, majority, survivor := leader.addAbsentLearner(followers[0]), []*machine{leader, followers[0]}, followers[1]
				survivor.kill()
				w.commitCommands([]int{0, 1, 20}[w.random.IntN(3)])
				learner.runUntilCaughtUp(leader)
				w.eraseMajority(majority, 0)
				learner.markAsForeign()
				survivor.start()
				learner.recoverMajority(majority, restart)
				learner.runUntilStopped()
				w.runFor(time.Second)
				survivor.requireCommit(time.Second)
				require(survivor.process.status.JoiningID == learner.id, "no promotion", "member %d is not joining", learner.id)
				w.eraseForeignDisks()
				learner.start()
				requireNoError(survivor.runReplacement(followers[0], learner))
			})
		})
	}
}

// markAsForeign marks the disk and the running process for the checks.
func (m *machine) markAsForeign() {
	writeForeignMarker(m.disk, core.BootstrapIndex)
	m.process.isForeign = true
}

func TestLearnerWithoutLostCommandsIsPromotedAfterALoss(t *testing.T) {
	for name, restart := range learnerRestarts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
				learner, majority := leader.addAbsentLearner(followers[0]), []*machine{leader, followers[0]}
				w.commitCommands(2)
				learner.runUntilCaughtUp(leader)
				w.eraseMajority(majority, len(w.history))
				learner.recoverMajority(majority, restart)
				w.runUntil("the learner serves as a voter", 10*time.Second, func() bool {
					return learner.process.status.Serving && learner.process.status.JoiningID == 0
				})
			})
		})
	}
}
