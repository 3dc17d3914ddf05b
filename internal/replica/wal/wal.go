// Package wal stores a replica's log, hard state and snapshot in one directory.
//
// The log is a series of preallocated, append-only segment files. A segment is a series of batches,
// one per group commit, each padded to a whole block. A batch is a series of records that ends with
// a trailer, and takes effect entirely or not at all. A snapshot file is a single record:
//
//	CRC32C of the rest (4) | header size (4) | payload size (4) | header | payload
//
// docs/spec/replication.md specifies the headers.
package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
)

// Options configures a [Log].
type Options struct {
	FS           vfs.FS
	Directory    string
	Identity     Identity
	Incarnation  uint64 // random for each call of Open
	SegmentBytes int64  // a batch that starts beyond this offset goes to a new segment
	Witness      WitnessOptions
	Logger       *slog.Logger
	// CheckCommand, unless nil, stands in for the digest that an entry of format version 1 lacks.
	CheckCommand func(command []byte) error
	// CheckState, unless nil, can make Open fail before it changes the log, the snapshots or the witness.
	CheckState func(state *core.DiskState) error
}

// Log is an open directory. [Log.Append] and [Log.Close] must be called from one goroutine; the
// other methods are safe for concurrent use.
type Log struct {
	options Options
	lock    io.Closer
	witness *witness
	writer  blockWriter
	last    trailer
	err     error // of the failed Append after which the disk's content is unknown

	hasLossMarker  bool
	hasPendingCopy bool // see upgrade_copy.go

	mutex           sync.Mutex
	segments        []*segment // oldest first; only Append modifies them, under mutex
	releasedNumbers []uint64   // of the segments to remove
	snapshotIndex   uint64     // the snapshots before it are released
}

func (o *Options) lockDirectory() (io.Closer, error) {
	if err := o.FS.MakeDirectory(o.Directory); err != nil {
		return nil, err
	}
	return o.FS.Lock(o.Directory)
}

// Bootstrap writes the initial state of a new group to an empty or missing directory.
func Bootstrap(options Options, members []core.Member) (err error) {
	lock, err := options.lockDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := options.removeTemporaryFiles(); err != nil {
		return err
	}
	names, err := options.FS.ListDirectory(options.Directory)
	if err != nil {
		return err
	}
	// The root of a mounted file system has this one entry when it is empty.
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" }); len(names) > 0 {
		return fmt.Errorf("directory %s is not empty: it contains %s", options.Directory, names[0])
	}
	return options.writeSnapshot(&core.Snapshot{
		Position:   core.Position{Term: 1, Index: core.BootstrapIndex},
		Membership: core.Membership{Version: 1, Members: members},
	})
}

// Open locks and reads a directory, which may be empty, missing or damaged. It refuses one that
// belongs to another replica, has an unknown format version, or has snapshots of two histories.
func Open(options Options) (*Log, core.DiskState, error) {
	lock, err := options.lockDirectory()
	if err != nil {
		return nil, core.DiskState{}, err
	}
	l := &Log{options: options, lock: lock, witness: newWitness(options.Witness, options.Identity)}
	l.writer.buffer = newWriteBuffer(options.SegmentBytes)
	state, err := l.recover()
	if err != nil {
		return nil, core.DiskState{}, errors.Join(err, l.Close())
	}
	return l, state, nil
}

func (l *Log) recover() (core.DiskState, error) {
	r := replay{options: &l.options}
	r.witnessedBatch, r.isWitnessSufficient = l.witness.readBatch()
	state, needsReset, err := r.run()
	if err == nil && l.options.CheckState != nil {
		err = l.options.CheckState(&state)
	}
	if err != nil {
		return state, err
	}
	if err := l.loadUpgradeCopy(len(r.diskVersions) > 0); err != nil {
		return state, fmt.Errorf("copy the directory before its upgrade: %w", err)
	}
	if err := l.loadLossMarker(state.HasLostState); err != nil {
		return state, err
	}
	// A witness proves a recovery, even if the process ended before it had removed the marker.
	state.HasLostState = l.hasLossMarker && !state.IsWitnessed
	if !state.IsWitnessed {
		// This incarnation may vote before it has a witness, so the old one must not survive it.
		if err := l.witness.remove(); err != nil {
			return state, err
		}
	}
	l.segments, l.last = r.segments, r.last
	l.last.state, l.last.lastIndex = state.HardState, state.Snapshot.Index+uint64(len(state.Entries))
	// A last segment without entries is replaced, so that repeated starts add no files.
	isReplacing := r.skippableFrom != batchID{} && r.segments[len(r.segments)-1].size > 0
	if l.last.previous = l.last.batch; isReplacing {
		l.last.previous = r.skippableFrom
	}
	// The new segment also makes the directory durable, before anything in it is removed.
	if err := l.startSegment(); err != nil {
		return state, err
	}
	if needsReset {
		l.writer.writeRecord(&header{kind: kindReset}, nil)
	}
	if err := l.finishBatch(nil, state.IsWitnessed); err != nil {
		return state, errors.Join(err, l.removeSegment(len(l.segments)-1))
	}
	if isReplacing {
		if err := l.removeSegment(len(l.segments) - 2); err != nil {
			return state, err
		}
	}
	isObsolete := func(index uint64) bool { return index != state.Snapshot.Index }
	return state, errors.Join(l.options.removeSnapshots(isObsolete), l.options.removeTemporaryFiles())
}

// removeSegment removes l.segments[index] during [Open].
func (l *Log) removeSegment(index int) error {
	path := l.options.formatPath(segmentPrefix, l.segments[index].number)
	l.segments = slices.Delete(l.segments, index, index+1)
	return l.options.FS.Remove(path)
}

// Append makes writes durable with one fsync. After an error every later call fails too.
func (l *Log) Append(writes []core.Write) error {
	if l.err == nil {
		l.err = l.appendBatch(writes)
	}
	return l.err
}

func (l *Log) appendBatch(writes []core.Write) error {
	var compactIndex, snapshotIndex uint64
	for _, write := range writes {
		compactIndex, snapshotIndex = max(compactIndex, write.CompactIndex), max(snapshotIndex, write.SnapshotIndex)
	}
	hasLostState := writes[len(writes)-1].HasLostState
	if err := l.createLossMarker(hasLostState); err != nil {
		return err
	}
	current := l.segments[len(l.segments)-1]
	if current.size >= l.options.SegmentBytes || (current.lastIndex > 0 && current.lastIndex <= compactIndex) {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	var locations []entryLocation
	for _, write := range writes {
		if err := l.resolveUpgradeCopy(&write); err != nil {
			return err
		}
		if write.Snapshot != nil {
			if err := l.options.writeSnapshot(write.Snapshot); err != nil {
				return err
			}
			l.writer.writeRecord(&header{kind: kindReset}, nil)
			l.last.lastIndex = write.Snapshot.Index
		}
		for _, entry := range write.Entries {
			offset := l.writer.writeRecord(&header{kind: kindEntry, entry: entry}, entry.Command)
			// The check follows the copy, so it also covers the bytes that the record's checksum was computed from.
			if err := entry.CheckDigest(entry.Command); err != nil {
				return err
			}
			locations = append(locations, entryLocation{entry.Position, offset})
			l.last.lastIndex = entry.Index
		}
		l.last.state = write.State
	}
	if err := l.finishBatch(locations, writes[len(writes)-1].IsRecovered); err != nil {
		return err
	}
	if err := l.updateLossMarker(hasLostState); err != nil || compactIndex == 0 {
		return err
	}
	l.release(compactIndex, snapshotIndex)
	return nil
}

func (l *Log) startSegment() error {
	number := uint64(1)
	if len(l.segments) > 0 {
		number = l.segments[len(l.segments)-1].number + 1
	}
	if err := l.closeSegment(); err != nil {
		return err
	}
	file, err := l.options.FS.Create(l.options.formatPath(segmentPrefix, number), vfs.Direct)
	if err != nil {
		return err
	}
	l.writer.file, l.writer.fileSize, l.writer.offset = file, 0, 0
	l.mutex.Lock()
	l.segments = append(l.segments, newSegment(number))
	l.mutex.Unlock()
	return l.options.FS.SyncDirectory(l.options.Directory)
}

func (l *Log) closeSegment() error {
	file := l.writer.file
	if l.writer.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (l *Log) finishBatch(locations []entryLocation, isWitnessed bool) error {
	l.last.batch = batchID{incarnation: l.options.Incarnation, sequence: l.last.batch.sequence + 1}
	l.writer.writeRecord(&header{kind: kindTrailer, identity: l.options.Identity, trailer: l.last}, nil)
	l.last.previous = l.last.batch
	if err := l.writer.sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.segments[len(l.segments)-1].addBatch(locations, l.writer.offset)
	l.mutex.Unlock()
	if !isWitnessed {
		return nil
	}
	return l.witness.update(l.last.batch)
}

// release forgets the oldest segments, up to the last one that has no entry after compactIndex. That
// one's entries overwrote any with a higher index in the segments before it.
func (l *Log) release(compactIndex, snapshotIndex uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isCompacted := func(s *segment) bool { return s.lastIndex > 0 && s.lastIndex <= compactIndex }
	for len(l.segments) > 1 && (l.segments[0].lastIndex == 0 || slices.ContainsFunc(l.segments[:len(l.segments)-1], isCompacted)) {
		l.releasedNumbers = append(l.releasedNumbers, l.segments[0].number)
		l.segments = slices.Delete(l.segments, 0, 1)
	}
	l.snapshotIndex = max(l.snapshotIndex, snapshotIndex)
}

// RemoveReleasedFiles removes the segments and snapshots that writes have released. It is separate
// from Append because freeing a large file can take longer than many commits. Calls must not overlap.
// The removals need not be durable: a file that reappears is superseded by the later ones.
func (l *Log) RemoveReleasedFiles() error {
	l.mutex.Lock()
	numbers, snapshotIndex := l.releasedNumbers, l.snapshotIndex
	l.releasedNumbers = nil
	l.mutex.Unlock()
	for _, number := range numbers {
		if err := l.options.FS.Remove(l.options.formatPath(segmentPrefix, number)); err != nil {
			return err
		}
	}
	return l.options.removeSnapshots(func(index uint64) bool { return index < snapshotIndex })
}

// SaveSnapshot makes a snapshot of the local state machine durable.
func (l *Log) SaveSnapshot(snapshot *core.Snapshot) error { return l.options.writeSnapshot(snapshot) }

// ReadCommand returns the command of a durable entry. The error may wrap ErrReleased or ErrCorrupt.
func (l *Log) ReadCommand(position core.Position) ([]byte, error) {
	path, offset := l.locateEntry(position)
	if path == "" {
		return nil, fmt.Errorf("entry at %s: %w", position, ErrReleased)
	}
	result, err := readRecordAt(l.options.FS, path, offset, kindEntry)
	if errors.Is(err, fs.ErrNotExist) {
		if currentPath, _ := l.locateEntry(position); currentPath != path {
			err = fmt.Errorf("%w: %w", ErrReleased, err)
		}
	} else if err == nil && result.entry.Position != position {
		err = fmt.Errorf("%w: %s has the entry at %s instead of %s", ErrCorrupt, path, result.entry.Position, position)
	}
	return result.payload, err
}

func (l *Log) locateEntry(position core.Position) (path string, offset int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range slices.Backward(l.segments) {
		if offset, ok := s.offsets[position]; ok {
			return l.options.formatPath(segmentPrefix, s.number), offset
		}
	}
	return "", 0
}

// LoadMessage reads the commands and the snapshot data that message lacks. An error that wraps
// ErrReleased means that the message is obsolete.
func (l *Log) LoadMessage(message *core.Message) (err error) {
	for index := range message.Entries {
		if entry := &message.Entries[index]; !entry.IsLoaded() && message.CarriesCommand(entry) {
			if entry.Command, err = l.ReadCommand(entry.Position); err != nil {
				return err
			}
		}
	}
	if message.Snapshot != nil {
		*message.Snapshot, err = l.ReadSnapshot(message.Snapshot.Index)
	}
	return err
}

// ReadSnapshot returns the durable snapshot at index. The error may wrap ErrReleased or ErrCorrupt.
func (l *Log) ReadSnapshot(index uint64) (core.Snapshot, error) {
	snapshot, err := l.options.readSnapshot(index)
	if errors.Is(err, fs.ErrNotExist) && l.isSnapshotReleased(index) {
		err = fmt.Errorf("%w: %w", ErrReleased, err)
	}
	return snapshot, err
}

func (l *Log) isSnapshotReleased(index uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return index < l.snapshotIndex
}

// GetSize returns the number of bytes written to the existing segments.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var size int64
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// DiscardWitness makes the next start run the rejoin rule. It must follow the last Append.
func (l *Log) DiscardWitness() error { return l.witness.remove() }

// Close releases the directory.
func (l *Log) Close() error { return errors.Join(l.closeSegment(), l.witness.close(), l.lock.Close()) }
