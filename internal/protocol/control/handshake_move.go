package control

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteHandshakeMove is a route of a shard, for the coordinator.
const RouteHandshakeMove protocol.Route = "POST /handshake-moves"

// HandshakeMove tells a replica to defer up to Count connections that wait for their TLS handshake, without a delay. Their meters
// connect again to a random replica.
type HandshakeMove struct{ Count int }

// Code implements [wire.Message].
func (m *HandshakeMove) Code(c *wire.Codec) { c.Int(&m.Count) }

// SendHandshakeMove makes a replica perform move. Nothing depends on its success.
func (g Group) SendHandshakeMove(ctx context.Context, move HandshakeMove) error {
	return g.post(ctx, &move, RouteHandshakeMove)
}
