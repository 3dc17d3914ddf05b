package coordinator

import (
	"fmt"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// A restarted majority cannot tell its current disks from old ones, so the round that it finds open, in any phase, may have been
// published since. If that round ends without a result, for whatever reason, its outcome is therefore unknown.

// haltAfterUnknownOutcome halts training, because the models may be outdated. A round before its uploads is exempt:
// it has no recorded receipt, so any meter's receipt of it proves the loss, and that halts training.
func (s *State) haltAfterUnknownOutcome() {
	if s.round.phase >= protocol.PhaseUpload {
		s.haltReason = fmt.Sprintf("training halted because round %v has no result after a restart of the coordinator's majority; "+
			"if its disks were restored, its models may be older than those that it had published, so check them and restore what is outdated", s.bundle.Version)
	}
}

// markUnknown changes the outcome to [control.Unknown], unless the round has a result.
func (f *finishRound) markUnknown() {
	if f.Result == nil {
		f.Summary.Outcome = control.Unknown
		f.Summary.Reason = "it may have been published before a majority of the coordinator restarted; afterward, " + f.Summary.Reason
	}
}

// recordLossAfterRestart is [recordLoss] for an open round that may have been published.
type recordLossAfterRestart struct{ recordLoss }

func (r *recordLossAfterRestart) Apply(s *State, _ []byte) error {
	return r.applyWithOutcome(s, control.Unknown)
}
