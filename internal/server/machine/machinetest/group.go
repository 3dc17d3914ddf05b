// Package machinetest runs a [machine.Definition] under seeded schedules of everything that a replicated
// log may do to it: lose, delay, reorder and repeat proposals, let replicas lag, and restore snapshots.
// The log itself is assumed to be correct; package replica has its own simulation.
package machinetest

import (
	"bytes"
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
)

// Group is a simulated leader with two followers. It checks what every state machine must do: replicas
// agree on verdicts and states, a restored replica behaves like the original, and neither a refused
// command nor the immediate repetition of a command changes the state.
type Group[S wire.Message] struct {
	// IsFaulty enables the faults. Without them, proposals commit in order and followers catch up.
	IsFaulty bool
	// SnapshotRate is the fraction of entries at which snapshots are compared, which is the largest cost.
	SnapshotRate float64

	random    Random
	coverage  Coverage
	leader    *machine.Machine[S]
	followers [2]follower[S]
	log       []committedEntry
	pending   []proposal

	definition machine.Definition[S]
}

type follower[S wire.Message] struct {
	machine      *machine.Machine[S]
	appliedCount int
	isStalled    bool
}

type proposal struct {
	entry     []byte
	onVerdict func(error) // nil once the proposer has its answer
}

type committedEntry struct {
	entry    []byte
	verdict  protocol.Code
	snapshot []byte // of the leader after this entry, for a sample of the entries
}

// NewGroup returns a faulty group that calls onChange with the leader's state after every entry.
func NewGroup[S wire.Message](random Random, coverage Coverage, definition machine.Definition[S], onChange func(S)) *Group[S] {
	g := &Group[S]{IsFaulty: true, SnapshotRate: 0.05, random: random, coverage: coverage, leader: machine.New(definition, onChange)}
	g.definition = definition
	for index := range g.followers {
		g.followers[index].machine = machine.New(definition, func(S) {})
	}
	return g
}

func getState[S wire.Message](m *machine.Machine[S]) S {
	return machine.Query(m, func(state S) S { return state })
}

// GetLeaderState returns the latest state. It is valid until the next [Group.Step].
func (g *Group[S]) GetLeaderState() S { return getState(g.leader) }

// DrawState returns the state of a random replica. It is valid until the next [Group.Step].
func (g *Group[S]) DrawState() S {
	if index := g.random.IntN(len(g.followers) + 1); index < len(g.followers) {
		return getState(g.followers[index].machine)
	}
	return g.GetLeaderState()
}

// Propose queues a command. onVerdict, unless nil, is called once: with the verdict, or with
// [protocol.Unavailable] after a timeout, in which case the command may still commit.
func (g *Group[S]) Propose(command machine.Command[S], payload []byte, onVerdict func(error)) {
	g.pending = append(g.pending, proposal{append(g.leader.Encode(command), payload...), onVerdict})
}

// Encode returns the log entry of command.
func (g *Group[S]) Encode(command machine.Command[S]) []byte { return g.leader.Encode(command) }

// Step commits at most one entry, and advances the followers.
func (g *Group[S]) Step() {
	if g.IsFaulty && len(g.log) > 0 && g.random.DrawEvent(0.03) {
		age := g.random.IntN(g.random.IntN(len(g.log)) + 1)
		_ = g.commitEntry(g.log[len(g.log)-1-age].entry) // its proposer is gone
	} else if len(g.pending) > 0 {
		g.resolveProposal()
	}
	for index := range g.followers {
		g.stepFollower(&g.followers[index])
	}
}

// StopFaults commits all queued proposals, brings the followers up to date and compares their states.
func (g *Group[S]) StopFaults() {
	g.IsFaulty = false
	for g.Step(); len(g.pending) > 0; {
		g.Step()
	}
	expected := g.leader.Snapshot()
	for index := range g.followers {
		Require(bytes.Equal(g.followers[index].machine.Snapshot(), expected), "follower %d differs from the leader after %d entries", index, len(g.log))
	}
}

func (g *Group[S]) resolveProposal() {
	index := 0
	if g.IsFaulty {
		index = g.random.IntN(len(g.pending))
	}
	next := g.pending[index]
	g.pending = slices.Delete(g.pending, index, index+1)
	verdict := protocol.Errorf(protocol.Unavailable, "the proposal timed out")
	if !g.IsFaulty || !g.random.DrawEvent(0.1) {
		verdict = g.commitEntry(next.entry)
	}
	if g.IsFaulty && g.random.DrawEvent(0.15) {
		g.pending = append(g.pending, proposal{entry: next.entry})
	}
	if next.onVerdict != nil {
		next.onVerdict(verdict)
	}
}

// applyEntry overwrites the machine's copy of the entry afterwards. A command that shares the log's entry gets entry itself,
// so a change to it reaches the replicas that apply it later.
func applyEntry[S wire.Message](definition *machine.Definition[S], m *machine.Machine[S], entry []byte) error {
	if command, _, err := definition.Decode(entry); err == nil && definition.CopiesEntry != nil && !definition.CopiesEntry(command) {
		return m.Apply(entry)
	}
	buffer := slices.Clone(entry)
	defer clear(buffer)
	return m.Apply(buffer)
}

func (g *Group[S]) commitEntry(entry []byte) error {
	if err := g.leader.CheckCommand(entry); err != nil {
		return err
	}
	var before []byte
	if g.random.DrawEvent(g.SnapshotRate) {
		before = g.leader.Snapshot()
	}
	verdict := applyEntry(&g.definition, g.leader, entry)
	committed := committedEntry{entry: entry, verdict: protocol.GetCode(verdict)}
	Require(verdict == nil || committed.verdict != 0, "verdict %q has no code", verdict)
	g.coverage["entries"]++
	if before != nil {
		committed.snapshot = g.leader.Snapshot()
		Require(verdict == nil || bytes.Equal(before, committed.snapshot), "a command changed the state although its verdict is %q", verdict)
		g.log = append(g.log, committed)
		committed.verdict = protocol.GetCode(applyEntry(&g.definition, g.leader, entry))
		Require(bytes.Equal(g.leader.Snapshot(), committed.snapshot), "repeating an entry of kind %d changed the state", entry[1])
	}
	g.log = append(g.log, committed)
	return verdict
}

func (g *Group[S]) stepFollower(f *follower[S]) {
	if g.IsFaulty && g.random.DrawEvent(0.02) {
		f.isStalled = !f.isStalled
	}
	if g.IsFaulty && g.random.DrawEvent(g.SnapshotRate/3) {
		source := f.machine
		if g.random.DrawEvent(0.5) {
			source, f.appliedCount = g.leader, len(g.log)
		}
		snapshot := source.Snapshot()
		RequireNoError(f.machine.Restore(slices.Clone(snapshot)))
		Require(bytes.Equal(f.machine.Snapshot(), snapshot), "the state after %d entries changed in a snapshot and restore", f.appliedCount)
		g.coverage["restores"]++
	}
	for f.appliedCount < len(g.log) && (!g.IsFaulty || !f.isStalled && g.random.DrawEvent(0.8)) {
		next := &g.log[f.appliedCount]
		f.appliedCount++
		if verdict := applyEntry(&g.definition, f.machine, next.entry); protocol.GetCode(verdict) != next.verdict {
			panic(fmt.Sprintf("entry %d has verdict %v on a follower and code %d on the leader", f.appliedCount, verdict, next.verdict))
		}
		Require(next.snapshot == nil || bytes.Equal(f.machine.Snapshot(), next.snapshot), "a follower differs from the leader after entry %d", f.appliedCount)
	}
}
