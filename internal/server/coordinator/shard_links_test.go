package coordinator

import (
	"math"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// The uploads stop after 5 s. If the link has failed then, the others arrive a minute after its repair. The second replica
// has no requests, and the coordinator has an election after 200 s.
func TestUploadWindowExcludesTheFailureOfAShardsPublicLink(t *testing.T) {
	const repairSeconds = 900
	never := math.Inf(1)
	for name, test := range map[string]struct {
		uploadCount int
		// Requests arrive every pollSeconds until failureSeconds.
		pollSeconds, failureSeconds, repairSeconds, expected float64
		isAbandoned                                          bool
	}{
		"below the minimum":                {500, 1, 5, repairSeconds, repairSeconds + 60, false},
		"late in the window":               {500, 1, 290, repairSeconds, repairSeconds + 60, false},
		"above the minimum":                {750, 1, 5, repairSeconds, repairSeconds + 60, false},
		"lost for good, above the minimum": {750, 1, 5, never, 2701, false},
		"lost for good, below the minimum": {500, 1, 5, never, 3601, true},
		"dropouts, above the minimum":      {750, 30, never, never, 226, false},
	} {
		t.Run(name, func(t *testing.T) {
			next, actual := findCommandWithElections(newPhaseState(protocol.PhaseUpload), []float64{200}, func(seconds float64, observed *observations) {
				leader := control.ReplicaStatus{ID: 1, IsLeader: true, RosterCount: fleetSize, ReceiptCount: countArrivals(seconds, 5, test.uploadCount)}
				leader.RequestCount = uint64((min(seconds, test.failureSeconds) + max(seconds-test.repairSeconds, 0)) / test.pollSeconds)
				if seconds >= test.repairSeconds+60 {
					leader.ReceiptCount = fleetSize
				}
				observed.shards.receiptCount = leader.ReceiptCount
				observed.shards.available = []control.GroupStatus{{Name: "shard-0", Replicas: []control.MemberStatus{{ReplicaStatus: leader}, {ReplicaStatus: control.ReplicaStatus{ID: 2}}}}}
			})
			if !test.isAbandoned {
				checkUploadsClose(t, next, actual, test.expected)
			} else if finish, _ := next.(*finishRound); finish == nil || !strings.Contains(finish.Summary.Reason, "reach shard-0") || math.Abs(actual-test.expected) > 1 {
				t.Errorf("the command is %+v after %g s, expected a timeout that names the shard after %g s", next, actual, test.expected)
			}
		})
	}
}
