package core

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// The reports that a replica collects may show several histories; see history.go and lineage.go. These
// rules, in this order, narrow them down to the group's:
//
//  1. A history is over if one of its voters has recovered only in another.
//  2. A history is over if another has continued it after a lost majority.
//  3. Of several remaining ones, only a history that a majority of its voters have counts. It must have an ID:
//     disks without one may be copies from before the migration of another remaining history.
//
// A member with any other history is foreign. The others count it as an empty disk. It never starts Raft,
// and keeps its data. It answers their queries until they have recovered, and then stops, unless they
// have committed its whole log, or that log has only uncommitted no-ops.

// ErrForeignHistory is wrapped by Output.Err if the group has recovered in another history than the disk's.
var ErrForeignHistory = errors.New("the data directory belongs to another history of the group")

// comparison is the result of comparing the histories in the latest reports.
type comparison struct {
	history      History  // merged from the members that are not foreign
	foreignIDs   []uint64 // the members whose history is not this replica's, or the one selected for it
	confirmedIDs []uint64 // of all histories
	conflict     error    // why the replica cannot rejoin, or nil
	hasMajority  bool     // a majority of the voters has reported that history
	isComplete   bool     // every voter has answered, and there is no conflict
}

// historyClass is a set of reporting members with one history. If two classes differ only in their logs, a
// member whose committed entries end before that difference is in both.
type historyClass struct {
	confirmedIDs            []uint64
	memberIDs, recoveredIDs []uint64
	membership              Membership // the newest one that they have committed
}

// hasMajority reports whether ids include a majority of the voters.
func (m *Membership) hasMajority(ids []uint64) bool {
	voterIDs := m.listIDsExcept(m.JoiningID)
	return len(intersectIDs(voterIDs, ids)) > len(voterIDs)/2
}

func (m *Membership) hasAllVoters(ids []uint64) bool {
	return isSubset(m.listIDsExcept(m.JoiningID), ids)
}

// maySucceed reports whether m has or has replaced every member of earlier.
func (m *Membership) maySucceed(earlier *Membership) bool {
	return len(m.listIDsExcept(m.JoiningID)) == len(earlier.Members) &&
		!slices.ContainsFunc(earlier.Members, func(member Member) bool { return !slices.Contains(m.Members, member) && !m.isRetired(member.ID) })
}

func intersectIDs(ids, otherIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !slices.Contains(otherIDs, id) })
}

func subtractIDs(ids, excludedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(excludedIDs, id) })
}

// classifyReports returns the classes, the members without a history, and the confirmed IDs of all.
func classifyReports(reports map[uint64]*Report) (classes []*historyClass, emptyIDs, confirmedIDs []uint64) {
	for _, report := range reports {
		confirmedIDs = mergeIDs(confirmedIDs, report.history.ConfirmedIDs)
	}
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		report := reports[id]
		if report.Last.Index <= BootstrapIndex && !report.history.hasConfirmedID() {
			emptyIDs = append(emptyIDs, id)
			continue
		}
		// A member may not know yet that an ID which it has stored is confirmed.
		class := &historyClass{confirmedIDs: intersectIDs(confirmedIDs, report.history.StoredIDs)}
		if index := slices.IndexFunc(classes, func(other *historyClass) bool { return slices.Equal(other.confirmedIDs, class.confirmedIDs) }); index >= 0 {
			class = classes[index]
		} else {
			classes = append(classes, class)
		}
		class.memberIDs = append(class.memberIDs, id)
	}
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		classes = splitClasses(classes, id, listConflictingIDs(reports[id], reports))
	}
	for _, class := range classes {
		for _, id := range class.memberIDs {
			if class.membership.adoptIfNewer(&reports[id].Membership); reports[id].IsRecovered {
				class.recoveredIDs = append(class.recoveredIDs, id)
			}
		}
	}
	return classes, emptyIDs, confirmedIDs
}

// listConflictingIDs returns the members whose logs cannot belong to the same history as that of report.
func listConflictingIDs(report *Report, reports map[uint64]*Report) []uint64 {
	var conflictingIDs, laggingIDs []uint64
	for id, other := range reports {
		if report.lineage.conflictsWith(&other.lineage) {
			conflictingIDs = append(conflictingIDs, id)
		}
		if other.IsRecovered && other.Last.Index < report.lineage.End.Index {
			laggingIDs = append(laggingIDs, id)
		}
	}
	// An entry that was committed before a member started is on one of any majority of recovered voters.
	if !report.HasPosition && report.Membership.hasMajority(laggingIDs) {
		return mergeIDs(conflictingIDs, laggingIDs)
	}
	return conflictingIDs
}

// splitClasses returns the largest subsets of classes that do not have both id and one of conflictingIDs.
func splitClasses(classes []*historyClass, id uint64, conflictingIDs []uint64) []*historyClass {
	var result []*historyClass
	for _, class := range classes {
		for _, excludedIDs := range [][]uint64{conflictingIDs, {id}} {
			ids := subtractIDs(class.memberIDs, excludedIDs)
			if !slices.ContainsFunc(result, func(other *historyClass) bool { return isSubset(ids, other.memberIDs) }) {
				result = slices.DeleteFunc(result, func(other *historyClass) bool { return isSubset(other.memberIDs, ids) })
				result = append(result, &historyClass{confirmedIDs: class.confirmedIDs, memberIDs: ids})
			}
		}
	}
	return result
}

// selectClass returns the class with the group's history, or nil if the rules do not determine one.
func selectClass(classes []*historyClass) *historyClass {
	for _, isEndedBy := range []func(class, other *historyClass) bool{
		func(class, other *historyClass) bool {
			return slices.ContainsFunc(subtractIDs(other.recoveredIDs, class.memberIDs), class.membership.isVoter)
		},
		func(class, other *historyClass) bool {
			return len(class.confirmedIDs) > 0 && len(class.confirmedIDs) < len(other.confirmedIDs) && isSubset(class.confirmedIDs, other.confirmedIDs)
		},
	} {
		classes = slices.DeleteFunc(slices.Clone(classes), func(class *historyClass) bool {
			return slices.ContainsFunc(classes, func(other *historyClass) bool { return other != class && isEndedBy(class, other) })
		})
	}
	if len(classes) > 1 {
		classes = slices.DeleteFunc(classes, func(class *historyClass) bool {
			return len(class.confirmedIDs) == 0 || !class.membership.hasMajority(class.memberIDs)
		})
	}
	if len(classes) != 1 {
		return nil
	}
	return classes[0]
}

// compareHistories updates the comparison and the newest membership from the latest reports.
func (c *Core) compareHistories() {
	reports := map[uint64]*Report{c.config.ID: c.newReport()}
	maps.Copy(reports, c.rejoin.previousReports)
	maps.Copy(reports, c.rejoin.reports)
	classes, emptyIDs, confirmedIDs := classifyReports(reports)
	selected := selectClass(classes)
	own := cmp.Or(selected, new(historyClass))
	hasOwnID := func(class *historyClass) bool { return slices.Contains(class.memberIDs, c.config.ID) }
	if index := slices.IndexFunc(classes, hasOwnID); index >= 0 && !hasOwnID(own) {
		own = classes[index]
	}

	result := comparison{confirmedIDs: confirmedIDs}
	for _, class := range classes {
		result.foreignIDs = mergeIDs(result.foreignIDs, subtractIDs(class.memberIDs, own.memberIDs))
	}
	if !isSubset(result.foreignIDs, c.history.comparison.foreignIDs) {
		c.rejoin.membership = Membership{} // it may have come from a foreign member
	}
	compatibleIDs := slices.Concat(own.memberIDs, emptyIDs)
	for _, id := range compatibleIDs {
		result.history.Merge(reports[id].history)
		c.rejoin.membership.adoptIfNewer(&reports[id].Membership)
	}
	membership := c.getNewestMembership()
	reportingIDs := slices.Concat(compatibleIDs, result.foreignIDs)
	hasAllVoters := membership.hasAllVoters(reportingIDs)
	result.hasMajority = membership.hasMajority(own.memberIDs)

	switch {
	case len(result.foreignIDs) == 0:
	case selected != nil && selected != own:
		result.conflict = fmt.Errorf("%w than those of members %v: it is from another deployment or a copy of this one, or from before a rebuild, "+
			"a lost majority or an upgrade; move it away, and start the replica on an empty one if it is still a member",
			ErrForeignHistory, selected.memberIDs)
		isAwaited := slices.ContainsFunc(slices.Concat(emptyIDs, subtractIDs(selected.memberIDs, selected.recoveredIDs)), selected.membership.HasMember)
		if selected.membership.hasAllVoters(reportingIDs) && !isAwaited && selected.membership.hasMajority(selected.recoveredIDs) {
			if slices.ContainsFunc(selected.memberIDs, func(id uint64) bool {
				return c.inheritContinuedHistory(reports[id]) || c.replaceUnusedHistory(reports[id])
			}) {
				c.compareHistories()
				return
			}
			c.output.Err = result.conflict
		}
	case selected == nil || hasAllVoters && !membership.hasMajority(compatibleIDs):
		var memberIDs [][]uint64
		for _, class := range classes {
			memberIDs = append(memberIDs, class.memberIDs)
		}
		result.conflict = fmt.Errorf("the data directories of the member sets %v belong to different histories of the group: "+
			"keep those of one set, move the others away, and start their replicas on empty ones", memberIDs)
	}
	if result.conflict == nil {
		result.conflict = findDisputedLog(own.memberIDs, reports)
	}
	result.isComplete = hasAllVoters && result.conflict == nil
	c.history.comparison = result
}

// inheritContinuedHistory reports whether this disk has taken over the confirmed IDs of report. It does if the
// sender has committed its whole log, which makes it an ordinary old disk.
func (c *Core) inheritContinuedHistory(report *Report) bool {
	history, lineage := &c.hardState.History, c.getLogLineage()
	if c.rejoin.hasPosition || !report.Membership.HasMember(c.config.ID) ||
		history.Includes(report.history) || !report.history.Includes(*history) || !lineage.isPrefixOf(&report.lineage) {
		return false
	}
	c.loss.hasLostState = true
	c.storeInheritedIDs(report.history)
	return true
}

// replaceUnusedHistory reports whether this disk has exchanged its history for that of report. It does if its log has only
// uncommitted no-ops, as before a group's first commit. The sender's entries must have later terms, so that Raft overwrites them.
func (c *Core) replaceUnusedHistory(report *Report) bool {
	last := c.log.getLast()
	if c.rejoin.hasPosition || c.hardState.CommitIndex > BootstrapIndex || len(c.snapshot.History.StoredIDs) > 0 ||
		!report.Membership.HasMember(c.config.ID) || !report.Membership.maySucceed(&c.membership) ||
		!report.lineage.hasLaterTermAt(Position{Term: last.Term, Index: BootstrapIndex + 1}) {
		return false
	}
	for index := last.Index; index > BootstrapIndex; index-- {
		if entry := c.log.getEntry(index); entry.Request.Sequence != 0 || entry.Membership != nil {
			return false
		}
	}
	if c.hardState.History.isCompatible(report.history) {
		return false // the IDs are not what separates the two
	}
	c.hardState.History, c.loss.hasLostState = History{}, true
	c.storeInheritedIDs(report.history)
	return true
}

// isHistoryDisputed reports whether the membership on this disk may be that of another group.
func (c *Core) isHistoryDisputed() bool {
	return c.history.hasForeignLeader || errors.Is(c.history.comparison.conflict, ErrForeignHistory)
}

// isComparisonOutdated reports whether a member may look foreign only because its report precedes an ID.
func (c *Core) isComparisonOutdated() bool {
	return len(c.history.comparison.foreignIDs) > 0 && !isSubset(c.history.comparison.confirmedIDs, c.history.earlierConfirmedIDs)
}

func (c *Core) isForeign(id uint64) bool { return slices.Contains(c.history.comparison.foreignIDs, id) }

// findLatestReport returns nil if the member id has answered neither the current nor the previous pass.
func (c *Core) findLatestReport(id uint64) *Report {
	return cmp.Or(c.rejoin.reports[id], c.rejoin.previousReports[id])
}

// getReports returns the reports of the member id in the current and the previous pass, either of which may
// be nil. A foreign member has those of an empty disk, and ignores every removed member of this history.
func (c *Core) getReports(id uint64) (current, previous *Report) {
	mask := func(report *Report) *Report {
		if report == nil || !c.isForeign(id) {
			return report
		}
		return &Report{Incarnation: report.Incarnation, HasLostState: true, FencedCount: math.MaxInt}
	}
	return mask(c.rejoin.reports[id]), mask(c.rejoin.previousReports[id])
}
