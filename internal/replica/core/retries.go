package core

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
)

// Slow commits make clients and followers retry, and each copy in the log would slow them further. A retry
// therefore joins the command in flight: one with its request ID, or with its bytes if [Config.IsJoinable] permits it.
// It can join only an entry that its replica has not applied, because it needs that entry's verdict.

func (c *Core) isJoinable(command []byte) bool {
	return c.config.IsJoinable != nil && c.config.IsJoinable(command)
}

// matchesEntry reports whether the verdict on entry is also that on p.
func (p *proposal) matchesEntry(entry *Entry) bool {
	return entry.Request == p.entry.Request || p.isJoinable && entry.Size > 0 && bytes.Equal(entry.Command, p.entry.Command)
}

// findMatchingEntry returns the first entry after appliedIndex that matches p, or nil.
func (l *memoryLog) findMatchingEntry(p *proposal, appliedIndex uint64) *Entry {
	for index := max(appliedIndex, l.getBaseIndex()) + 1; index <= l.getLast().Index; index++ {
		if entry := &l.getEntry(index).Entry; p.matchesEntry(entry) {
			return entry
		}
	}
	return nil
}

// joinCommandInFlight reports whether the local log has p's command, or the leader has been given it. p then shares its state.
func (c *Core) joinCommandInFlight(p *proposal) bool {
	if entry := c.log.findMatchingEntry(p, c.applier.applied.Index); entry != nil {
		p.markLogged(entry)
		return true
	}
	if !p.isJoinable {
		return false
	}
	forwarded := c.listProposals(func(other *proposal) bool { return other.state == proposalForwarded && p.matchesEntry(&other.entry) })
	if len(forwarded) > 0 {
		p.state, p.term, p.tick = proposalForwarded, forwarded[0].term, forwarded[0].tick
		p.entry.Command = forwarded[0].entry.Command // so that canceled retries retain one copy
	}
	return len(forwarded) > 0
}

// isRepeatedForward reports whether this leader already has the command of entry, from a follower that had applied appliedIndex.
func (c *Core) isRepeatedForward(entry *Entry, appliedIndex uint64) bool {
	p := &proposal{entry: *entry, isJoinable: c.isJoinable(entry.Command)}
	// Among the accepted commands only the request ID counts, because a refusal of one reaches only its own proposer.
	isAccepted := slices.ContainsFunc(c.requests.accepted, func(accepted logEntry) bool { return accepted.Request == entry.Request })
	return isAccepted || c.role == raft.StateLeader && c.log.findMatchingEntry(p, appliedIndex) != nil
}
