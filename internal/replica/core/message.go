package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"blindcohort/internal/protocol/wire"
)

// Kind is the type of a [Message]. Values below 64 are those of [raftpb.MessageType].
type Kind uint8

// The Raft messages that cross the network.
const (
	KindAppend            = Kind(raftpb.MsgApp)
	KindAppendResponse    = Kind(raftpb.MsgAppResp)
	KindVote              = Kind(raftpb.MsgVote)
	KindVoteResponse      = Kind(raftpb.MsgVoteResp)
	KindSnapshot          = Kind(raftpb.MsgSnap)
	KindHeartbeat         = Kind(raftpb.MsgHeartbeat)
	KindHeartbeatResponse = Kind(raftpb.MsgHeartbeatResp)
	KindTimeoutNow        = Kind(raftpb.MsgTimeoutNow)
	KindReadIndex         = Kind(raftpb.MsgReadIndex)
	KindReadIndexResponse = Kind(raftpb.MsgReadIndexResp)
	KindPreVote           = Kind(raftpb.MsgPreVote)
	KindPreVoteResponse   = Kind(raftpb.MsgPreVoteResp)
)

// The messages of this package.
const (
	KindQuery     Kind = 64 + iota // asks for a Report
	KindReport                     // answers the query Request
	KindForward                    // passes the commands in Entries to the leader; the sender has applied Position
	KindNotLeader                  // refuses the forwarded command Request; the sender retries
	KindOverload                   // refuses the forwarded command Request; the proposal fails
	KindReplace                    // passes Replacement to the leader
	KindHealth                     // carries Health
	KindProbe                      // asks for a KindProbeEcho with the same Request and PaddingSize
	KindProbeEcho                  // answers a KindProbe
)

// Message is sent from one replica to another. It may be lost, delayed, reordered or duplicated.
type Message struct {
	Kind     Kind
	From, To uint64  // not encoded: they are properties of the connection
	History  History // the sender's

	// These fields have the meanings of their namesakes in [raftpb.Message].
	Term        uint64
	Position    Position // LogTerm and Index
	CommitIndex uint64
	IsRejection bool
	RejectHint  uint64
	Context     []byte

	Entries []Entry
	// OmitsOwnCommands means that Entries lacks the commands that the incarnation Request.Incarnation
	// of the recipient has forwarded, since the recipient still has them.
	OmitsOwnCommands bool
	Request          RequestID
	RetiredIDs       []uint64 // of a query: the members that its sender will not query
	Snapshot         *Snapshot
	Report           *Report
	Replacement      *Replacement
	StateLoss        *StateLoss   // of a query: the loss that its sender has not applied yet
	Leader           *LeaderState // of a heartbeat
	// Lineage is that of the sender's committed entries in a query or report, and of its whole log in a vote request.
	Lineage Lineage
	// RecipientIncarnation, unless 0, asks that incarnation to store the Request.Incarnation of a query as a history ID.
	RecipientIncarnation uint64
	// Start is the cold start that a query proposes, or the confirmed one of a leader.
	Start  Start
	Health *HealthReport
	// MembershipVersion is the one under which the request for Replacement has started.
	MembershipVersion uint64
	// PaddingSize is the number of zeros that follow a probe or its echo.
	PaddingSize uint32
}

// Code implements [wire.Message] for all but the commands and the snapshot's data.
func (m *Message) Code(c *wire.Codec) {
	wire.Uint8(c, &m.Kind)
	wire.Uint64(c, &m.Term)
	m.Position.Code(c)
	wire.Uint64(c, &m.CommitIndex)
	c.Bool(&m.IsRejection)
	wire.Uint64(c, &m.RejectHint)
	c.Bytes(&m.Context)
	wire.List(c, &m.Entries)
	c.Bool(&m.OmitsOwnCommands)
	m.Request.Code(c)
	wire.ListFunc(c, &m.RetiredIDs, wire.Uint64)
	wire.Optional(c, &m.Snapshot)
	wire.Optional(c, &m.Report)
	if wire.Optional(c, &m.Replacement); m.Replacement != nil {
		wire.Uint64(c, &m.MembershipVersion)
	}
	wire.Optional(c, &m.StateLoss)
	wire.Optional(c, &m.Leader)
	m.History.Code(c)
	wire.Uint64(c, &m.RecipientIncarnation)
	m.Lineage.Code(c)
	m.Start.Code(c)
	wire.Optional(c, &m.Health)
	wire.Uint32(c, &m.PaddingSize)
	if c.IsDecoding() && !m.isWellFormed() {
		c.Failf("message of kind %d has an unknown kind or inconsistent fields", m.Kind)
	}
}

// CarriesCommand reports whether the command of entry, one of m.Entries, travels with m.
func (m *Message) CarriesCommand(entry *Entry) bool {
	return !m.OmitsOwnCommands || entry.Request.Incarnation != m.Request.Incarnation
}

// IsBulk reports whether m may be large or must stay in order with such messages.
func (m *Message) IsBulk() bool {
	return m.Kind == KindAppend || m.Kind == KindSnapshot || m.Kind == KindForward || m.isProbe()
}

func (m *Message) isProbe() bool { return m.Kind == KindProbe || m.Kind == KindProbeEcho }

func (m *Message) isFromLeader() bool {
	return m.Kind == KindHeartbeat || m.Kind == KindAppend || m.Kind == KindSnapshot
}

func (m *Message) isVoteRequest() bool { return m.Kind == KindVote || m.Kind == KindPreVote }

// isWellFormed checks the conditions under which [Core.Step] accepts m.
func (m *Message) isWellFormed() bool {
	const heartbeatContextSize = 8
	if (m.Snapshot != nil) != (m.Kind == KindSnapshot) || (m.Report != nil) != (m.Kind == KindReport) ||
		(m.Replacement != nil) != (m.Kind == KindReplace) || (m.Leader != nil) != (m.Kind == KindHeartbeat) ||
		(m.Health != nil) != (m.Kind == KindHealth) || m.PaddingSize > MaxProbeSize || (m.PaddingSize > 0) != m.isProbe() || (len(m.Entries) > 0 && (!m.IsBulk() || m.isProbe())) {
		return false
	}
	switch m.Kind {
	case KindAppend:
		for offset, entry := range m.Entries {
			if entry.Index != m.Position.Index+1+uint64(offset) || entry.Term > m.Term {
				return false
			}
		}
		return m.Term != 0
	case KindHeartbeat, KindHeartbeatResponse:
		return m.Term != 0 && (len(m.Context) == 0 || len(m.Context) == heartbeatContextSize)
	case KindAppendResponse, KindVote, KindVoteResponse, KindPreVote, KindPreVoteResponse,
		KindSnapshot, KindTimeoutNow, KindReadIndexResponse:
		return m.Term != 0
	case KindReadIndex:
		return m.Term == 0
	case KindForward:
		return !m.OmitsOwnCommands
	case KindQuery, KindReport, KindNotLeader, KindOverload, KindReplace, KindHealth, KindProbe, KindProbeEcho:
		return true
	}
	return false
}

// toRaft converts m, with placeholders for its entries.
func (m *Message) toRaft() *raftpb.Message {
	message := &raftpb.Message{
		Type: raftpb.MessageType(m.Kind).Enum(), From: new(m.From), To: new(m.To), Term: new(m.Term),
		LogTerm: new(m.Position.Term), Index: new(m.Position.Index), Commit: new(m.CommitIndex),
		Reject: new(m.IsRejection), RejectHint: new(m.RejectHint), Context: m.Context,
		Entries: newPlaceholders(m.Entries),
	}
	if m.Snapshot != nil {
		message.Snapshot = m.Snapshot.toRaft()
	}
	if m.Kind == KindReadIndex || m.Kind == KindReadIndexResponse {
		message.Entries, message.Context = []*raftpb.Entry{{Data: m.Context}}, nil
	}
	return message
}

// convertFromRaft converts message, without its entries and snapshot.
func convertFromRaft(message *raftpb.Message) Message {
	m := Message{
		Kind: Kind(message.GetType()), To: message.GetTo(), Term: message.GetTerm(),
		Position:    Position{Term: message.GetLogTerm(), Index: message.GetIndex()},
		CommitIndex: message.GetCommit(), IsRejection: message.GetReject(),
		RejectHint: message.GetRejectHint(), Context: message.GetContext(),
	}
	if m.Kind == KindReadIndex || m.Kind == KindReadIndexResponse {
		m.Context = message.GetEntries()[0].GetData()
	}
	return m
}

func (s *Snapshot) toRaft() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(s.Term), Index: new(s.Index), ConfState: s.Membership.toConfState(),
	}}
}
