package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/control"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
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
		summary.ReceiptCount = s.round.sum.ContributorCount
	}
	return &finishRound{Summary: summary}
}

// newSpoiledFinish refuses a round that a malformed ciphertext has spoiled.
func (s *State) newSpoiledFinish(cause error) *finishRound {
	return s.newFinish(control.Refused, fmt.Sprintf(
		"a meter sent a malformed ciphertext or deal, so it is faulty or its key is stolen: %v", cause))
}

// prepareTally returns the tally for the key holders, after running their checks on it.
func (s *State) prepareTally() command {
	r := &s.round
	sum, err := r.session.Parameters.ParseSum(r.sum.Ciphertext)
	if err != nil {
		return s.newFinish(control.Abandoned, fmt.Sprintf("its sum is unreadable: %v", err))
	}
	tally := protocol.Tally{HeaderSum: sum.Header()}
	for index := range r.attestations {
		tally.Attestations = append(tally.Attestations, *r.findQuorum(index))
	}
	if _, err := r.session.VerifyTally(&tally, r.hashCertificate()); err != nil {
		return s.newFinish(control.Refused, fmt.Sprintf("its sum does not match its records: %v", err))
	}
	return &fixTally{inRound{s.bundle.Version}, tally}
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
func (s *State) prepareResult() command {
	verdict, shares := s.round.findAgreement()
	if verdict == nil {
		return nil
	}
	if verdict.CanariesFailed {
		return s.newSpoiledFinish(fmt.Errorf("%w, or the counts are impossible", lattice.ErrCanary))
	}
	totals, err := s.round.decodeTotals(verdict, shares)
	if errors.Is(err, lattice.ErrNeedMoreShares) {
		return nil
	} else if err != nil {
		return s.newSpoiledFinish(err)
	}

	parameters := s.round.session.Parameters
	finish := s.newFinish(control.Published, "")
	if !slices.Contains(verdict.Passed, true) {
		finish = s.newFinish(control.Refused, fmt.Sprintf("no slot's noised count reached %.0f", parameters.ReleaseThreshold(s.round.sum.ContributorCount)))
	}
	inputs := make([]optimizer.Total, len(totals))
	for slot, total := range totals {
		inputs[slot] = optimizer.Total(total)
	}
	next := s.optimizer.Clone()
	for slot, metrics := range next.Apply(s.bundle.Step, inputs, parameters.ClipNorm()) {
		finish.Summary.Slots[slot] = control.SlotSummary(metrics)
	}
	finish.Result = &roundResult{Totals: totals, Optimizer: *next, Models: next.EncodeModels()}
	return finish
}

// decodeTotals opens the slots that passed the gate and checks their norms.
func (r *roundState) decodeTotals(verdict *protocol.Verdict, shares map[int][]byte) (control.Totals, error) {
	parameters := r.session.Parameters
	totals := make(control.Totals, parameters.Spec().SlotCount)
	if len(verdict.Passed) != len(totals) || len(verdict.Counts) != len(totals) {
		return nil, fmt.Errorf("the verdict has %d slots and %d counts, expected %d", len(verdict.Passed), len(verdict.Counts), len(totals))
	}
	if !slices.Contains(verdict.Passed, true) {
		return totals, nil
	}
	sum, err := parameters.ParseSum(r.sum.Ciphertext)
	if err != nil {
		return nil, err
	}
	values, err := parameters.DecodeTotals(sum, verdict.Passed, shares)
	if err != nil {
		return nil, err
	}
	for slot, hasPassed := range verdict.Passed {
		if !hasPassed {
			continue
		}
		totals[slot] = control.Total{Values: values[slot], Count: verdict.Counts[slot]}
		if err := parameters.CheckTotalNorm(values[slot], verdict.Counts[slot], r.sum.ContributorCount); err != nil {
			return nil, fmt.Errorf("slot %d: %w", slot, err)
		}
	}
	return totals, nil
}
