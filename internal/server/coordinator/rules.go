package coordinator

import (
	"context"

	"blindcohort/internal/protocol/wire"
)

// adoptVersion4Rules separates the log entries of earlier releases from those of releases with snapshot format
// version 4. A command whose effect has changed since tests State.hasVersion4Rules, so that an older entry
// replays to the state that it first produced.
type adoptVersion4Rules struct{}

func (*adoptVersion4Rules) Code(*wire.Codec) {}

func (*adoptVersion4Rules) Apply(s *State, _ []byte) error {
	if !s.hasVersion4Rules {
		s.spending = s.estimateReleasedSpending()
	}
	s.hasVersion4Rules = true
	return nil
}

// adoptVersion5Rules is [adoptVersion4Rules] for snapshot format version 5, and includes it.
type adoptVersion5Rules struct{ adoptVersion4Rules }

func (a *adoptVersion5Rules) Apply(s *State, _ []byte) error {
	if !s.hasVersion5Rules {
		s.addReleasedSteps()
		s.lossUnixNanos = make([]int64, len(s.losses.records))
	}
	s.hasVersion5Rules = true
	return a.adoptVersion4Rules.Apply(s, nil)
}

// synchronizeState returns once the state reflects every command committed before the call, and has the
// current rules. It precedes each leader's term and each operator's request.
func (s *Service) synchronizeState(ctx context.Context) error {
	if err := s.getLog().Barrier(ctx); err != nil || s.getState().hasVersion5Rules {
		return err
	}
	return s.propose(ctx, new(adoptVersion5Rules), nil)
}
