package coordinator

import (
	"context"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// This file has the commands and conversions that only the logs and snapshots of earlier releases need.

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

// adoptVersion6Rules is [adoptVersion5Rules] for snapshot format version 6, and includes it.
type adoptVersion6Rules struct{ adoptVersion5Rules }

func (a *adoptVersion6Rules) Apply(s *State, _ []byte) error {
	s.hasVersion6Rules = true
	return a.adoptVersion5Rules.Apply(s, nil)
}

// synchronizeState returns once the state reflects every command committed before the call, and has the
// current rules. It precedes each leader's term and each operator's request.
func (s *Service) synchronizeState(ctx context.Context) error {
	if err := s.getLog().Barrier(ctx); err != nil || s.getState().hasVersion6Rules {
		return err
	}
	return s.propose(ctx, new(adoptVersion6Rules), nil)
}

// addReleasedSteps adds the steps to the summaries that an earlier release has stored for the current task. A round used
// its step if its totals were decoded.
func (s *State) addReleasedSteps() {
	s.history = slices.Clone(s.history)
	step := s.bundle.Step
	for index, summary := range slices.Backward(s.history) {
		if summary.Round.GetSequence() != s.bundle.Version.GetSequence() {
			return
		}
		if summary.Outcome == control.Published || summary.HasOnlyThinSlots() {
			step--
		}
		s.history[index].Step = step
	}
}

// estimateReleasedSpending bounds the spending of a state that an earlier release kept without an account.
func (s *State) estimateReleasedSpending() (spending control.Spending) {
	if s.task == nil {
		return spending
	}
	taskPolicy := &s.task.Policy
	if taskPolicy.MayContinueEpoch() {
		spending.EarlierRho, spending.HasUnknownTasks = taskPolicy.ComputeBudget(), true
	}
	for index, summary := range s.history {
		if summary.Round.GetSequence() != taskPolicy.Sequence {
			continue
		}
		if index == 0 && len(s.history) == maxHistoryCount { // any round before the history may have had uploads
			spending.UploadRoundCount = int(summary.Round.GetNumber()) - 1
		}
		if summary.RosterCount >= taskPolicy.MinRosterSize || summary.Outcome == control.Unknown {
			spending.UploadRoundCount++
		}
	}
	return spending
}

// setSchedule is [chooseSchedule] in logs from before that command.
type setSchedule struct{ control.Schedule }

func (m *setSchedule) Apply(s *State, _ []byte) error {
	if s.schedule != m.Schedule {
		s.schedule = m.Schedule
		s.revision++
	}
	return nil
}

// addSignature adds a signature of the certificate to the round key itself. Only logs of wire versions 1 and 2 have it.
type addSignature struct{ signedByMember }

func (a *addSignature) Apply(s *State, _ []byte) error {
	if err := s.require(a.Round, protocol.PhaseCertify); err != nil {
		return err
	}
	s.addKeyVote(&a.signedByMember, policy.Quorum)
	return nil
}
