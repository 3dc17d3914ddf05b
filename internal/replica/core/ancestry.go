package core

import (
	"cmp"
	"slices"

	"blindcohort/internal/protocol/wire"
)

// A disk from before its group's migration lacks the group's history ID, whether it is an old copy or has
// lost its later batches. To tell it from a foreign disk, the migration records which states the members'
// disks have passed through. A disk in one of those states takes over the IDs, and is then an ordinary old disk.

const (
	// maxVersion1Ancestors limits the incarnations that one disk of format version 1 contributes.
	maxVersion1Ancestors = 8
	// maxAncestors is the length of Ancestry.Ancestors from which a start no longer extends it.
	maxAncestors = 64
)

// DiskVersion identifies a state of a disk without a history ID.
type DiskVersion struct {
	Incarnation uint64 // of the writer
	Sequence    uint64 // of the last batch in format version 1; 0 in later formats, where a lost majority adds an ID
}

// Code implements [wire.Message].
func (v *DiskVersion) Code(c *wire.Codec) {
	wire.Uint64(c, &v.Incarnation)
	wire.Uint64(c, &v.Sequence)
}

// Ancestry links a history to the disks from before its first ID. Its lists are ascending and immutable.
// It is zero in a group that has had an ID since its first election.
type Ancestry struct {
	OwnVersion   DiskVersion   // the last one of this disk before it had a confirmed ID
	Ancestors    []DiskVersion // for each incarnation, the last version that a member's disk has continued
	MigrationIDs []uint64      // the confirmed IDs that named an existing history instead of starting one
}

// Code implements [wire.Message].
func (a *Ancestry) Code(c *wire.Codec) {
	a.OwnVersion.Code(c)
	wire.List(c, &a.Ancestors)
	wire.ListFunc(c, &a.MigrationIDs, wire.Uint64)
}

// NewAncestry returns the ancestry of a disk of format version 1. versions has the last batch of each
// incarnation since the log's last gap or reset, oldest first, and must not be empty.
func NewAncestry(versions []DiskVersion) Ancestry {
	ancestry := Ancestry{OwnVersion: versions[len(versions)-1]}
	ancestry.mergeLists(Ancestry{Ancestors: versions[max(0, len(versions)-maxVersion1Ancestors):]})
	return ancestry
}

func (a *Ancestry) mergeLists(other Ancestry) {
	ancestors := slices.Concat(a.Ancestors, other.Ancestors)
	slices.SortFunc(ancestors, func(left, right DiskVersion) int {
		return cmp.Or(cmp.Compare(left.Incarnation, right.Incarnation), cmp.Compare(left.Sequence, right.Sequence))
	})
	a.Ancestors, a.MigrationIDs = slices.Compact(ancestors), mergeIDs(a.MigrationIDs, other.MigrationIDs)
}

// isAncestorOf reports whether the group of other has continued the disk of h, and has lost no majority since.
func (h *History) isAncestorOf(other History) bool {
	own := h.Ancestry.OwnVersion
	return other.Includes(*h) && isSubset(other.ConfirmedIDs, other.Ancestry.MigrationIDs) &&
		slices.ContainsFunc(other.Ancestry.Ancestors, func(ancestor DiskVersion) bool {
			return ancestor.Incarnation == own.Incarnation && ancestor.Sequence >= own.Sequence
		})
}

// advanceDiskVersion must precede this incarnation's first change to the log.
func (c *Core) advanceDiskVersion() {
	if c.hardState.History.hasConfirmedID() {
		return
	}
	ancestry := &c.hardState.History.Ancestry
	ancestry.OwnVersion = DiskVersion{Incarnation: c.config.Incarnation}
	if len(ancestry.Ancestors) < maxAncestors {
		ancestry.mergeLists(Ancestry{Ancestors: []DiskVersion{ancestry.OwnVersion}})
	}
}

// inheritHistory takes over the confirmed IDs of other if this disk lacks them only because it precedes the migration.
func (c *Core) inheritHistory(other History) {
	if history := &c.hardState.History; !history.Includes(other) && history.isAncestorOf(other) {
		c.storeInheritedIDs(other)
	}
}

func (c *Core) storeInheritedIDs(other History) {
	c.config.Logger.Info("the data directory is an earlier state of the group", "history", other.ConfirmedIDs)
	c.storeConfirmedIDs(other)
}
