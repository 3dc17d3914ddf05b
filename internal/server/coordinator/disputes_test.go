package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// Each complaint is sent when the previous replacement is under review. The same messages could come from
// honest members that were cheated, so nobody may be accused.
func TestTimeoutNamesTheMembersThatRestartedTheReview(t *testing.T) {
	s := newReviewState()
	s.task = protocoltest.NewTask(1)
	var complainants []int
	for memberIndex := lattice.CommitteeSize - (lattice.Threshold - 1); memberIndex < lattice.CommitteeSize; memberIndex++ {
		complainants = append(complainants, firstMeterID+memberIndex)
		for range maxComplaintCount {
			r := &s.round
			nextDealerIndex := r.dealings[lattice.Threshold-1].Deal.DealerIndex + 1
			s.applyComplaints(memberIndex, false, r.dealings[0].Deal.DealerIndex)
			r.dealings = append(r.dealings, protocol.Dealing{Deal: protocol.Deal{DealerIndex: nextDealerIndex}})
			r.phase, r.key = protocol.PhaseReview, new(protocol.RoundKey)
		}
	}
	s.round.clock.TimeoutAge = s.schedule.RoundTimeout + 1
	next := chooseCommand(s, 0)
	expected := fmt.Sprintf("meters %d complained without proof about the deals of meters [%d ", complainants, firstMeterID)
	if finish, ok := next.(*finishRound); !ok || !strings.Contains(finish.Summary.Reason, expected) || len(s.faults) > 0 {
		t.Errorf("the round ends with %+v and the faults %v, expected the reason %q and no fault", next, s.faults, expected)
	}
}

func TestDealerIsSuspectedFromTheSecondDispute(t *testing.T) {
	s := newReviewState()
	s.round.phase = protocol.PhaseUpload
	suspicion := control.MeterFault{MeterID: firstMeterID + 7, Kind: control.FaultDisputedDeal, Round: s.bundle.Version}
	var expected control.MeterFaults
	for memberIndex := 81; memberIndex < lattice.CommitteeSize; memberIndex++ {
		if s.applyComplaints(memberIndex, false, 7, 7); !slices.Equal(s.faults, expected) {
			t.Fatalf("after the dispute of member %d the faults are %v, expected %v", memberIndex, s.faults, expected)
		}
		expected = control.MeterFaults{suspicion}
	}
}

func TestReleasedComplaintSuspectsNobody(t *testing.T) {
	s := newReviewState()
	for memberIndex := 81; memberIndex < lattice.CommitteeSize; memberIndex++ {
		requireNoError((&addComplaint{fromMember{inRound{s.bundle.Version}, memberIndex}, 7, false}).Apply(s, nil))
	}
	if len(s.faults) > 0 {
		t.Errorf("the faults are %v, expected none", s.faults)
	}
}

func TestDisputesSurviveASnapshot(t *testing.T) {
	s := newReviewState()
	s.applyComplaints(50, false, 7)
	restored := newState(s.authority)
	requireNoError(wire.Unmarshal(wire.Marshal(s), restored))
	if expected := []dispute{{MemberIndex: 50, DealerIndex: 7}}; !slices.Equal(restored.round.disputes, expected) {
		t.Errorf("disputes are %v, expected %v", restored.round.disputes, expected)
	}
}
