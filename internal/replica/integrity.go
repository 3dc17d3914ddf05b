package replica

import (
	"fmt"

	"blindcohort/internal/replica/core"
)

// Checksums protect a command on a disk and TLS does on a link, but neither covers a replica's memory. Every
// entry therefore has a digest from the call of Propose on. A command may also carry an earlier one of its
// own, which StateMachine.CheckCommand compares. Both are checked at every hop:
//
//   - A corrupted proposal is refused.
//   - A corrupted message closes its connection before it is acknowledged, so the sender repeats it.
//   - A replica stops if its own copy is corrupted when it sends or applies it. To skip the command instead
//     would fork the state, because the other replicas' copies are intact.
//
// Package wal checks the entry's digest too, so that a corrupted entry is never part of a complete batch.
// A snapshot has a digest from the moment when it is taken, which is checked at the same hops.

// checkPayloads checks the commands or the snapshot that message carries.
func (n *Node) checkPayloads(message *core.Message) error {
	if message.Snapshot != nil {
		return message.Snapshot.CheckDigest()
	}
	for index := range message.Entries {
		entry := &message.Entries[index]
		if !message.CarriesCommand(entry) {
			continue
		}
		if err := entry.CheckDigest(entry.Command); err != nil {
			return err
		}
		if entry.Size > 0 {
			if err := n.config.StateMachine.CheckCommand(entry.Command); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkedMachine stops its node at the first corrupted command, and applies nothing from then on.
type checkedMachine struct {
	StateMachine
	node *Node
}

func (m checkedMachine) Apply(command []byte) error {
	if err := m.CheckCommand(command); err != nil {
		m.node.stop(fmt.Errorf("apply a committed command: %w", err))
	}
	if m.node.ctx.Err() != nil {
		return ErrUnavailable // the result of the task is discarded
	}
	return m.StateMachine.Apply(command)
}
