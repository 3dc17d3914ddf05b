package server

import (
	"context"
	"slices"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
)

// serveRelay serves [control.RouteRelay]. The caller and this server have the same role, so the request
// gains no permission.
func (s *server) serveRelay(ctx context.Context, call *httpapi.Call) error {
	id, members := call.GetUint("id", 64), s.node.Status().Members
	body, err := call.ReadAll(ctx, control.MaxMessageSize)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(members, func(member replica.Member) bool { return member.ID == id })
	if index < 0 {
		return protocol.Errorf(protocol.Unavailable, "replica %d of %s knows no member %d", s.config.ID, s.config.Group, id)
	}
	response, err := s.peers.Forward(ctx, call.GetMethod(), members[index].PeerAddress, call.GetString("path"), body)
	if err != nil {
		return err
	}
	return call.WriteBytes(response)
}
