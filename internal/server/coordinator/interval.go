package coordinator

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// recordIdleStart stores the majority's time at the end of the last round, or at the publication of the
// first task. A replica's own [timeline] starts again with its process and with each bundle version.
type recordIdleStart struct {
	inRound
	UnixNano int64
}

func (r *recordIdleStart) Code(c *wire.Codec) {
	r.inRound.Code(c)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordIdleStart) Apply(s *State, _ []byte) error {
	if err := s.require(r.Round, protocol.PhaseIdle); err != nil {
		return err
	}
	if s.lacksIdleStartBefore(r.UnixNano) {
		s.round.idleStartUnixNano = r.UnixNano
	}
	return nil
}

// lacksIdleStartBefore is also true if the recorded start comes from a clock that was ahead of unixNano.
func (s *State) lacksIdleStartBefore(unixNano int64) bool {
	return s.round.idleStartUnixNano == 0 || s.round.idleStartUnixNano > unixNano
}

// measureIdleTime returns the time for which no round has been open.
func (s *State) measureIdleTime(observed *observations) time.Duration {
	if s.round.idleStartUnixNano == 0 {
		return observed.phaseAge
	}
	return max(observed.phaseAge, observed.getMajorityTime().Sub(time.Unix(0, s.round.idleStartUnixNano)))
}
