package coordinator

import (
	"math"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// pollPresentMembers returns what the leader observes if presentCount key holders poll the coordinator's replicas.
func pollPresentMembers(presentCount int) memberActivity {
	group := &monitoredGroup{replicas: make([]monitoredReplica, testReplicaCount)}
	for index := range presentCount {
		for _, replicaIndex := range []int{0, index % testReplicaCount} { // a member that has moved counts once
			status := &group.replicas[replicaIndex].status
			status.PresentMembers = status.PresentMembers.Add(index)
		}
	}
	return (&monitor{groups: map[string]*monitoredGroup{control.CoordinatorGroup: group}}).addMemberRequests()
}

// The servers reach each other throughout, and an election costs their clock 1 s.
// The uploads stop after 5 s, and any others arrive a minute after the key holders have returned.
func TestUploadWindowExcludesTheAbsenceOfTheKeyHoldersQuorum(t *testing.T) {
	const returnSeconds, belowQuorum = 900, protocol.CheckpointQuorum - 1
	for name, test := range map[string]struct {
		uploadCount, presentCount int
		returnSeconds, expected   float64
		isAbandoned               bool
	}{
		"below the minimum":                {uploadCount: 500, returnSeconds: returnSeconds, expected: returnSeconds + 60},
		"above the minimum":                {uploadCount: 750, returnSeconds: returnSeconds, expected: returnSeconds + 60},
		"one member is missing":            {uploadCount: 500, presentCount: belowQuorum, returnSeconds: returnSeconds, expected: returnSeconds + 60},
		"a quorum remains":                 {uploadCount: 750, presentCount: belowQuorum + 1, returnSeconds: returnSeconds, expected: 226},
		"lost for good, above the minimum": {uploadCount: 750, returnSeconds: math.Inf(1), expected: 2701},
		"lost for good, below the minimum": {uploadCount: 500, returnSeconds: math.Inf(1), expected: 3601, isAbandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			healthy, absent := pollPresentMembers(lattice.CommitteeSize), pollPresentMembers(test.presentCount)
			next, actual := findCommandWithElections(newPhaseState(protocol.PhaseUpload), []float64{200}, func(seconds float64, observed *observations) {
				observed.shards.receiptCount, observed.members = countArrivals(seconds, 5, test.uploadCount), healthy
				if seconds >= test.returnSeconds+60 {
					observed.shards.receiptCount = fleetSize
				} else if seconds > 5 && seconds < test.returnSeconds {
					observed.members = absent
				}
			})
			if !test.isAbandoned {
				checkUploadsClose(t, next, actual, test.expected)
			} else if finish, _ := next.(*finishRound); finish == nil || !strings.Contains(finish.Summary.Reason, "key holders") || math.Abs(actual-test.expected) > 1 {
				t.Errorf("the command is %+v after %g s, expected a timeout that names the key holders after %g s", next, actual, test.expected)
			}
		})
	}
}

func TestLateFirstPollsOfTheKeyHoldersHoldNoUploads(t *testing.T) {
	next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
		observed.members.lacksQuorum, observed.shards.receiptCount = seconds < 5, countArrivals(max(seconds-5, 0), 1, 970)
	})
	checkUploadsClose(t, next, actual, 7)
}

// 4% of the roster have dropped out. The key holders are present only for the first 3 s of each period.
func TestIntermittentQuorumDoesNotStallTheUploads(t *testing.T) {
	healthy, absent := pollPresentMembers(lattice.CommitteeSize), pollPresentMembers(0)
	for periodSeconds, maxSeconds := range map[float64]float64{11: 12, 16: 12, 25: 700} {
		next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
			if observed.shards.receiptCount, observed.members = countArrivals(seconds, 1, 960), healthy; math.Mod(seconds, periodSeconds) >= 3 {
				observed.members = absent
			}
			if periodSeconds > protocol.MaxRetryGap.Seconds() && seconds < 30 { // so that an outage precedes the quiet period
				observed.shards.receiptCount = countArrivals(seconds, 30, 960)
			}
		})
		if _, isClosed := next.(*closeUpload); !isClosed || actual > maxSeconds {
			t.Errorf("with a period of %g s, the command is %T after %g s, expected closeUpload within %g s", periodSeconds, next, actual, maxSeconds)
		}
	}
}
