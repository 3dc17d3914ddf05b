package e2e_test

import (
	"fmt"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// TestCoordinatorReturnsToARoundThatItHasPublished restores copies of all its disks from that round's upload phase.
func TestCoordinatorReturnsToARoundThatItHasPublished(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs two rounds on server processes")
	}
	for name, isRebooted := range map[string]bool{"the witnesses show the loss": false, "only the shards show the loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProcessCluster(t)
			c.openRound(protocol.RouteRecord)
			c.completeBatch()
			c.Check(control.Retry(c.ctx, func() error { return c.AllowRounds(c.ctx, 1) }))
			c.killAndEdit(c.coordinator, c.copyDisk)
			c.start(c.coordinator...)
			c.Check(control.Retry(c.ctx, func() error { return c.AllowRounds(c.ctx, 0) }))
			if published := c.finishRound(); published.Outcome != control.Published {
				t.Fatalf("summary is %+v, expected a result", published)
			}
			lastVersion := c.getReport().Round
			c.killAndEdit(c.coordinator, c.restoreDisk)
			if isRebooted {
				c.killAndEdit(c.coordinator, c.eraseWitness)
			}

			if summary := c.finishRound(); summary.Round != c.round || summary.Outcome != control.Unknown {
				t.Fatalf("summary is %+v, expected an unknown outcome of round %v", summary, c.round)
			}
			if report := c.getReport(); report.State != overview.StateHalted || report.RemainingRoundCount != 1 || report.Round <= lastVersion || len(report.StateLosses) != 1 {
				t.Errorf("training is %s in round %v with allowance %d and losses %+v; expected one loss and a halt after version %v",
					report.State, report.Round, report.RemainingRoundCount, report.StateLosses, lastVersion)
			}
			c.expectSuccess("status", "Lost state", "the shards had reached round "+lastVersion.String(), "operator resume", "may be older",
				"from step 1 of task 1", "it may have been published")
			c.expectTexts("metrics", c.readLeaderMetrics(), []string{
				`last_round_outcome{outcome="unknown"} 1`, `state_losses_total{group="coordinator"} 1`, `training_state{state="halted"} 1`,
			})
			receiptPath := c.writeFile(protocol.MarshalReceiptFile(c.Homes[0].Result.Receipt))
			c.expectFailure("receipt verify "+receiptPath, fmt.Sprintf("the outcome of round %v is unknown", c.round))

			c.expectSuccess("operator resume --rounds 1")
			wait := c.StartHomes(c.ctx)
			summary := c.WaitForSummary(c.ctx, c.WaitForOpening(c.ctx, lastVersion+1))
			wait()
			c.CheckTotals(c.ctx, summary)
			if summary.Outcome != control.Published {
				t.Errorf("summary is %+v, expected a result", summary)
			}
		})
	}
}
