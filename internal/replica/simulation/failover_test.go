package simulation

import (
	"fmt"
	"testing"
	"time"
)

// The followers notice the end of their leader at different times, and either may have the longer log. A split vote
// or a candidate with the shorter log must not cost a timeout. A message takes 75 ms, as on busy servers, so the election itself takes 0.3 s.
func TestFailoverWaitsForNoTimeoutAfterTheLastDisconnection(t *testing.T) {
	const timeout = 23 * stepDuration
	for _, behindIndex := range []int{-1, 0, 1} {
		for firstIndex := range 2 {
			for gap := time.Duration(0); gap <= 8*stepDuration; gap += stepDuration {
				t.Run(fmt.Sprint(behindIndex, firstIndex, gap), func(t *testing.T) {
					runScenarioWithSeeds(t, 4, 3, func(w *world, leader *machine, followers []*machine) {
						if behindIndex >= 0 {
							leader.setBlocked(followers[behindIndex], true)
							leader.requireCommit(time.Second)
						}
						leader.isolate()
						w.runFor(stepDuration)
						w.extraDelayStepCount = 2
						followers[firstIndex].reportDisconnect(leader)
						w.runFor(gap)
						followers[1-firstIndex].reportDisconnect(leader)
						w.runUntil("a follower leads", timeout, func() bool { return followers[0].process.status.IsLeader || followers[1].process.status.IsLeader })
						w.extraDelayStepCount = 0
					})
				})
			}
		}
	}
}
