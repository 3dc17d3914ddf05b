package e2e_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/releasedtest"
)

// releasedCluster runs this build's servers on the directories that the release left. Their logs name
// fixed ports, so each of those addresses is mapped to a listener on an unused port.
type releasedCluster struct {
	*localcluster.Layout
	release   releasedtest.Release
	listeners map[string]net.Listener
}

func startReleasedCluster(t *testing.T, release releasedtest.Release) *releasedCluster {
	t.Helper()
	layout, err := localcluster.LoadLayout(release.ExtractArchive(t, "cluster.zip"))
	releasedtest.Check(t, err)
	c := &releasedCluster{layout, release, map[string]net.Listener{}}
	c.renewCertificate(t, filepath.Join(layout.Directory, localcluster.OperatorFileName))
	for _, member := range layout.ListServers() {
		c.renewCertificate(t, member.CertificateFile)
		member.OperationsAddress = server.OperationsDisabled
		for _, address := range []string{member.PublicListenAddress, member.PeerListenAddress} {
			c.listeners[address], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			releasedtest.Check(t, err)
		}
	}
	environment := server.NewEnvironment(slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	environment.Dial = c.dialAddress
	environment.Listen = func(address string) (net.Listener, error) { return c.listeners[address], nil }
	var servers sync.WaitGroup
	for _, member := range layout.ListServers() {
		servers.Go(func() {
			if err := server.Run(t.Context(), member.Config, environment); err != nil {
				t.Errorf("server %s stopped: %v", member.GetName(), err)
			}
		})
	}
	t.Cleanup(servers.Wait)
	return c
}

// renewCertificate replaces a certificate, which may have expired since the release issued it.
func (c *releasedCluster) renewCertificate(t *testing.T, path string) {
	t.Helper()
	issuer, err := authority.Open(c.release.GetPath("authority"))
	releasedtest.Check(t, err)
	content, err := os.ReadFile(path)
	releasedtest.Check(t, err)
	content, err = issuer.Renew(content, authority.DefaultValidity)
	releasedtest.Check(t, err)
	releasedtest.Check(t, os.WriteFile(path, content, 0o600))
}

func (c *releasedCluster) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	listener, isKnown := c.listeners[address]
	if !isKnown {
		return nil, fmt.Errorf("address %s is not in the released cluster", address)
	}
	return control.DialTCP(ctx, listener.Addr().String())
}

func (c *releasedCluster) fetchMessage(ctx context.Context, t *testing.T, groupIndex int, request client.Request, message wire.Message) {
	t.Helper()
	var addresses []string
	for _, member := range c.Groups[groupIndex] {
		addresses = append(addresses, member.GetSelf().PublicAddress)
	}
	session := client.New(client.Options{TLS: c.release.LoadTrust(t).NewClientTLS(), Dial: c.dialAddress}).NewSession(addresses)
	defer session.Close()
	request.MaxResponseSize = 1 << 20
	releasedtest.Check(t, session.Fetch(ctx, request, message))
}

func TestReleasedClusterKeepsModelsAndProvesReceipts(t *testing.T) {
	t.Parallel()
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		cluster, trust := startReleasedCluster(t, release), release.LoadTrust(t)
		operator, err := identity.LoadNode(filepath.Join(cluster.Directory, localcluster.OperatorFileName), trust)
		releasedtest.Check(t, err)
		peers := control.NewClient(operator.NewPeerClientTLS(), cluster.dialAddress)
		defer peers.Close()
		coordinator := peers.NewGroup(localcluster.ListPeerAddresses(cluster.Groups[0])...)

		receipt, err := protocol.ParseReceiptFile(release.ReadFile(t, "meter.receipt"))
		releasedtest.Check(t, err)
		// The snapshots are of the round after the receipt's. Only the log entries after them lead to this round, and to
		// the sixth day of weather. Versions that follow the clock are not consecutive.
		expectedRound := receipt.Round + 2
		isExpected := func(status *control.Status) bool {
			if release == releasedtest.Fifth {
				return status.Round >= expectedRound && status.Weather != nil && status.Weather.DayCount == 6
			}
			return status.Round == expectedRound
		}
		var (
			status *control.Status
			backup *control.Backup
		)
		releasedtest.Check(t, control.Retry(ctx, func() (err error) {
			if status, err = coordinator.GetStatus(ctx, 10); err != nil {
				return err
			} else if !isExpected(status) || !localcluster.HasCaughtUp(status) {
				return fmt.Errorf("the coordinator is at round %v, expected every replica at %v", status.Round, expectedRound)
			}
			backup, err = coordinator.GetBackup(ctx)
			return err
		}))
		release.CheckFields(t, "cluster", releasedtest.Fields{"history": status.History, "backup": backup})

		var (
			evidence protocol.Evidence
			proof    merkle.Proof
		)
		cluster.fetchMessage(ctx, t, 0, client.Request{Route: protocol.RouteEvidence, Arguments: []any{receipt.Round}}, &evidence)
		cluster.fetchMessage(ctx, t, 2, client.Request{Route: protocol.RouteInclusion, Body: [][]byte{wire.Marshal(receipt)}}, &proof)
		releasedtest.Check(t, evidence.Task.Verify(trust.GetKey()))
		round, err := protocol.NewRound(receipt.Round, &evidence.Task, trust.GetKey())
		releasedtest.Check(t, err)
		releasedtest.Check(t, round.VerifyInclusion(receipt, &evidence, &proof))
	})
}
