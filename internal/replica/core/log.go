package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// placeholderScale is the ratio of an entry's weight to the size of its placeholder.
//
// The Raft library deep-copies each proposal and reads old entries synchronously. It is therefore
// never given a command, only a placeholder of zeros whose size is proportional to the command's.
// Its flow control then works in units of placeholderScale bytes.
const placeholderScale = 256

// zeros backs all placeholders and is never written.
var zeros [(MaxCommandSize + entryOverhead) / placeholderScale]byte

func newPlaceholder(entry *Entry) *raftpb.Entry {
	placeholder := &raftpb.Entry{
		Term: new(entry.Term), Index: new(entry.Index), Data: zeros[:entry.getWeight()/placeholderScale],
	}
	if entry.Membership != nil {
		placeholder.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return placeholder
}

func newPlaceholders(entries []Entry) []*raftpb.Entry {
	placeholders := make([]*raftpb.Entry, len(entries))
	for index := range entries {
		placeholders[index] = newPlaceholder(&entries[index])
	}
	return placeholders
}

// logEntry is an element of a memoryLog.
type logEntry struct {
	Entry
	totalWeight int64  // of this entry and all earlier ones
	forwarderID uint64 // the follower that forwarded the command, until the entry is first sent to it
}

// memoryLog describes every entry since the last compaction, durable or not, and caches the newest
// commands.
type memoryLog struct {
	// entries[0] stands for the last compacted entry; only its position and totalWeight are valid.
	entries      []logEntry
	evictedIndex uint64 // no command up to this index is cached
}

func newMemoryLog(base Position) memoryLog {
	return memoryLog{entries: []logEntry{{Entry: Entry{Position: base}}}, evictedIndex: base.Index}
}

func (l *memoryLog) getBaseIndex() uint64 { return l.entries[0].Index }

func (l *memoryLog) getLast() Position { return l.entries[len(l.entries)-1].Position }

// getEntry requires an index from the base index to the last index.
func (l *memoryLog) getEntry(index uint64) *logEntry { return &l.entries[index-l.getBaseIndex()] }

// sumWeightAfter returns the weight of the entries after index.
func (l *memoryLog) sumWeightAfter(index uint64) int64 {
	return l.entries[len(l.entries)-1].totalWeight - l.getEntry(max(index, l.getBaseIndex())).totalWeight
}

// append replaces the entries from entry.Index on with entry.
func (l *memoryLog) append(entry logEntry) {
	entry.totalWeight = l.getEntry(entry.Index-1).totalWeight + entry.getWeight()
	keptCount := entry.Index - l.getBaseIndex()
	clear(l.entries[keptCount:])
	l.entries = append(l.entries[:keptCount], entry)
}

// evict drops the oldest cached commands, up to maxIndex, until at most cacheBytes remain.
func (l *memoryLog) evict(maxIndex uint64, cacheBytes int64) {
	for l.evictedIndex < maxIndex && l.sumWeightAfter(l.evictedIndex) > cacheBytes {
		l.evictedIndex++
		l.getEntry(l.evictedIndex).Command = nil
	}
}

// compact drops the entries up to index.
func (l *memoryLog) compact(index uint64) {
	l.entries = slices.Clone(l.entries[index-l.getBaseIndex():])
	l.entries[0].Command = nil
	l.evictedIndex = max(l.evictedIndex, index)
}

// findMembership returns the last membership change with an index in (lowIndex, highIndex], or nil.
func (l *memoryLog) findMembership(lowIndex, highIndex uint64) *Membership {
	for index := highIndex; index > lowIndex; index-- {
		if membership := l.getEntry(index).Membership; membership != nil {
			return membership
		}
	}
	return nil
}

// raftStorage presents a Core's log to the Raft library. It implements [raft.Storage].
type raftStorage struct{ core *Core }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.core.hardState
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.CommitIndex)},
		s.core.membership.toConfState(), nil
}

func (s raftStorage) Entries(lowIndex, highIndex, maxSize uint64) ([]*raftpb.Entry, error) {
	const encodingOverhead = 32 // an upper bound of what the library adds to a placeholder's size
	if lowIndex <= s.core.log.getBaseIndex() {
		return nil, raft.ErrCompacted
	}
	var placeholders []*raftpb.Entry
	var size uint64
	for index := lowIndex; index < highIndex; index++ {
		placeholder := newPlaceholder(&s.core.log.getEntry(index).Entry)
		if size += uint64(len(placeholder.GetData())) + encodingOverhead; size > maxSize && index > lowIndex {
			break
		}
		placeholders = append(placeholders, placeholder)
	}
	return placeholders, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch log := &s.core.log; {
	case index < log.getBaseIndex():
		return 0, raft.ErrCompacted
	case index > log.getLast().Index:
		return 0, raft.ErrUnavailable
	default:
		return log.getEntry(index).Term, nil
	}
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.core.log.getBaseIndex() + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.core.log.getLast().Index, nil }

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.core.snapshot.toRaft(), nil }
