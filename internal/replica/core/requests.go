package core

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"blindcohort/internal/protocol/wire"
)

const (
	// leaderlessTimeoutTicks is how long requests wait for a leader before they fail.
	leaderlessTimeoutTicks = 60
	// resendTicks is the period of the retransmission of reads and replacements.
	resendTicks = 5
)

// Result ends the request with the number Sequence.
type Result struct {
	Sequence uint64
	Err      error
	// IsApplied is true if Err is the state machine's verdict on a committed command.
	IsApplied bool
}

type requestState struct {
	lastSequence uint64
	proposals    map[uint64]*proposal // by sequence number
	dueSequences []uint64             // of the proposals to pass to the leader next
	accepted     []logEntry           // commands that this replica, as leader, appends next
	reads        []read               // in order of sequence number
	isReadDue    bool
	replacements []pendingReplacement

	lastAppendTick int64 // when the local log last grew
}

// read waits for the state machine to apply everything committed before the read began.
type read struct {
	sequence uint64
	index    uint64 // the leader's commit index; 0 until it has answered
	isRejoin bool   // the read of step 5 of the rejoin rule, which has no Result
}

func (c *Core) newRequestID() RequestID {
	c.requests.lastSequence++
	return RequestID{Incarnation: c.config.Incarnation, Sequence: c.requests.lastSequence}
}

func (c *Core) finishRequest(sequence uint64, err error) {
	c.output.Results = append(c.output.Results, Result{Sequence: sequence, Err: err})
}

// IsAvailable reports whether the replica accepts requests. Unlike Status.Serving, it stays true during a
// short election, for which requests wait.
func (c *Core) IsAvailable() bool {
	return c.rejoin.isCurrent && !c.getNewestMembership().isRetired(c.config.ID) && !c.isLagging() &&
		c.tickCount-c.election.lastLeaderTick < leaderlessTimeoutTicks
}

// checkAvailable returns an error if requests must fail instead of waiting for a leader.
func (c *Core) checkAvailable() error {
	if c.IsAvailable() {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, c.explainNotServing())
}

// refuseIfUnavailable returns the sequence number and true if it has refused a new request.
func (c *Core) refuseIfUnavailable() (uint64, bool) {
	err := c.checkAvailable()
	if err == nil {
		return 0, false
	}
	sequence := c.newRequestID().Sequence
	c.finishRequest(sequence, err)
	return sequence, true
}

// Read starts a request that succeeds once every command committed before it is applied here. It
// returns the sequence number of the [Result].
func (c *Core) Read() uint64 {
	if sequence, isRefused := c.refuseIfUnavailable(); isRefused {
		return sequence
	}
	return c.addRead(false)
}

func (c *Core) addRead(isRejoin bool) uint64 {
	sequence := c.newRequestID().Sequence
	c.requests.reads = append(c.requests.reads, read{sequence: sequence, isRejoin: isRejoin})
	c.requests.isReadDue = true
	return sequence
}

// Cancel abandons a request, which then has no Result. It may still take effect.
func (c *Core) Cancel(sequence uint64) {
	requests := &c.requests
	if p := requests.proposals[sequence]; p != nil && p.isJoinable && p.state == proposalForwarded {
		p.isCanceled = true
	} else {
		delete(requests.proposals, sequence)
	}
	requests.reads = slices.DeleteFunc(requests.reads, func(r read) bool { return r.sequence == sequence })
	requests.replacements = slices.DeleteFunc(requests.replacements,
		func(r pendingReplacement) bool { return r.sequence == sequence })
}

func (c *Core) dispatchRequests() {
	if c.leaderID != 0 {
		c.dispatchProposals()
	}
	c.appendAccepted()
	if reads := c.requests.reads; c.leaderID != 0 && c.requests.isReadDue && len(reads) > 0 && !c.isReadIndexStale() {
		// One ReadIndex serves all reads up to the sequence number in its context.
		c.requests.isReadDue = false
		if last := reads[len(reads)-1]; last.index == 0 {
			c.raft.ReadIndex(wire.Marshal(&RequestID{Incarnation: c.config.Incarnation, Sequence: last.sequence}))
			c.handleReady(readyInput{})
		}
	}
	c.finishReads()
	c.finishReplacements()
}

// isReadIndexStale reports whether the library would answer a ReadIndex with too low an index. A leader's
// commit index can trail acknowledged entries until it commits one of its own term. The library waits for
// that only if there are other voters.
func (c *Core) isReadIndexStale() bool {
	return c.role == raft.StateLeader && c.log.getEntry(c.hardState.CommitIndex).Term != c.hardState.Term &&
		len(c.membership.listIDsExcept(c.membership.JoiningID)) == 1
}

func (c *Core) handleReadState(state raft.ReadState) {
	var id RequestID
	if wire.Unmarshal(state.RequestCtx, &id) != nil || id.Incarnation != c.config.Incarnation {
		return
	}
	for index := range c.requests.reads {
		if r := &c.requests.reads[index]; r.index == 0 && r.sequence <= id.Sequence {
			r.index = state.Index
		}
	}
}

func (c *Core) finishReads() {
	c.requests.reads = slices.DeleteFunc(c.requests.reads, func(r read) bool {
		switch {
		case r.index == 0 || r.index > c.applier.applied.Index || c.loss.pending != nil:
			return false
		case r.isRejoin:
			c.rejoin.isCurrent = true
		default:
			c.finishRequest(r.sequence, nil)
		}
		return true
	})
}

func (c *Core) tickRequests() {
	requests := &c.requests
	if c.tickCount%resendTicks == 0 {
		requests.isReadDue = true
		c.sendReplacements()
	}
	c.tickProposals()
	if !c.rejoin.isCurrent {
		return // only the read of the rejoin rule is pending
	}
	if err := c.checkAvailable(); err != nil {
		c.failRequests(err)
	}
}

func (c *Core) failRequests(err error) {
	requests := &c.requests
	for _, sequence := range slices.Sorted(maps.Keys(requests.proposals)) {
		c.finishProposal(requests.proposals[sequence], Result{Err: err})
	}
	for _, r := range requests.reads {
		c.finishRequest(r.sequence, err)
	}
	for _, r := range requests.replacements {
		c.finishRequest(r.sequence, err)
	}
	clear(requests.proposals)
	requests.dueSequences, requests.reads, requests.replacements = nil, nil, nil
}
