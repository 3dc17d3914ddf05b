package policy

import (
	"bytes"

	"blindcohort/internal/protocol/wire"
)

// summaryTag starts the ID of an [Ancestor] that holds a [ChainSummary] instead of a task's digest.
const summaryTag = "summary1"

// ChainSummary states what the authority knew of the fleet, and of the tasks of one budget epoch. It is an entry of
// [Chain.Ancestors] that matches no task, so meters ignore it, and a chain inherits those of all its parents.
type ChainSummary struct {
	// EnrolledCount and EligibleCount include revoked meters.
	EnrolledCount, EligibleCount int
	BudgetEpoch                  uint32
	// LargestBudget is the largest [Policy.ComputeBudget] of the epoch's tasks after LastUnknownSequence, published or not.
	// LastUnknownSequence is 0 if that covers the whole epoch.
	LastUnknownSequence uint32
	LargestBudget       float64
}

// Code implements [wire.Message]. The encoding fills the rest of an ID after summaryTag.
func (s *ChainSummary) Code(c *wire.Codec) {
	c.Int(&s.EnrolledCount)
	c.Int(&s.EligibleCount)
	wire.Uint32(c, &s.BudgetEpoch)
	wire.Uint32(c, &s.LastUnknownSequence)
	c.Float64(&s.LargestBudget)
}

// merge raises the counts to those of other, and the other fields if both have the same epoch.
func (s *ChainSummary) merge(other *ChainSummary) {
	s.EnrolledCount, s.EligibleCount = max(s.EnrolledCount, other.EnrolledCount), max(s.EligibleCount, other.EligibleCount)
	if other.BudgetEpoch == s.BudgetEpoch {
		s.LastUnknownSequence, s.LargestBudget = max(s.LastUnknownSequence, other.LastUnknownSequence), max(s.LargestBudget, other.LargestBudget)
	}
}

// MergeSummaries returns the maximum of the chain's summaries for budgetEpoch. Its LargestBudget is 0 if that epoch has none.
func (h *Chain) MergeSummaries(budgetEpoch uint32) ChainSummary {
	merged := ChainSummary{BudgetEpoch: budgetEpoch}
	for index := range h.Ancestors {
		if encoded, isSummary := bytes.CutPrefix(h.Ancestors[index].ID[:], []byte(summaryTag)); isSummary {
			if summary := new(ChainSummary); wire.Unmarshal(encoded, summary) == nil {
				merged.merge(summary)
			}
		}
	}
	return merged
}

// AddSummary appends the maximum of summary and the chain's summaries, unless these already state it.
func (h *Chain) AddSummary(summary ChainSummary) {
	stated := h.MergeSummaries(summary.BudgetEpoch)
	if summary.merge(&stated); summary != stated {
		h.Ancestors = append(h.Ancestors, Ancestor{wire.Digest(wire.Append([]byte(summaryTag), &summary)), h.SigningUnixNano})
	}
}

// MayContinueEpoch reports whether an earlier task may have the budget epoch of p. Each task raises the epoch by at most 1.
func (p *Policy) MayContinueEpoch() bool { return p.Sequence > max(p.BudgetEpoch, 1) }
