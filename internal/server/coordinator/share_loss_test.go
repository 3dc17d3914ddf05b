package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

// newReferenceState returns a round in which dealer i has sent set i+1 to replica i modulo 3.
func newReferenceState(t *testing.T) *State {
	t.Helper()
	s := newCheckInState(t, 0)
	for index := range maxShareSetCount {
		expectVerdict(t, s, &addShareSet{s.newSender(index), shareReference{uint64(index % 3), uint64(index + 1)}, nil}, 0)
	}
	return s
}

func TestSetsAreDroppedOnlyOnEvidenceOfTheirLoss(t *testing.T) {
	s, start := newReferenceState(t), time.Now()
	var allIDs, lostIDs []uint64
	for _, reference := range s.round.listShareReferences() {
		if allIDs = append(allIDs, reference.SetID); reference.ReplicaID == 0 {
			lostIDs = append(lostIDs, reference.SetID)
		}
	}
	for name, test := range map[string]struct {
		getReport func(now time.Time) shareReport
		isLost    bool
	}{
		"healthy":     {func(now time.Time) shareReport { return shareReport{requestTime: now, setIDs: allIDs} }, false},
		"restarted":   {func(now time.Time) shareReport { return shareReport{requestTime: now} }, true},
		"unreachable": {func(time.Time) shareReport { return shareReport{hasFailed: true} }, true},
		"slow poll":   {func(time.Time) shareReport { return shareReport{requestTime: start.Add(-time.Millisecond)} }, false},
		"short refusals": {func(now time.Time) shareReport {
			if now.Sub(start)%shareLossTimeout == 0 {
				return shareReport{requestTime: now, setIDs: allIDs}
			}
			return shareReport{requestTime: now}
		}, false},
	} {
		var tracker shareLossTracker
		var next command
		age := time.Duration(0)
		for ; age < 10*shareLossTimeout; age += shareLossTimeout / 10 {
			now := start.Add(age)
			healthy := shareReport{requestTime: now, setIDs: allIDs}
			if next = tracker.dropIfLost(s, &observations{now: now, shareReports: map[uint64]shareReport{0: test.getReport(now), 1: healthy, 2: healthy}}); next != nil {
				break
			}
		}
		if drop, _ := next.(*dropShareSets); (drop != nil) != test.isLost || drop != nil && (age != shareLossTimeout || !slices.Equal(drop.SetIDs, lostIDs)) {
			t.Errorf("%s: the command after %v is %+v, expected a drop of sets %v: %t", name, age, next, lostIDs, test.isLost)
		}
	}
}

func TestDealerOfASetThatIsLostBeforeItsDealCanSendItAgain(t *testing.T) {
	s := newReferenceState(t)
	drop := &dropShareSets{inRound{s.bundle.Version}, []uint64{1, 4}}
	expectVerdict(t, s, drop, 0)
	if progress := s.newProgress(); progress.DealerCount != initialDealerCount+2 || progress.HasSharesOf(0) || !progress.HasSharesOf(1) {
		t.Errorf("%d members are asked, and the stored sets are %v", progress.DealerCount, progress.HasShares)
	}
	s.round.phase = protocol.PhaseDeal
	expectVerdict(t, s, s.newDeal(0), protocol.Closed)
	expectVerdict(t, s, &addShareSet{s.newSender(0), shareReference{1, 100}, &s.newDeal(0).Deal}, 0)
	if isChanged, err := s.previewCommand(drop); isChanged || err != nil {
		t.Errorf("a repeated drop changes the state: %t, with error %v", isChanged, err)
	}
}

func TestLostSetRestartsTheReviewWithoutAnAccusation(t *testing.T) {
	s := newReferenceState(t)
	r := &s.round
	r.phase, s.hasVersion4Rules = protocol.PhaseDeal, true
	for index := range lattice.Threshold {
		expectVerdict(t, s, s.newDeal(index), 0)
	}
	r.phase, r.key = protocol.PhaseReview, new(protocol.RoundKey)
	s.acceptDeals(t, unloggedReviewTarget-1)
	expectVerdict(t, s, &dropShareSets{inRound{s.bundle.Version}, []uint64{maxShareSetCount}}, 0)
	if r.phase != protocol.PhaseReview {
		t.Fatalf("the loss of a spare set leads to phase %v", r.phase)
	}
	drop, fixed := &dropShareSets{inRound{s.bundle.Version}, []uint64{1}}, *s
	fixed.acceptDeals(t, unloggedReviewTarget)
	expectVerdict(t, &fixed, drop, protocol.Closed)

	expectVerdict(t, s, drop, 0)
	if r.phase != protocol.PhaseDeal || r.countMembers(hasAccepted) > 0 || len(r.dealings) != lattice.Threshold-1 || len(r.disputes)+len(s.faults) > 0 {
		t.Errorf("phase %v has responses %+v, disputes %v and faults %v", r.phase, r.countResponses(), r.disputes, s.faults)
	}
	// The same certificate would get no second acceptance from the members.
	expectVerdict(t, s, &addShareSet{s.newSender(0), shareReference{1, 100}, &s.newDeal(0).Deal}, protocol.Conflict)
}

// statusLog is a log with a fixed status.
type statusLog struct {
	machine.Log
	status replica.Status
}

func (l statusLog) GetStatus() replica.Status { return l.status }

func TestLaggingReplicaKeepsItsSetsForLonger(t *testing.T) {
	for name, test := range map[string]struct {
		status   replica.Status
		expected time.Duration
	}{
		"lagging":   {replica.Status{LeaderID: 2, Reason: "lagging"}, shareLagTimeout},
		"no leader": {replica.Status{Reason: "no leader"}, shareLossTimeout},
		"degraded":  {replica.Status{LeaderID: 2, Serving: true, DivertsClients: true}, shareLossTimeout},
	} {
		s, start := newCheckInState(t, 0), time.Now()
		service := NewService(s.authority, nil, slog.New(slog.DiscardHandler))
		service.Attach(statusLog{status: test.status})
		expectVerdict(t, s, &addShareSet{s.newSender(0), shareReference{1, service.shares.addSet(nil)}, nil}, 0)
		status := control.ReplicaStatus{ID: 1, IsServing: test.status.Serving, ShareSetIDs: service.listServedShareSets()}
		group := &monitoredGroup{replicas: []monitoredReplica{{status: control.MemberStatus{ReplicaStatus: status}, clock: clockSample{requestTime: start.Add(time.Millisecond)}}}}
		reports := (&monitor{groups: map[string]*monitoredGroup{control.CoordinatorGroup: group}}).listShareReports()
		var tracker shareLossTracker
		age := time.Duration(0)
		for age < time.Minute && tracker.dropIfLost(s, &observations{now: start.Add(age), shareReports: reports}) == nil {
			age += pollInterval
		}
		if age != test.expected {
			t.Errorf("%s: the set is dropped after %v, expected %v", name, age, test.expected)
		}
	}
}
