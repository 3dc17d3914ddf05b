package coordinator

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// newAcceptedState returns a round in which the first acceptedCount members have accepted the deals.
func newAcceptedState(t *testing.T, acceptedCount int) *State {
	t.Helper()
	s := newCheckInState(t, maxShareSetCount)
	s.hasVersion4Rules = true
	s.round.phase, s.round.committee = protocol.PhaseDeal, newReviewState().round.committee
	for index := range lattice.Threshold {
		expectVerdict(t, s, s.newDeal(index), 0)
	}
	s.round.phase, s.round.key = protocol.PhaseReview, new(protocol.RoundKey)
	s.acceptDeals(t, acceptedCount)
	return s
}

func TestComplaintAfterTheQuorumDiscardsTheDeal(t *testing.T) {
	s := newAcceptedState(t, reviewTarget-1)
	end := &endReview{inRound{s.bundle.Version}, s.round.hashCertificate()}
	if s.applyComplaints(reviewTarget, false, 0); s.round.phase != protocol.PhaseDeal || !s.round.members[0].isDealDiscarded {
		t.Fatalf("the phase is %v, expected deal 0 to be discarded", s.round.phase)
	}
	s.round.phase, s.round.key = protocol.PhaseReview, new(protocol.RoundKey)
	expectVerdict(t, s, end, protocol.Closed)
}

// findReviewEnd returns the command that ends a review which has had its quorum at quorumAge, and the delay since then.
func findReviewEnd(s *State, quorumAge time.Duration, countDownloads func(delay time.Duration) int) (command, time.Duration) {
	p, start := new(planner), time.Now()
	for delay := time.Duration(0); delay < time.Hour; delay += time.Millisecond {
		observed := &observations{now: start.Add(delay), roundAge: quorumAge + delay, phaseAge: quorumAge + delay}
		if observed.members.dealDownloadCount = countDownloads(delay); s.round.phase != protocol.PhaseReview {
			break
		}
		if next := p.chooseReviewEnd(s, observed).command; next != nil {
			return next, delay
		}
	}
	return nil, 0
}

func TestReviewEndsWithAQuorumAfterItsExtension(t *testing.T) {
	for name, test := range map[string]struct {
		downloadCount       int
		quorumAge, expected time.Duration
	}{
		"40 lost members":                  {0, 0, reviewExtension},
		"40 lost members on slow links":    {0, time.Hour, reviewExtension},
		"31 lost members":                  {9, 2 * time.Second, reviewExtension},
		"downloads without an end":         {10, time.Minute, 4*time.Minute - time.Millisecond + reviewExtension},
		"the same after a slow quorum too": {10, 4 * time.Minute, 4*time.Minute - time.Millisecond + reviewExtension},
	} {
		s := newAcceptedState(t, policy.Quorum)
		end, delay := findReviewEnd(s, test.quorumAge, func(time.Duration) int { return test.downloadCount })
		if delay != test.expected {
			t.Fatalf("%s: the review ends %v after its quorum, expected %v", name, delay, test.expected)
		}
		if expectVerdict(t, s, end, 0); s.round.phase != protocol.PhaseCertify {
			t.Errorf("%s: the phase is %v, expected %v", name, s.round.phase, protocol.PhaseCertify)
		}
	}
}

// reviewWithCheatedMembers returns the state after a quorum has accepted within 2 s, and the other members have
// complained about deal 0 after downloadTime.
func reviewWithCheatedMembers(t *testing.T, downloadTime time.Duration) *State {
	t.Helper()
	s := newAcceptedState(t, policy.Quorum)
	sendComplaints := func() {
		for memberIndex := policy.Quorum; memberIndex < lattice.CommitteeSize; memberIndex++ {
			s.applyComplaints(memberIndex, false, 0)
		}
	}
	end, _ := findReviewEnd(s, 2*time.Second, func(delay time.Duration) int {
		if delay == downloadTime {
			sendComplaints()
		}
		return lattice.CommitteeSize - policy.Quorum
	})
	if end != nil {
		expectVerdict(t, s, end, 0)
		sendComplaints()
	}
	return s
}

// The deals take 272 s at 100 kbit/s.
func TestDealThatCheatsSlowMembersIsDiscarded(t *testing.T) {
	if s := reviewWithCheatedMembers(t, 272*time.Second); !s.round.members[0].isDealDiscarded {
		t.Errorf("the phase is %v, expected deal 0 to be discarded", s.round.phase)
	}
}

// proposeReplacements completes the deals with those of unused dealers.
func (s *State) proposeReplacements() {
	r := &s.round
	for len(r.dealings) < lattice.Threshold {
		r.dealings = append(r.dealings, protocol.Dealing{Deal: protocol.Deal{DealerIndex: len(r.dealings) + r.countDiscardedDeals()}})
	}
	r.phase, r.key = protocol.PhaseReview, new(protocol.RoundKey)
}

func (s *State) acceptDeals(t *testing.T, acceptedCount int) {
	t.Helper()
	for index := range acceptedCount {
		expectVerdict(t, s, &addReview{fromMember: s.newSender(index), Certificate: s.round.hashCertificate()}, 0)
	}
}

// Two bad deals use up the spare dealers. A third that cheats 15 members must not reach its 70 acceptances.
func TestComplaintDiscardsADealAfterEarlierDiscards(t *testing.T) {
	s := newAcceptedState(t, 0)
	s.applyComplaints(0, false, 18, 19)
	s.proposeReplacements()
	for memberIndex := 85; memberIndex < lattice.CommitteeSize; memberIndex++ {
		s.applyComplaints(memberIndex, false, 0)
	}
	if !s.round.members[0].isDealDiscarded {
		t.Errorf("the phase is %v, expected deal 0 to be discarded", s.round.phase)
	}
}

// cellularWriter accepts 50 kbit/s, at which a call usually counts as stalled.
type cellularWriter struct{ *httptest.ResponseRecorder }

func (cellularWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 8 * time.Second / 50_000)
	return len(data), nil
}

func TestDealDownloadCountsWhileItProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRelayFixture(t)
		expectCountAfter := func(delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			var status control.ReplicaStatus
			if f.service.FillStatus(&status); status.DealDownloadCount != expected {
				t.Errorf("%d downloads count, expected %d", status.DealDownloadCount, expected)
			}
		}
		go f.mux.ServeHTTP(cellularWriter{httptest.NewRecorder()}, f.newInboxRequest())
		for range 60 {
			expectCountAfter(time.Second, 1)
		}
		expectCountAfter(time.Hour, 0)
		f.startUnreadRequest(f.newInboxRequest())
		expectCountAfter(reviewExtension+time.Second, 0)
	})
}
