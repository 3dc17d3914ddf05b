package coordinator

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// roundCrypto is the arithmetic that the planner needs. The simulation replaces it with placeholders.
type roundCrypto interface {
	// combineDeals returns the key of the stored deals.
	combineDeals(r *roundState) (*protocol.RoundKey, error)
	// addSums returns the sum of all shards. Its error starts with a shard's name.
	addSums(r *roundState, sums []*control.Sum) (*control.Sum, error)
	// buildTally returns the tally of the attested ranges, if it passes the key holders' checks.
	buildTally(r *roundState) (*protocol.Tally, error)
	// decodeTotals opens the slots that passed the gate, and checks their norms.
	decodeTotals(r *roundState, verdict *protocol.Verdict, shares map[int][]byte) (control.Totals, error)
}

// latticeCrypto is the real [roundCrypto].
type latticeCrypto struct{}

func (latticeCrypto) combineDeals(r *roundState) (*protocol.RoundKey, error) {
	return r.committeeContext.NewRoundKey(r.listDeals())
}

func (latticeCrypto) addSums(r *roundState, sums []*control.Sum) (*control.Sum, error) {
	parameters := r.committeeContext.Parameters
	total, contributorCount := parameters.NewSum(), 0
	for index, sum := range sums {
		parsed, err := parameters.ParseSum(sum.Ciphertext)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", control.FormatShardGroup(index), err)
		}
		total.Merge(parsed)
		contributorCount += sum.ContributorCount
	}
	return &control.Sum{ContributorCount: contributorCount, Ciphertext: total.Marshal()}, nil
}

func (latticeCrypto) buildTally(r *roundState) (*protocol.Tally, error) {
	sum, err := r.committeeContext.Parameters.ParseSum(r.sum.Ciphertext)
	if err != nil {
		return nil, err
	}
	tally := &protocol.Tally{HeaderSum: sum.GetHeader(), Attestations: r.listAttestations()}
	return tally, r.committeeContext.CheckTallySums(tally, r.hashCertificate()) // each vote was verified before its proposal
}

func (latticeCrypto) decodeTotals(r *roundState, verdict *protocol.Verdict, shares map[int][]byte) (control.Totals, error) {
	parameters := r.deriveParameters()
	totals := make(control.Totals, parameters.GetSpec().SlotCount)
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
