package coordinator

import (
	"context"
	"math"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// A fifth of the roster is charged and sends until endSeconds. The window has 300 s, and its overrun 25 s.
func TestTransfersThatAFailureHasRestartedGetAWholeWindow(t *testing.T) {
	never := math.Inf(1)
	for name, test := range map[string]struct{ failureSeconds, startSeconds, endSeconds, expected float64 }{
		"no failure":                   {never, never, 450, 325},
		"a restart before the uploads": {-20, -10, 450, 325},
		"a restart":                    {190, 200, 450, 450},
		"a replica stays down":         {190, never, 450, 450},
		"endless after a restart":      {190, 200, never, 525},
		"endless after a failure":      {190, never, never, 515},
	} {
		t.Run(name, func(t *testing.T) {
			group, replicas := control.FormatShardGroup(0), make([]monitoredReplica, 1)
			m := &monitor{groups: map[string]*monitoredGroup{group: {replicas: replicas}}}
			next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
				status, err := control.ReplicaStatus{Group: group, IsServing: true, UptimeSeconds: 1000 + seconds}, error(nil)
				if seconds >= test.startSeconds {
					status.UptimeSeconds = seconds - test.startSeconds
				} else if seconds >= test.failureSeconds {
					err = context.DeadlineExceeded
				}
				replicas[0].setStatus(observed.now, newMemberStatus(group, replica.Member{}, &status, err))
				observed.shardFailureTime, observed.shards.receiptCount = m.findLastFailureTime(1), fleetSize
				if seconds < test.endSeconds {
					observed.shards.receiptCount, observed.shards.pending = countArrivals(seconds, 5, 800), pendingCounts{uploadCount: 200, chargedCount: 200}
				}
			})
			checkUploadsClose(t, next, actual, test.expected)
		})
	}
}

// The replica's process keeps running, so its uptime does not show the failure. The other values equal those of the last test.
func TestFailureOfAReplicaCountsAfterItReturns(t *testing.T) {
	const failureSeconds = 190
	for returnSeconds, expected := range map[float64]float64{192: 325, 230: 515, 400: 515} {
		group, replicas := control.FormatShardGroup(0), make([]monitoredReplica, 1)
		m := &monitor{groups: map[string]*monitoredGroup{group: {replicas: replicas}}}
		next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
			status, err := control.ReplicaStatus{Group: group, IsServing: true, UptimeSeconds: 1000 + seconds}, error(nil)
			if seconds >= failureSeconds && seconds < returnSeconds {
				err = context.DeadlineExceeded
			}
			replicas[0].setStatus(observed.now, newMemberStatus(group, replica.Member{}, &status, err))
			observed.shardFailureTime, observed.shards.receiptCount = m.findLastFailureTime(1), countArrivals(seconds, 5, 800)
			observed.shards.pending = pendingCounts{uploadCount: 200, chargedCount: 200}
		})
		checkUploadsClose(t, next, actual, expected)
	}
}
