package simulation

import (
	"testing"
	"time"

	"blindcohort/internal/platform/vfs/memfs"
)

// loadSteps is the interval between the commands of runLoad.
const loadSteps = 4

// slowParts sets the steps that one part of a machine takes per entry.
var slowParts = map[string]func(m *machine, stepsPerEntry int){
	"disk": func(m *machine, stepsPerEntry int) { m.diskStepsPerEntry = stepsPerEntry },
	"link": func(m *machine, stepsPerEntry int) { m.linkStepsPerEntry = stepsPerEntry },
}

// runLoad proposes commands on m for duration. It calls check, if that is not nil, at every step.
func (m *machine) runLoad(duration time.Duration, check func()) {
	for range duration / stepDuration {
		if m.step%loadSteps == 0 {
			m.propose()
		}
		if m.world.runStep(); check != nil {
			check()
		}
	}
}

func (m *machine) requireAvailability(expected bool) {
	require(m.process.core.IsAvailable() == expected, "availability", "member %d: expected %t; reason %q", m.id, expected, m.process.status.Reason)
}

func hasNoWatermark(uint32) bool { return false }

func TestSlowFollowerStopsServingAndEndsItsRequests(t *testing.T) {
	for name, setSpeed := range slowParts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
				slow := followers[0]
				w.isWatermark = hasNoWatermark
				setSpeed(slow, 8*loadSteps)
				leader.runLoad(2*time.Second, nil)
				slow.propose()
				leader.runLoad(4*time.Second, func() { followers[1].requireAvailability(true) })
				slow.requireAvailability(false)
				require(len(slow.process.requests) == 0, "no held request", "member %d holds %v", slow.id, slow.process.requests)
			})
		})
	}
}

// At peak load a follower can be a little slower than the majority, and then trails by many seconds.
// It serves until that matters: until it lacks the watermark.
func TestTrailingFollowerServesUntilItLacksTheWatermark(t *testing.T) {
	for name, setSpeed := range slowParts {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
				trailing := followers[0]
				w.isWatermark = hasNoWatermark
				setSpeed(trailing, loadSteps+1)
				// A larger batch would take the follower seconds to store, and a snapshot would let it skip entries.
				for _, m := range w.machines {
					m.kill()
				}
				w.limits.BatchBytes, w.limits.SnapshotBytes = 4<<10, 1<<30
				leader.start()
				followers[1].start()
				w.runUntil("a leader serves", 3*time.Second, func() bool { return leader.process.status.Serving })
				trailing.start()
				w.runUntil("the follower serves", 3*time.Second, func() bool { return trailing.process.status.Serving })

				leader.runLoad(time.Minute, func() { trailing.requireAvailability(true) })
				lag := time.Duration((len(w.history)-len(trailing.process.state.numbers))*loadSteps) * stepDuration
				require(lag > 10*time.Second, "the scenario", "the follower trails by only %v", lag)

				watermarkNumber := w.lastCommandNumber + 1
				w.isWatermark = func(commandNumber uint32) bool { return commandNumber == watermarkNumber }
				leader.runLoad(1500*time.Millisecond, nil)
				w.runUntil("the follower has the watermark", 20*time.Second, func() bool {
					hasWatermark := len(trailing.process.state.numbers) >= int(watermarkNumber)
					if !hasWatermark {
						trailing.requireAvailability(false)
					}
					return hasWatermark
				})
				w.runFor(2 * stepDuration)
				trailing.requireAvailability(true)
			})
		})
	}
}

// A follower that still receives the log looks current, but its forwarded commands go nowhere.
func TestFollowerThatTheLeaderDoesNotHearStopsServing(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		unheard := followers[0]
		w.blockedLinks[[2]uint64{unheard.id, leader.id}] = true
		unheard.propose()
		w.runUntil("the status shows the fault", 1200*time.Millisecond, func() bool { return !unheard.process.status.Serving })
		w.runUntil("the request has failed", 3300*time.Millisecond, func() bool { return len(unheard.process.requests) == 0 })
		unheard.requireAvailability(false)
	})
}

func TestFollowersServeWhileTheWholeGroupIsSlow(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.propose()
		for _, m := range w.machines {
			m.applyStalledUntil = w.step + 10*stepsPerSecond
		}
		leader.runLoad(12*time.Second, func() { followers[0].requireAvailability(true) })
	})
}

// The follower would need 100 s for entries that a small snapshot replaces.
func TestFollowerSkipsABacklogThatIsLargerThanTheSnapshot(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		for _, m := range w.machines {
			m.kill()
		}
		w.limits.SnapshotBytes = 1 << 30
		leader.start()
		followers[1].start()
		w.runUntil("a leader serves", 3*time.Second, func() bool { return leader.process.status.Serving })
		behind := followers[0]
		behind.linkStepsPerEntry = stepsPerSecond / 4
		leader.runLoad(40*time.Second, nil)
		behind.start()
		w.runFor(time.Second)
		w.findLeader().process.core.RequestSnapshot()
		w.runUntil("the follower serves", 10*time.Second, func() bool { return behind.process.status.Serving })
	})
}

// The survivor has heard of applied indexes that the log of the recovered group does not reach.
func TestSurvivorOfALossDoesNotLagBehindTheLostLog(t *testing.T) {
	runScenario(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.isWatermark = hasNoWatermark
		for _, m := range followers[:2] {
			m.linkBusyUntil = never
		}
		leader.runLoad(2*time.Second, nil)
		w.history, w.expectsStateLoss = nil, true
		for _, m := range []*machine{leader, followers[2], followers[3]} {
			m.rebootWithDisk(memfs.New())
		}
		for _, m := range followers[:2] {
			m.linkBusyUntil = 0
		}
		w.runUntilServing()
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			m.requireAvailability(true)
		}
	})
}
