package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/httpapi"
)

// This file ranks the verifiers of each range in the order of their registrations; see [protocol.VerifierRank]. A rank
// only says when a verifier works, and every attestation counts.

// registerVerifier gives a verifier the next rank of its range, unless it has one or all are taken.
type registerVerifier struct {
	inRound
	RangeIndex int
	MeterID    identity.MeterID
}

func (v *registerVerifier) Code(c *wire.Codec) {
	v.inRound.Code(c)
	c.Int(&v.RangeIndex)
	v.MeterID.Code(c)
}

func (v *registerVerifier) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: v.Round, Phase: protocol.PhaseDeal}); err != nil {
		return err
	}
	r := &s.round
	if v.RangeIndex >= r.rangeCount {
		return protocol.Errorf(protocol.Malformed, "range index %d is not below %d", v.RangeIndex, r.rangeCount)
	}
	if _, isFinal := r.findVerifierRank(v.RangeIndex, v.MeterID); !isFinal {
		verifiers := make([][]identity.MeterID, r.rangeCount)
		copy(verifiers, r.verifiers)
		verifiers[v.RangeIndex] = append(slices.Clip(verifiers[v.RangeIndex]), v.MeterID)
		r.verifiers = verifiers
	}
	return nil
}

// findVerifierRank returns -1 for a verifier that is not registered. isFinal means that no later command changes the result.
func (r *roundState) findVerifierRank(rangeIndex int, meterID identity.MeterID) (rank int, isFinal bool) {
	if rangeIndex >= len(r.verifiers) {
		return -1, false
	}
	rank = slices.Index(r.verifiers[rangeIndex], meterID)
	return rank, rank >= 0 || len(r.verifiers[rangeIndex]) == protocol.RegisteredVerifierCount
}

func (s *Service) serveVerifierRank(ctx context.Context, call *httpapi.Call) error {
	var vote protocol.Vote
	round, rangeIndex := call.GetRound(), call.GetInt("range")
	if err := call.ReadMessage(ctx, maxSmallMessageSize, &vote); err != nil {
		return err
	}
	state, err := s.waitForState(ctx, round, protocol.PhaseDeal)
	if err != nil {
		return err
	}
	meterID, roundContext, verifierCount := vote.Credential.MeterID, state.round.context, state.round.verifierCount
	rank, isFinal := state.round.findVerifierRank(rangeIndex, meterID)
	if !isFinal {
		if err := roundContext.VerifyVote(&vote, protocol.NewVerifierRole(rangeIndex), roundContext.HashRangeRequest()); err != nil {
			return err
		}
		if err := s.propose(ctx, &registerVerifier{inRound{round}, rangeIndex, meterID}, nil); err != nil {
			return err
		}
		rank, _ = s.getState().round.findVerifierRank(rangeIndex, meterID) // any rank will do if the round has ended
	}
	if rank < 0 {
		rank = protocol.RegisteredVerifierCount + rand.IntN(max(verifierCount-protocol.RegisteredVerifierCount, 1))
	}
	return call.WriteMessage(new(protocol.VerifierRank(rank)))
}
