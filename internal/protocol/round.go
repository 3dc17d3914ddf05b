// Package protocol defines the messages that meters and servers exchange, what each signature
// covers, and the checks that a receiver applies. It performs no I/O and holds no secret, so servers
// and meters run the same checks. docs/spec/protocol.md explains why each check exists.
package protocol

import (
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/platform/memo"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// RoundID identifies a round and is also the version of the model bundle that the round trains on.
// The high half is the policy's sequence number and the low half is the round number, so IDs rise
// across tasks and across restores from a backup.
type RoundID uint64

// NewRoundID returns the ID of round number of the task whose policy has the given sequence number.
func NewRoundID(sequence, number uint32) RoundID { return RoundID(sequence)<<32 | RoundID(number) }

// GetSequence returns the sequence number of the round's policy.
func (id RoundID) GetSequence() uint32 { return uint32(id >> 32) }

// GetNumber returns the round's number within its task; see [policy.Policy.GetRoundTime].
func (id RoundID) GetNumber() uint32 { return uint32(id) }

// String returns "sequence.number".
func (id RoundID) String() string { return fmt.Sprintf("%d.%d", id.GetSequence(), id.GetNumber()) }

// Code implements [wire.Message].
func (id *RoundID) Code(c *wire.Codec) { wire.Uint64(c, id) }

// Round is the context in which messages are signed and checked.
type Round struct {
	ID        RoundID
	Task      *policy.Task // verified against Authority
	Authority identity.PublicKey

	taskDigest wire.Digest
}

// NewRound returns the context of round id, or an error if task does not permit that round.
func NewRound(id RoundID, task *policy.Task, authority identity.PublicKey) (*Round, error) {
	if id.GetSequence() != task.Policy.Sequence {
		return nil, fmt.Errorf("round %v is outside task %d", id, task.Policy.Sequence)
	}
	if err := task.Policy.CheckNumber(id.GetNumber()); err != nil {
		return nil, fmt.Errorf("round %v is outside task %d: %w", id, task.Policy.Sequence, err)
	}
	return &Round{ID: id, Task: task, Authority: authority, taskDigest: task.ComputeDigest()}, nil
}

// Hash returns the digest of messages, bound to the round and its whole task.
func (r *Round) Hash(label string, messages ...wire.Message) wire.Digest {
	return wire.Hash(label, append([]wire.Message{&r.taskDigest, &r.ID}, messages...)...)
}

var parameterCache = memo.New[lattice.Spec, *lattice.Parameters](4)

// DeriveParameters returns the encryption parameters for a roster of the given size.
func (r *Round) DeriveParameters(rosterSize int) (*lattice.Parameters, error) {
	limits := &r.Task.Policy
	if rosterSize < limits.MinRosterSize || rosterSize > limits.MaxRosterSize {
		return nil, fmt.Errorf("roster size %d is outside the policy's range of %d to %d",
			rosterSize, limits.MinRosterSize, limits.MaxRosterSize)
	}
	spec := limits.GetLatticeSpec(rosterSize)
	return parameterCache.Get(spec, func() (*lattice.Parameters, error) { return lattice.Derive(spec) })
}

// DeriveHeaderParameters returns parameters for the steps that do not depend on the roster size.
func (r *Round) DeriveHeaderParameters() (*lattice.Parameters, error) {
	return r.DeriveParameters(r.Task.Policy.MaxRosterSize)
}
