package coordinator

import (
	"fmt"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// A restarted majority cannot tell its current disks from old ones, so the round that it finds open may have been published since.
// If that round ends without a result, for whatever reason, its outcome is therefore unknown, and the models may be outdated.

// mayHavePublishedRound takes MayHaveForgottenSteps of [control.Status]. A round before its uploads has no receipts,
// so any receipt of it proves the loss later.
func (s *State) mayHavePublishedRound(mayHaveForgottenSteps bool) bool {
	return mayHaveForgottenSteps && s.round.phase >= protocol.PhaseUpload
}

// markUnknown changes the outcome to [control.Unknown], unless the round has a result.
func (f *finishRound) markUnknown() {
	if f.Result == nil {
		f.Summary.Outcome = control.Unknown
		f.Summary.Reason = "it may have been published before a majority of the coordinator restarted; afterward, " + f.Summary.Reason
	}
}

func formatUnknownOutcomeHalt(round protocol.RoundID) string {
	return fmt.Sprintf("training halted because round %v has no result after a restart of the coordinator's majority; "+
		"if its disks were restored, its models may be older than those that it had published, so check them and restore what is outdated", round)
}

// recordLossAfterRestart is [recordLoss] for an open round that may have been published.
type recordLossAfterRestart struct{ recordLoss }

func (r *recordLossAfterRestart) Apply(s *State, _ []byte) error {
	return r.applyWithOutcome(s, control.Unknown)
}
