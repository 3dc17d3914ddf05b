package coordinator

import (
	"bytes"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// This file holds the commands that store verified messages of key holders and verifiers. Whoever
// completes a quorum advances the phase, so no phase waits for its slowest member. The review waits for [reviewTarget].

// maxComplaintCount is how many deals one member can have discarded without proof, which it lacks if its
// share cannot be decrypted. At two each, 19 dishonest members leave more than 20 honest dealers, and 19
// dishonest dealers use up the complaints of at most nine honest members.
const maxComplaintCount = 2

// fromMember is embedded by the commands of key holders.
type fromMember struct {
	inRound
	MemberIndex int
}

func (f *fromMember) Code(c *wire.Codec) {
	f.inRound.Code(c)
	c.Int(&f.MemberIndex)
	if f.MemberIndex >= lattice.CommitteeSize {
		c.Failf("member index %d is not below %d", f.MemberIndex, lattice.CommitteeSize)
	}
}

// addReview stores a member's acceptance of the proposed deals. After they are fixed, it only frees memory.
type addReview struct {
	fromMember
	Certificate wire.Digest
	// InvalidDealers turns the review into complaints. Only logs of wire version 1 have any.
	InvalidDealers []int
}

func (a *addReview) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	a.Certificate.Code(c)
	wire.ListFunc(c, &a.InvalidDealers, (*wire.Codec).Int)
}

func (a *addReview) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: a.Round, Phase: protocol.PhaseDeal}); err != nil {
		return err
	}
	r := &s.round
	dropsShares := r.memberList != nil
	if r.key == nil || r.phase != protocol.PhaseReview && !dropsShares || a.Certificate != r.hashCertificate() {
		return protocol.Errorf(protocol.Closed, "certificate %v is not under review", a.Certificate)
	}
	if len(a.InvalidDealers) == 0 {
		if r.members[a.MemberIndex].hasAccepted {
			return nil
		}
		r.members[a.MemberIndex].hasAccepted = true
		if r.phase == protocol.PhaseReview && r.countMembers(hasAccepted) >= s.getReviewTarget() {
			s.enterPhase(protocol.PhaseCertify)
		}
		if r.phase > protocol.PhaseReview && dropsShares {
			r.dropAcceptedShares()
		}
		return nil
	}
	isDiscarded := false
	for _, dealerIndex := range slices.Sorted(slices.Values(a.InvalidDealers)) {
		isDiscarded = r.discardDeal(a.MemberIndex, dealerIndex, false) || isDiscarded
	}
	if isDiscarded {
		s.enterPhase(protocol.PhaseDeal)
	}
	return nil
}

// addComplaint discards a deal, unless the deals are fixed. It names no certificate, so the complaints of
// one review all count, although the first withdraws the proposal.
type addComplaint struct {
	fromMember
	DealerIndex int
	// IsProved says that the member's share, which is not stored, showed the dealer to be faulty. Other
	// complaints are logged as [addDispute], except in logs of wire version 2.
	IsProved bool
}

func (a *addComplaint) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	if c.Int(&a.DealerIndex); a.DealerIndex >= lattice.CommitteeSize {
		c.Failf("dealer index %d is not below %d", a.DealerIndex, lattice.CommitteeSize)
	}
	c.Bool(&a.IsProved)
}

func (a *addComplaint) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: a.Round, Phase: protocol.PhaseDeal}); err != nil {
		return err
	}
	r := &s.round
	if a.IsProved || r.recordDispute(dispute{a.MemberIndex, a.DealerIndex}) >= lattice.Threshold {
		s.faults, _ = s.mergeFaults(s.newDealerFault(a.DealerIndex, control.FaultInvalidDeal))
	}
	if r.phase <= protocol.PhaseReview && r.discardDeal(a.MemberIndex, a.DealerIndex, a.IsProved) {
		r.dealerCount = min(r.dealerCount+1, lattice.CommitteeSize)
		s.enterPhase(protocol.PhaseDeal)
	}
	return nil
}

func (s *State) newDealerFault(dealerIndex int, kind control.FaultKind) control.MeterFault {
	meterID := s.round.committee.Tickets[dealerIndex].Vote.Credential.MeterID
	return control.MeterFault{MeterID: meterID, Kind: kind, Round: s.bundle.Version}
}

// discardDeal drops the dealer's deal and the proposed key, if the complaint permits it.
func (r *roundState) discardDeal(memberIndex, dealerIndex int, isProved bool) bool {
	if r.findDealing(dealerIndex) == nil || !isProved && r.members[memberIndex].complaintCount == maxComplaintCount {
		return false
	}
	if !isProved {
		r.members[memberIndex].complaintCount++
	}
	r.removeDealing(dealerIndex)
	return true
}

// removeDealing drops the dealer's deal for the rest of the round, together with the proposed key and its acceptances.
func (r *roundState) removeDealing(dealerIndex int) {
	r.members[dealerIndex].isDealDiscarded, r.key = true, nil
	r.dealings = slices.DeleteFunc(slices.Clone(r.dealings), func(dealing protocol.Dealing) bool { return dealing.Deal.DealerIndex == dealerIndex })
	for index := range r.members {
		r.members[index].hasAccepted = false
	}
}

// signedByMember is a member's verified signature.
type signedByMember struct {
	fromMember
	Signature identity.Signature
}

func (m *signedByMember) Code(c *wire.Codec) {
	m.fromMember.Code(c)
	m.Signature.Code(c)
}

// addVote returns votes with vote added, unless its signer is already there.
func addVote(votes []protocol.Vote, vote protocol.Vote) []protocol.Vote {
	if hasVoted(votes, vote.Credential.MeterID) {
		return votes
	}
	return append(slices.Clip(votes), vote)
}

func hasVoted(votes []protocol.Vote, meterID identity.MeterID) bool {
	return slices.ContainsFunc(votes, func(vote protocol.Vote) bool { return vote.Credential.MeterID == meterID })
}

// addCertification stores a signature of the round certificate. The quorum's are then sent to the members.
type addCertification struct{ signedByMember }

func (a *addCertification) Apply(s *State, _ []byte) error {
	r := &s.round
	isSender := func(signed protocol.MemberSignature) bool { return signed.MemberIndex == a.MemberIndex }
	if err := s.require(a.Round, protocol.PhaseCertify); err != nil || r.isCertified() || slices.ContainsFunc(r.signatures, isSender) {
		return err
	}
	r.signatures = append(slices.Clip(r.signatures), protocol.MemberSignature{MemberIndex: a.MemberIndex, Signature: a.Signature})
	if r.isCertified() {
		r.progress++
	}
	return nil
}

func (r *roundState) isCertified() bool { return len(r.signatures) == policy.Quorum }

// addConfirmation adds a confirmation to the round key.
type addConfirmation struct{ signedByMember }

func (a *addConfirmation) Apply(s *State, _ []byte) error {
	if err := s.require(a.Round, protocol.PhaseCertify); err != nil {
		return err
	}
	if !s.round.isCertified() {
		return protocol.Errorf(protocol.Conflict, "the certificate has %d signatures, and a confirmation needs %d", len(s.round.signatures), policy.Quorum)
	}
	s.addKeyVote(&a.signedByMember, policy.ConfirmationQuorum)
	return nil
}

// addKeyVote opens the uploads when the round key has quorum votes.
func (s *State) addKeyVote(signed *signedByMember, quorum int) {
	key := *s.round.key
	key.Confirmations = addVote(key.Confirmations, s.round.committee.NewVote(signed.MemberIndex, signed.Signature))
	if s.round.key = &key; len(key.Confirmations) == quorum {
		s.enterPhase(protocol.PhaseUpload)
	}
}

type addEndorsement struct{ signedByMember }

func (a *addEndorsement) Apply(s *State, _ []byte) error {
	if err := s.require(a.Round, protocol.PhaseEndorse); err != nil {
		return err
	}
	r := &s.round
	if r.endorsements = addVote(r.endorsements, r.committee.NewVote(a.MemberIndex, a.Signature)); len(r.endorsements) == policy.Quorum {
		s.enterPhase(protocol.PhaseDecrypt)
	}
	return nil
}

// addAttestation counts a verifier's first vote toward the summary that it signed.
type addAttestation struct {
	inRound
	Summary protocol.RangeSummary
	Vote    protocol.Vote
}

func (a *addAttestation) Code(c *wire.Codec) {
	a.inRound.Code(c)
	a.Summary.Code(c)
	a.Vote.Code(c)
}

func (a *addAttestation) Apply(s *State, _ []byte) error {
	if err := s.require(a.Round, protocol.PhaseAttest); err != nil {
		return err
	}
	r, rangeIndex := &s.round, a.Summary.RangeIndex
	if rangeIndex >= r.rangeCount {
		return protocol.Errorf(protocol.Malformed, "range index %d is not below %d", rangeIndex, r.rangeCount)
	}
	candidates := slices.Clone(r.attestations[rangeIndex])
	hasVerifier := func(candidate protocol.Attestation) bool { return hasVoted(candidate.Votes, a.Vote.Credential.MeterID) }
	if r.findQuorum(rangeIndex) != nil || slices.ContainsFunc(candidates, hasVerifier) {
		return nil
	}
	summary := wire.Marshal(&a.Summary)
	index := slices.IndexFunc(candidates, func(candidate protocol.Attestation) bool {
		return bytes.Equal(wire.Marshal(&candidate.Summary), summary)
	})
	if index < 0 {
		index, candidates = len(candidates), append(candidates, protocol.Attestation{Summary: a.Summary})
	}
	candidates[index].Votes = addVote(candidates[index].Votes, a.Vote)
	r.attestations = slices.Clone(r.attestations)
	if r.attestations[rangeIndex] = candidates; r.findQuorum(rangeIndex) != nil {
		r.progress++
	}
	return nil
}

type addGate struct {
	fromMember
	Shares protocol.Sealed
}

func (a *addGate) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	a.Shares.Code(c)
}

func (a *addGate) Apply(s *State, _ []byte) error {
	member := &s.round.members[a.MemberIndex]
	if err := s.require(a.Round, protocol.PhaseDecrypt); err != nil || hasSentGate(member) {
		return err
	}
	if member.gate = a.Shares; s.round.countMembers(hasSentGate) >= lattice.AgreementQuorum {
		s.round.progress++
	}
	return nil
}

type addRelease struct {
	fromMember
	Release protocol.Release
}

func (a *addRelease) Code(c *wire.Codec) {
	a.fromMember.Code(c)
	a.Release.Code(c)
}

func (a *addRelease) Apply(s *State, _ []byte) error {
	member := &s.round.members[a.MemberIndex]
	if err := s.require(a.Round, protocol.PhaseDecrypt); err != nil || hasReleased(member) {
		return err
	}
	member.release = &a.Release
	return nil
}
