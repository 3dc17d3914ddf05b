package server

import (
	"context"

	"blindcohort/internal/server/httpapi"
)

func (s *server) serveRelay(ctx context.Context, call *httpapi.Call) error {
	return call.RelayToMember(ctx, s.peers, s.config.Group, s.node.GetStatus().Members)
}
