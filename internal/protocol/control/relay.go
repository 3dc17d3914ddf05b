package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"

	"blindcohort/internal/protocol"
)

// RouteRelay is a route of every server, for servers and with any method. The server repeats the request at
// the member of its own group with the given ID, so that one failed link hides no replica from the caller.
const RouteRelay protocol.Route = routeRelayPrefix + "/{path...}"

const routeRelayPrefix protocol.Route = "/relay/{id}"

// RouteShardRelay is like [RouteRelay], but a replica of the coordinator repeats the request at a member of a shard.
const RouteShardRelay protocol.Route = routeShardRelayPrefix + "/{path...}"

const routeShardRelayPrefix protocol.Route = "/shard-relay/{shard}/{id}"

// RelayToShard returns a caller whose requests g, the coordinator, passes on to the member memberID of a shard.
func (g Group) RelayToShard(shardIndex int, memberID uint64) Group {
	_, g.pathPrefix = ("GET " + routeShardRelayPrefix).Expand(shardIndex, memberID)
	return g
}

// RelayTo returns a caller whose requests g's replicas pass on to their group's member memberID.
func (g Group) RelayTo(memberID uint64) Group {
	_, g.pathPrefix = ("GET " + routeRelayPrefix).Expand(memberID)
	return g
}

// Forward sends a relayed request to peerAddress, and copies a successful response to writer while it arrives, so that
// the caller sees the progress of a slow one. After an error it has written nothing.
func (c *Client) Forward(ctx context.Context, writer http.ResponseWriter, method, peerAddress, path string, body []byte) error {
	err := c.stream(ctx, math.MaxInt64, method, fmt.Sprintf("https://%s/%s", peerAddress, path), body, func(response *http.Response) error {
		if response.ContentLength < 0 {
			return errors.New("the response has no Content-Length")
		}
		writer.Header().Set("Content-Length", strconv.FormatInt(response.ContentLength, 10))
		_, _ = io.Copy(writer, response.Body) // the caller notices a truncated body
		return nil
	})
	if err != nil && protocol.GetCode(err) == 0 {
		return protocol.Errorf(protocol.Unavailable, "relay to %s: %v", peerAddress, err)
	}
	return err
}
