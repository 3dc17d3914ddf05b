package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"blindcohort/internal/replica/core"
)

// replay rebuilds a replica's state from its directory. It keeps whatever is intact and consistent.
// What it drops makes the disk look older, which the rejoin rule repairs; telling a torn write
// from later corruption matters only for DiskState.HasLostState.
type replay struct {
	options             *Options
	witnessedBatch      batchID
	isWitnessSufficient bool // see [witness.readBatch]

	segments          []*segment
	entries           []core.Entry // consecutive
	last              trailer      // of the last complete batch
	hasWitnessedBatch bool
	// skippableFrom is the batch that precedes the segment of last if that segment has no entries, or else zero.
	// Every trailer has the whole state, so the first batch of a start may continue from there instead.
	skippableFrom batchID
	// diskVersions is the argument of [core.NewAncestry]. It is empty unless last has format version 1.
	diskVersions []core.DiskVersion
}

// run returns the state, and whether the entries in the segments are to be discarded.
func (r *replay) run() (state core.DiskState, needsReset bool, err error) {
	if state.Snapshot, err = r.readNewestSnapshot(); err != nil {
		return state, false, err
	}
	numbers, err := r.options.listNumbers(segmentPrefix)
	if err != nil {
		return state, false, err
	}
	for _, number := range numbers {
		if err := r.readSegment(number); err != nil {
			return state, false, err
		}
	}
	if len(r.diskVersions) > 0 {
		r.last.state.History.Ancestry = core.NewAncestry(r.diskVersions)
	}

	snapshot := state.Snapshot.Position
	if snapshot.Index > max(r.last.lastIndex, core.BootstrapIndex) {
		if err := r.checkSnapshotHistory(&state.Snapshot, r.last.state.History); err != nil {
			return state, false, err
		}
	}
	// A history ID is in the log before it is in a snapshot.
	isLogOutdated := !r.last.state.History.Includes(state.Snapshot.History)
	if isLogOutdated {
		r.options.Logger.Warn("ignoring a log that lacks the history of the snapshot", "last_index", r.last.lastIndex)
		r.entries, r.last, r.hasWitnessedBatch = nil, trailer{batch: r.last.batch}, false
	}
	state.HardState, state.IsWitnessed = r.last.state, r.hasWitnessedBatch && r.isWitnessSufficient
	state.History.Merge(state.Snapshot.History)
	state.History.Ancestry.OwnVersion = cmp.Or(state.History.Ancestry.OwnVersion, state.Snapshot.History.Ancestry.OwnVersion)
	// Every start writes a batch before any snapshot, and the last batch is never released.
	isLogMissing := snapshot.Index > core.BootstrapIndex && r.last.batch == batchID{}
	state.HasLostState = snapshot.Index == 0 || isLogMissing || isLogOutdated || r.witnessedBatch != batchID{} && !r.hasWitnessedBatch
	if state.Term < snapshot.Term {
		state.Term, state.Vote = snapshot.Term, 0
	}
	entries, continuesSnapshot := r.findEntriesAfter(snapshot)
	state.Entries = entries
	state.CommitIndex = min(max(state.CommitIndex, snapshot.Index), snapshot.Index+uint64(len(entries)))
	// Entries that conflict with the snapshot were superseded by it: its installation was interrupted.
	isSuperseded := len(r.entries) > 0 && r.entries[0].Index <= snapshot.Index
	if !continuesSnapshot && !isSuperseded && r.last.lastIndex > snapshot.Index {
		r.options.Logger.Warn("the log is damaged; the entries after the snapshot will be fetched from the leader",
			"snapshot_index", snapshot.Index, "last_index", r.last.lastIndex)
		state.IsWitnessed, state.HasLostState = false, true
	}
	if !state.IsWitnessed && !state.HasLostState {
		state.HasLostState, err = r.hasBatchAfterDamage()
	}
	return state, !continuesSnapshot, err
}

func (r *replay) findEntriesAfter(snapshot core.Position) (entries []core.Entry, continuesSnapshot bool) {
	if len(r.entries) == 0 || snapshot.Index == 0 {
		return nil, false
	}
	if first := r.entries[0]; first.Index == snapshot.Index+1 && first.Term >= snapshot.Term {
		return r.entries, true
	}
	offset := slices.IndexFunc(r.entries, func(entry core.Entry) bool { return entry.Position == snapshot })
	if offset < 0 {
		return nil, false
	}
	return r.entries[offset+1:], true
}

// readNewestSnapshot returns the zero value if no snapshot is intact.
func (r *replay) readNewestSnapshot() (newest core.Snapshot, err error) {
	indexes, err := r.options.listNumbers(snapshotPrefix)
	if err != nil {
		return core.Snapshot{}, err
	}
	for _, index := range slices.Backward(indexes) {
		switch snapshot, err := r.options.readSnapshot(index); {
		case isUnreadable(err):
			r.options.Logger.Warn("ignoring a damaged snapshot", "error", err)
		case err != nil:
			return newest, err
		case newest.Index == 0:
			newest = snapshot
		default:
			if err := r.checkSnapshotHistory(&newest, snapshot.History); err != nil {
				return newest, err
			}
		}
	}
	return newest, nil
}

// checkSnapshotHistory returns an error unless snapshot continues earlier, the history of a file that ends before it.
func (r *replay) checkSnapshotHistory(snapshot *core.Snapshot, earlier core.History) error {
	if snapshot.History.Includes(earlier) {
		return nil
	}
	return fmt.Errorf("%s belongs to another history of the group than the other files: move the directory away, "+
		"and start the replica on an empty one", r.options.formatPath(snapshotPrefix, snapshot.Index))
}

// checkEntry returns an error if the entry in next was corrupted before it was written. It gives an entry
// of version 1 its digest.
func (r *replay) checkEntry(next *record) error {
	if !next.isVersion1 {
		return next.entry.CheckDigest(next.payload)
	}
	next.entry.Digest = next.entry.ComputeDigest(core.ChecksumCommand(next.payload))
	if r.options.CheckCommand == nil || len(next.payload) == 0 {
		return nil
	}
	return r.options.CheckCommand(next.payload)
}

func (r *replay) readSegment(number uint64) error {
	current := newSegment(number)
	r.segments = append(r.segments, current)
	path := r.options.formatPath(segmentPrefix, number)
	// A killed process may have left batches that are readable but not yet durable.
	if err := r.options.FS.SyncFile(path); err != nil {
		return err
	}
	err := readFile(r.options.FS, path, func(reader *recordReader) error {
		for {
			if err := r.readBatch(reader, current); err != nil {
				return err
			}
		}
	})
	if errors.Is(err, ErrCorrupt) {
		r.options.Logger.Warn("ignoring the rest of a log segment after a torn or damaged record", "error", err)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// readBatch applies the batch at current.size if it is complete.
func (r *replay) readBatch(reader *recordReader, current *segment) error {
	var entries []core.Entry
	var locations []entryLocation
	isReset := false
	for offset := current.size; ; {
		next, err := reader.readRecord(offset)
		if err != nil {
			return err
		}
		switch next.kind {
		case kindEntry:
			if err := r.checkEntry(&next); err != nil {
				return fmt.Errorf("%w at offset %d: %w", ErrCorrupt, offset, err)
			}
			entries = append(entries, next.entry)
			locations = append(locations, entryLocation{next.entry.Position, offset})
		case kindReset:
			entries, isReset = nil, true
		case kindTrailer:
			hasGap := !r.continuesLog(&next.header)
			r.applyBatch(entries, isReset, hasGap, next.trailer)
			r.recordDiskVersion(&next.header, isReset || hasGap)
			if len(locations) > 0 {
				r.skippableFrom = batchID{}
			} else if current.size == 0 {
				r.skippableFrom = next.trailer.previous
			}
			current.addBatch(locations, alignToBlock(offset+next.size))
			return r.options.checkIdentity(next.identity)
		case kindSnapshot, kindWitness:
			return ErrCorrupt
		}
		offset += next.size
	}
}

// continuesLog reports whether the batch that ends with the trailer record end follows the last complete one.
func (r *replay) continuesLog(end *header) bool {
	if end.isVersion1 {
		return end.trailer.batch.sequence == r.last.batch.sequence+1 && r.last.previous == batchID{}
	}
	return end.trailer.previous == r.last.batch || end.trailer.previous == r.skippableFrom && r.skippableFrom != batchID{}
}

// recordDiskVersion updates diskVersions for the trailer record end. A batch that discards the earlier
// entries does not continue the earlier versions: the group may have lost those entries.
func (r *replay) recordDiskVersion(end *header, discardsEntries bool) {
	batch := end.trailer.batch
	if discardsEntries || !end.isVersion1 {
		r.diskVersions = nil
	} else if count := len(r.diskVersions); count > 0 && r.diskVersions[count-1].Incarnation == batch.incarnation {
		r.diskVersions = r.diskVersions[:count-1]
	}
	if end.isVersion1 {
		r.diskVersions = append(r.diskVersions, core.DiskVersion{Incarnation: batch.incarnation, Sequence: batch.sequence})
	}
}

func (r *replay) applyBatch(entries []core.Entry, isReset, hasGap bool, end trailer) {
	// After a gap in the sequence, missing batches may have overwritten the earlier entries. The
	// state is then no longer that of a witnessed batch before the gap.
	if isReset || hasGap {
		r.entries = nil
	}
	for _, entry := range entries {
		keptCount := uint64(0)
		if len(r.entries) > 0 && entry.Index-r.entries[0].Index <= uint64(len(r.entries)) {
			keptCount = entry.Index - r.entries[0].Index
		}
		r.entries = append(r.entries[:keptCount], entry)
	}
	r.last = end
	r.hasWitnessedBatch = r.hasWitnessedBatch && !hasGap || end.batch == r.witnessedBatch
}
