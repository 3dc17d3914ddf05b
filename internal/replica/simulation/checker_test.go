package simulation

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica/core"
)

// violation is the panic value for a broken invariant.
type violation struct{ invariant, detail string }

func (v violation) Error() string { return v.invariant + ": " + v.detail }

func require(condition bool, invariant, format string, values ...any) {
	if !condition {
		panic(violation{invariant, fmt.Sprintf(format, values...)})
	}
}

func requireNoError(err error) { require(err == nil, "no unexpected error", "%v", err) }

var errOddCommand = errors.New("odd command")

// newCommand returns the command with the given number, from 8 bytes to several blocks long.
func newCommand(number uint32) []byte {
	repeatCount := 2 + number*2654435761>>20%16
	if number%16 == 0 {
		repeatCount *= 200
	}
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, number), int(repeatCount))
}

func getVerdict(number uint32) error { return []error{nil, errOddCommand}[number%2] }

// checker holds what the replicas must agree on.
type checker struct {
	// history is the longest sequence of command numbers that any replica has applied. It includes
	// every acknowledged command, and never shrinks.
	history   []uint32
	leaderIDs map[uint64]uint64 // by term
	// expectsStateLoss is true once a scenario has exceeded the fault model.
	expectsStateLoss bool
	// mayAddHistoryID is true once a migration or a loss has begun.
	mayAddHistoryID bool
	retiredIDs      []uint64 // of the newest committed membership
}

func (c *checker) checkLeader(status core.Status) {
	if status.IsLeader {
		other := c.leaderIDs[status.Term]
		require(other == 0 || other == status.ID, "one leader per term", "%d and %d lead term %d", other, status.ID, status.Term)
		c.leaderIDs[status.Term] = status.ID
	}
}

func (c *checker) recordRetiredIDs(tasks []core.Task) {
	for _, task := range tasks {
		for _, entry := range task.Entries {
			if entry.Membership != nil && len(entry.Membership.RetiredIDs) > len(c.retiredIDs) {
				c.retiredIDs = entry.Membership.RetiredIDs
			}
		}
	}
}

// sequence is a state machine whose state is the sequence of applied commands.
type sequence struct {
	checker *checker
	numbers []uint32
}

func (s *sequence) Apply(command []byte) error {
	require(len(command) >= 4, "intact commands", "a command has %d bytes", len(command))
	number := binary.BigEndian.Uint32(command)
	require(bytes.Equal(command, newCommand(number)), "intact commands", "command %d has changed", number)
	s.append(number)
	return getVerdict(number)
}

func (s *sequence) append(number uint32) {
	offset := len(s.numbers)
	if offset == len(s.checker.history) {
		s.checker.history = append(s.checker.history, number)
	}
	if expected := s.checker.history[offset]; number != expected {
		panic(violation{"identical sequences", fmt.Sprintf("command %d at offset %d, expected %d", number, offset, expected)})
	}
	s.numbers = append(s.numbers, number)
}

func (s *sequence) Snapshot() []byte {
	snapshot := []byte{}
	for _, number := range s.numbers {
		snapshot = binary.BigEndian.AppendUint32(snapshot, number)
	}
	return snapshot
}

func (s *sequence) Restore(snapshot []byte) error {
	require(len(snapshot)/4 >= len(s.numbers), "monotonic state", "restored %d commands over %d", len(snapshot)/4, len(s.numbers))
	s.numbers = s.numbers[:0]
	for encoded := range slices.Chunk(snapshot, 4) {
		s.append(binary.BigEndian.Uint32(encoded))
	}
	return nil
}

func (*sequence) HashReplay(snapshot []byte, commands iter.Seq[[]byte]) (wire.Digest, error) {
	for command := range commands {
		snapshot = append(snapshot, command[:4]...)
	}
	return sha256.Sum256(snapshot), nil
}

// request is a client's record of a pending request.
type request struct {
	commandNumber uint32 // 0 unless it is a proposal
	minLength     int    // for a read: the length of the history when it began
	isReplacement bool
}

func (s *sequence) checkResult(r request, result core.Result) {
	switch {
	case result.IsApplied:
		require(slices.Contains(s.numbers, r.commandNumber), "acknowledged means applied", "command %d", r.commandNumber)
		require(errors.Is(result.Err, getVerdict(r.commandNumber)), "correct verdict", "command %d: %v", r.commandNumber, result.Err)
	case result.Err == nil:
		require(r.commandNumber == 0, "acknowledged means applied", "command %d", r.commandNumber)
		require(len(s.numbers) >= r.minLength, "linearizable reads", "%d commands, expected %d", len(s.numbers), r.minLength)
	default:
		isExpected := r.isReplacement || errors.Is(result.Err, core.ErrUnavailable) || errors.Is(result.Err, core.ErrOverloaded)
		require(isExpected, "no unexpected error", "%v", result.Err)
	}
}
