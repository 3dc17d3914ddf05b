package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// A quarter of the roster is away for 100 s, and most of those meters have their receipts.
func TestLongAbsenceFromTheMiddleOfTheUploadsEndsBeforeTheSeal(t *testing.T) {
	for _, meterCount := range []int{110, 25} {
		test := absence{meterCount: meterCount, finishedCount: fleetSize/4 - meterCount, duration: 100 * time.Second, othersTime: 2 * absenceStart, hasEvidence: true}
		if lostCount := countLostMeters(t, test); lostCount > fleetSize/200 {
			t.Errorf("%d of %d absent meters lack a receipt, expected at most 0.5%% of %d", lostCount, meterCount, fleetSize)
		}
	}
}

// 3% of the roster lack an upload.
func TestUnreachableMetersLengthenOnlyTheWaitForAbsentOnes(t *testing.T) {
	for name, test := range map[string]struct {
		silentCount, unreachableCount int
		expected                      float64
	}{
		"ordinary dropouts and 22% unreachable": {0, 220, 1},
		"0.5% silent and 22% unreachable":       {5, 220, 1},
		"silent dropouts and 2% unreachable":    {30, 20, 20},
		"3% silent and 22% unreachable":         {30, 220, 220},
		"the window ends first":                 {30, 970, 300},
	} {
		t.Run(name, func(t *testing.T) {
			_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(_ float64, observed *observations) {
				observed.shards = shardTotals{receiptCount: 970, pending: pendingCounts{silentCount: test.silentCount, unreachableCount: test.unreachableCount}}
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func TestReturnOfUnreachableMetersLeavesTheOthersTimeToRedial(t *testing.T) {
	_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
		observed.shards = shardTotals{receiptCount: 970, pending: pendingCounts{silentCount: 30}}
		if seconds < 50 {
			observed.shards.pending.unreachableCount = 220
		}
	})
	checkClosingTime(t, actual, 50+protocol.MaxRetryGap.Seconds())
}

// The other meters upload for 60 s. 2.5% have been silent for most of that, and one of them may return just before its end.
func TestRetryTimeOfSilentMetersRunsFromTheLastUpload(t *testing.T) {
	for returnSeconds, expected := range map[float64]float64{isNeverClosed: 80, 59: 80} {
		_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
			silentCount := 25 - countArrivals(seconds, returnSeconds, 1)
			observed.shards = shardTotals{receiptCount: countArrivals(seconds, 60, 975), pending: pendingCounts{silentCount: silentCount}}
		})
		checkClosingTime(t, actual, expected)
	}
}

// The meters' host is starved, so 30% are silent from second 7 on, and upload from 10 to 15 s. 2.5% of them are then away for 12 s.
func TestSilentMetersThatUploadLateKeepTheOthersExpected(t *testing.T) {
	_, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
		lateCount := countArrivals(max(seconds-10, 0), 5, 275) + 25*countArrivals(seconds, 27, 1)
		silentCount := (300 - lateCount) * countArrivals(seconds, 7, 1)
		observed.shards = shardTotals{
			receiptCount: countArrivals(seconds, 10, 700) + lateCount,
			pending:      pendingCounts{silentCount: silentCount},
		}
	})
	checkClosingTime(t, actual, 27)
}

func TestUnreachableCountFollowsTheLowestFractionOfTheServingReplicas(t *testing.T) {
	newReplica := func(isServing bool, unreachableCount, finishedCount int) control.MemberStatus {
		status := control.ReplicaStatus{IsServing: isServing, UnreachableUploadCount: unreachableCount, FinishedUploadCount: finishedCount}
		return control.MemberStatus{ReplicaStatus: status}
	}
	for name, test := range map[string]struct {
		replicas []control.MemberStatus
		expected int
	}{
		"an absence":           {[]control.MemberStatus{newReplica(true, 20, 100), newReplica(true, 25, 100), newReplica(true, 30, 100)}, 60},
		"two failed links":     {[]control.MemberStatus{newReplica(true, 100, 100), newReplica(true, 100, 100), newReplica(true, 0, 100)}, 0},
		"a restarted replica":  {[]control.MemberStatus{newReplica(true, 25, 100), newReplica(true, 25, 100), newReplica(true, 0, 0)}, 50},
		"a replica that fails": {[]control.MemberStatus{newReplica(true, 25, 100), newReplica(true, 25, 100), newReplica(false, 0, 100)}, 50},
		"no finished meter":    {[]control.MemberStatus{newReplica(true, 0, 0)}, 0},
	} {
		if count := estimateUnreachableCount(test.replicas, 0); count != test.expected {
			t.Errorf("%s: the count is %d, expected %d", name, count, test.expected)
		}
	}
}
