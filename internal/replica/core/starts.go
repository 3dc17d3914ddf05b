package core

import (
	"cmp"
	"maps"
	"slices"

	"blindcohort/internal/protocol/wire"
)

// The log of a copy of a stopped group continues the original's, so lineages cannot separate the two. But a copy
// begins with a cold start: a rejoin in which no member has recovered. Every member stores such a start before the
// group commits again. So if a majority lacks the start that another disk has confirmed, either that disk is
// from a copy or the whole majority is old. Neither is a tolerated fault; see dispute.go.

// maxStoredStarts limits Starts.Stored, apart from confirmed starts. A cold start adds up to one for each member.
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

type startState struct {
	durable  Starts           // the durable HardState.Starts, or an earlier value
	proposed Start            // by this incarnation
	reported map[uint64]Start // the confirmed start in the latest report of each member, by ID
}

// addStarts extends Starts.Stored, and drops the oldest starts beyond maxStoredStarts. It keeps each member's
// confirmed one, because any number of cold starts may be aborted before that member confirms another.
func (c *Core) addStarts(starts ...Start) {
	merged := slices.Concat(c.hardState.Starts.Stored, starts)
	slices.SortFunc(merged, func(left, right Start) int {
		return cmp.Or(cmp.Compare(left.Number, right.Number), cmp.Compare(left.Incarnation, right.Incarnation))
	})
	merged = slices.Compact(merged)
	excessCount, confirmedStarts := max(len(merged)-maxStoredStarts, 0), slices.Collect(maps.Values(c.starts.reported))
	kept := slices.DeleteFunc(merged[:excessCount], func(start Start) bool {
		return start != c.hardState.Starts.Confirmed && !slices.Contains(confirmedStarts, start)
	})
	c.hardState.Starts.Stored = slices.Concat(kept, merged[excessCount:])
}

// storeStart makes start durable and then calls onDurable, unless it was stored before.
func (c *Core) storeStart(start Start, onDurable func()) {
	if !c.hardState.Starts.hasStart(start) {
		c.addStarts(start)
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
// which in a cold start is once the voters have stored this replica's proposal.
func (c *Core) confirmStart() bool {
	starts, membership := &c.hardState.Starts, c.getNewestMembership()
	var reports []*Report
	previousStarts := starts.Stored
	for _, id := range membership.listIDsExcept(c.config.ID) {
		if report := c.rejoin.reports[id]; report != nil && !c.isForeign(id) {
			reports = append(reports, report)
			c.addStarts(report.Starts.Stored...) // this disk may have lost them
		}
	}
	if !slices.Equal(previousStarts, starts.Stored) {
		c.queueWrite(Write{}, nil) // storeStart takes them for stored, and their proposers wait until they are durable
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
	if len(c.listIDsWithoutProposal()) > 0 {
		return false
	}
	starts.Confirmed = c.starts.proposed
	return true
}

// listIDsWithoutProposal returns the reporting members that have yet to store this replica's proposal. A disk without entries
// gets the start together with them, and so does a learner, which a voter never needs unless its promotion is logged.
func (c *Core) listIDsWithoutProposal() []uint64 {
	membership := c.getNewestMembership()
	return slices.DeleteFunc(membership.listIDsExcept(c.config.ID), func(id uint64) bool {
		report, _ := c.getReports(id)
		return report == nil || report.Last.Index <= BootstrapIndex || report.Starts.hasStart(c.starts.proposed) ||
			membership.isLearner(id) && !c.isPromotionLogged(membership)
	})
}

// adoptLeaderStart stores the confirmed start of a current leader, before any of that leader's entries.
func (c *Core) adoptLeaderStart(message *Message) {
	starts := &c.hardState.Starts
	if message.isFromLeader() && message.Term >= c.hardState.Term && message.Start != starts.Confirmed && message.Start != (Start{}) {
		c.addStarts(message.Start)
		starts.Confirmed = message.Start
		c.queueWrite(Write{}, nil)
	}
}
