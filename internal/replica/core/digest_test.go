package core

import (
	"errors"
	"testing"
)

func TestCorruptedCommandIsNotApplied(t *testing.T) {
	entry := Entry{Request: RequestID{1, 2}, Size: 2, Command: []byte("hi")}
	entry.Digest = entry.ComputeDigest(ChecksumCommand(entry.Command))
	entry.Command[1] ^= 1
	if _, err := (Task{Entries: []Entry{entry}}).Run(nil, nil); !errors.Is(err, ErrCorruptEntry) {
		t.Errorf("error = %v, expected ErrCorruptEntry", err)
	}
}

func TestCorruptedMembershipIsNotApplied(t *testing.T) {
	c := newTestCore(true)
	entry := Entry{Position: Position{1, 2}, Membership: new(testMembership.addLearner(Replacement{3, Member{4, "d", ""}}))}
	entry.Digest = entry.ComputeDigest(ChecksumCommand())
	entry.Membership.LeavingID ^= 1
	c.Step(Message{Kind: KindAppend, From: 2, To: 1, Term: 1, Position: Position{1, 1}, CommitIndex: 2, Entries: []Entry{entry}})
	c.FinishWrites(len(c.Flush().Writes))
	if err := c.Flush().Err; !errors.Is(err, ErrCorruptEntry) || c.GetStatus().LeavingID != 0 {
		t.Errorf("error = %v with LeavingID %d, expected ErrCorruptEntry and 0", err, c.GetStatus().LeavingID)
	}
}

// corruptingMachine flips a bit of each command while it applies it.
type corruptingMachine struct{ StateMachine }

func (corruptingMachine) Apply(command []byte) error {
	command[1] ^= 1
	return nil
}

func TestCommandCorruptedDuringApplyStopsTheReplica(t *testing.T) {
	entry := Entry{Request: RequestID{1, 2}, Size: 2, Command: []byte("hi")}
	entry.Digest = entry.ComputeDigest(ChecksumCommand(entry.Command))
	if _, err := (Task{Entries: []Entry{entry}}).Run(corruptingMachine{}, nil); !errors.Is(err, ErrCorruptEntry) {
		t.Errorf("error = %v, expected ErrCorruptEntry", err)
	}
}
