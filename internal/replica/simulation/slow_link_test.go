package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
)

// Heartbeats are small and have their own connection, so the slow link delays only the leader's bulk messages.
func TestKnownIssueLeaderWithASlowLinkStays(t *testing.T) {
	const transferTime, commandCount = 10 * time.Second, 6
	runScenario(t, 3, func(w *world, leader *machine, _ []*machine) {
		term := leader.process.status.Term
		for range commandCount {
			commitIndex := leader.process.status.CommitIndex
			leader.propose()
			var delayed []core.Message
			for range transferTime / stepDuration {
				w.packets[w.step+1] = slices.DeleteFunc(w.packets[w.step+1], func(message core.Message) bool {
					isDelayed := message.IsBulk() && message.From == leader.id
					if isDelayed {
						delayed = append(delayed, message)
					}
					return isDelayed
				})
				w.runStep()
			}
			require(w.findLeader() == leader && leader.process.status.Term == term, "the known issue", "member %d no longer leads term %d", leader.id, term)
			require(leader.process.status.CommitIndex == commitIndex, "the known issue", "a command is committed within %v", transferTime)
			w.packets[w.step+1] = append(delayed, w.packets[w.step+1]...)
			w.runUntil("the delayed command is committed", time.Second, func() bool { return leader.process.status.CommitIndex > commitIndex })
		}
	})
}
