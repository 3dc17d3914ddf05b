package coordinator

import (
	"strconv"
	"testing"

	"blindcohort/internal/protocol/control"
)

// finishedMeters describes the three replicas of a shard. The first restartedCount restart at second 3, and have no unreachable meters.
type finishedMeters struct {
	restartedCount, ineligibleCount int
	finishedCount, unreachableCount int // at each replica
	hasSeenOpening                  bool
}

// findClosingTime takes the number of verifiers, and returns when the uploads end. 97% of the roster upload within 5 s, and every key holder polls. The other
// 3% are silent unless all replicas have restarted. An absence of 100 s needs a seal after second 120.
func (f finishedMeters) findClosingTime(verifierCount int) float64 {
	const replicaCount, restartSeconds = 3, 3
	state := newStateWithMembers()
	state.round.shardCount, state.round.rangeCount, state.round.verifierCount = 1, 1, verifierCount
	collector := newEvidenceCollector(state, f.hasSeenOpening)
	_, closingTime := findCommand(state, 0, func(seconds float64, observed *observations) {
		group := control.GroupStatus{Name: control.FormatShardGroup(0)}
		for index := range replicaCount {
			status := control.ReplicaStatus{IsServing: true, UptimeSeconds: 3600, IneligibleReceiptCount: f.ineligibleCount, FinishedUploadCount: f.finishedCount}
			if index >= f.restartedCount {
				status.UnreachableUploadCount = f.unreachableCount
			} else if seconds >= restartSeconds {
				status.UptimeSeconds = seconds - restartSeconds
			}
			address := strconv.Itoa(index)
			collector.addSource(0, address, observed.now)
			evidence, err := newEvidence(nil)
			collector.shards[0][address].recordPoll(observed.now, &evidence, err, pollInterval)
			group.Replicas = append(group.Replicas, control.MemberStatus{ReplicaStatus: status, PeerAddress: address})
		}
		observed.shards = shardTotals{available: []control.GroupStatus{group}, receiptCount: countArrivals(seconds, uploadSeconds, uploadedCount)}
		if collector.addCounts(&observed.shards, state, observed.now); f.restartedCount < replicaCount {
			observed.shards.pending.silentCount = fleetSize - uploadedCount
		}
		observed.members.presentMembers = listMembersFrom(0)
	})
	return closingTime
}

// With 290 connections per replica, every meter with an upload but the key holders waits for the result.
func TestAbsenceOfOnlyIneligibleMetersHoldsTheUploads(t *testing.T) {
	for name, test := range map[string]struct {
		meters   finishedMeters
		expected float64
	}{
		"no absence":                          {finishedMeters{0, 480, 290, 0, true}, 25},
		"no meter polls for the result":       {finishedMeters{0, 480, 0, 0, true}, 25},
		"1% drop out after their uploads":     {finishedMeters{0, 480, 290, 3, true}, 25},
		"most absent ones have no connection": {finishedMeters{0, 480, 220, 3, true}, 125},
		"those are eligible":                  {finishedMeters{0, 0, 220, 3, true}, 25},
		"one restart without an absence":      {finishedMeters{1, 480, 290, 0, true}, 25},
		"one restart during an absence":       {finishedMeters{1, 480, 290, 50, true}, 123},
		"two restarts during an absence":      {finishedMeters{2, 480, 290, 50, true}, 123},
		"three restarts without an absence":   {finishedMeters{3, 480, 290, 0, true}, 6},
		"three restarts during an absence":    {finishedMeters{3, 480, 220, 0, true}, 123},
		"the coordinator restarts too":        {finishedMeters{3, 480, 220, 0, false}, 123},
		"three restarts with 10% ineligible":  {finishedMeters{3, 100, 220, 0, true}, 6},
		"only the coordinator has restarted":  {finishedMeters{0, 480, 220, 0, false}, 25},
	} {
		t.Run(name, func(t *testing.T) { checkClosingTime(t, test.meters.findClosingTime(0), test.expected) })
	}
}

// After a restart of the whole shard, 120 verifiers poll it without their receipts. With 250 connections per replica, every other meter is present.
func TestVerifiersAreNotAbsentAfterAShardsRestart(t *testing.T) {
	for finishedCount, expected := range map[int]float64{250: 6, 200: 123} {
		checkClosingTime(t, finishedMeters{restartedCount: 3, ineligibleCount: 480, finishedCount: finishedCount, hasSeenOpening: true}.findClosingTime(120), expected)
	}
}

// 21% of the roster are absent with a receipt, but all of them were deferred with it.
func TestKnownIssueAbsentIneligibleMetersThatWereAllDeferredAreNotCounted(t *testing.T) {
	checkClosingTime(t, finishedMeters{ineligibleCount: 480, finishedCount: 220, hasSeenOpening: true}.findClosingTime(0), 25)
}
