package core

import (
	"cmp"
	"slices"

	"blindcohort/internal/wire"
)

// The log of a copy of a stopped group continues the original's, so lineages cannot separate the two. But a copy
// begins with a cold start: a rejoin in which no member has recovered. Every member stores such a start before the
// group commits again. So if a majority lacks the start that another disk has confirmed, either that disk is
// from a copy or the whole majority is old. Neither is a tolerated fault; see dispute.go.

// maxStoredStarts limits Starts.Stored. A cold start adds up to one for each member.
const maxStoredStarts = 32

// Start identifies a cold start. The zero value stands for the group's first start, or one of an earlier release.
type Start struct {
	Number      uint64 // above those of the starts before it
	Incarnation uint64 // of the member that proposed it
}

// Code implements [wire.Message].
func (s *Start) Code(c *wire.Codec) {
	wire.Uint64(c, &s.Number)
	wire.Uint64(c, &s.Incarnation)
}

// Starts are the cold starts that a disk has taken part in.
type Starts struct {
	Stored    []Start // the latest ones; ascending and immutable
	Confirmed Start   // one that every voter has stored
}

// Code implements [wire.Message].
func (s *Starts) Code(c *wire.Codec) {
	wire.List(c, &s.Stored)
	s.Confirmed.Code(c)
}

func (s *Starts) hasStart(start Start) bool {
	return start == Start{} || start == s.Confirmed || slices.Contains(s.Stored, start)
}

func (s *Starts) addStarts(starts ...Start) {
	merged := slices.Concat(s.Stored, starts)
	slices.SortFunc(merged, func(left, right Start) int {
		return cmp.Or(cmp.Compare(left.Number, right.Number), cmp.Compare(left.Incarnation, right.Incarnation))
	})
	merged = slices.Compact(merged)
	s.Stored = merged[max(len(merged)-maxStoredStarts, 0):]
}

type startState struct {
	durable  Starts // the durable HardState.Starts, or an earlier value
	proposed Start  // by this incarnation
}

// storeStart makes start durable and then calls onDurable, unless it was stored before.
func (c *Core) storeStart(start Start, onDurable func()) {
	if !c.hardState.Starts.hasStart(start) {
		c.hardState.Starts.addStarts(start)
		c.queueWrite(Write{}, onDurable)
	}
}

// getStartProposal returns Message.Start for a query. A member that stores the start and then loses its
// disk must find it in this replica's reports, so it is sent only once it is durable.
func (c *Core) getStartProposal() Start {
	if c.rejoin.hasPosition || !c.starts.durable.hasStart(c.starts.proposed) {
		return Start{}
	}
	return c.starts.proposed
}

// confirmStart is called for a complete pass without a conflict. It reports whether the rejoin may continue,
// which in a cold start is once every reporting member has stored this replica's proposal.
func (c *Core) confirmStart() bool {
	starts, membership := &c.hardState.Starts, c.getNewestMembership()
	var reports []*Report
	for _, id := range membership.listIDsExcept(c.config.ID) {
		if report := c.rejoin.reports[id]; report != nil && !c.isForeign(id) {
			reports = append(reports, report)
			starts.addStarts(report.Starts.Stored...) // this disk may have lost them
		}
	}
	if membership.isLearner(c.config.ID) || slices.ContainsFunc(reports, func(report *Report) bool { return report.IsRecovered }) {
		return true
	}
	if !slices.Contains(starts.Stored, c.starts.proposed) { // later starts may have displaced it
		c.starts.proposed = Start{Number: 1, Incarnation: c.config.Incarnation}
		if len(starts.Stored) > 0 {
			c.starts.proposed.Number += starts.Stored[len(starts.Stored)-1].Number
		}
		c.storeStart(c.starts.proposed, c.sendQueries)
	}
	// A disk without entries gets the start together with them.
	isAwaited := func(report *Report) bool {
		return report.Last.Index > BootstrapIndex && !report.Starts.hasStart(c.starts.proposed)
	}
	if slices.ContainsFunc(reports, isAwaited) {
		return false
	}
	starts.Confirmed = c.starts.proposed
	return true
}

// adoptLeaderStart stores the confirmed start of a current leader, before any of that leader's entries.
func (c *Core) adoptLeaderStart(message *Message) {
	starts := &c.hardState.Starts
	if message.isFromLeader() && message.Term >= c.hardState.Term && message.Start != starts.Confirmed && message.Start != (Start{}) {
		starts.addStarts(message.Start)
		starts.Confirmed = message.Start
		c.queueWrite(Write{}, nil)
	}
}
