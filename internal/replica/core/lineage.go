package core

import (
	"cmp"
	"slices"

	"blindcohort/internal/protocol/wire"
)

// History IDs cannot separate a group from a copy of it that has run elsewhere, or two groups that have no ID
// yet. Their logs can: each entry names the random incarnation that created it, and the committed entries of one
// history are equal. So replicas also compare a summary of their logs, which outlives compaction.

// maxOriginCount limits Lineage.Origins. A term adds about one origin for each member.
const maxOriginCount = 512

// Origin is the first entry that one incarnation has created in one term.
type Origin struct {
	Position
	Incarnation uint64 // 0 for a membership change, and for a no-op of format version 1
}

// Code implements [wire.Message].
func (o *Origin) Code(c *wire.Codec) {
	o.Position.Code(c)
	wire.Uint64(c, &o.Incarnation)
}

// Lineage summarizes the entries of a log from its first origin to End.
type Lineage struct {
	Origins []Origin // ascending by index, and immutable
	End     Position
	States  []StateDigest // immutable; see states.go
}

// Code implements [wire.Message].
func (l *Lineage) Code(c *wire.Codec) {
	wire.List(c, &l.Origins)
	l.End.Code(c)
	wire.List(c, &l.States)
}

// findTerm returns the offset of the first origin whose term is at least term.
func (l *Lineage) findTerm(term uint64) int {
	offset, _ := slices.BinarySearchFunc(l.Origins, term, func(origin Origin, term uint64) int { return cmp.Compare(origin.Term, term) })
	return offset
}

// hasOrigin reports whether l has an entry with the term and the incarnation of other, at or before its index.
func (l *Lineage) hasOrigin(other Origin) bool {
	return slices.ContainsFunc(l.Origins[l.findTerm(other.Term):l.findTerm(other.Term+1)], func(origin Origin) bool {
		return origin.Incarnation == other.Incarnation && origin.Index <= other.Index
	})
}

// addEntry extends l by the entry after End. It drops only whole terms, so that every entry from the
// first origin on keeps its origin.
func (l *Lineage) addEntry(entry *Entry) {
	l.End = entry.Position
	if origin := (Origin{entry.Position, entry.Request.Incarnation}); !l.hasOrigin(origin) {
		if len(l.Origins) >= maxOriginCount {
			l.Origins = l.Origins[l.findTerm(l.Origins[0].Term+1):]
		}
		l.Origins = append(slices.Clip(l.Origins), origin)
	}
}

// conflictsWith reports whether l and other prove that neither log is a prefix of the other.
func (l *Lineage) conflictsWith(other *Lineage) bool {
	return l.excludesEntryOf(other) || other.excludesEntryOf(l) || l.hasOtherStateThan(other)
}

// excludesEntryOf reports whether other has an entry that differs from the one at the same index of l.
func (l *Lineage) excludesEntryOf(other *Lineage) bool {
	return l.hasEarlierTermAt(other.End) || l.hasLaterTermAt(other.End) ||
		len(l.Origins) > 0 && slices.ContainsFunc(other.Origins, func(origin Origin) bool {
			return l.Origins[0].Index <= origin.Index && origin.Index <= l.End.Index && !l.hasOrigin(origin)
		})
}

// hasEarlierTermAt reports whether l proves that its entry at position.Index has a lower term than position.Term.
func (l *Lineage) hasEarlierTermAt(position Position) bool {
	if position.Term > l.End.Term {
		return position.Index <= l.End.Index
	}
	offset := l.findTerm(position.Term) // the entry before the first origin may have any term up to that origin's
	return offset > 0 && offset < len(l.Origins) && l.Origins[offset].Index > position.Index
}

// hasLaterTermAt reports whether l proves that its entry at position.Index has a higher term than position.Term.
func (l *Lineage) hasLaterTermAt(position Position) bool {
	offset := l.findTerm(position.Term + 1)
	return offset < len(l.Origins) && l.Origins[offset].Index <= position.Index
}

// mayContain is false if the log of l is proven to lack an entry of other.
func (l *Lineage) mayContain(other *Lineage) bool {
	return other.End.Index <= l.End.Index && !l.conflictsWith(other)
}

// isPrefixOf reports whether the log of other is proven to have every entry of l.
func (l *Lineage) isPrefixOf(other *Lineage) bool {
	return other.mayContain(l) && slices.ContainsFunc(l.Origins, func(origin Origin) bool {
		origin.Index = l.End.Index
		return origin.Incarnation != 0 && other.hasOrigin(origin)
	})
}

// getLogLineage extends c.lineage by the entries after stableIndex.
func (c *Core) getLogLineage() Lineage {
	lineage := c.lineage
	for lineage.End.Index < c.log.getLast().Index {
		lineage.addEntry(&c.log.getEntry(lineage.End.Index + 1).Entry)
	}
	return lineage
}
