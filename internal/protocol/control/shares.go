package control

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// RouteShares is a route of the coordinator, for its other replicas. It returns the [protocol.Sealed] shares of a [ShareSelection],
// from the replica's memory or from the replica that has received that set. The other members' entries are empty.
const RouteShares protocol.Route = "GET /shares/{set}/{remainder}/{modulus}"

// shareStallTimeout is how long a replica may send no byte of its shares.
const shareStallTimeout = 2 * time.Second

// ShareSelection names the shares of one set whose member indexes have the given remainder.
type ShareSelection struct {
	SetID              uint64
	Remainder, Modulus int
}

// GetShares calls [RouteShares] on the group's first replica.
func (g Group) GetShares(ctx context.Context, selection ShareSelection) (shares protocol.Sealed, err error) {
	method, path := RouteShares.Expand(selection.SetID, selection.Remainder, selection.Modulus)
	err = g.client.stream(ctx, shareStallTimeout, method, "https://"+g.addresses[0]+path, nil, func(response *http.Response) error {
		if response.ContentLength < 0 || response.ContentLength > MaxMessageSize {
			return fmt.Errorf("the response has Content-Length %d, expected 0 to %d", response.ContentLength, MaxMessageSize)
		}
		body := make([]byte, response.ContentLength) // a growing buffer would copy the megabytes several times
		if _, err := io.ReadFull(response.Body, body); err != nil {
			return err
		}
		return wire.Unmarshal(body, &shares)
	})
	return shares, err
}

// TransferEstimate extrapolates a dealer's transfer of its shares at its mean rate.
type TransferEstimate struct {
	Duration  time.Duration `json:"duration_ns"`
	Remainder time.Duration `json:"remainder_ns"` // zero once it is complete
}
