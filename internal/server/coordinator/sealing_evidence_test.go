package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// The replica reports status for 2 s. It then fails until second 3 and serves in a new process, unless isRestarted is false.
func TestUploadsWaitForSilentAndReconnectedMeters(t *testing.T) {
	for name, test := range map[string]struct {
		status      control.ReplicaStatus
		isRestarted bool
		expected    float64
	}{
		"0.5% have reconnected":                     {control.ReplicaStatus{ReconnectedUploadCount: 5}, false, 1},
		"0.6% have reconnected":                     {control.ReplicaStatus{ReconnectedUploadCount: 6}, false, 20},
		"thousands have reconnected":                {control.ReplicaStatus{ReconnectedUploadCount: 5000}, false, 20},
		"0.6% have reconnected to a killed replica": {control.ReplicaStatus{ReconnectedUploadCount: 6}, true, 4},
		"0.5% are silent at a killed replica":       {control.ReplicaStatus{SilentUploadCount: 5, PendingUploadCount: 1}, true, 8},
		"0.6% are silent at a killed replica":       {control.ReplicaStatus{SilentUploadCount: 6}, true, 20},
	} {
		t.Run(name, func(t *testing.T) {
			checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), func(seconds float64) (control.ReplicaStatus, error) {
				switch status := test.status; {
				case seconds < 2 || !test.isRestarted:
					status.IsServing, status.UptimeSeconds = true, 100
					return status, nil
				case seconds < 3:
					return control.ReplicaStatus{}, errRefused
				default:
					return control.ReplicaStatus{IsServing: true, UptimeSeconds: seconds - 2}, nil
				}
			}), test.expected)
		})
	}
}

func TestSilentMetersOfAFormerProcessDelayNoLaterRound(t *testing.T) {
	var report pendingReport
	for _, step := range []struct {
		status   control.ReplicaStatus
		expected int
	}{
		{control.ReplicaStatus{Round: 1, UptimeSeconds: 100, SilentUploadCount: 6}, 6},
		{control.ReplicaStatus{Round: 1, UptimeSeconds: 2, SilentUploadCount: 1}, 7},
		{control.ReplicaStatus{Round: 1, UptimeSeconds: 1}, 7},
		{control.ReplicaStatus{Round: 2, UptimeSeconds: 2}, 0},
	} {
		member := control.MemberStatus{ReplicaStatus: step.status}
		report.recordCounts(report.servingTime.Add(protocol.SilenceTimeout), &member)
		if count := report.getCounts(report.servingTime, &member).silentCount; count != step.expected {
			t.Errorf("silentCount is %d in round %v at an uptime of %g s, expected %d", count, member.Round, member.UptimeSeconds, step.expected)
		}
	}
}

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
			checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), func(float64) (control.ReplicaStatus, error) {
				return control.ReplicaStatus{
					IsServing: true, UptimeSeconds: 100, SilentUploadCount: test.silentCount, FinishedUploadCount: 970, UnreachableUploadCount: test.unreachableCount,
				}, nil
			}), test.expected)
		})
	}
}

func TestReturnOfUnreachableMetersLeavesTheOthersTimeToRedial(t *testing.T) {
	checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), func(seconds float64) (control.ReplicaStatus, error) {
		status := control.ReplicaStatus{IsServing: true, UptimeSeconds: 100, SilentUploadCount: 30, FinishedUploadCount: 970}
		if seconds < 50 {
			status.UnreachableUploadCount = 220
		}
		return status, nil
	}), 50+protocol.MaxRetryGap.Seconds())
}

func TestUnreachableCountFollowsTheLowestFractionOfTheServingReplicas(t *testing.T) {
	newReplica := func(isServing bool, unreachableCount, finishedCount int) monitoredReplica {
		status := control.ReplicaStatus{IsServing: isServing, UnreachableUploadCount: unreachableCount, FinishedUploadCount: finishedCount}
		return monitoredReplica{status: control.MemberStatus{ReplicaStatus: status}}
	}
	for name, test := range map[string]struct {
		replicas []monitoredReplica
		expected int
	}{
		"an absence":           {[]monitoredReplica{newReplica(true, 20, 100), newReplica(true, 25, 100), newReplica(true, 30, 100)}, 60},
		"two failed links":     {[]monitoredReplica{newReplica(true, 100, 100), newReplica(true, 100, 100), newReplica(true, 0, 100)}, 0},
		"a restarted replica":  {[]monitoredReplica{newReplica(true, 25, 100), newReplica(true, 25, 100), newReplica(true, 0, 0)}, 50},
		"a replica that fails": {[]monitoredReplica{newReplica(true, 25, 100), newReplica(true, 25, 100), newReplica(false, 0, 100)}, 50},
		"no finished meter":    {[]monitoredReplica{newReplica(true, 0, 0)}, 0},
	} {
		if count := estimateUnreachableCount(test.replicas); count != test.expected {
			t.Errorf("%s: the count is %d, expected %d", name, count, test.expected)
		}
	}
}

// 2.5% are away, and still pending when their replica is killed. With a serving replica, the uploads would last 20 s.
func TestKnownIssueAbsentMetersOfAKilledReplicaAreCutOff(t *testing.T) {
	checkClosingTime(t, findPolledClosingTime(protocol.PhaseUpload, control.FormatShardGroup(0), func(seconds float64) (control.ReplicaStatus, error) {
		if seconds >= 2 {
			return control.ReplicaStatus{}, errRefused
		}
		return control.ReplicaStatus{IsServing: true, UptimeSeconds: 100, PendingUploadCount: 25}, nil
	}), 2+protocol.SilenceTimeout.Seconds())
}

// A quarter of the roster is away, but over half of those meters were deferred with their receipts, so the quiet period is 80 s.
func TestKnownIssueAbsentMetersThatWereDeferredWithAReceiptAreNotCounted(t *testing.T) {
	test := absence{meterCount: 110, duration: 100 * time.Second, othersTime: 2 * absenceStart, hasEvidence: true}
	if lostCount := countLostMeters(t, test); lostCount != test.meterCount {
		t.Errorf("%d of %d absent meters lack a receipt, expected the known loss of all", lostCount, test.meterCount)
	}
}
