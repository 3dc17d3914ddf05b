package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// readyInput is what the placeholders in the last call into the Raft library stood for.
type readyInput struct {
	entries  []logEntry // consecutive, with their indexes set
	snapshot *Snapshot
}

// pendingWrite is what waits for a [Write] and all earlier ones to become durable.
type pendingWrite struct {
	tick       int64 // when it was queued
	messages   []*raftpb.Message
	onDurable  func()   // may be nil
	historyIDs []uint64 // the write's HardState.History.StoredIDs
	starts     Starts   // the write's HardState.Starts
}

// handleReady collects all output of the Raft library. It follows every call into the library, so
// c.log always equals the library's log, and the only placeholders to resolve are those of input.
func (c *Core) handleReady(input readyInput) {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		c.updateState(&ready, input)
		for _, message := range ready.Messages {
			switch {
			case message.GetType() == raftpb.MsgStorageAppend:
				c.deliverWhenDurable(message.GetResponses()...)
			case message.GetType() == raftpb.MsgStorageApply:
				c.advanceStableIndex(message.GetEntries()[len(message.GetEntries())-1].GetIndex())
				c.deliver(message.GetResponses())
			case message.GetType() == raftpb.MsgVote:
				// The rejoin rule learns of every vote from the candidate's term, so that term
				// must be durable before anyone votes in it.
				c.deliverWhenDurable(message)
			default:
				c.sendRaftMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			c.handleReadState(state)
		}
	}
}

// updateState copies the library's state changes and queues the write that makes them durable.
func (c *Core) updateState(ready *raft.Ready, input readyInput) {
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		c.hardState.Term, c.hardState.Vote, c.hardState.CommitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		c.changeRole(ready.RaftState, ready.Lead)
	}
	var write Write
	var onDurable func()
	if !raft.IsEmptySnap(ready.Snapshot) {
		write.Snapshot, onDurable = input.snapshot, c.installSnapshot(*input.snapshot)
	}
	for _, placeholder := range ready.Entries {
		entry := c.resolvePlaceholder(placeholder, input.entries)
		c.log.append(entry)
		c.markProposalLogged(&entry.Entry)
		write.Entries = append(write.Entries, entry.Entry)
	}
	if ready.MustSync || write.Snapshot != nil {
		c.queueWrite(write, onDurable)
	}
}

func (c *Core) resolvePlaceholder(placeholder *raftpb.Entry, candidates []logEntry) logEntry {
	var entry logEntry
	// An empty normal entry is a no-op that the library has created.
	if len(placeholder.GetData()) > 0 || placeholder.GetType() != raftpb.EntryNormal {
		entry = candidates[placeholder.GetIndex()-candidates[0].Index]
	} else {
		entry.Request.Incarnation = c.config.Incarnation
		entry.Digest = entry.ComputeDigest(ChecksumCommand())
	}
	entry.Position = Position{Term: placeholder.GetTerm(), Index: placeholder.GetIndex()}
	return entry
}

func (c *Core) queueWrite(write Write, onDurable func()) {
	write.State, write.IsRecovered = c.hardState, c.isDiskComplete()
	c.loss.hasLostState = c.loss.hasLostState && !write.IsRecovered
	write.HasLostState = c.loss.hasLostState
	c.writtenCommitIndex = write.State.CommitIndex
	c.output.Writes = append(c.output.Writes, write)
	c.pendingWrites = append(c.pendingWrites, pendingWrite{tick: c.tickCount, onDurable: onDurable, historyIDs: write.State.History.StoredIDs, starts: write.State.Starts})
}

// storeCommitIndex periodically writes a commit index that no later batch has stored. After a reboot, only
// committed entries distinguish this log from that of a copy of the group; see lineage.go.
func (c *Core) storeCommitIndex() {
	const intervalTicks = 20
	if c.tickCount%intervalTicks == 0 && c.hardState.CommitIndex > c.writtenCommitIndex && len(c.pendingWrites) == 0 {
		c.queueWrite(Write{}, nil)
	}
}

// FinishWrites tells the Core that the oldest writeCount unfinished writes are durable.
func (c *Core) FinishWrites(writeCount int) {
	finished := c.pendingWrites[:writeCount]
	c.pendingWrites = c.pendingWrites[writeCount:]
	var messages []*raftpb.Message
	for _, write := range finished {
		if c.history.durableIDs, c.starts.durable = write.historyIDs, write.starts; write.onDurable != nil {
			write.onDurable()
		}
		messages = append(messages, write.messages...)
	}
	clear(finished)
	if c.raft != nil {
		c.deliver(dropSubsumedAcknowledgements(messages))
		c.handleReady(readyInput{})
	}
}

// dropSubsumedAcknowledgements keeps, of the acknowledgements of one group commit, only the highest
// for each term.
func dropSubsumedAcknowledgements(messages []*raftpb.Message) []*raftpb.Message {
	isAcknowledgement := func(message *raftpb.Message) bool {
		return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() != 0
	}
	highest := map[uint64]*raftpb.Message{} // a term has one leader, and so one recipient
	for _, message := range messages {
		if isAcknowledgement(message) && message.GetIndex() > highest[message.GetTerm()].GetIndex() {
			highest[message.GetTerm()] = message
		}
	}
	return slices.DeleteFunc(messages, func(message *raftpb.Message) bool {
		return isAcknowledgement(message) && message != highest[message.GetTerm()]
	})
}

func (c *Core) deliverWhenDurable(messages ...*raftpb.Message) {
	if len(c.pendingWrites) == 0 {
		c.deliver(messages)
		return
	}
	last := &c.pendingWrites[len(c.pendingWrites)-1]
	last.messages = append(last.messages, messages...)
}

// deliver steps the messages addressed to this replica and sends the others.
func (c *Core) deliver(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == c.config.ID {
			// The only possible error is for a response of this replica after its removal.
			_ = c.raft.Step(message)
		} else {
			c.sendRaftMessage(message)
		}
	}
}

func (c *Core) sendRaftMessage(raftMessage *raftpb.Message) {
	message := convertFromRaft(raftMessage)
	switch {
	case c.isVoteForbidden(&message):
		return
	case message.Kind == KindReadIndex && raftMessage.GetFrom() != c.config.ID:
		return // not relayed: the origin retries with the current leader
	case message.Kind == KindHeartbeat:
		message.Leader = c.newLeaderState(message.To)
	case message.Kind == KindAppend && !c.recordAppend(&message):
		c.attachEntries(&message, len(raftMessage.GetEntries()))
	case message.Kind == KindSnapshot && !c.snapshot.Membership.HasMember(message.To):
		return // the recipient would ignore it; see [Core.retryWithheldSnapshots]
	case message.Kind == KindSnapshot:
		message.Snapshot = new(c.snapshot)
	}
	c.send(message)
}

// appendID is equal for the appends of one leader that start at the same entry.
type appendID struct {
	term     uint64
	previous Position
}

// recordAppend reports whether message repeats the previous probe of its recipient, and so is to be sent
// without entries. The library repeats an unanswered probe, with a full batch, at every heartbeat
// response, which would bury a follower whose link or disk is slow. If the first probe is lost, the
// answer to an empty one makes the library send the entries again.
func (c *Core) recordAppend(message *Message) (isRepeatedProbe bool) {
	id := appendID{message.Term, message.Position}
	if c.followers.lastAppends[message.To] == id {
		c.raft.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if memberID == message.To {
				isRepeatedProbe = progress.State == tracker.StateProbe
			}
		})
	}
	c.followers.lastAppends[message.To] = id
	return isRepeatedProbe
}

// attachEntries adds the entryCount entries after message.Position to message.
func (c *Core) attachEntries(message *Message, entryCount int) {
	message.Entries = make([]Entry, entryCount)
	for offset := range message.Entries {
		entry := c.log.getEntry(message.Position.Index + 1 + uint64(offset))
		message.Entries[offset] = entry.Entry
		if entry.forwarderID == message.To {
			entry.forwarderID = 0 // a retransmission carries the command
			message.OmitsOwnCommands, message.Request.Incarnation = true, entry.Request.Incarnation
		}
	}
}

// advanceStableIndex applies the membership changes up to index. They take effect here, not in the
// state machine's goroutine, so that a slow state machine cannot delay an election.
func (c *Core) advanceStableIndex(index uint64) {
	for c.stableIndex < index {
		c.stableIndex++
		entry := c.log.getEntry(c.stableIndex)
		c.lineage.addEntry(&entry.Entry)
		if next := entry.Membership; next != nil {
			if err := entry.CheckDigest(nil); err != nil {
				c.output.Err = fmt.Errorf("apply a membership change: %w", err)
				return
			}
			changes := c.membership.listConfChanges(next)
			c.membership = *next
			for _, change := range changes {
				c.raft.ApplyConfChange(change)
			}
			c.config.Logger.Info("membership changed", "version", next.Version,
				"members", next.listIDsExcept(0), "joining", next.JoiningID, "leaving", next.LeavingID)
			c.queueWrite(Write{}, nil) // stores the commit index, so that a restart finds this membership
		}
	}
	c.checkRecovery()
}
