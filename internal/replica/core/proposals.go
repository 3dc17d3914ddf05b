package core

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A forwarded command is sent again if it does not appear in the local log. That only covers losses
// that neither the transport nor a leader change reveals.
const (
	forwardTimeoutTicks = 100
	// laggingForwardTimeoutTicks applies while the log grows. The command is then most likely in the
	// leader's backlog for this follower, which a second copy would lengthen.
	laggingForwardTimeoutTicks = 12 * forwardTimeoutTicks
)

type proposalState uint8

const (
	proposalDue       proposalState = iota // in dueSequences
	proposalDeferred                       // due at the next tick
	proposalForwarded                      // passed to the leader of term at tick
	proposalLogged                         // appended to the local log in term
)

// proposal is a command of this replica that is not applied yet.
type proposal struct {
	entry      Entry
	state      proposalState
	term       uint64
	tick       int64
	isJoinable bool      // see retries.go
	loggedID   RequestID // of the log entry that has the command, which may be that of another request
	isCanceled bool      // it has no Result, and remains only while it is in flight
}

// Propose starts a request that ends when command, of at most MaxCommandSize bytes, is committed and
// applied here. It returns the sequence number of the [Result]. The Core retains command, whose
// [ChecksumCommand] is checksum.
func (c *Core) Propose(command []byte, checksum uint32) uint64 {
	if sequence, isRefused := c.refuseIfUnavailable(); isRefused {
		return sequence
	}
	return c.addProposal(command, checksum)
}

func (c *Core) addProposal(command []byte, checksum uint32) uint64 {
	id := c.newRequestID()
	entry := Entry{Request: id, Size: len(command), Command: command}
	entry.Digest = entry.ComputeDigest(checksum)
	c.requests.proposals[id.Sequence] = &proposal{entry: entry, isJoinable: c.isJoinable(command)}
	c.requests.dueSequences = append(c.requests.dueSequences, id.Sequence)
	return id.Sequence
}

// findProposal returns nil if id is not that of a pending proposal of this incarnation.
func (c *Core) findProposal(id RequestID) *proposal {
	if id.Incarnation != c.config.Incarnation {
		return nil
	}
	return c.requests.proposals[id.Sequence]
}

func (c *Core) dispatchProposals() {
	var forwarded []Entry
	var weight int64
	forward := func() {
		if len(forwarded) > 0 {
			c.send(Message{Kind: KindForward, To: c.leaderID, Position: c.applier.applied, Entries: forwarded})
		}
		forwarded, weight = nil, 0
	}
	for _, sequence := range c.requests.dueSequences {
		p := c.requests.proposals[sequence]
		if p == nil || p.state != proposalDue || c.joinCommandInFlight(p) {
			continue
		}
		p.state, p.term, p.tick = proposalForwarded, c.hardState.Term, c.tickCount
		if c.role == raft.StateLeader {
			c.requests.accepted = append(c.requests.accepted, logEntry{Entry: p.entry})
			continue
		}
		forwarded = append(forwarded, p.entry)
		if weight += p.entry.getWeight(); weight >= c.config.Limits.BatchBytes {
			forward()
		}
	}
	forward()
	c.requests.dueSequences = c.requests.dueSequences[:0]
}

func (c *Core) handleForward(message *Message) {
	for _, entry := range message.Entries {
		if entry.Membership == nil && !c.isRepeatedForward(&entry, message.Position.Index) {
			c.requests.accepted = append(c.requests.accepted, logEntry{Entry: entry, forwarderID: message.From})
		}
	}
}

// appendAccepted appends the accepted commands to the leader's log as one batch, or refuses them.
func (c *Core) appendAccepted() {
	if len(c.requests.accepted) == 0 {
		return
	}
	var entries []logEntry
	var placeholders []*raftpb.Entry
	pendingWeight := c.log.sumWeightAfter(c.applier.applied.Index)
	for _, entry := range c.requests.accepted {
		switch {
		case c.role != raft.StateLeader:
			c.refuseCommand(KindNotLeader, &entry)
		case pendingWeight > 0 && pendingWeight+entry.getWeight() > c.config.Limits.PendingBytes:
			c.refuseCommand(KindOverload, &entry)
		default:
			pendingWeight += entry.getWeight()
			entry.Index = c.log.getLast().Index + 1 + uint64(len(entries))
			entries, placeholders = append(entries, entry), append(placeholders, newPlaceholder(&entry.Entry))
		}
	}
	c.requests.accepted = nil
	if len(entries) == 0 {
		return
	}
	if c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.config.ID), Entries: placeholders}) != nil {
		for index := range entries { // a leadership transfer is in progress
			c.refuseCommand(KindNotLeader, &entries[index])
		}
	}
	c.handleReady(readyInput{entries: entries})
}

func (c *Core) refuseCommand(kind Kind, entry *logEntry) {
	if entry.forwarderID == 0 {
		c.handleRefusal(kind, entry.Request)
	} else {
		c.send(Message{Kind: kind, To: entry.forwarderID, Request: entry.Request})
	}
}

func (c *Core) handleRefusal(kind Kind, id RequestID) {
	refused := c.findProposal(id)
	if refused == nil {
		return
	}
	for _, p := range c.listProposals(func(p *proposal) bool { return p.state == proposalForwarded && p.matchesEntry(&refused.entry) }) {
		if kind == KindNotLeader {
			p.state = proposalDeferred
		} else {
			c.finishProposal(p, Result{Err: fmt.Errorf("%w: the leader has %d bytes of unapplied commands", ErrOverloaded, c.config.Limits.PendingBytes)})
		}
	}
}

// listProposals returns the proposals for which isSelected is true, in order of sequence number.
func (c *Core) listProposals(isSelected func(*proposal) bool) (selected []*proposal) {
	for _, p := range c.requests.proposals {
		if isSelected(p) {
			selected = append(selected, p)
		}
	}
	slices.SortFunc(selected, func(a, b *proposal) int { return cmp.Compare(a.entry.Request.Sequence, b.entry.Request.Sequence) })
	return selected
}

func (c *Core) finishProposal(p *proposal, result Result) {
	result.Sequence = p.entry.Request.Sequence
	if delete(c.requests.proposals, result.Sequence); !p.isCanceled {
		c.output.Results = append(c.output.Results, result)
	}
}

// finishAppliedProposals gives verdict to the proposals whose command has been applied in the entry with id.
func (c *Core) finishAppliedProposals(id RequestID, verdict error) {
	if id.Sequence == 0 {
		return
	}
	for _, p := range c.listProposals(func(p *proposal) bool { return p.entry.Request == id || p.loggedID == id }) {
		c.finishProposal(p, Result{Err: verdict, IsApplied: true})
	}
}

// restoreOwnCommands fills in the commands that the leader has omitted from message. It cuts the
// entries at the first canceled proposal; the leader then retransmits the rest in full.
func (c *Core) restoreOwnCommands(message *Message) {
	for index := range message.Entries {
		if entry := &message.Entries[index]; entry.Request.Sequence != 0 && !message.CarriesCommand(entry) {
			p := c.findProposal(entry.Request)
			if p == nil {
				message.Entries = message.Entries[:index]
				return
			}
			entry.Command = p.entry.Command
		}
	}
}

func (c *Core) markProposalLogged(entry *Entry) {
	c.requests.lastAppendTick = c.tickCount
	for _, p := range c.requests.proposals {
		if p.matchesEntry(entry) {
			p.markLogged(entry)
		}
	}
}

func (p *proposal) markLogged(entry *Entry) {
	p.state, p.term, p.loggedID = proposalLogged, entry.Term, entry.Request
}

// retryProposals defers to the next tick the proposals for which isLost is true.
func (c *Core) retryProposals(isLost func(*proposal) bool) {
	for _, p := range c.requests.proposals {
		if p.state != proposalDue && isLost(p) {
			p.state = proposalDeferred
		}
	}
}

func (c *Core) tickProposals() {
	requests, timeoutTicks := &c.requests, int64(forwardTimeoutTicks)
	if c.tickCount-requests.lastAppendTick < forwardTimeoutTicks {
		timeoutTicks = laggingForwardTimeoutTicks
	}
	for sequence, p := range requests.proposals {
		switch isLost := p.state == proposalDeferred || (p.state == proposalForwarded && c.tickCount-p.tick >= timeoutTicks); {
		case isLost && p.isCanceled:
			delete(requests.proposals, sequence)
		case isLost:
			p.state = proposalDue
			requests.dueSequences = append(requests.dueSequences, sequence)
		}
	}
	slices.Sort(requests.dueSequences)
}
