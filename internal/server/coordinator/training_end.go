package coordinator

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// A key holder sends nothing while it trains. Only the replica at which it has checked in knows for how long, so the
// coordinator records that time, and keeps the committee also if those replicas restart.

// trainingEndTolerance is how much later than the recorded time a training may end. That spares short ones a log entry, and leaves
// their key holders two thirds of [memberSilenceTimeout].
const trainingEndTolerance = memberSilenceTimeout / 3

// recordTrainingEnd stores when the last meter with a ticket ends its training, by the majority's clock.
type recordTrainingEnd struct {
	inRound
	UnixNano int64
}

func (r *recordTrainingEnd) Code(c *wire.Codec) {
	r.inRound.Code(c)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordTrainingEnd) Apply(s *State, _ []byte) error {
	if err := s.getCursor().RequireReached(protocol.Cursor{Round: r.Round, Phase: protocol.PhaseCheckIn}); err != nil {
		return err
	}
	s.round.trainingEndUnixNano = max(s.round.trainingEndUnixNano, r.UnixNano)
	return nil
}

// prepareTrainingEnd returns the command that records a later end of the training, or nil.
func (s *State) prepareTrainingEnd(observed *observations) command {
	remainder := observed.shards.trainingRemainder
	endTime := observed.getMajorityTime().Add(remainder)
	if remainder <= trainingEndTolerance || endTime.Sub(time.Unix(0, s.round.trainingEndUnixNano)) <= trainingEndTolerance {
		return nil
	}
	return &recordTrainingEnd{inRound{s.bundle.Version}, endTime.UnixNano()}
}

func (s *State) isTicketHolderTraining(observed *observations) bool {
	return observed.shards.trainingRemainder > 0 || observed.getMajorityTime().Before(time.Unix(0, s.round.trainingEndUnixNano))
}
