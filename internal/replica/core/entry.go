package core

import (
	"cmp"
	"fmt"

	"blindcohort/internal/protocol/wire"
)

const (
	// MaxCommandSize is the size limit of one command in bytes.
	MaxCommandSize = 64 << 20
	// MaxSnapshotSize is the size limit of a state machine's snapshot in bytes.
	MaxSnapshotSize = 1 << 30
	// BootstrapIndex is the index of a new group's snapshot, which has a membership but no data.
	BootstrapIndex = 1
	// entryOverhead is added to an entry's size in every byte limit, so that these also bound the
	// number of entries.
	entryOverhead = 1 << 10
)

// Position identifies a log entry. Two logs that contain one position are equal up to it.
type Position struct{ Term, Index uint64 }

// Code implements [wire.Message].
func (p *Position) Code(c *wire.Codec) {
	wire.Uint64(c, &p.Term)
	wire.Uint64(c, &p.Index)
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// String formats the position for messages.
func (p Position) String() string { return fmt.Sprintf("term %d, index %d", p.Term, p.Index) }

// RequestID identifies a request among all those ever made in a group.
type RequestID struct {
	Incarnation uint64 // random for each start of a replica
	Sequence    uint64 // from 1
}

// Code implements [wire.Message].
func (r *RequestID) Code(c *wire.Codec) {
	wire.Uint64(c, &r.Incarnation)
	wire.Uint64(c, &r.Sequence)
}

// Entry is a log entry: a command, a membership change, or the no-op of a new leader.
type Entry struct {
	Position
	Request    RequestID   // Sequence is 0 unless the entry is a command; a no-op has its leader's Incarnation
	Membership *Membership // nil unless the entry is a membership change
	Size       int         // of the command, in bytes
	Digest     uint32      // set where the entry is created; see [Entry.ComputeDigest]
	Command    []byte      // immutable; nil while it is only on disk
}

// Code implements [wire.Message] for all fields but Command, which is never copied into an encoding.
func (e *Entry) Code(c *wire.Codec) { e.CodeVersion(c, false) }

// CodeVersion is Code for either version of the disk format. Version 1 has no Digest.
func (e *Entry) CodeVersion(c *wire.Codec, isVersion1 bool) {
	e.Position.Code(c)
	e.Request.Code(c)
	hasMembership := e.Membership != nil
	if c.Bool(&hasMembership); hasMembership {
		if c.IsDecoding() {
			e.Membership = new(Membership)
		}
		e.Membership.codeVersion(c, isVersion1)
	}
	if c.Int(&e.Size); !isVersion1 {
		wire.Uint32(c, &e.Digest)
	}
	if e.Size > MaxCommandSize {
		c.Failf("command size %d exceeds %d", e.Size, MaxCommandSize)
	}
}

// IsLoaded reports whether Command is in memory.
func (e *Entry) IsLoaded() bool { return len(e.Command) == e.Size }

func (e *Entry) getWeight() int64 { return int64(e.Size) + entryOverhead }

// Snapshot is the state machine's state after the entry at Position.
type Snapshot struct {
	Position
	Membership Membership
	Origins    []Origin // of the Lineage that ends at Position; empty in format version 1
	History    History  // of the replica that stores it
	Size       int      // of Data, in bytes
	Digest     uint32   // of Data, from the replica that took the snapshot; see [Snapshot.SetData]
	Data       []byte   // nil while it is only on disk
}

// Code implements [wire.Message] for all fields but History and Data.
func (s *Snapshot) Code(c *wire.Codec) {
	s.CodeVersion(c, false)
	wire.Uint32(c, &s.Digest)
}

// CodeVersion is Code for either version of the disk format, in which the record's checksum stands in for Digest.
func (s *Snapshot) CodeVersion(c *wire.Codec, isVersion1 bool) {
	s.Position.Code(c)
	s.Membership.codeVersion(c, isVersion1)
	if c.Int(&s.Size); !isVersion1 {
		wire.List(c, &s.Origins)
	}
	if s.Size > MaxSnapshotSize {
		c.Failf("snapshot size %d exceeds %d", s.Size, MaxSnapshotSize)
	}
}

func (s *Snapshot) getLineage() Lineage { return Lineage{Origins: s.Origins, End: s.Position} }

// HardState is the state that is stored beside the entries.
type HardState struct {
	Term, Vote, CommitIndex uint64
	// FencedIDs are removed members that this replica has promised a rejoining one to ignore.
	FencedIDs []uint64
	History   History
	Starts    Starts
}

// Code implements [wire.Message] for all fields but History and Starts.
func (h *HardState) Code(c *wire.Codec) {
	wire.Uint64(c, &h.Term)
	wire.Uint64(c, &h.Vote)
	wire.Uint64(c, &h.CommitIndex)
	wire.ListFunc(c, &h.FencedIDs, wire.Uint64)
}

// DiskState is what a replica finds on its disk at start. The zero value is an empty disk.
type DiskState struct {
	HardState
	Snapshot Snapshot // with Data
	Entries  []Entry  // all those after Snapshot, without commands
	// IsWitnessed is true if the witness proves that the disk has lost nothing.
	IsWitnessed bool
	// HasLostState is true if the disk is proven to have lost something and has not recovered since.
	HasLostState bool
}

// Write is a change to the disk. Writes must become durable in order.
type Write struct {
	Snapshot *Snapshot // if not nil, replaces the whole log
	Entries  []Entry   // replace the log from their first index on
	State    HardState
	// CompactIndex and SnapshotIndex, unless 0, release the entries up to the former and the
	// snapshots before the latter.
	CompactIndex, SnapshotIndex uint64
	// IsRecovered allows the witness to record this write: the disk then lacks nothing that this
	// replica has ever acknowledged.
	IsRecovered bool
	// HasLostState makes DiskState.HasLostState true for the next start.
	HasLostState bool
}
