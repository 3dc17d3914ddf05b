package coordinator

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// The command that ends a round may be committed long after its proposer has given up, and by another leader. The round's log line
// and its duration therefore follow from the command's application.

// addStepAndTime completes the summary of the open round.
func (s *State) addStepAndTime(summary control.RoundSummary) control.RoundSummary {
	if s.hasVersion5Rules {
		summary.Step, summary.OpeningUnixNano, summary.IsMeasurement = s.bundle.Step, s.round.openingUnixNano, s.bundle.IsMeasurement()
	}
	return summary
}

func (s *State) codeRoundTimes(c *wire.Codec) {
	for index := range s.history {
		s.history[index].CodeStepAndTimes(c)
	}
}

// getLastSummary returns the zero value if no round has ended.
func (s *State) getLastSummary() control.RoundSummary {
	if len(s.history) == 0 {
		return control.RoundSummary{}
	}
	return s.history[len(s.history)-1]
}

// recordRoundEnd stores the majority's time at which the leader applied the end of the last round.
type recordRoundEnd struct {
	inRound
	UnixNano int64
	// LastPhaseDuration includes the commit of the round's end. It comes from the monotonic clock, and is 0 if it is unknown.
	LastPhaseDuration time.Duration
}

func (r *recordRoundEnd) Code(c *wire.Codec) {
	r.inRound.Code(c)
	wire.Uint64(c, &r.UnixNano)
	wire.Uint64(c, &r.LastPhaseDuration)
}

func (r *recordRoundEnd) Apply(s *State, _ []byte) error {
	summary := s.getLastSummary()
	if summary.Round != r.Round || !lacksEndTime(&summary) {
		return nil
	}
	summary.EndUnixNano, summary.Phases = r.UnixNano, slices.Clone(summary.Phases)
	if count := len(summary.Phases); count > 0 {
		summary.Phases[count-1].Seconds = max(summary.Phases[count-1].Seconds, r.LastPhaseDuration.Seconds())
	}
	s.history = append(slices.Clip(s.history[:len(s.history)-1]), summary)
	return nil
}

func lacksEndTime(summary *control.RoundSummary) bool {
	return summary.OpeningUnixNano != 0 && summary.EndUnixNano == 0
}

// prepareRoundEnd returns a [recordRoundEnd] if the last round needs one, or else nil.
func prepareRoundEnd(state *State, phases timeline, clockOffset time.Duration) command {
	if summary := state.getLastSummary(); state.round.phase == protocol.PhaseIdle && lacksEndTime(&summary) {
		idle := phases[len(phases)-1]
		return &recordRoundEnd{inRound{summary.Round}, idle.time.Add(clockOffset).UnixNano(), idle.previousDuration}
	}
	return nil
}

// getFinalizedStatus is [driver.newStatus] with summaries that no longer change. It commits a pending [recordRoundEnd] itself,
// because the driver's step may be busy with a fetch.
func (d *driver) getFinalizedStatus(ctx context.Context, historyCount int) (*control.Status, error) {
	status := d.newStatus(historyCount)
	if count := len(status.History); count == 0 || !lacksEndTime(&status.History[count-1]) {
		return status, nil
	}
	clock := d.monitor.readMajorityClock(d.memberID, time.Now())
	if end := prepareRoundEnd(d.getState(), d.getTimeline(), clock.minOffset); end != nil && !clock.isUnknown {
		if err := d.propose(ctx, end, nil); err != nil {
			return nil, err
		}
	}
	return d.newStatus(historyCount), nil
}

// logFinishedRounds logs the rounds that have ended between the two states, unless the replica is replaying its log.
func (s *Service) logFinishedRounds(previous, state *State) {
	loggedRound := previous.getLastSummary().Round
	if !s.hasServed.Load() || state.getLastSummary().Round == loggedRound {
		return
	}
	for index := range state.history {
		if summary := &state.history[index]; summary.Round > loggedRound {
			s.logger.Info("round finished", "round", summary.Round.String(), "step", summary.Step, "outcome", summary.Outcome, "reason", summary.Reason,
				"roster_count", summary.RosterCount, "receipt_count", summary.ReceiptCount)
		}
	}
}
