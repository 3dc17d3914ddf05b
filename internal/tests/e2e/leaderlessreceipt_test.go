package e2e_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// The only holder of a lost receipt that runs reaches the shard while no replica can serve, and then stops.
func TestReceiptPresentedToAShardWithoutALeaderEndsTheRound(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("waits for receipts on server processes")
	}
	c := startProcessCluster(t)
	servers := c.Layout.ListServers()
	c.openRound(protocol.RouteRecord)
	c.completeBatch()
	c.killAndEdit(servers, c.copyDisk)
	c.start(servers...)
	c.completeBatch()
	c.omitsReceipts.Store(true)
	holder := c.Homes[batchSizes[0]]
	request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{c.round, protocol.PhaseIdle}}
	c.Check(control.Retry(c.ctx, func() error {
		var ledger meter.Ledger
		_, err := store.Load(holder.Config.Store, "ledger", &ledger)
		if request.Receipt = ledger.Receipt; request.Receipt == nil {
			return errors.Join(err, errors.New("the holder has not saved its receipt"))
		}
		return nil
	}))
	c.killAndEdit(servers, c.restoreDisk, c.eraseWitness)
	c.start(c.shard[:2]...) // they wait for the third, and every majority includes one of them
	for _, member := range c.shard[:2] {
		session := client.New(client.Options{TLS: c.Trust.ClientTLS()}).NewSession([]string{member.PublicListenAddress})
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		c.Check(control.Retry(ctx, func() error {
			if _, err := session.Try(ctx, request); err == nil || !strings.Contains(err.Error(), "answered 503") {
				return errors.Join(err, errors.New("expected a replica that is not serving"))
			}
			return nil
		}))
		cancel()
		session.Close()
	}
	c.expectUnknownOutcome("whose uploads it has no record of")
}
