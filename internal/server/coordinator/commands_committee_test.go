package coordinator

import (
	"slices"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// firstMeterID is the meter of member 0. The other members follow it.
const firstMeterID = 1000

// newReviewState returns a round in which the deals of members 0 to 19 are under review.
func newReviewState() *State {
	s := newState(identity.PublicKey{})
	s.bundle.Version = protocol.NewRoundID(1, 1)
	context, err := protocol.NewRound(s.bundle.Version, protocoltest.NewTask(1), s.authority)
	requireNoError(err)
	s.round = roundState{phase: protocol.PhaseReview, context: context, dealerCount: initialDealerCount, key: new(protocol.RoundKey)}
	s.round.committee = &protocol.Committee{Tickets: make([]protocol.Ticket, lattice.CommitteeSize)}
	for index := range s.round.committee.Tickets {
		s.round.committee.Tickets[index].Vote.Credential.MeterID = identity.MeterID(firstMeterID + index)
	}
	for index := range lattice.Threshold {
		s.round.dealings = append(s.round.dealings, protocol.Dealing{Deal: protocol.Deal{DealerIndex: index}})
	}
	return s
}

// applyComplaints also checks that a complaint which the relay would drop has no effect.
func (s *State) applyComplaints(memberIndex int, isProved bool, dealerIndexes ...int) {
	for _, dealerIndex := range dealerIndexes {
		complaint := newComplaint(fromMember{inRound{s.bundle.Version}, memberIndex}, dealerIndex, isProved)
		before := wire.Marshal(s)
		isChanged, _ := s.previewCommand(complaint)
		require(slices.Equal(before, wire.Marshal(s)), "the preview of complaint %+v changed the state", complaint)
		requireNoError(complaint.Apply(s, nil))
		require(isChanged || slices.Equal(before, wire.Marshal(s)), "dropped complaint %+v changed the state", complaint)
		isChanged, _ = s.previewCommand(complaint)
		require(!isChanged, "complaint %+v would be logged again", complaint)
	}
}

func (s *State) listDiscardedDealers() (dealerIndexes []int) {
	for index := range lattice.Threshold {
		isStored := slices.ContainsFunc(s.round.listDeals(), func(deal *protocol.Deal) bool { return deal.DealerIndex == index })
		require(isStored != s.round.members[index].isDealDiscarded, "deal %d is stored: %v, and discarded: %v", index, isStored, isStored)
		if !isStored {
			dealerIndexes = append(dealerIndexes, index)
		}
	}
	return dealerIndexes
}

func TestComplaints(t *testing.T) {
	nineteen := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18}
	for _, test := range []struct {
		name                               string
		complain                           func(s *State)
		expectedDiscarded, expectedAccused []int
	}{
		{"a member discards two deals without proof and accuses nobody", func(s *State) { s.applyComplaints(50, false, 3, 3, 4, 5) }, []int{3, 4}, nil},
		{"proof has no limit", func(s *State) {
			s.applyComplaints(50, false, 0, 1)
			s.applyComplaints(50, true, nineteen...)
			s.applyComplaints(51, true, nineteen...)
		}, nineteen, nineteen},
		{"proof costs no complaint", func(s *State) {
			s.applyComplaints(50, true, 0, 1)
			s.applyComplaints(50, false, 2, 3, 4)
		}, []int{0, 1, 2, 3}, []int{0, 1}},
		{"ten members discard 19 undecryptable deals in one review", func(s *State) {
			for memberIndex := 50; memberIndex < 60; memberIndex++ {
				s.applyComplaints(memberIndex, false, nineteen...)
			}
		}, nineteen, nil},
		{"a late complaint accuses but does not withdraw the certificate", func(s *State) {
			s.round.phase = protocol.PhaseCertify
			s.applyComplaints(50, true, 7)
			s.applyComplaints(50, false, 8)
		}, nil, []int{7}},
		{"19 members cannot accuse a dealer without proof", func(s *State) {
			for memberIndex := 50; memberIndex < 69; memberIndex++ {
				s.applyComplaints(memberIndex, false, 7, 7)
			}
		}, []int{7}, nil},
		{"20 members accuse a dealer without proof, also after its deal is discarded", func(s *State) {
			for memberIndex := 50; memberIndex < 70; memberIndex++ {
				s.applyComplaints(memberIndex, false, 7)
			}
		}, []int{7}, []int{7}},
		{"a dealer that cheats the 40 slowest members is accused", func(s *State) {
			s.round.phase = protocol.PhaseCertify
			for memberIndex := 60; memberIndex < 100; memberIndex++ {
				s.applyComplaints(memberIndex, false, 7)
			}
		}, nil, []int{7}},
		{"a complaint about a deal that was never submitted discards nothing", func(s *State) { s.applyComplaints(50, false, 50) }, nil, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newReviewState()
			s.round.members[99].hasAccepted = true
			test.complain(s)
			var expectedFaults control.MeterFaults
			for _, index := range test.expectedAccused {
				expectedFaults = append(expectedFaults, control.MeterFault{MeterID: identity.MeterID(firstMeterID + index), Kind: control.FaultInvalidDeal, Round: s.bundle.Version})
			}
			discarded, r := s.listDiscardedDealers(), &s.round
			if !slices.Equal(discarded, test.expectedDiscarded) || !slices.Equal(s.faults.SelectKinds(control.ProvenKinds...), expectedFaults) {
				t.Errorf("discarded deals are %d and bad dealers %v, expected %d and %v", discarded, s.faults, test.expectedDiscarded, expectedFaults)
			}
			isWithdrawn := len(discarded) > 0
			if r.dealerCount != initialDealerCount+len(discarded) || (r.phase == protocol.PhaseDeal) != isWithdrawn ||
				(r.key == nil) != isWithdrawn || r.members[99].hasAccepted == isWithdrawn {
				t.Errorf("after %d discards the phase is %v, %d dealers are asked and the responses are %+v", len(discarded), r.phase, r.dealerCount, r.countResponses())
			}
		})
	}
}

func TestBadDealersSurviveTheRoundAndASnapshot(t *testing.T) {
	s := newReviewState()
	s.applyComplaints(50, true, 7)
	requireNoError((&finishRound{Summary: control.RoundSummary{Round: s.bundle.Version}}).Apply(s, nil))
	restored := newState(s.authority)
	requireNoError(wire.Unmarshal(wire.Marshal(s), restored))
	if expected := (control.MeterFaults{{MeterID: firstMeterID + 7, Kind: control.FaultInvalidDeal, Round: protocol.NewRoundID(1, 1)}}); !slices.Equal(restored.faults, expected) {
		t.Errorf("bad dealers are %v, expected %v", restored.faults, expected)
	}
}

// A log of wire version 1 has complaints inside reviews. They count in the order of the stored deals,
// and only while their certificate is proposed.
func TestReleasedReviewKeepsItsEffect(t *testing.T) {
	s := newReviewState()
	review := &addReview{fromMember{inRound{s.bundle.Version}, 50}, s.round.hashCertificate(), []int{200, 9, 5, 5, 2}}
	requireNoError(review.Apply(s, nil))
	review.MemberIndex++
	if err := review.Apply(s, nil); err == nil || !slices.Equal(s.listDiscardedDealers(), []int{2, 5}) || s.round.dealerCount != initialDealerCount {
		t.Errorf("discarded deals are %d, and the second review has the error %v", s.listDiscardedDealers(), err)
	}
}

func TestUploadsOpenAfterSignaturesAndConfirmations(t *testing.T) {
	s := newReviewState()
	s.round.phase = protocol.PhaseCertify
	newSigned := func(memberIndex int) signedByMember {
		return signedByMember{fromMember: fromMember{inRound{s.bundle.Version}, memberIndex}}
	}
	for memberIndex := range policy.Quorum - 1 {
		expectVerdict(t, s, &addCertification{newSigned(memberIndex)}, 0)
		expectVerdict(t, s, &addCertification{newSigned(memberIndex)}, 0)
	}
	expectVerdict(t, s, &addConfirmation{newSigned(0)}, protocol.Conflict)
	before := s.newProgress()
	for memberIndex := policy.Quorum - 1; memberIndex < lattice.CommitteeSize; memberIndex++ {
		expectVerdict(t, s, &addCertification{newSigned(memberIndex)}, 0)
	}
	if after := s.newProgress(); len(before.Signatures) != 0 || len(after.Signatures) != policy.Quorum || after.Revision != before.Revision+1 {
		t.Fatalf("revision %d has %d signatures and revision %d has %d, expected the quorum in the next revision",
			before.Revision, len(before.Signatures), after.Revision, len(after.Signatures))
	}
	for count := range policy.ConfirmationQuorum {
		if s.round.phase != protocol.PhaseCertify {
			t.Fatalf("phase is %v after %d confirmations", s.round.phase, count)
		}
		expectVerdict(t, s, &addConfirmation{newSigned(lattice.CommitteeSize - 1)}, 0) // counts once
		expectVerdict(t, s, &addConfirmation{newSigned(lattice.CommitteeSize - 1 - count)}, 0)
	}
	if progress := s.newProgress(); progress.Phase != protocol.PhaseUpload || len(progress.Signatures) != 0 || len(s.round.key.Confirmations) != policy.ConfirmationQuorum {
		t.Errorf("phase is %v with %d signatures in the progress and %d confirmations", progress.Phase, len(progress.Signatures), len(s.round.key.Confirmations))
	}
}
