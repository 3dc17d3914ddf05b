package simulation

import (
	"testing"
	"time"

	"blindcohort/internal/replica/core"
)

func TestSaturatedMembersFindNoLinkSlow(t *testing.T) {
	for _, name := range []string{"slow link", "loss toward the clients", "slow link to the clients"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenarioWithSeeds(t, 2, 3, func(w *world, leader *machine, followers []*machine) {
				w.runFor(time.Second)
				applyFault := grayFaults[name].start(followers[0])
				leader.runLoad(10*time.Second, func() {
					leader.process.core.ReportSaturation()
					followers[1].process.core.ReportSaturation()
					applyFault()
					w.requireNoDegradedMember()
				})
				leader.runLoadUntil("the member is degraded once the others have room", 20*time.Second, applyFault,
					func() bool { return followers[0].process.status.DivertsClients })
			})
		})
	}
}

func TestMemberWithAWorseClientLinkReturnsWhenTheOthersAreSaturated(t *testing.T) {
	runScenarioWithSeeds(t, 2, 3, func(w *world, leader *machine, followers []*machine) {
		w.runFor(time.Second)
		applyFault := grayFaults["loss toward the clients"].start(followers[0])
		leader.runLoadUntil("the member diverts its clients", 8*time.Second, applyFault, func() bool { return followers[0].process.status.DivertsClients })
		leader.runLoadUntil("the member admits clients", time.Second, func() { applyFault(); leader.process.core.ReportSaturation() },
			followers[0].process.core.AdmitsClients)
	})
}

// The machine of the coordinator's leader also sends the dealers' shares, so its link can be the only saturated one.
func TestLossInAMembersOwnQueueIsNoEvidence(t *testing.T) {
	runScenarioWithSeeds(t, 2, 3, func(w *world, leader *machine, _ []*machine) {
		w.runFor(time.Second)
		applyFault := grayFaults["loss toward the clients"].start(leader)
		leader.process.core.ReportSaturation()
		leader.runLoad(20*time.Second, func() { applyFault(); w.requireNoDegradedMember() })
		leader.process.core.ReportClients(core.ClientCounts{})
		leader.runLoadUntil("the next sample counts", 8*time.Second, applyFault, func() bool { return leader.process.status.DivertsClients })
	})
}

func TestSaturatedFollowerServesWhileItsLogTrails(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.isWatermark = hasNoWatermark
		slowParts["link"](followers[0], 8*loadSteps)
		leader.runLoad(6*time.Second, func() { followers[0].process.core.ReportSaturation(); followers[0].requireAvailability(true) })
		leader.runLoadUntil("the follower stops serving after its saturation", 20*time.Second, func() {}, func() bool { return !followers[0].process.core.IsAvailable() })
	})
}

// The other process of a machine can fill its link, which this member notices only in its own probes.
func TestLinksThatStallInTurnAreNoReference(t *testing.T) {
	runScenarioWithSeeds(t, 2, 3, func(w *world, leader *machine, _ []*machine) {
		w.runFor(time.Second)
		stallAll := leader.newThrottle(0, func(_, _ uint64) bool { return true }).delayMessages
		leader.runLoad(time.Second, stallAll)
		applyFault := grayFaults["slow link"].start(leader.machines[leader.id%3])
		leader.runLoad(8*time.Second, func() { applyFault(); w.requireNoDegradedMember() })
		leader.runLoadUntil("a lasting difference counts", 10*time.Second, applyFault, func() bool { return len(leader.listDegradedMembers()) > 0 })
	})
}

// The clients of a follower that has lagged are on the other members, so they are the only busy ones.
func TestSampleOfAMemberThatHasLaggedIsNoReference(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.isWatermark = hasNoWatermark
		reportIdleClients := newClientFault(core.ClientCounts{TotalCount: 40})(leader)
		slowParts["disk"](followers[0], 8*loadSteps)
		leader.runLoadUntil("the follower lags", 10*time.Second, reportIdleClients, func() bool { return !followers[0].process.core.IsAvailable() })
		reportIdleClients()
		slowParts["disk"](followers[0], 0)
		w.runFor(70 * time.Second) // any suspicion of the disk has ended
		applyFault := grayFaults["slow link to the clients"].start(leader)
		leader.runLoad(8*time.Second, func() { applyFault(); w.requireNoDegradedMember() })
	})
}

// This test passes only while its bug shows. A shard's replica fills the link of the coordinator's leader, whose answers to
// its key holders then wait in that queue. No member of the coordinator is saturated. The counts are those of such a round.
func TestKnownIssueQueueOfAnotherProcessDegradesTheLeader(t *testing.T) {
	runScenario(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.runFor(time.Second)
		reportClients := newClientFault(core.ClientCounts{TotalCount: 57, LossPermille: 2, BusyCount: 35})(leader)
		followers[0].runLoadUntil("the former leader diverts its clients", 8*time.Second, reportClients, func() bool { return leader.process.status.DivertsClients })
	})
}
