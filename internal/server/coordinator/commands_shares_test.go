package coordinator

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

var testShares = slices.Repeat(protocol.Sealed{{1}}, lattice.CommitteeSize)

// newCheckInState returns a round that has its members, and the shares of the first dealerCount of them.
func newCheckInState(t *testing.T, dealerCount int) *State {
	t.Helper()
	s := newReviewState()
	members := protocol.Members{Tickets: s.round.committee.Tickets}
	s.round = roundState{phase: protocol.PhaseCheckIn, context: s.round.context}
	expectVerdict(t, s, &addShares{s.newSender(0)}, protocol.Unavailable)
	expectVerdict(t, s, &fixMembers{inRound{s.bundle.Version}, members}, 0)
	for index := range dealerCount {
		requireNoError((&addShares{s.newSender(index)}).Apply(s, wire.Marshal(&testShares)))
	}
	return s
}

func (s *State) newSender(memberIndex int) fromMember {
	return fromMember{inRound{s.bundle.Version}, memberIndex}
}

func (s *State) newDeal(memberIndex int) *addDeal {
	return &addDeal{s.newSender(memberIndex), protocol.Deal{DealerIndex: memberIndex}}
}

func TestCoordinatorStoresNoDealBeforeTheRoster(t *testing.T) {
	s := newCheckInState(t, 1)
	for _, s.round.phase = range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseRoster} {
		expectVerdict(t, s, s.newDeal(0), protocol.Unavailable)
	}
	expectVerdict(t, s, &fixMembers{inRound{s.bundle.Version}, *s.round.memberList}, protocol.Closed)
}

// All dealers that have sent their shares are lost before the roster.
func TestSharesOfLostDealersMakeRoomForOthers(t *testing.T) {
	s := newCheckInState(t, maxShareSetCount)
	if expectVerdict(t, s, &addShares{s.newSender(50)}, protocol.Closed); s.newProgress().DealerCount != 0 {
		t.Errorf("%d members are asked to deal, expected none", s.newProgress().DealerCount)
	}
	s.round.phase = protocol.PhaseDeal
	timer, start := new(dealerTimer), time.Now()
	if next := timer.askIfStalled(s, &observations{now: start}); next != nil {
		t.Fatalf("the command is %+v, expected to wait for the deals of the stored shares", next)
	}
	if expectVerdict(t, s, timer.askIfStalled(s, &observations{now: start.Add(dealTimeout)}), 0); s.newProgress().DealerCount < maxShareSetCount+lattice.Threshold {
		t.Fatalf("%d members are asked to deal, expected %d further ones", s.newProgress().DealerCount, lattice.Threshold)
	}
	for index := maxShareSetCount; index < maxShareSetCount+lattice.Threshold-1; index++ {
		dealing := protocol.Dealing{Deal: protocol.Deal{DealerIndex: index}, Shares: testShares}
		if err := (&addDealing{s.newSender(index)}).Apply(s, wire.Marshal(&dealing)); err != nil || s.round.countShareSets() != maxShareSetCount {
			t.Fatalf("after deal %d the state has %d sets of shares and the error %v, expected %d", index, s.round.countShareSets(), err, maxShareSetCount)
		}
	}
	if expectVerdict(t, s, s.newDeal(0), protocol.Closed); s.round.listShareSets()[0] {
		t.Error("member 0 is not told that its shares were dropped")
	}
	expectVerdict(t, s, s.newDeal(maxShareSetCount-1), 0)
}

func TestRepeatedRequestForDealersChangesNothing(t *testing.T) {
	s := newCheckInState(t, maxShareSetCount)
	request := &askDealers{inRound{s.bundle.Version}, lattice.CommitteeSize}
	for _, s.round.phase = range []protocol.Phase{protocol.PhaseCheckIn, protocol.PhaseDeal} {
		expectVerdict(t, s, request, 0)
		if isChanged, err := s.previewCommand(request); isChanged || err != nil {
			t.Errorf("in phase %v the repetition changes the state: %v, with error %v", s.round.phase, isChanged, err)
		}
	}
}

// Further dealers would add to the load of a coordinator that is merely slow.
func TestNoDealerIsAskedWhileOthersStartOrSendTheirDeals(t *testing.T) {
	for name, test := range map[string]struct {
		phase          protocol.Phase
		storedCount    int
		countOpen      func(seconds int) int
		expectedSecond int
	}{
		"nobody starts":              {protocol.PhaseCheckIn, 0, func(int) int { return 0 }, 3},
		"dealers start for 4 s":      {protocol.PhaseCheckIn, 0, func(seconds int) int { return 5 * min(seconds, 4) }, 7},
		"requests that come and go":  {protocol.PhaseCheckIn, 0, func(seconds int) int { return 1 - seconds%2 }, 3},
		"the deals wait for the log": {protocol.PhaseDeal, maxShareSetCount, func(int) int { return 20 }, 3},
		"the dealers have been lost": {protocol.PhaseDeal, maxShareSetCount, func(int) int { return 0 }, 1},
	} {
		s, timer, start, seconds := newCheckInState(t, test.storedCount), new(dealerTimer), time.Now(), 0
		s.round.phase = test.phase
		for seconds < 60 && timer.askIfStalled(s, &observations{
			now: start.Add(time.Duration(seconds) * time.Second), members: memberActivity{openRequestCount: test.countOpen(seconds)},
		}) == nil {
			seconds++
		}
		if seconds != test.expectedSecond {
			t.Errorf("%s: more dealers are asked after %d s, expected %d s", name, seconds, test.expectedSecond)
		}
	}
}

func TestSharesAreDroppedOnceTheirRecipientHasAFixedKey(t *testing.T) {
	s := newCheckInState(t, maxShareSetCount)
	r := &s.round
	r.phase = protocol.PhaseDeal
	for index := range lattice.Threshold {
		expectVerdict(t, s, s.newDeal(index), 0)
	}
	r.phase, r.key = protocol.PhaseReview, new(protocol.RoundKey)
	for acceptedCount := 1; acceptedCount <= lattice.CommitteeSize; acceptedCount++ {
		expectVerdict(t, s, &addReview{fromMember: s.newSender(acceptedCount - 1), Certificate: r.hashCertificate()}, 0)
		expected, actual := lattice.Threshold*(lattice.CommitteeSize-acceptedCount), lattice.CommitteeSize*r.countMembers(hasEarlyShares)
		if acceptedCount < policy.Quorum { // a complaint would make every member review again
			expected = maxShareSetCount * lattice.CommitteeSize
		}
		for _, dealing := range r.dealings {
			actual += len(slices.Concat(dealing.Shares...))
		}
		if actual != expected {
			t.Fatalf("after %d acceptances the state has %d shares, expected %d", acceptedCount, actual, expected)
		}
	}
}

// A member that returns with an old disk would otherwise complain about 20 honest dealers.
func TestMemberGetsNoInboxAfterItsSharesAreDropped(t *testing.T) {
	f := newRelayFixture(t)
	f.state.round.phase = protocol.PhaseUpload
	f.publishState()
	if response := f.serveRequest(f.newInboxRequest()); response.Code != http.StatusOK {
		t.Fatalf("a late member's request has the response %q", response.Body)
	}
	f.serveRequest(f.newRequest(protocol.KindReview, wire.Marshal(new(f.state.round.hashCertificate()))))
	if response := f.serveRequest(f.newInboxRequest()); response.Code != int(protocol.Closed) {
		t.Errorf("the status is %d, expected %d", response.Code, protocol.Closed)
	}
}
