package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// Most meters arrive within 2 s, and 2.5% of them only after a gap of 10 s.
func TestPhasesWaitForDelayedMeters(t *testing.T) {
	const delayedCount, delayedSeconds = 25, 12
	for name, test := range map[string]struct {
		phase               protocol.Phase
		previousRosterCount int
		newTotals           func(arrivedCount int) shardTotals
	}{
		"they have the bundle": {protocol.PhaseCheckIn, 0, func(count int) shardTotals {
			return shardTotals{rosterCount: count, bundleRequestCount: fleetSize}
		}},
		"they were in the previous round": {protocol.PhaseCheckIn, fleetSize, func(count int) shardTotals {
			return shardTotals{rosterCount: count, bundleRequestCount: count}
		}},
		"they are encrypting": {protocol.PhaseUpload, 0, func(count int) shardTotals { return shardTotals{receiptCount: count} }},
		"they are transmitting": {protocol.PhaseUpload, 0, func(count int) shardTotals {
			return shardTotals{receiptCount: count, activeUploadCount: fleetSize - count}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(test.phase)
			s.history = []control.RoundSummary{{RosterCount: test.previousRosterCount}}
			_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				seen.shards = test.newTotals(countArrivals(seconds, 2, fleetSize-delayedCount) + countArrivals(seconds, delayedSeconds, 1)*delayedCount)
				seen.shards.ticketCount = lattice.CommitteeSize
			})
			if actual < delayedSeconds || actual > delayedSeconds+2 {
				t.Errorf("the phase ends after %g s, expected it within 2 s after the last arrival at %d s", actual, delayedSeconds)
			}
		})
	}
}

// 2% of the meters drop out, and others keep coming online.
func TestChurnDoesNotHoldCheckInOpen(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalsPerSecond, failoverSeconds, outageSeconds float64 // the faults begin after 20 s
		expected                                          float64
	}{
		"slow churn":        {arrivalsPerSecond: 0.4, expected: 26},
		"fast churn":        {arrivalsPerSecond: 2, expected: 26},
		"a failover":        {arrivalsPerSecond: 2, failoverSeconds: 8, expected: 52},
		"an outage of 40 s": {arrivalsPerSecond: 2, outageSeconds: 40, expected: 96},
	} {
		t.Run(name, func(t *testing.T) {
			_, actual := findCommand(newPhaseState(protocol.PhaseCheckIn), 0, func(seconds float64, seen *observations) {
				count := countArrivals(seconds, 1, fleetSize) + int(seconds*test.arrivalsPerSecond)
				seen.shards = shardTotals{rosterCount: count, bundleRequestCount: count + fleetSize/50, ticketCount: lattice.CommitteeSize}
				seen.shards.isFailingOver = seconds > 20 && seconds <= 20+test.failoverSeconds
				setOutage(&seen.shards, seconds > 20 && seconds <= 20+test.outageSeconds)
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

// A stall timeout of 100 ms gives a straggler period of 1.6 s for 1% of the meters, so that period hides no other rule.
func TestUploadRulesApplyBeyondTheStragglerPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		final    shardTotals
		expected float64
	}{
		"1% have weak uplinks":        {shardTotals{receiptCount: 990, activeUploadCount: 10}, 6.6},
		"1% withhold their last byte": {shardTotals{receiptCount: 990, activeUploadCount: 10, finishingUploadCount: 10}, 10},
		"1% were told to return":      {shardTotals{receiptCount: 990, deferredCount: 10}, 10},
		"1.5% have weak uplinks":      {shardTotals{receiptCount: 985, activeUploadCount: 15}, 8.6},
		"1.6% have weak uplinks":      {shardTotals{receiptCount: 984, activeUploadCount: 16}, 300},
		"a failover until 13 s":       {shardTotals{receiptCount: 990, isFailingOver: true}, 13},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			s.schedule.StallTimeout = 100 * time.Millisecond
			_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				seen.shards = test.final
				seen.shards.receiptCount = countArrivals(seconds, 5, test.final.receiptCount)
				seen.shards.isFailingOver = test.final.isFailingOver && seconds < 13
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestReplicaThatIsCutOffHasNoActiveUploads(t *testing.T) {
	cutOff := control.ReplicaStatus{ActiveUploadCount: 100, FinishingUploadCount: 100}
	serving := control.ReplicaStatus{IsServing: true, ActiveUploadCount: 2, FinishingUploadCount: 1}
	if totals := newShardMonitor(cutOff, serving).addShards(1, 0, time.Now()); totals.activeUploadCount != 2 || totals.finishingUploadCount != 1 {
		t.Errorf("%d uploads are active and %d finishing, expected 2 and 1", totals.activeUploadCount, totals.finishingUploadCount)
	}
}

func TestRoundWithoutRosterDoesNotShortenTheNextCheckIn(t *testing.T) {
	findClosingTime := func(history ...control.RoundSummary) float64 {
		s := newPhaseState(protocol.PhaseCheckIn)
		s.history, s.round.memberList, s.round.dealerCount = history, new(protocol.Members), lattice.CommitteeSize
		next, seconds := findCommand(s, 0, func(seconds float64, seen *observations) {
			count := countArrivals(seconds, 3, fleetSize*97/100)
			seen.shards = shardTotals{bundleRequestCount: count, rosterCount: count, ticketCount: count}
		})
		if _, ok := next.(*closeCheckIn); !ok {
			t.Fatalf("the command is %T, expected the end of check-in", next)
		}
		return seconds
	}
	published := control.RoundSummary{RosterCount: fleetSize}
	checkClosingTime(t, findClosingTime(published, control.RoundSummary{Outcome: control.Abandoned}), findClosingTime(published))
}
