package httpapi

import (
	"context"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// RelayToMember repeats a call of [control.RouteRelay] or [control.RouteShardRelay] at one of the members of group.
// The caller and this server must have the same role, so that the request gains no permission.
func (c *Call) RelayToMember(ctx context.Context, peers *control.Client, group string, members []replica.Member) error {
	id := c.GetUint("id", 64)
	body, err := c.ReadAll(ctx, control.MaxMessageSize)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(members, func(member replica.Member) bool { return member.ID == id })
	if index < 0 {
		return protocol.Errorf(protocol.Unavailable, "the relaying replica knows no member %d of %s", id, group)
	}
	return peers.Forward(ctx, c.writer, c.GetMethod(), members[index].PeerAddress, c.GetString("path"), body)
}
