package coordinator

import (
	"math"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// setRequestCount gives the only shard one replica, which has had requestCount requests.
func setRequestCount(shards *shardTotals, requestCount float64) {
	leader := control.ReplicaStatus{ID: 1, IsLeader: true, RosterCount: fleetSize, ReceiptCount: shards.receiptCount, RequestCount: uint64(requestCount)}
	shards.available = []control.GroupStatus{{Name: "shard-0", Replicas: []control.MemberStatus{{ReplicaStatus: leader}}}}
}

// The window has 300 s. The uploads flow until the link fails, and the other meters upload 5 s after its repair.
func TestLinkFailureAtTheWindowsEndCutsOffNoMeter(t *testing.T) {
	for _, uploadCount := range []int{500, 750, 900} {
		for _, failure := range []struct{ start, end float64 }{{250, 310}, {277, 310}, {295, 325}, {320, 350}} {
			for _, hasReachableMeter := range []bool{false, true} {
				next, actual := findCommandWithElections(newPhaseState(protocol.PhaseUpload), []float64{290.05}, func(seconds float64, observed *observations) {
					if observed.shards.receiptCount = countArrivals(seconds, failure.start, uploadCount); seconds >= failure.end+5 {
						observed.shards.receiptCount = fleetSize
					}
					if setRequestCount(&observed.shards, seconds); !hasReachableMeter && seconds < failure.end {
						setRequestCount(&observed.shards, min(seconds, failure.start))
					}
				})
				if _, isSealed := next.(*closeUpload); !isSealed || actual != failure.end+5 {
					t.Errorf("with %d uploads, the failure %v and hasReachableMeter %v, the command is %T after %g s, expected closeUpload at the last upload",
						uploadCount, failure, hasReachableMeter, next, actual)
				}
			}
		}
	}
}

// Half of the roster uploads within 5 s. The key holders and one meter reach their servers throughout.
func TestUploadsBelowTheMinimumStayOpenUntilADeadline(t *testing.T) {
	for name, test := range map[string]struct {
		roundTimeout            time.Duration
		returnSeconds, expected float64
		expectedReason          string
	}{
		"a return after the window":           {time.Hour, 900, 900, ""},
		"a return just before the timeout":    {time.Hour, 3590, 3590, ""},
		"a return late in the share lifetime": {3 * time.Hour, 6600, 6600, ""},
		"no return before the timeout":        {time.Hour, math.Inf(1), 3600, "waiting for meters to upload (500 of at least 700)"},
		"no return in the share lifetime":     {3 * time.Hour, math.Inf(1), 7200, "share_lifetime"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			s.schedule.RoundTimeout = test.roundTimeout
			next, actual := findCommandWithElections(s, []float64{200.05}, func(seconds float64, observed *observations) {
				if observed.shards.receiptCount = countArrivals(seconds, 5, 500); seconds >= test.returnSeconds {
					observed.shards.receiptCount = fleetSize
				}
				setRequestCount(&observed.shards, seconds)
			})
			if test.expectedReason == "" {
				checkUploadsClose(t, next, actual, test.expected)
			} else if finish, _ := next.(*finishRound); finish == nil || !strings.Contains(finish.Summary.Reason, test.expectedReason) || math.Abs(actual-test.expected) > 5 {
				t.Errorf("the command is %+v after %g s, expected %q after %g s", next, actual, test.expectedReason, test.expected)
			}
		})
	}
}

// The uploads stop after 5 s. A meter withdraws if its upload does not fit the announced time.
func TestWindowPausesWhileUploadsAreStalledBelowTheMinimum(t *testing.T) {
	for name, test := range map[string]struct {
		shards   shardTotals
		expected time.Duration
	}{
		"below the minimum":  {shardTotals{receiptCount: 500}, 335 * time.Second},
		"above the minimum":  {shardTotals{receiptCount: 750}, 160 * time.Second},
		"meters are sending": {shardTotals{receiptCount: 500, pending: pendingCounts{uploadCount: 100}}, 160 * time.Second},
		"meters have turns":  {shardTotals{receiptCount: 500, pendingTurnCount: 100}, 160 * time.Second},
	} {
		s, p, startTime := newPhaseState(protocol.PhaseUpload), new(planner), time.Now()
		s.schedule.UploadWindow = 6 * time.Minute
		var observed *observations
		for age := time.Duration(0); age <= 200*time.Second; age += pollInterval {
			observed = &observations{now: startTime.Add(age), shards: test.shards}
			observed.shards.receiptCount = countArrivals(age.Seconds(), 5, test.shards.receiptCount)
			p.chooseTransition(s, observed)
		}
		if announced := p.computeNextRoundSchedule(s, observed).UploadTime; announced != test.expected {
			t.Errorf("%s: the announced upload time is %v, expected %v", name, announced, test.expected)
		}
	}
}

// A fifth of the roster is charged and sends until second 320, but has no packets from second 290 to 305.
func TestPauseOfChargedMetersDoesNotEndTheOverrun(t *testing.T) {
	next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
		if observed.shards.receiptCount = countArrivals(seconds, 5, 800); seconds >= 320 {
			observed.shards.receiptCount = fleetSize
		}
		evidence := datedEvidence{flags: control.HasSigned}
		if seconds > 290 && seconds < 305 {
			evidence.age = time.Duration((seconds - 290) * float64(time.Second))
		}
		for range fleetSize - observed.shards.receiptCount {
			observed.shards.pending.addMeter(evidence)
		}
	})
	checkUploadsClose(t, next, actual, 320)
}

// A replica failed and returned before the election at second 240. A fifth of the roster is charged and never ends its transfers.
func TestNewLeaderAssumesThatTransfersHaveRestarted(t *testing.T) {
	const electionSeconds = 240
	next, actual := findCommandWithElections(newPhaseState(protocol.PhaseUpload), []float64{electionSeconds + 0.05}, func(seconds float64, observed *observations) {
		observed.shards.receiptCount, observed.shards.pending = countArrivals(seconds, 5, 800), pendingCounts{uploadCount: 200, chargedCount: 200}
		if seconds > electionSeconds {
			observed.termStart = observed.now.Add(-time.Duration((seconds - electionSeconds) * float64(time.Second)))
		}
	})
	checkUploadsClose(t, next, actual, electionSeconds+325)
}

// A fifth of the roster is missing. One of those meters uploads every 25 s.
func TestSingleUploadsDoNotRenewTheQuietPeriodAfterTheWindow(t *testing.T) {
	next, actual := findCommand(newPhaseState(protocol.PhaseUpload), 0, func(seconds float64, observed *observations) {
		observed.shards.receiptCount = countArrivals(seconds, 5, 800) + int(seconds/25)
	})
	checkUploadsClose(t, next, actual, 300)
}

// 97% of the roster upload within uploadSeconds. No replica reports the absence of a quarter of the key holders, which starts then.
func TestAbsentKeyHoldersHoldTheUploadsAfterTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		uploadSeconds, absenceSeconds, expected float64
		electionSeconds                         []float64
	}{
		"they return after the window":       {290, 100, 410, nil},
		"they leave after the window":        {400, 100, 520, nil},
		"they return just before its end":    {240, 55, 315, nil},
		"the leader changes meanwhile":       {290, 100, 410, []float64{330.05}},
		"they never return":                  {290, math.Inf(1), 410, nil},
		"no key holder is absent, a control": {290, 0, 304.4, nil},
	} {
		t.Run(name, func(t *testing.T) {
			next, actual := findCommandWithElections(newStateWithMembers(), test.electionSeconds, func(seconds float64, observed *observations) {
				observed.shards.receiptCount, observed.members.presentMembers = countArrivals(seconds, test.uploadSeconds, 970), listMembersFrom(0)
				if seconds >= test.uploadSeconds && seconds < test.uploadSeconds+test.absenceSeconds {
					observed.members.presentMembers = listMembersFrom(25)
				}
			})
			checkUploadsClose(t, next, actual, test.expected)
		})
	}
}

// A quarter of the key holders poll only in every 30th second, and one of the 3% without an upload sends it every 25 s.
func TestRepeatedAbsencesDoNotOutlastTheWindowWithoutUploads(t *testing.T) {
	next, actual := findCommand(newStateWithMembers(), 0, func(seconds float64, observed *observations) {
		observed.shards.receiptCount, observed.members.presentMembers = countArrivals(seconds, 5, 970)+int(seconds/25), listMembersFrom(25)
		if int(seconds)%30 == 29 {
			observed.members.presentMembers = listMembersFrom(0)
		}
	})
	checkUploadsClose(t, next, actual, 300)
}

// Check-in has taken 50 s, so the deadline is at second 520. The last turn ends at second 500, and a quarter of the key holders leave then.
func TestAbsentKeyHoldersDoNotExtendTheDeadlineOfTurns(t *testing.T) {
	s := newStateWithMembers()
	s.schedule.UploadWindow = 8 * time.Minute
	next, actual := findCommand(s, 0, func(seconds float64, observed *observations) {
		turnCount := countArrivals(seconds, 500, 200)
		observed.roundAge += 50 * time.Second
		observed.shards = shardTotals{receiptCount: 770 + turnCount, pendingTurnCount: 210 - turnCount}
		if observed.members.presentMembers = listMembersFrom(0); seconds >= 500 {
			observed.members.presentMembers = listMembersFrom(25)
		}
	})
	checkUploadsClose(t, next, actual, 520)
}

// Half of the roster uploads within uploadSeconds. The window has 300 s, and the round's timeout 3,600 s.
func TestStalledUploadsStateTheirDeadlineAndRemedy(t *testing.T) {
	const counts = "meters to upload (500 of at least 700)"
	const remedy = "; the others are away or their links are too slow, and `blindcohort operator abandon` discards the uploads"
	for name, test := range map[string]struct {
		roundTimeout, age time.Duration
		uploadSeconds     float64
		expected          string
	}{
		"within the window":         {time.Hour, 290 * time.Second, 5, counts},
		"while uploads arrive":      {time.Hour, 10 * time.Minute, 599, counts},
		"after the window":          {time.Hour, 10 * time.Minute, 5, counts + ", for at most 50m0s" + remedy},
		"the share lifetime limits": {3 * time.Hour, 10 * time.Minute, 5, counts + ", for at most 1h50m0s" + remedy},
	} {
		s, p, startTime := newPhaseState(protocol.PhaseUpload), new(planner), time.Now()
		s.schedule.RoundTimeout = test.roundTimeout
		var next transition
		for age := time.Duration(0); age <= test.age; age += pollInterval {
			next = p.chooseTransition(s, &observations{now: startTime.Add(age), roundAge: age, shards: shardTotals{receiptCount: countArrivals(age.Seconds(), test.uploadSeconds, 500)}})
		}
		if next.waitingFor != test.expected {
			t.Errorf("%s: waitingFor is %q, expected %q", name, next.waitingFor, test.expected)
		}
	}
}

// This test passes only while its issue shows. A fifth of the roster has withdrawn uncharged, and the others upload for 470 s, without turns.
func TestKnownIssueWithdrawalsAfterSlowUploadsExceedTenMinutes(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.schedule.UploadWindow = 8 * time.Minute
	_, seconds := findCommand(s, 0, func(seconds float64, observed *observations) {
		observed.shards.receiptCount = countArrivals(seconds, 470, 800)
	})
	checkClosingTime(t, seconds, 625)
}
