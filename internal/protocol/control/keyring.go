package control

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

// RouteKeyring is a route of every server, which answers it even without a leader.
const RouteKeyring protocol.Route = "POST /keyring"

// SendKeyring returns once a replica has saved keyring. The warning is empty unless the replica needs a new certificate file.
func (g Group) SendKeyring(ctx context.Context, keyring *identity.Keyring) (warning string, err error) {
	response, err := g.call(ctx, keyring, RouteKeyring)
	return string(response), err
}
