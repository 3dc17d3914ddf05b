package core

import (
	"fmt"
	"slices"
)

// A committed entry is on a majority of the voters. If one starts with committed entries that a majority lacks, then either
// its disk is foreign, or one of theirs is old or truncated. The second is a tolerated fault, so the longer log is accepted if it
// provably continues theirs. Otherwise each choice may lose acknowledged commands, and the group waits for an operator.

// findDisputedLog returns an error if a majority neither has the committed entries of one of memberIDs, nor vouches for its log.
func findDisputedLog(memberIDs []uint64, reports map[uint64]*Report) error {
	for _, id := range memberIDs {
		report := reports[id]
		if report.HasPosition || !report.Membership.isVoter(id) {
			continue // it has passed this check, or cannot be elected
		}
		laggingIDs := slices.DeleteFunc(slices.Clone(memberIDs), func(otherID uint64) bool {
			other := reports[otherID]
			// A known loss explains the missing entries.
			return other.HasLostState || other.lineage.End.Index <= BootstrapIndex || other.Last.Index >= report.lineage.End.Index
		})
		isContinued := func(otherID uint64) bool {
			other := &reports[otherID].lineage
			return other.isPrefixOf(&report.lineage) || other.endsInStateOf(&report.lineage)
		}
		if report.Membership.hasMajority(laggingIDs) && !slices.ContainsFunc(laggingIDs, isContinued) {
			return newDisjointLogError(id, "cannot be compared with", laggingIDs)
		}
		for _, otherID := range memberIDs {
			if holderIDs := listAcknowledgingIDs(reports[otherID].Last, memberIDs, reports); reports[otherID].Membership.hasMajority(holderIDs) &&
				report.lineage.hasLaterTermAt(reports[otherID].Last) {
				return newReplacedEntryError(id, holderIDs)
			}
		}
		if absentIDs := listIDsWithoutStart(report, memberIDs, reports); report.Membership.hasMajority(absentIDs) {
			return newDisjointLogError(id, "follows a restart of the whole group that is missing from", absentIDs)
		}
	}
	return nil
}

// listIDsWithoutStart returns the voters in memberIDs that lack entries and the confirmed start of report, but know of no loss.
func listIDsWithoutStart(report *Report, memberIDs []uint64, reports map[uint64]*Report) []uint64 {
	return slices.DeleteFunc(slices.Clone(memberIDs), func(id uint64) bool {
		other := reports[id]
		return other.HasLostState || other.Last.Index <= BootstrapIndex || !other.Membership.isVoter(id) ||
			!other.Last.IsBefore(report.Last) || other.Starts.hasStart(report.Starts.Confirmed)
	})
}

// listAcknowledgingIDs returns those of memberIDs that have received the entry at position from the leader that created it. If they
// are a majority, that leader may have committed the entry, although no disk has stored its commit index.
func listAcknowledgingIDs(position Position, memberIDs []uint64, reports map[uint64]*Report) []uint64 {
	return slices.DeleteFunc(slices.Clone(memberIDs), func(id uint64) bool {
		report := reports[id]
		return report.Term != position.Term || report.Last.IsBefore(position)
	})
}

// newDisjointLogError makes the remedy that keeps the log of the member id the default: no replica can tell which disk is at fault.
func newDisjointLogError(id uint64, relation string, otherIDs []uint64) error {
	return fmt.Errorf("the committed log of member %[1]d %[3]s the logs of members %[2]v, so they may belong to different histories of the group: "+
		"member %[1]d may have the only copy of confirmed commands, so first copy every member's data directory, and delete none; "+
		"only if you have established that the directory of member %[1]d is from another deployment, a copy of this one or before a rebuild, "+
		"start that replica on an empty directory; otherwise one of the others has an old copy or has lost the end of its log, which leaves no trace: "+
		"start members %[2]v on empty directories, one at a time, only until this wait ends", id, otherIDs, relation)
}

// newReplacedEntryError makes the remedy that keeps the logs of holderIDs the default: no leader of their history can have replaced the entry.
func newReplacedEntryError(id uint64, holderIDs []uint64) error {
	return fmt.Errorf("the committed log of member %[1]d replaces an entry in the logs of members %[2]v, so they belong to different histories of the group: "+
		"members %[2]v may have the only copies of a confirmed command, so first copy every member's data directory, and delete none; "+
		"only if you have established that the directories of members %[2]v are all from another deployment, a copy of this one or before a rebuild, "+
		"start them on empty directories, one at a time; otherwise start member %[1]d on an empty directory", id, holderIDs)
}
