package shard

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// A meter that abandons a proof and starts another on the same replica has rebooted, has found no mask that fits,
// or has rejected a seed. Only the last is a fault, and a replica cannot tell them apart, so the result is a
// suspicion. A bad link, a failover and a replica's restart never cause it, because a meter continues its attempt.
const (
	// A round in which a meter does so and gets no receipt adds restartPenalty to its score, and any other
	// round subtracts 1. Three such rounds in a row reach the limit, and so does any lasting rate above 1/3.
	restartPenalty  = 2
	maxRestartScore = 3 * restartPenalty
)

// attemptSummary is what one meter did on this replica in one upload phase.
type attemptSummary struct {
	latestRecord     *protocol.Record
	count            int
	hasChangedRecord bool
	hasProjections   bool // in any attempt
}

// restartScores holds the positive scores. It is soft state, and is guarded by the state machine's lock.
type restartScores map[identity.MeterID]int

// findAbandoningMeters updates the scores with the attempts of the round that state has just sealed, and
// returns the faults and suspicions. A round that ends otherwise says nothing about its meters.
func (scores restartScores) findAbandoningMeters(state *State, summaries []attemptSummary) (faults control.MeterFaults) {
	round := state.getCursor().Round
	for _, summary := range summaries {
		meterID := summary.latestRecord.MeterID
		entry := state.findEntry(meterID)
		if entry == nil { // after a loss of state
			continue
		}
		// A correct meter signs one record, so a receipt for another does not excuse these attempts.
		if summary.hasChangedRecord || entry.Record != nil && entry.Record.CiphertextHash != summary.latestRecord.CiphertextHash {
			faults = append(faults, control.MeterFault{MeterID: meterID, Kind: control.FaultForbiddenAttempt, Round: round})
		}
		if entry.Record != nil || summary.count == 1 {
			continue
		}
		scores[meterID] += restartPenalty + 1 // every score is decremented below
		// In a large fleet, one reboot and one mask that does not fit use up an honest meter's attempts every few
		// rounds. A ciphertext that differs from its witness has no mask at all, so it never gets to the projections.
		if summary.count >= protocol.MaxMeterAttemptCount && !summary.hasProjections || scores[meterID] > maxRestartScore {
			faults = append(faults, control.MeterFault{MeterID: meterID, Kind: control.FaultAbandonedAttempts, Round: round})
		}
	}
	for meterID, score := range scores {
		if scores[meterID] = min(score-1, maxRestartScore); score == 1 {
			delete(scores, meterID)
		}
	}
	return faults
}
