package coordinator

import (
	"bytes"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// shareMemory models the sets of shares in the replicas' memory.
type shareMemory struct {
	sets          map[shareReference]protocol.Sealed
	lastSetID     uint64
	lastLossRound protocol.RoundID
}

// receiveShares stores a dealer's set at one of three replicas.
func (s *simulation) receiveShares(dealerIndex int) shareReference {
	if s.shares.sets == nil {
		s.shares.sets = map[shareReference]protocol.Sealed{}
	}
	s.shares.lastSetID++
	reference := shareReference{s.random.Uint64N(3), s.shares.lastSetID}
	s.shares.sets[reference] = s.dealer.newShares(dealerIndex)
	return reference
}

func (s *simulation) listShareReports(state *State) map[uint64]shareReport {
	reports := map[uint64]shareReport{}
	for _, reference := range state.round.listShareReferences() {
		report := shareReport{requestTime: s.leaders.now, setIDs: reports[reference.ReplicaID].setIDs}
		if s.shares.sets[reference] != nil {
			report.setIDs = append(report.setIDs, reference.SetID)
		}
		reports[reference.ReplicaID] = report
	}
	return reports
}

// findShare returns nil if the share is lost.
func (s *simulation) findShare(r *roundState, dealing *protocol.Dealing, memberIndex int) []byte {
	if share := dealing.Shares[memberIndex]; len(share) > 0 {
		return share
	}
	require(!r.members[memberIndex].hasAccepted, "the shares of member %d were dropped before it had stored their sum", memberIndex)
	if set := s.shares.sets[r.members[dealing.Deal.DealerIndex].shareReference]; set != nil {
		return set[memberIndex]
	}
	require(r.phase == protocol.PhaseReview, "member %d has lost a share of the fixed deals", memberIndex)
	return nil
}

// stepShares logs the late members' shares of one dealer, and restarts replicas.
func (s *simulation) stepShares() {
	state := s.group.DrawState()
	if r := &state.round; r.countMembers(hasAccepted) >= policy.Quorum {
		dealerIndex := r.dealings[s.random.IntN(lattice.Threshold)].Deal.DealerIndex
		if command := state.prepareLateShares(dealerIndex, s.shares.sets[r.members[dealerIndex].shareReference]); command != nil {
			s.coverage["late shares"]++
			s.group.Propose(command, nil, nil)
		}
	}
	if state = s.group.GetLeaderState(); s.group.IsFaulty && s.random.DrawEvent(0.05) && s.toleratesShareLoss(state) {
		replicaID, isPowerCut := s.random.Uint64N(3), s.random.DrawEvent(0.3)
		for _, member := range &state.round.members {
			if reference := member.shareReference; s.shares.sets[reference] != nil && (isPowerCut || reference.ReplicaID == replicaID) {
				s.shares.sets[reference], s.shares.lastLossRound = nil, state.bundle.Version
				s.coverage["lost shares"]++
			}
		}
	}
}

// toleratesShareLoss reports whether the round must complete with this committee, although a replica loses its sets. Otherwise
// there may be too few dealers, or the late members count as cheated ones, and the simulation loses as many members as a round tolerates.
func (s *simulation) toleratesShareLoss(state *State) bool {
	r, holderCount := &state.round, 0
	if r.phase > protocol.PhaseReview {
		return !r.hasUnloggedShares()
	}
	var certificate wire.Digest
	if r.key != nil {
		certificate = r.hashCertificate()
	}
	for index := range s.members {
		if s.members[index].isDishonest {
			return false
		}
		if _, keyShare := s.members[index].state.GetSecrets(); bytes.Equal(keyShare, certificate[:]) {
			holderCount++
		}
	}
	return s.shares.lastLossRound != state.bundle.Version && holderCount < reviewTarget
}
