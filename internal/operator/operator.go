// Package operator is the operator's side of the control API: it connects with an operator's
// certificate, repeats requests across leader changes, and waits for their effect. Start with [Connect].
package operator

import (
	"context"
	"fmt"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/overview"
)

// Settings says how to reach a cluster.
type Settings struct {
	TrustPath       string
	CertificatePath string
	// ClusterDirectory is optional. Its notes of published tasks are always checked, and new notes go there if TrustPath is a pipe.
	ClusterDirectory string
	// CoordinatorAddresses holds the peer address of at least one replica of the coordinator.
	CoordinatorAddresses []string
	// ShardAddresses holds the peer addresses of each shard, if they are known without the coordinator.
	ShardAddresses [][]string
}

// Client is a connection to a cluster. Its methods retry until their context is done, unless a
// server refuses the request.
type Client struct {
	Trust    *identity.Trust
	settings Settings
	node     *identity.Node
	control  *control.Client
}

// Connect loads the certificates. It contacts no server yet.
func Connect(settings Settings) (*Client, error) {
	for _, address := range settings.CoordinatorAddresses {
		if err := policy.CheckAddress(address); err != nil {
			return nil, fmt.Errorf("--coordinator: %w", err)
		}
	}
	trust, err := identity.LoadTrust(settings.TrustPath)
	if err != nil {
		return nil, err
	}
	if err := checkNoPrivateKey(settings.TrustPath); err != nil {
		return nil, err
	}
	node, err := identity.LoadNode(settings.CertificatePath, trust)
	if err != nil {
		return nil, err
	}
	return &Client{trust, settings, node, control.NewClient(node.NewPeerClientTLS(), control.DialTCP)}, nil
}

// checkNoPrivateKey refuses a trust file from which [Client.saveTrust] would erase a key.
func checkNoPrivateKey(trustPath string) error {
	found, err := identity.HasPrivateKey(trustPath)
	if found {
		return fmt.Errorf("trust file %s holds a private key, expected a copy of the authority's trust.pem", trustPath)
	}
	return err
}

// Close closes the client's connections.
func (c *Client) Close() { c.control.Close() }

// CallCoordinator repeats call until a replica of the coordinator accepts or refuses it. The call may
// make one change, which takes effect once even if a response is lost.
func (c *Client) CallCoordinator(ctx context.Context, call func(control.Group) error) error {
	coordinator := c.control.NewGroup(c.settings.CoordinatorAddresses...).WithNewRequestID()
	return control.Retry(ctx, func() error { return call(coordinator) })
}

// AbandonRound ends the open round without a result, and returns its [overview.FormatRound]. The request names the latest round
// that has opened, so that a retry cannot end a later one. The coordinator accepts a repetition.
func (c *Client) AbandonRound(ctx context.Context) (string, error) {
	report, err := c.GetReport(ctx)
	if err != nil {
		return "", err
	}
	var round protocol.RoundID
	if overview.HasReached(report.Status, protocol.PhaseCheckIn) {
		round = report.Round
	} else if len(report.History) > 0 {
		round = report.History[len(report.History)-1].Round
	}
	return overview.FormatRound(report.Status, round), c.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.AbandonRound(ctx, round) })
}
