package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/replica/transport"
	"blindcohort/internal/replica/wal"
)

// The event loop owns the core and never blocks. Everything that can be slow has its own goroutine:
// the log writer, the state machine, the snapshot writer, the file remover and each connection.

// post runs event in the event loop, unless the replica stops first.
func (n *Node) post(event func()) {
	if n.ctx.Err() == nil {
		n.events.Push(event)
	}
}

func (n *Node) runEventLoop() error {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for n.ctx.Err() == nil {
		var tickTime time.Time
		select {
		case <-n.ctx.Done():
			return nil
		case <-n.events.Ready():
		case tickTime = <-ticker.C:
		}
		// Events go first, so that a heartbeat that has arrived is not overtaken by its timeout.
		for _, event := range n.events.PopAll() {
			event()
		}
		if !tickTime.IsZero() {
			for _, member := range n.status.Load().Members {
				n.core.ReportReceivedBytes(member.ID, n.transport.CountReceivedBytes(member.ID))
			}
			n.core.Tick()
			n.core.ReportTickDelay(time.Since(tickTime))
		}
		n.flush()
	}
	return nil
}

// flush hands the core's output to the other goroutines.
func (n *Node) flush() {
	output := n.core.Flush()
	status := n.core.GetStatus()
	n.status.Store(&status)
	n.updateAvailability(&status)
	if output.Err != nil {
		n.stop(output.Err)
		return
	}
	n.writes.Push(output.Writes...)
	n.transport.SetAddresses(output.Contacts)
	n.transport.SetAddresses(status.Members)
	n.transport.Send(output.Messages)
	n.tasks.Push(output.Tasks...)
	for _, result := range output.Results {
		if waiter, ok := n.waiters[result.Sequence]; ok {
			waiter <- result.Err
			delete(n.waiters, result.Sequence)
		}
	}
}

// updateAvailability ends or renews the context of [Node.WatchAvailability].
func (n *Node) updateAvailability(status *Status) {
	switch current, isAvailable := n.availability.Load(), n.core.AdmitsClients(); {
	case n.ctx.Err() != nil:
	case isAvailable && current.ctx.Err() != nil:
		n.config.Logger.Info("accepting requests")
		n.availability.Store(newAvailability(n.ctx))
	case !isAvailable && current.ctx.Err() == nil:
		n.config.Logger.Warn("refusing requests", "reason", status.ExplainRefusal())
		current.cancel()
	}
}

// runLogWriter makes all queued writes durable at once: the group commit.
func (n *Node) runLogWriter() error {
	for {
		writes := n.writes.Wait(n.ctx.Done())
		if writes == nil {
			return nil
		}
		if err := n.log.Append(writes); err != nil {
			return fmt.Errorf("append to the log: %w", err)
		}
		writeCount := len(writes)
		n.post(func() { n.core.FinishWrites(writeCount) })
		if slices.ContainsFunc(writes, func(write core.Write) bool { return write.CompactIndex != 0 }) {
			n.releases.Push(struct{}{})
		}
	}
}

func (n *Node) runFileRemover() error {
	for n.releases.Wait(n.ctx.Done()) != nil {
		if err := n.log.RemoveReleasedFiles(); err != nil {
			return fmt.Errorf("compact the log: %w", err)
		}
	}
	return nil
}

func (n *Node) runStateMachine() error {
	for n.ctx.Err() == nil {
		for _, task := range n.tasks.Wait(n.ctx.Done()) {
			result, err := task.Run(checkedMachine{n.config.StateMachine, n}, n.log)
			if err != nil || n.ctx.Err() != nil {
				return err
			}
			n.post(func() { n.core.FinishTask(result) })
			if result.Snapshot != nil {
				n.snapshots.Push(result.Snapshot)
			}
		}
	}
	return nil
}

func (n *Node) runSnapshotWriter() error {
	for n.ctx.Err() == nil {
		for _, snapshot := range n.snapshots.Wait(n.ctx.Done()) {
			if err := n.log.SaveSnapshot(snapshot); err != nil {
				return fmt.Errorf("save the snapshot at index %d: %w", snapshot.Index, err)
			}
			n.post(func() { n.core.FinishSnapshot(*snapshot) })
		}
	}
	return nil
}

func (n *Node) newTransport() *transport.Transport {
	result := transport.New(transport.Config{
		Group: n.config.Group, ID: n.config.ID, Dial: n.config.Dial, Logger: n.config.Logger,
		Load:               n.loadMessage,
		Receive:            n.receiveMessage,
		ReportLoss:         func(id uint64) { n.post(func() { n.core.ReportLoss(id) }) },
		ReportSnapshotSent: func(id uint64) { n.post(func() { n.core.ReportSnapshotSent(id) }) },
		ReportDisconnect:   func(id uint64) { n.post(func() { n.core.ReportDisconnect(id) }) },
	})
	result.SetAddresses(n.config.Members)
	return result
}

func (n *Node) receiveMessage(message core.Message) error {
	if err := n.checkPayloads(&message); err != nil {
		return err
	}
	n.post(func() { n.core.Step(message) })
	return nil
}

func (n *Node) loadMessage(message *core.Message) bool {
	err := n.log.LoadMessage(message)
	if err == nil {
		err = n.checkPayloads(message)
	}
	if err != nil && !errors.Is(err, wal.ErrReleased) {
		n.stop(fmt.Errorf("read the log for member %d: %w", message.To, err))
	}
	return err == nil
}
