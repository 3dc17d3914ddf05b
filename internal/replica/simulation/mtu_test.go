package simulation

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/replica/core"
)

func TestKnownIssueLeaderWhoseLinkDropsLargePacketsStays(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		term := leader.process.status.Term
		followers[0].propose()
		for range time.Minute / stepDuration {
			w.packets[w.step+1] = slices.DeleteFunc(w.packets[w.step+1], func(message core.Message) bool {
				return message.IsBulk() && (message.From == leader.id || message.To == leader.id)
			})
			w.runStep()
		}
		require(w.findLeader() == leader && leader.process.status.Term == term, "the known issue", "member %d no longer leads term %d", leader.id, term)
		require(followers[0].process.successfulWrites == 0, "the known issue", "the command of member %d is committed", followers[0].id)
	})
}
