package coordinator

import (
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// setMembers adds a shard, or records a change of a group's replicas.
type setMembers struct {
	Group   string
	Members []replica.Member
}

func (m *setMembers) Code(c *wire.Codec) {
	c.String(&m.Group)
	wire.List(c, &m.Members)
}

func (m *setMembers) Apply(s *State, _ []byte) error {
	index, isShard := control.ParseShardGroup(m.Group)
	switch {
	case len(m.Members) == 0:
		return protocol.Errorf(protocol.Malformed, "group %s has no members", m.Group)
	case !isShard && slices.Equal(m.Members, s.coordinator), isShard && index < len(s.shards) && slices.Equal(m.Members, s.shards[index]):
		return nil
	case !isShard:
		s.coordinator = m.Members
	case index < len(s.shards):
		s.shards = slices.Clone(s.shards)
		s.shards[index] = m.Members
	case index > len(s.shards):
		return protocol.Errorf(protocol.Conflict, "add %s before %s", control.FormatShardGroup(len(s.shards)), m.Group)
	case s.task != nil && index >= s.task.Policy.GetRangeLimit():
		return protocol.Errorf(protocol.Conflict, "the task draws verifiers for at most %d shards", s.task.Policy.GetRangeLimit())
	default:
		s.shards = append(s.shards, m.Members)
	}
	s.revision++
	return nil
}

// addShard is [setMembers] for a group that must not displace another.
type addShard struct{ setMembers }

func (a *addShard) Apply(s *State, _ []byte) error {
	isMember := func(registered replica.Member) bool {
		return slices.ContainsFunc(a.Members, func(member replica.Member) bool { return member.PeerAddress == registered.PeerAddress })
	}
	if index, isShard := control.ParseShardGroup(a.Group); isShard && index < len(s.shards) && !slices.ContainsFunc(s.shards[index], isMember) {
		return protocol.Errorf(protocol.Conflict, "%s is registered with other replicas; correct `group` in the new replicas' "+
			"configurations, or pass --replace if the old ones are lost", a.Group)
	}
	return a.setMembers.Apply(s, nil)
}
