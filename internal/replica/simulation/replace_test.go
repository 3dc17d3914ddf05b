package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

// addAbsentLearner starts to replace old with a machine that is down.
func (m *machine) addAbsentLearner(old *machine) *machine {
	learner := m.requestReplacement(old)
	m.runFor(time.Second)
	m.cancelRequests()
	require(m.process.status.JoiningID == learner.id, "the scenario", "member %d is not joining", learner.id)
	return learner
}

// runReplacement returns the result of a request to replace old with added.
func (m *machine) runReplacement(old, added *machine) error {
	p := m.process
	p.requests[p.core.Replace(core.Replacement{OldID: old.id, New: newMember(added.id)})] = request{isReplacement: true}
	m.runUntil("the request ends", 5*time.Second, func() bool { return len(p.requests) == 0 })
	return p.lastErr
}

func TestRebootDoesNotWaitForAnAbsentLearner(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.addAbsentLearner(followers[0])
		for _, m := range w.machines[:3] {
			m.cutPower()
			m.start()
		}
		w.runFor(2 * time.Second)
		corrected := w.addMachine()
		corrected.start()
		requireNoError(leader.runReplacement(followers[0], corrected))
	})
}

// The promotion is in the log of a voter, and may have been committed.
func TestRebootWaitsForALearnerThatMayVote(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner := leader.addAbsentLearner(followers[0])
		learner.start()
		w.runUntil("a voter stores the promotion", 5*time.Second, func() bool {
			return slices.ContainsFunc(followers[1].readDisk(followers[1].disk).Entries, func(entry core.Entry) bool {
				return entry.Membership != nil && entry.Membership.Phase == core.PhaseJoint
			})
		})
		learner.kill()
		for _, m := range w.machines[:3] {
			m.kill()
			m.cutPower()
			m.start()
		}
		w.runFor(2 * time.Second)
		leader.requireReason("waiting for members [4]")
	})
}

func TestReplacementOfAnotherMemberDoesNotCancelAPendingOne(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner, other := leader.addAbsentLearner(followers[0]), w.addMachine()
		other.start()
		err := leader.runReplacement(followers[1], other)
		require(err != nil && strings.Contains(err.Error(), "is still replacing"), "a refusal", "error = %v", err)
		learner.start()
		requireNoError(leader.runReplacement(followers[0], learner))
	})
}

func TestPendingReplacementCanNameAnotherOldMember(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner, p := leader.addAbsentLearner(followers[0]), leader.process
		p.requests[p.core.Replace(core.Replacement{OldID: followers[1].id, New: newMember(learner.id)})] = request{isReplacement: true}
		w.runFor(time.Second)
		learner.start()
		requireNoError(leader.runReplacement(followers[1], learner))
	})
}

func TestOnlyTheSuccessorCountsAsAReplacement(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		successors := []*machine{w.addMachine(), w.addMachine()}
		for index, successor := range successors {
			successor.start()
			requireNoError(leader.runReplacement(followers[index], successor))
			w.runFor(2 * time.Second)
		}
		for _, m := range []*machine{leader, successors[0], successors[1]} {
			err := leader.runReplacement(followers[0], m)
			require((err == nil) == (m == successors[0]), "the true successor", "member %d: error = %v", m.id, err)
		}
	})
}

func TestSupersededLearnerSaysSo(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner := leader.addAbsentLearner(followers[0])
		learner.start()
		w.runUntil("the learner receives the log", 5*time.Second, func() bool {
			return slices.ContainsFunc(learner.process.writes, func(write core.Write) bool { return write.Snapshot != nil })
		})
		learner.isolate()
		leader.addAbsentLearner(followers[0])
		clear(w.blockedLinks)
		w.runFor(3 * time.Second)
		learner.requireReason("has been replaced")
	})
}

// The lost disks may have held the learner's promotion, and the learner the only copy of later commands.
func TestKnownIssueLostMajorityWaitsForAnAbsentLearner(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.addAbsentLearner(followers[0])
		w.expectsStateLoss = true
		for _, m := range followers {
			m.rebootWithDisk(memfs.New())
			m.start()
		}
		w.runFor(5 * time.Second)
		followers[0].requireReason("waiting for members [4]")
		followers[0].requireReason("at the peer address peer-4")
	})
}

// Members 1 to 3 have the same disks as in the test above, but only a minority of the current voters has lost state.
func TestWaitForALearnerPreservesItsCommands(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner := leader.addAbsentLearner(followers[0])
		leader.kill()
		w.runFor(3 * time.Second)
		learner.start()
		requireNoError(followers[1].runReplacement(followers[0], learner))
		w.runFor(3 * time.Second)
		learner.requireCommit(time.Second)
		learner.kill()
		leader.start()
		for _, m := range followers {
			m.rebootWithDisk(memfs.New())
			m.start()
		}
		w.runFor(5 * time.Second)
		followers[1].requireReason("waiting for members [4]")
	})
}

func TestLearnerFindsASurvivorOutsideItsContacts(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		learner := leader.addAbsentLearner(leader)
		learner.contacts, w.expectsStateLoss = []core.Member{newMember(followers[0].id), newMember(followers[1].id)}, true
		for _, m := range followers {
			m.rebootWithDisk(memfs.New())
		}
	})
}

// The request that the group accepts first stays open, and is sent to the leader again at every tick.
func TestOpenRequestNeverUndoesAReplacementThatBeganAfterIt(t *testing.T) {
	for _, isConcurrent := range []bool{false, true} {
		runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
			learner := w.addMachine()
			for index, m := range followers {
				m.process.requests[m.process.core.Replace(core.Replacement{OldID: followers[1-index].id, New: newMember(learner.id)})] = request{isReplacement: true}
				if !isConcurrent {
					w.runFor(time.Second)
				}
			}
			w.runFor(time.Second)
			accepted, refused := followers[1], followers[0]
			if isConcurrent && len(accepted.process.requests) == 0 {
				accepted, refused = refused, accepted
			}
			err := refused.process.lastErr
			require(err != nil && strings.Contains(err.Error(), "now replaces"), "a refusal", "isConcurrent = %v: error = %v", isConcurrent, err)
			learner.start()
			w.runUntil("the request ends", 5*time.Second, func() bool { return len(accepted.process.requests) == 0 })
			requireNoError(accepted.process.lastErr)
		})
	}
}
