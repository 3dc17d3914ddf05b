package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// This file holds the predecessors of [recordForgottenRounds], which only released logs have.

// recordCoordinatorLoss gives an unknown outcome to the open round and to the consecutive ones up to LastSealedRound.
type recordCoordinatorLoss struct {
	recordLoss
	// LastSealedRound is the latest round of the current task that may have had uploads, or 0.
	LastSealedRound protocol.RoundID
}

func (r *recordCoordinatorLoss) Code(c *wire.Codec) {
	r.recordLoss.Code(c)
	r.LastSealedRound.Code(c)
}

func (r *recordCoordinatorLoss) Apply(s *State, _ []byte) error {
	if err := r.checkRevision(s); err != nil {
		return err
	}
	record := control.LossRecord{Group: r.Group, Reason: r.Reason, Round: s.bundle.Version}
	if s.task != nil {
		if r.LastSealedRound > s.bundle.Version+maxHistoryCount {
			r.endForgottenRound(s)
			s.bundle.Version = r.LastSealedRound - maxHistoryCount
		}
		for s.round.phase != protocol.PhaseIdle || s.bundle.Version <= r.LastSealedRound {
			r.endForgottenRound(s)
		}
	}
	s.haltReason = lossHaltReason
	r.addRecord(s, record)
	return nil
}

// recordLossOfVersions is [recordCoordinatorLoss] with the least sequence of a task that can have no forgotten
// bundle version. The coordinator serves no bundle until it has such a task.
type recordLossOfVersions struct {
	recordCoordinatorLoss
	MinTaskSequence uint32 // 0 if MinVersion is above every forgotten version
	// UnixNano is the leader's time. A later task that was signed before it may have been published and forgotten.
	UnixNano int64
}

func (r *recordLossOfVersions) Code(c *wire.Codec) {
	r.recordCoordinatorLoss.Code(c)
	wire.Uint32(c, &r.MinTaskSequence)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordLossOfVersions) Apply(s *State, _ []byte) error {
	if err := r.recordCoordinatorLoss.Apply(s, nil); err != nil {
		return err
	}
	s.minTaskSequence, s.lossUnixNano = max(s.minTaskSequence, r.MinTaskSequence), max(s.lossUnixNano, r.UnixNano)
	if r.MinTaskSequence > 0 {
		s.recordUnknownSpending()
	}
	return nil
}
