package control

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"net/http"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteSummaryRange is a route of a shard, for the coordinator. It returns bytes of tickets, a roster or a sum whose
// [Descriptor] the replica has returned recently.
const RouteSummaryRange protocol.Route = "GET /summaries/{digest}/{offset}/{size}"

// Descriptor identifies the encoding of a summary: [Tickets], a [Roster] or a [Sum].
type Descriptor struct {
	Digest wire.Digest
	Size   int
}

// NewDescriptor returns the descriptor of encoding.
func NewDescriptor(encoding []byte) Descriptor {
	return Descriptor{sha256.Sum256(encoding), len(encoding)}
}

// Code implements [wire.Message].
func (d *Descriptor) Code(c *wire.Codec) {
	d.Digest.Code(c)
	if c.Int(&d.Size); d.Size > MaxMessageSize {
		c.Failf("size %d exceeds %d", d.Size, MaxMessageSize)
	}
}

// GetDescriptor calls [RouteTickets], [RouteRoster] or [RouteSum].
func (g Group) GetDescriptor(ctx context.Context, route protocol.Route, round protocol.RoundID) (*Descriptor, error) {
	return fetch[Descriptor](ctx, g, route, round)
}

// ReadSummaryRange passes the response of the group's first replica to read while it arrives. It times out only if it stalls.
func (g Group) ReadSummaryRange(ctx context.Context, digest wire.Digest, offset, size int, read func(io.Reader) error) error {
	method, path := RouteSummaryRange.Expand(digest, offset, size)
	err := g.client.stream(ctx, math.MaxInt64, method, "https://"+g.addresses[0]+g.pathPrefix+path, nil,
		func(response *http.Response) error { return read(response.Body) })
	if err != nil {
		return fmt.Errorf("%s: %w", g.addresses[0], err)
	}
	return nil
}
