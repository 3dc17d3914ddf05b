package core

import (
	"slices"

	"go.etcd.io/raft/v3"

	"blindcohort/internal/protocol/wire"
)

// Raft assumes that equal positions hold equal entries. That is false for the logs of two histories: of
// two deployments, or from before and after a rebuild or a lost majority. So every disk and every message
// names its history by a set of random IDs, and a replica drops the Raft messages of another history.
//
// A group gains an ID before its first election and before it recovers from a lost majority. Both need
// every member anyway. A group whose disks have no ID gains one as soon as its leader reaches every member.
//
//  1. A member proposes its incarnation as the ID, in its queries. Several members may do so at once.
//  2. Every member stores the ID durably, unless its disk has another history; see foreign.go.
//  3. The proposer then confirms the ID, and the others learn that from its messages.
//
// A disk with entries that lacks a confirmed ID was therefore not part of the group at that time. For a
// disk from before the first ID, see ancestry.go.

// History names the history of a disk. Its lists are ascending and immutable.
type History struct {
	StoredIDs    []uint64
	ConfirmedIDs []uint64 // those of StoredIDs that every member is known to have stored
	Ancestry     Ancestry
}

// Code implements [wire.Message].
func (h *History) Code(c *wire.Codec) {
	wire.ListFunc(c, &h.StoredIDs, wire.Uint64)
	wire.ListFunc(c, &h.ConfirmedIDs, wire.Uint64)
	h.Ancestry.Code(c)
}

// Includes reports whether h has stored every ID that other has confirmed.
func (h *History) Includes(other History) bool { return isSubset(other.ConfirmedIDs, h.StoredIDs) }

// Merge adds the IDs and the ancestors of other to h.
func (h *History) Merge(other History) {
	h.StoredIDs, h.ConfirmedIDs = mergeIDs(h.StoredIDs, other.StoredIDs), mergeIDs(h.ConfirmedIDs, other.ConfirmedIDs)
	h.Ancestry.mergeLists(other.Ancestry)
}

func (h *History) isCompatible(other History) bool { return h.Includes(other) && other.Includes(*h) }

func (h *History) hasConfirmedID() bool { return len(h.ConfirmedIDs) > 0 }

func isSubset(ids, supersetIDs []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(supersetIDs, id) })
}

func mergeIDs(ids, otherIDs []uint64) []uint64 {
	merged := slices.Concat(ids, otherIDs)
	slices.Sort(merged)
	return slices.Compact(merged)
}

type historyState struct {
	durableIDs []uint64 // the durable HardState.History.StoredIDs
	comparison comparison
	// earlierConfirmedIDs are those of the comparison that preceded the current pass of queries.
	earlierConfirmedIDs []uint64
	// hasForeignLeader is true if a leader of another history has sent a heartbeat during the current queries.
	hasForeignLeader bool
	// replayedPositions are those of the unfinished tasks that hash a state, oldest first; see states.go.
	replayedPositions []Position
}

// hasHistory is false for a replica without entries until the rejoin rule has selected a history for it.
func (c *Core) hasHistory() bool {
	return c.rejoin.hasPosition || c.log.getLast().Index > BootstrapIndex
}

// getQueryHistory returns the history under which this replica sends and accepts queries.
func (c *Core) getQueryHistory() *History {
	if c.hasHistory() {
		return &c.hardState.History
	}
	return &c.history.comparison.history
}

// isQueryTrusted reports whether query may change this replica's state. A replica without a history
// first needs the answers of all voters to know which history is the group's.
func (c *Core) isQueryTrusted(query *Message) bool {
	return c.getQueryHistory().isCompatible(query.History) && !c.lineage.conflictsWith(&query.Lineage) &&
		(c.hasHistory() || c.history.comparison.isComplete && c.getNewestMembership().HasMember(query.From))
}

// acceptHistory reports whether message, which is neither a query nor a report, has this replica's history.
func (c *Core) acceptHistory(message *Message) bool {
	history := &c.hardState.History
	if !history.isCompatible(message.History) {
		if message.Kind == KindPreVote {
			c.sendReport(message.From, RequestID{}) // makes the sender compare the histories
		}
		return false
	}
	if !isSubset(message.History.ConfirmedIDs, history.ConfirmedIDs) {
		if c.getNewestMembership().isLearner(c.config.ID) {
			return false // without a leader, it starts the queries that mayAdoptHistory needs
		}
		c.storeConfirmedIDs(message.History)
	}
	return true
}

// mayAdoptHistory is false for a learner that would confirm a new ID before a member with that ID has committed
// the learner's committed entries. The recovery position ignores learners, so a lost majority may have discarded
// those entries, and Raft never truncates them. The lineages then conflict at the group's next commit.
func (c *Core) mayAdoptHistory() bool {
	membership, history := c.getNewestMembership(), c.history.comparison.history
	if !membership.isLearner(c.config.ID) || isSubset(history.ConfirmedIDs, c.hardState.History.ConfirmedIDs) {
		return true
	}
	return slices.ContainsFunc(membership.listIDsExcept(c.config.ID), func(id uint64) bool {
		report, _ := c.getReports(id) // masked if the lineages conflict
		return report != nil && report.history.Includes(history) && report.lineage.End.Index >= c.hardState.CommitIndex
	})
}

func (c *Core) storeConfirmedIDs(other History) {
	other.StoredIDs = other.ConfirmedIDs
	c.hardState.History.Merge(other)
	c.queueWrite(Write{}, nil)
}

// isMigrationDue reports whether this replica leads a group whose disks have no history ID.
func (c *Core) isMigrationDue() bool {
	return c.role == raft.StateLeader && c.rejoin.isRecovered && !c.hardState.History.hasConfirmedID()
}

// needsHistoryID reports whether the current pass, which is complete, may end only with a new ID.
func (c *Core) needsHistoryID(hasEntries, hasLostMajority bool) bool {
	if c.getNewestMembership().isLearner(c.config.ID) {
		return false // it does not wait for every member
	}
	return hasLostMajority && !c.rejoin.hasPosition ||
		!c.history.comparison.history.hasConfirmedID() && (!hasEntries || c.rejoin.isRecovered)
}

func (c *Core) hasProposedHistoryID() bool {
	history := &c.hardState.History
	return slices.Contains(history.StoredIDs, c.config.Incarnation) && !slices.Contains(history.ConfirmedIDs, c.config.Incarnation)
}

// getProposalRecipient returns Message.RecipientIncarnation for a query to the member id.
func (c *Core) getProposalRecipient(id uint64) uint64 {
	report := c.findLatestReport(id)
	if report == nil || !c.hasProposedHistoryID() || c.isForeign(id) || !c.getNewestMembership().HasMember(id) {
		return 0
	}
	return report.Incarnation
}

// storeHistoryID is step 2. It calls onDurable unless id was stored before.
func (c *Core) storeHistoryID(id uint64, onDurable func()) {
	if history := &c.hardState.History; !slices.Contains(history.StoredIDs, id) {
		history.Merge(History{StoredIDs: []uint64{id}})
		c.queueWrite(Write{}, onDurable)
	}
}

// proposeHistoryID is step 1, for a complete pass. It reports whether step 2 is complete.
//
// A group with entries may add a learner meanwhile, which copies the IDs of only a majority. So the
// membership must be that of a pass that began after every member had stored the ID.
func (c *Core) proposeHistoryID(hasEntries bool) bool {
	if !c.hasProposedHistoryID() {
		c.storeHistoryID(c.config.Incarnation, c.evaluateReports)
		c.sendQueries()
	}
	isStoredEverywhere := func(reports map[uint64]*Report) bool {
		return !slices.ContainsFunc(c.getNewestMembership().listIDsExcept(c.config.ID), func(id uint64) bool {
			return reports[id] == nil || !reports[id].HasStoredHistoryID && !c.isForeign(id)
		})
	}
	if !slices.Contains(c.history.durableIDs, c.config.Incarnation) || !isStoredEverywhere(c.rejoin.reports) {
		return false // the repeated queries update the reports
	}
	if hasEntries && !isStoredEverywhere(c.rejoin.previousReports) {
		c.startQueryPass()
		return false
	}
	return true
}

// adoptHistory takes over the IDs that the reports have shown, and is step 3 if confirmsID.
func (c *Core) adoptHistory(confirmsID bool) {
	history := &c.hardState.History
	history.Merge(c.history.comparison.history)
	if confirmsID {
		history.Merge(History{ConfirmedIDs: []uint64{c.config.Incarnation}})
		if c.rejoin.isRecovered {
			history.Ancestry.mergeLists(Ancestry{MigrationIDs: []uint64{c.config.Incarnation}})
		}
		c.config.Logger.Info("starting a history", "history", history.ConfirmedIDs)
	}
	if foreignIDs := c.history.comparison.foreignIDs; len(foreignIDs) > 0 {
		c.config.Logger.Warn("ignoring members whose data directories belong to another history", "members", foreignIDs)
	}
}
