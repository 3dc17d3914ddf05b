package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// newFinish returns the command that ends the current round without a result.
func (s *State) newFinish(outcome control.Outcome, reason string) *finishRound {
	summary := control.RoundSummary{
		Round:   s.bundle.Version,
		Outcome: outcome,
		Reason:  reason,
		Slots:   make([]control.SlotSummary, s.task.Policy.Recipe.SlotCount),
	}
	if s.round.committee != nil {
		summary.RosterCount = s.round.committee.RosterSize
	}
	if summary.ReceiptCount = s.round.countReceipts(); s.round.sum != nil {
		summary.ReceiptCount = s.round.sum.ContributorCount - s.round.countUnacknowledgedUploads()
	}
	return &finishRound{Summary: summary}
}

// newMalformedRoundRefusal refuses a round that a malformed ciphertext has corrupted.
func (s *State) newMalformedRoundRefusal(cause error) *finishRound {
	return s.newFinish(control.Refused, fmt.Sprintf(
		"a meter sent a malformed ciphertext or deal, so it is faulty or its key is stolen: %v", cause))
}

// chooseSum adds up the sealed shards.
func (p *planner) chooseSum(state *State, observed *observations) transition {
	if observed.sums == nil {
		return transition{fetch: fetchSums}
	}
	for index, sum := range observed.sums {
		// The checkpoint is later than the sum, and differs from it if the shard fell back in between.
		if checkpoint := state.round.getCheckpoint(index); checkpoint.Phase != protocol.PhaseSeal || checkpoint.CountReceipts() != sum.ContributorCount {
			return newWait("a sum from %s that matches its sealed checkpoint", control.FormatShardGroup(index))
		}
	}
	total, err := p.crypto.addSums(&state.round, observed.sums)
	if err != nil {
		return newWait("a valid sum from %v", err)
	}
	if minCount := state.round.getMinContributorCount(); total.ContributorCount < minCount {
		return transition{command: state.newFinish(control.Refused, fmt.Sprintf("%d meters uploaded, and the noise needs %d", total.ContributorCount, minCount))}
	}
	return transition{command: &fixSum{inRound{state.bundle.Version}, *total}}
}

// prepareTally returns the tally for the key holders, after running their checks on it.
func (p *planner) prepareTally(state *State) command {
	tally, err := p.crypto.buildTally(&state.round)
	if err != nil {
		return state.newFinish(control.Refused, fmt.Sprintf("its sum does not match its records: %v", err))
	}
	return &fixTally{inRound{state.bundle.Version}, *tally}
}

// chooseResult tries to decode once per number of releases.
func (p *planner) chooseResult(state *State, counts control.CommitteeStatus) transition {
	if p.result == nil && counts.ReleaseCount >= lattice.AgreementQuorum && counts.ReleaseCount > p.releaseCount {
		p.result, p.releaseCount = p.prepareResult(state), counts.ReleaseCount
	}
	if p.result == nil {
		return newWait("key holders to decrypt (%d gate shares and %d releases; %d of each must agree)",
			counts.GateCount, counts.ReleaseCount, lattice.AgreementQuorum)
	}
	// A shard that has forgotten the seal may have issued receipts that the sum lacks.
	return transition{command: new(*p.result), needsShardCheck: true} // a copy, which the caller may mark as unknown
}

// listAttestations returns the attestation with a quorum of each range. Every range must have one.
func (r *roundState) listAttestations() (attestations []protocol.Attestation) {
	for index := range r.attestations {
		attestations = append(attestations, *r.findQuorum(index))
	}
	return attestations
}

// findAgreement returns the verdict on which enough key holders agree, and their shares.
func (r *roundState) findAgreement() (*protocol.Verdict, map[int][]byte) {
	sharesByVerdict := map[string]map[int][]byte{}
	var agreed *protocol.Verdict
	for index := range r.members {
		release := r.members[index].release
		if release == nil {
			continue
		}
		key := string(wire.Marshal(&release.Verdict))
		if sharesByVerdict[key] == nil {
			sharesByVerdict[key] = map[int][]byte{}
		}
		if sharesByVerdict[key][index] = release.Share; len(sharesByVerdict[key]) == lattice.AgreementQuorum {
			agreed = &release.Verdict
		}
	}
	if agreed == nil {
		return nil, nil
	}
	return agreed, sharesByVerdict[string(wire.Marshal(agreed))]
}

// prepareResult decodes the released totals and applies the optimizer. It returns nil if it needs
// more releases.
func (p *planner) prepareResult(s *State) *finishRound {
	verdict, shares := s.round.findAgreement()
	if verdict == nil {
		return nil
	}
	if verdict.CanariesFailed {
		return s.newMalformedRoundRefusal(fmt.Errorf("%w, or the counts are impossible", lattice.ErrCanary))
	}
	totals, err := p.crypto.decodeTotals(&s.round, verdict, shares)
	if errors.Is(err, lattice.ErrNeedMoreShares) {
		return nil
	} else if err != nil {
		return s.newMalformedRoundRefusal(err)
	}

	parameters := s.round.committeeContext.Parameters
	finish := s.newFinish(control.Published, "")
	if !slices.Contains(verdict.Passed, true) {
		finish = s.newFinish(control.Refused, fmt.Sprintf("%s reached %.0f", control.ThinSlotsReason, parameters.ReleaseThreshold(s.round.sum.ContributorCount)))
	}
	if s.bundle.IsMeasurement() {
		for index, slot := range s.decodeMeasuredRound(totals).Slots {
			finish.Summary.Slots[index] = control.SlotSummary{Released: slot.Mean != nil, Size: slot.Size}
		}
		finish.Result = &roundResult{Totals: totals, Optimizer: *s.optimizer}
		return finish
	}
	inputs := make([]optimizer.Total, len(totals))
	for slot, total := range totals {
		inputs[slot] = optimizer.Total(total)
	}
	next := s.optimizer.Clone()
	for slot, metrics := range next.Apply(s.bundle.Step, inputs, optimizer.NewMechanism(parameters, s.round.sum.ContributorCount)) {
		finish.Summary.Slots[slot] = control.SlotSummary(metrics)
	}
	finish.Result = &roundResult{Totals: totals, Optimizer: *next, Models: next.EncodeModels()}
	return finish
}
