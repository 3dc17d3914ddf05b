package daemon

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

const (
	outcomesName    = "rounds.json"
	maxOutcomeCount = 10
	// outcomeFailed means that a round ended with an error.
	outcomeFailed meter.Outcome = "failed"
	// outcomeOutsidePilot means that the announced task is a pilot of other meters.
	outcomeOutsidePilot meter.Outcome = "outside_pilot"
)

// RoundOutcome is the end of one round. The meter saves it outside any window, so it must hold nothing
// that depends on the readings.
type RoundOutcome struct {
	Time  time.Time `json:"time,omitzero"`
	Round string    `json:"round,omitempty"`
	worker.RoundPurpose
	Outcome meter.Outcome `json:"outcome"`
	Error   string        `json:"error,omitempty"`
	// IsClockWrong says that the error wraps [meter.ErrWrongClock].
	IsClockWrong bool `json:"is_clock_wrong,omitempty"`
	// IsResolved says that the meter has worked again since the error.
	IsResolved bool `json:"is_resolved,omitempty"`
}

func (d *daemon) newRoundOutcome(result meter.Result) RoundOutcome {
	outcome := RoundOutcome{Time: time.Now(), Outcome: result.Outcome}
	if result.Round != 0 {
		outcome.Round, outcome.RoundPurpose = result.Round.String(), d.findPurpose(result.Round)
	}
	return outcome
}

// findPurpose returns the zero value if the meter has neither the bundle nor the training of round.
func (d *daemon) findPurpose(round protocol.RoundID) worker.RoundPurpose {
	if publication := d.windows.publication.Load(); publication != nil && publication.Bundle.Version == round {
		return publication.GetPurpose()
	}
	if training := loadTraining(d.StateDirectory, round); training != nil {
		return training.RoundPurpose
	}
	return worker.RoundPurpose{}
}

// lacksCharge reports whether outcomes has neither charged, the result of a charged round, nor a later round.
func lacksCharge(outcomes []RoundOutcome, charged meter.Result) bool {
	return charged.Round != 0 && !slices.ContainsFunc(outcomes, func(outcome RoundOutcome) bool {
		var sequence, number uint32
		_, _ = fmt.Sscanf(outcome.Round, "%d.%d", &sequence, &number) // a failure between rounds has none
		listed := protocol.NewRoundID(sequence, number)
		return listed > charged.Round || listed == charged.Round && outcome.Outcome == charged.Outcome
	})
}

// isOnlyOutsidePilot reports whether err has no other cause than a [policy.OutsidePilotError], such as a failed erasure.
func isOnlyOutsidePilot(err error) bool {
	switch err := err.(type) { //nolint:errorlint // it visits each wrapped error
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(err.Unwrap(), func(cause error) bool { return !isOnlyOutsidePilot(cause) })
	case interface{ Unwrap() error }:
		return isOnlyOutsidePilot(err.Unwrap())
	case *policy.OutsidePilotError:
		return true
	}
	return false
}

func (o *RoundOutcome) isOpenFailure() bool { return o.Outcome == outcomeFailed && !o.IsResolved }

// loadOutcomes returns the last outcomes, the oldest first.
func loadOutcomes(stateDirectory string) ([]RoundOutcome, error) {
	outcomes, err := store.LoadJSON[[]RoundOutcome](filepath.Join(stateDirectory, outcomesName))
	if outcomes == nil {
		return nil, err
	}
	return *outcomes, nil
}

// saveOutcome appends outcome, unless it repeats the last one, or only says that a failure has lasted until
// the end of its round's check-in. A round keeps only its last entry besides its failures.
func saveOutcome(stateDirectory string, outcome RoundOutcome) error {
	outcomes, _ := loadOutcomes(stateDirectory) // a damaged list starts again
	if count := len(outcomes); count > 0 {
		last := outcomes[count-1]
		if last.Time = outcome.Time; last == outcome || last.isOpenFailure() && last.Round == outcome.Round && outcome.Outcome == meter.OutcomeMissed {
			return nil
		}
	}
	if outcome.Outcome != outcomeFailed {
		outcomes = slices.DeleteFunc(outcomes, func(other RoundOutcome) bool { return other.Round == outcome.Round && other.Outcome != outcomeFailed })
	}
	outcomes = append(outcomes[max(len(outcomes)+1-maxOutcomeCount, 0):], outcome)
	return store.SaveJSON(filepath.Join(stateDirectory, outcomesName), &outcomes)
}

// resolveLastFailure marks the last outcome as resolved, if it is a failure.
func resolveLastFailure(stateDirectory string) error {
	outcomes, _ := loadOutcomes(stateDirectory) // a damaged list has no failure
	if len(outcomes) == 0 || !outcomes[len(outcomes)-1].isOpenFailure() {
		return nil
	}
	outcomes[len(outcomes)-1].IsResolved = true
	return store.SaveJSON(filepath.Join(stateDirectory, outcomesName), &outcomes)
}
