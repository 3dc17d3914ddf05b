package core

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/protocol/wire"
)

// A snapshot of format version 1 names neither a history nor an incarnation, so only its state can show that
// it is foreign. A replica without a history ID therefore adds digests of its state to its lineage: one at its own
// snapshot, and one at each position of its log for which another member has a digest. It neither sends nor
// evaluates reports while one is missing, so the rejoin rule sees a conflict before the foreign member can vote.

// ErrReleased is wrapped by the error for an entry or snapshot that the disk has released.
var ErrReleased = errors.New("no longer on disk")

// StateDigest identifies the state after the entry at Position, which some member has committed.
type StateDigest struct {
	Position
	Digest wire.Digest
}

// Code implements [wire.Message].
func (d *StateDigest) Code(c *wire.Codec) {
	d.Position.Code(c)
	d.Digest.Code(c)
}

// hasOtherStateThan reports whether l and other have different terms or states at one index.
func (l *Lineage) hasOtherStateThan(other *Lineage) bool {
	return slices.ContainsFunc(l.States, func(own StateDigest) bool {
		return slices.ContainsFunc(other.States, func(state StateDigest) bool { return state.Index == own.Index && state != own })
	})
}

// endsInStateOf reports whether the log of other has passed through the state in which l ends, at the same position.
// It then continues l, even if a snapshot of format version 1 has dropped their common origins.
func (l *Lineage) endsInStateOf(other *Lineage) bool {
	hasCommands := slices.ContainsFunc(l.Origins, func(origin Origin) bool { return origin.Incarnation != 0 })
	return other.mayContain(l) && slices.ContainsFunc(l.States, func(state StateDigest) bool {
		return (state.Position == l.End || !hasCommands) && slices.Contains(other.States, state)
	})
}

// Replay describes the state at Position, which the entries produce from a stored snapshot.
type Replay struct {
	Position
	snapshotIndex uint64
	entries       []Entry
}

// hashState returns nil if the disk has released the snapshot or an entry.
func (r *Replay) hashState(machine StateMachine, disk Disk) (*StateDigest, error) {
	var digest wire.Digest
	snapshot, err := disk.ReadSnapshot(r.snapshotIndex)
	if err == nil {
		var readErr error
		digest, err = machine.HashReplay(snapshot.Data, func(yield func([]byte) bool) {
			for _, entry := range r.entries {
				if readErr = loadCommand(&entry, disk); readErr != nil || entry.Request.Sequence != 0 && !yield(entry.Command) {
					return
				}
			}
		})
		err = errors.Join(err, readErr)
	}
	if errors.Is(err, ErrReleased) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("hash the state at %s: %w", r.Position, err)
	}
	return &StateDigest{r.Position, digest}, nil
}

// requestStateDigest starts to compute the digest at position, if this replica needs it and has the entries.
func (c *Core) requestStateDigest(position Position) {
	isKnown := slices.Contains(c.history.replayedPositions, position) ||
		slices.ContainsFunc(c.lineage.States, func(state StateDigest) bool { return state.Position == position })
	isInLog := position.Index > BootstrapIndex && position.Index >= c.snapshot.Index && position.Index <= c.log.getLast().Index &&
		c.log.getEntry(position.Index).Position == position
	if c.hardState.History.hasConfirmedID() || isKnown || !isInLog || c.applier.installCount > 0 {
		return
	}
	replay := &Replay{Position: position, snapshotIndex: c.snapshot.Index}
	for index := c.snapshot.Index + 1; index <= position.Index; index++ {
		replay.entries = append(replay.entries, c.log.getEntry(index).Entry)
	}
	c.history.replayedPositions = append(c.history.replayedPositions, position)
	c.queueTask(Task{Hash: replay})
}

func (c *Core) isStateDigestPending() bool { return len(c.history.replayedPositions) > 0 }

// finishStateDigest passes in the result of the oldest [Replay]. The repeated queries spread it.
func (c *Core) finishStateDigest(state *StateDigest) {
	if c.history.replayedPositions = c.history.replayedPositions[1:]; state != nil {
		c.lineage.States = append(slices.Clip(c.lineage.States), *state)
	}
}
