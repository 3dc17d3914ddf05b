package coordinator

import (
	"context"
	"math"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// pollScript returns a replica's status at a time of the phase, and whether the poll times out instead.
type pollScript func(seconds float64) (status control.ReplicaStatus, isSilent bool)

// findPolledClosingTime returns when phase ends with receiptCount receipts, if poll describes one replica of group.
func findPolledClosingTime(phase protocol.Phase, group string, receiptCount int, poll pollScript) float64 {
	state, replicas := newPhaseState(phase), make([]monitoredReplica, 1)
	m := &monitor{groups: map[string]*monitoredGroup{group: {replicas: replicas}}}
	_, closingTime := findCommand(state, 0, func(seconds float64, seen *observations) {
		status, isSilent := poll(seconds)
		status.Group, status.Round = group, state.bundle.Version
		var err error
		if isSilent {
			err = context.DeadlineExceeded
		}
		replicas[0].setStatus(newMemberStatus(group, replica.Member{}, &status, err))
		seen.shards, seen.members = m.addShards(1, state.bundle.Version, seen.now), m.addMemberRequests()
		seen.shards.unavailable, seen.shards.isFailingOver, seen.shards.receiptCount = nil, isSilent, receiptCount
	})
	return closingTime
}

// pollIntermittentReplica has constant counters, and is silent for the last 3 s of every 10 s.
func pollIntermittentReplica(seconds float64) (control.ReplicaStatus, bool) {
	return control.ReplicaStatus{UptimeSeconds: 100 + seconds, StartedUploadCount: 300, MemberRequestCount: 50}, math.Mod(seconds, 10) >= 7
}

func TestIntermittentReplicaDoesNotHoldTheUploadOpen(t *testing.T) {
	checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), 980, pollIntermittentReplica), 13)
}

func TestIntermittentReplicaDoesNotKeepASilentCommittee(t *testing.T) {
	checkClosingTime(t, findPolledClosingTime(protocol.PhaseReview, control.CoordinatorGroup, 0, pollIntermittentReplica), 15)
}

func TestUploadWaitsForTheMetersOfAReturnedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		receiptCount                int
		returnSeconds, returnUptime float64
		returnCount                 int
		expected                    float64
	}{
		"retransmissions after 3 s":      {995, 4, 104, 30, 7},
		"retransmissions after 7 s":      {995, 8, 108, 30, 12},
		"attempts during the silence":    {980, 4, 104, 40, 16},
		"a restart without attempts":     {995, 4, 0, 0, 4},
		"fewer attempts after a restart": {980, 4, 1, 10, 16},
		"an equal count after a restart": {980, 4, 1, 30, 16},
	} {
		t.Run(name, func(t *testing.T) {
			actual := findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), test.receiptCount, func(seconds float64) (control.ReplicaStatus, bool) {
				if seconds < test.returnSeconds {
					return control.ReplicaStatus{UptimeSeconds: 100 + seconds, StartedUploadCount: 30}, seconds >= 1
				}
				return control.ReplicaStatus{UptimeSeconds: test.returnUptime + seconds - test.returnSeconds, StartedUploadCount: test.returnCount}, false
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestKnownIssueReplicaThatIsSilentHalfOfTheTimeHoldsTheUploadOpen(t *testing.T) {
	checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), 980, func(seconds float64) (control.ReplicaStatus, bool) {
		return control.ReplicaStatus{UptimeSeconds: 100 + seconds}, math.Mod(seconds, 6) >= 2.5
	}), isNeverClosed)
}
