package e2e_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// requireEveryReceipt fails if the round is published without an update whose receipt a home holds.
func (c *processCluster) requireEveryReceipt(summary control.RoundSummary) {
	receiptCount := 0
	for _, home := range c.Homes {
		if home.Result.Receipt != nil {
			receiptCount++
		}
	}
	c.t.Logf("round %v is %s with %d updates (%s); %d homes hold a receipt", c.round, summary.Outcome, summary.ReceiptCount, summary.Reason, receiptCount)
	if summary.Outcome == control.Published && summary.ReceiptCount < receiptCount {
		c.t.Errorf("the round is published with %d updates, but %d homes hold a receipt", summary.ReceiptCount, receiptCount)
	}
}

func TestPublishedRoundHasEveryReceipt(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round with real processes for each fault")
	}
	for name, run := range map[string]func(*processCluster){
		"two old disks after a reboot, while the coordinator is down": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:2], c.restoreDisk, c.eraseWitness)
			summary := c.finishRound()
			c.requireEveryReceipt(summary)
			c.CheckTotals(c.ctx, summary)
			if summary.Outcome != control.Published {
				c.t.Errorf("summary is %+v, expected a result, since the lost uploads had no receipts", summary)
			}
		},
		"two old disks after a power cut that follows the receipts at once": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, nil)
			c.killAndEdit(c.Layout.ListServers(), c.eraseWitness)
			c.restoreDisk(c.shard[0])
			c.restoreDisk(c.shard[1])
			c.expectShardLoss(control.Unknown, "shard-0 lost committed state: it lacks 100 receipted updates", "halted")
		},
		"old disks of both groups after a power cut": func(c *processCluster) {
			c.pollsForResult = true
			c.loseSecondBatchInBothGroups()
			c.expectUnknownOutcome("whose uploads it has no record of")
			c.expectRecovery(2)
		},
		"old disks of both groups, and no meter presents its receipt": func(c *processCluster) {
			c.omitsReceipts.Store(true)
			c.loseSecondBatchInBothGroups()
			c.expectUnknownOutcome("key holders have stored a checkpoint")
		},
		"one empty and one bootstrapped disk": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:2], c.eraseDisk, c.eraseWitness)
			c.bootstrapDisk(c.shard[0])
			c.requireEveryReceipt(c.finishRound())
		},
		"two bootstrapped disks": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:2], c.eraseDisk, c.eraseWitness, c.bootstrapDisk)
			c.requireEveryReceipt(c.finishRound())
		},
		"one empty and one old disk without a reboot": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:1], c.eraseDisk)
			c.killAndEdit(c.shard[1:2], c.restoreDisk)
			c.requireEveryReceipt(c.finishRound())
		},
		"the shard forgets the seal and commits more uploads": func(c *processCluster) {
			canEndorse := make(chan struct{})
			c.sealWithoutLastBatch(canEndorse)
			c.reopenShard()
			c.start(c.coordinator...)
			_, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool {
				return status.Round > c.round || status.ReceiptCount == len(c.Homes)
			})
			c.Check(err)
			close(canEndorse)
			c.requireEveryReceipt(c.finishRound())
			c.expectSuccess("status", "Lost state", "since it reached phase seal")
		},
		// Nothing can withdraw the result, but the loss must be reported.
		"the shard forgets the seal after the publication": func(c *processCluster) {
			canEndorse := make(chan struct{})
			c.sealWithoutLastBatch(canEndorse)
			close(canEndorse)
			c.WaitForSummary(c.ctx, c.round)
			c.reopenShard()
			c.requireEveryReceipt(c.finishRound())
			c.expectResult()
			c.expectSuccess("status", "Lost state", "its receipts of round "+c.round.String()+" are no longer the 570 that were endorsed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(startProcessCluster(t))
		})
	}
}

// loseSecondBatchInBothGroups stops all servers on disks from before the receipts of the second batch.
func (c *processCluster) loseSecondBatchInBothGroups() {
	servers := c.Layout.ListServers()
	c.openRound(protocol.RouteRecord)
	c.completeBatch()
	c.killAndEdit(servers, c.copyDisk)
	c.start(servers...)
	c.completeBatch()
	c.killAndEdit(servers, c.restoreDisk, c.eraseWitness)
}

// expectUnknownOutcome finishes a round of which both groups have forgotten a receipt, and therefore perhaps its publication.
func (c *processCluster) expectUnknownOutcome(expectedReason string) {
	if summary := c.finishRound(); summary.Outcome != control.Unknown || !strings.Contains(summary.Reason, expectedReason) {
		c.t.Fatalf("the summary is %+v, expected an unknown outcome with the reason %q", summary, expectedReason)
	}
	if totals, err := c.GetTotals(c.ctx, c.round); err == nil && len(*totals) > 0 {
		c.t.Errorf("round %v has %d totals, expected none", c.round, len(*totals))
	}
	c.expectSuccess("status", "halted", "Lost state", "it may have been published")
	c.expectFailure("receipt verify "+c.writeFile(protocol.MarshalReceiptFile(c.Homes[0].Result.Receipt)), "is unknown")
}

// sealWithoutLastBatch takes a round of 570 uploads to the endorse phase, and copies the shard's disks
// before the seal. The other 30 homes have not sent their records yet.
func (c *processCluster) sealWithoutLastBatch(canEndorse <-chan struct{}) {
	homes := c.Homes
	c.round = c.OpenRound(c.ctx)
	for _, size := range []int{150, 420, 30} {
		batch := &meterBatch{size: size, released: make(chan struct{})}
		batch.completed.Add(size)
		for _, home := range homes[:size] {
			complete := sync.OnceFunc(batch.completed.Done)
			home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if request.Route.HasRecord() {
					<-batch.released
				} else if request.Route == protocol.RouteMessage && request.Arguments[1] == protocol.KindEndorse {
					<-canEndorse
				}
				response, err := send(ctx, request)
				if hasReceipt(request, response) {
					complete()
				}
				return response, err
			}
		}
		c.batches, homes = append(c.batches, batch), homes[size:]
	}
	c.waitForHomes = c.StartHomes(c.ctx)
	c.completeBatch()
	c.kill(c.coordinator...)
	c.commitBatch(570)
	c.killAndEdit(c.shard, c.copyDisk)
	c.start(c.Layout.ListServers()...)
	c.waitForPhase(protocol.PhaseEndorse)
}

// reopenShard stops the coordinator, restores the shard's disks after a reboot, and uploads the last batch.
func (c *processCluster) reopenShard() {
	c.kill(c.coordinator...)
	c.killAndEdit(c.shard, c.restoreDisk, c.eraseWitness)
	c.start(c.shard...)
	c.commitBatch(600)
}
