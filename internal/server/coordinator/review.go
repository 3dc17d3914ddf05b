package coordinator

import (
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// This file ends the review. Members that have not accepted by then may turn out to have invalid shares, when
// no deal can be replaced any more. A quorum suffices for the certificate, but leaves too few valid shares if
// 30 members are lost later, so the review waits for a margin while enough members are downloading.

const (
	// reviewTarget acceptances end the review once the other members' shares are in the log. It is the most that remain when 30 members are lost early.
	reviewTarget = 70
	// unloggedReviewTarget acceptances end it at once. Every quorum then has enough shares to decrypt, even if a replica loses the others.
	unloggedReviewTarget = lattice.AgreementQuorum + lattice.CommitteeSize - policy.Quorum
	// reviewExtension is how long the review continues without enough downloads to reach reviewTarget. It covers a
	// member's socket buffers and its verification. A download that is blocked for longer does not count.
	reviewExtension = 10 * time.Second
	// Downloads extend the review until the round has this age, or to twice the time of a quorum's acceptances. A stolen key
	// can download at any rate, so a limit that began anew with each review would be multiplied by the restarts.
	slowReviewRoundAge = 5 * time.Minute
)

// chooseReviewEnd ends a review that has reached reviewTarget, or has a quorum and is not expected to reach it.
func (p *planner) chooseReviewEnd(state *State, observed *observations) transition {
	acceptedCount := state.round.countMembers(hasAccepted)
	if acceptedCount < policy.Quorum {
		p.reviewDeadline = time.Time{}
		return p.replaceIfSilent(state, observed, newWait("key holders to accept the deals (%d of %d)", acceptedCount, policy.Quorum))
	}
	if p.reviewDeadline.IsZero() {
		p.reviewDeadline, p.reviewQuorumAge = observed.now.Add(reviewExtension), observed.phaseAge
	}
	canReachTarget := acceptedCount+observed.members.dealDownloadCount >= reviewTarget
	if canReachTarget && (observed.roundAge < slowReviewRoundAge || observed.phaseAge < 2*p.reviewQuorumAge) {
		p.reviewDeadline = observed.now.Add(reviewExtension)
	}
	if acceptedCount < reviewTarget && observed.now.Before(p.reviewDeadline) {
		return newWait("further key holders to accept the deals (%d of %d; %d suffice)", acceptedCount, reviewTarget, policy.Quorum)
	}
	if state.round.hasUnloggedShares() { // too many members would otherwise lose their shares with one replica
		return newWait("the coordinator's replicas to log the shares of the %d other key holders", lattice.CommitteeSize-acceptedCount)
	}
	return transition{command: &endReview{inRound{state.bundle.Version}, state.round.hashCertificate()}}
}

// endReview fixes the deals with fewer than [unloggedReviewTarget] acceptances.
type endReview struct {
	inRound
	Certificate wire.Digest
}

func (e *endReview) Code(c *wire.Codec) {
	e.inRound.Code(c)
	e.Certificate.Code(c)
}

func (e *endReview) Apply(s *State, _ []byte) error {
	if err := s.require(e.Round, protocol.PhaseReview); err != nil {
		return err
	}
	r := &s.round
	if e.Certificate != r.hashCertificate() || r.countMembers(hasAccepted) < policy.Quorum {
		return protocol.Errorf(protocol.Closed, "certificate %v has no quorum of acceptances", e.Certificate)
	}
	s.enterPhase(protocol.PhaseCertify)
	r.dropAcceptedShares()
	return nil
}

// getReviewTarget returns the number of acceptances that end the review at once. Rounds of earlier releases keep theirs.
func (s *State) getReviewTarget() int {
	if !s.hasVersion4Rules {
		return policy.Quorum
	} else if s.round.hasUnloggedShares() {
		return unloggedReviewTarget
	}
	return reviewTarget
}
