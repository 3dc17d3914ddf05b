// Package machine adapts a plain state value and its commands to [replica.StateMachine].
//
// A log entry is a format version, the command's kind, the command and an optional payload. A
// snapshot is its own format version and the state.
package machine

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"reflect"
	"slices"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

const formatVersion = 1

// Command changes a state. Apply must be deterministic and idempotent, and must leave the state
// unchanged if it returns an error. The payload and the command's byte slices alias the log entry.
type Command[S any] interface {
	wire.Message
	Apply(state S, payload []byte) error
}

// A checkedCommand carries a digest of itself and its payload. No replica applies it unless they match.
type checkedCommand interface {
	CheckDigest(payload []byte) error
}

// Log is the replicated log that delivers commands to a machine: a [replica.Node].
type Log interface {
	Propose(ctx context.Context, parts ...[]byte) error
	Barrier(ctx context.Context) error
	RequestSnapshot()
	AdvanceWatermark()
	GetStatus() replica.Status
}

// Definition describes a kind of state.
type Definition[S wire.Message] struct {
	NewState func() S
	// Commands has one zero value per kind. A kind is its index, so the list is append-only.
	Commands []Command[S]
	// CopiesEntry is nil if no command keeps a part of its log entry. Otherwise it takes an element of Commands, and is
	// true if such a command gets a private copy, and false if it shares the log's.
	CopiesEntry func(kind Command[S]) bool
	// OldSnapshotDecoders decode the snapshot format versions from 1 on. The state's Code method
	// defines the version after them. The first must also encode; see [Machine.HashReplay].
	OldSnapshotDecoders []func(S, *wire.Codec)
	// NewStateLossCommand returns the command that records loss; see [replica.StateMachine].
	NewStateLossCommand func(loss replica.StateLoss) Command[S]
	// IsJoinable, unless nil, takes an element of Commands; see [replica.StateMachine].
	IsJoinable func(kind Command[S]) bool
	// RunChange, unless nil, runs every command and restore by calling change with state. It may repeat change on
	// a copy of the earlier state, to find a memory fault. Each call of change decodes its input again.
	RunChange func(state S, change func(S) error) error
	// RequireIntact, unless nil, is called after a snapshot is encoded. It panics if the state is corrupted.
	RequireIntact func(S)
	// DeclinesSnapshot, unless nil, reports whether the state is too large for a snapshot. The service must request
	// one when that has ended.
	DeclinesSnapshot func(S) bool
}

func (d *Definition[S]) getSnapshotVersion() uint8 { return uint8(len(d.OldSnapshotDecoders) + 1) }

// Machine guards a state for concurrent readers.
type Machine[S wire.Message] struct {
	definition Definition[S]
	onChange   func(S)
	mutex      sync.RWMutex
	state      S
}

// New returns a machine with an empty state. It calls onChange, with the state locked, after every
// command and restore.
func New[S wire.Message](definition Definition[S], onChange func(S)) *Machine[S] {
	return &Machine[S]{definition: definition, onChange: onChange, state: definition.NewState()}
}

// Read calls read with the state, which it must not modify.
func (m *Machine[S]) Read(read func(S) error) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state)
}

// Query returns the result of read, which must not modify the state.
func Query[S wire.Message, R any](m *Machine[S], read func(S) R) R {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state)
}

// Encode returns the log entry of command, without a payload.
func (m *Machine[S]) Encode(command Command[S]) []byte {
	kind := slices.IndexFunc(m.definition.Commands, func(candidate Command[S]) bool {
		return reflect.TypeOf(candidate) == reflect.TypeOf(command)
	})
	return wire.Append(append(make([]byte, 0, 2+wire.MeasureSize(command)), formatVersion, byte(kind)), command)
}

// EncodeStateLoss implements [replica.StateMachine].
func (m *Machine[S]) EncodeStateLoss(loss replica.StateLoss) []byte {
	return m.Encode(m.definition.NewStateLossCommand(loss))
}

// CheckCommand implements [replica.StateMachine].
func (m *Machine[S]) CheckCommand(entry []byte) error {
	command, payload, err := m.Decode(entry)
	if err != nil {
		return fmt.Errorf("the log entry is corrupted, or a later build wrote it: %w", err)
	}
	if checked, ok := command.(checkedCommand); ok {
		return checked.CheckDigest(payload)
	}
	return nil
}

// IsJoinable implements [replica.StateMachine].
func (m *Machine[S]) IsJoinable(entry []byte) bool {
	return m.definition.matchesKind(entry, m.definition.IsJoinable)
}

// matchesKind reports whether predicate, which may be nil, is true for the kind of entry.
func (d *Definition[S]) matchesKind(entry []byte, predicate func(Command[S]) bool) bool {
	return predicate != nil && len(entry) >= 2 && int(entry[1]) < len(d.Commands) && predicate(d.Commands[entry[1]])
}

// Propose returns command's verdict once it is durable on a majority and applied to this machine.
func (m *Machine[S]) Propose(ctx context.Context, log Log, command Command[S], payload []byte) error {
	return ConvertLogError(log.Propose(ctx, m.Encode(command), payload))
}

// ConvertLogError turns a failure of the log into a refusal that the client retries.
func ConvertLogError(err error) error {
	switch {
	case err == nil || protocol.GetCode(err) != 0:
		return err
	case errors.Is(err, replica.ErrOverloaded):
		return protocol.Errorf(protocol.Overloaded, "%v", err)
	}
	return protocol.Errorf(protocol.Unavailable, "%v", err)
}

// Apply implements [replica.StateMachine]. The entry must have passed [Machine.CheckCommand]. It panics
// on one that it cannot decode, because skipping it would fork the state.
func (m *Machine[S]) Apply(entry []byte) error {
	next := m.prepareCommand(entry) // without the lock
	m.mutex.Lock()
	defer m.mutex.Unlock()
	verdict := m.runChange(m.state, func(state S) error {
		apply := next
		if next = nil; apply == nil {
			apply = m.prepareCommand(entry)
		}
		return apply(state)
	})
	m.onChange(m.state)
	return verdict
}

// prepareCommand decodes entry, and returns the function that applies it.
func (m *Machine[S]) prepareCommand(entry []byte) func(S) error {
	if m.definition.matchesKind(entry, m.definition.CopiesEntry) {
		entry = slices.Clone(entry)
	}
	command, payload, err := m.Decode(entry)
	if err != nil {
		panic(fmt.Sprintf("cannot apply a committed log entry; run the build that wrote it: %v", err))
	}
	return func(state S) error { return command.Apply(state, payload) }
}

func (m *Machine[S]) runChange(state S, change func(S) error) error {
	if m.definition.RunChange == nil {
		return change(state)
	}
	return m.definition.RunChange(state, change)
}

// Decode parses a log entry.
func (m *Machine[S]) Decode(entry []byte) (command Command[S], payload []byte, err error) {
	return m.definition.Decode(entry)
}

// Decode parses a log entry.
func (d *Definition[S]) Decode(entry []byte) (command Command[S], payload []byte, err error) {
	payload, err = wire.UnmarshalPrefix(entry, wire.Func(func(c *wire.Codec) {
		var kind uint8
		c.Version(formatVersion)
		wire.Uint8(c, &kind)
		if int(kind) >= len(d.Commands) {
			c.Failf("command kind %d is unknown", kind)
			return
		}
		command, _ = reflect.TypeAssert[Command[S]](reflect.New(reflect.TypeOf(d.Commands[kind]).Elem()))
		command.Code(c)
	}))
	return command, payload, err
}

// Snapshot implements [replica.StateMachine]. It panics unless a second encoding has the checksum of the first.
func (m *Machine[S]) Snapshot() []byte {
	return Query(m, func(state S) []byte {
		if m.definition.DeclinesSnapshot != nil && m.definition.DeclinesSnapshot(state) {
			return nil
		}
		// During a round the coordinator's state holds 300 MB of deals, which a growing buffer would hold twice.
		buffer := make([]byte, 0, 1+wire.MeasureSize(state))
		buffer = wire.Append(append(buffer, m.definition.getSnapshotVersion()), state)
		checksum := crc32.NewIEEE()
		if err := wire.Write(checksum, state); err != nil || checksum.Sum32() != crc32.ChecksumIEEE(buffer[1:]) {
			panic("a snapshot is corrupted in memory; check this machine's memory, and restart the replica, which rebuilds its state from the log")
		}
		if m.definition.RequireIntact != nil {
			m.definition.RequireIntact(state)
		}
		return buffer
	})
}

// Restore implements [replica.StateMachine].
func (m *Machine[S]) Restore(snapshot []byte) error {
	state := m.definition.NewState()
	if err := m.runChange(state, func(state S) error { return m.decodeSnapshot(snapshot, state) }); err != nil {
		return fmt.Errorf("decode snapshot: %w", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
	m.onChange(state)
	return nil
}

// HashReplay implements [replica.StateMachine]. The digest covers the fields of snapshot format version 1: a later
// field may be set by a replay, but not by an older snapshot of the same state.
func (m *Machine[S]) HashReplay(snapshot []byte, commands iter.Seq[[]byte]) (wire.Digest, error) {
	replayed := New(m.definition, func(S) {})
	if len(snapshot) > 0 {
		if err := replayed.Restore(snapshot); err != nil {
			return wire.Digest{}, err
		}
	}
	for command := range commands {
		_ = replayed.Apply(command) // the verdict is for its proposer
	}
	codeFields := S.Code
	if len(m.definition.OldSnapshotDecoders) > 0 {
		codeFields = m.definition.OldSnapshotDecoders[0]
	}
	hash := sha256.New()
	err := wire.Write(hash, wire.Func(func(c *wire.Codec) { codeFields(replayed.state, c) }))
	return wire.Digest(hash.Sum(nil)), err
}

func (m *Machine[S]) decodeSnapshot(snapshot []byte, state S) error {
	return wire.Unmarshal(snapshot, wire.Func(func(c *wire.Codec) {
		var version uint8
		switch wire.Uint8(c, &version); {
		case version == m.definition.getSnapshotVersion():
			state.Code(c)
		case version >= 1 && version < m.definition.getSnapshotVersion():
			m.definition.OldSnapshotDecoders[version-1](state, c)
		default:
			c.Failf("format version is %d, this build supports 1 to %d", version, m.definition.getSnapshotVersion())
		}
	}))
}
