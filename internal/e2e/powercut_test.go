package e2e_test

import (
	"strings"
	"testing"

	"blindcohort/internal/control"
)

func TestRoundBeforeItsUploadsIsReplacedAfterAPowerCutAndWaitsForNoReceipt(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round on server processes")
	}
	c := startProcessCluster(t)
	interrupted := c.OpenRound(c.ctx)
	c.killAndEdit(c.Layout.ListServers(), c.eraseWitness)
	c.start(c.Layout.ListServers()...)
	round := c.WaitForOpening(c.ctx, interrupted+1)
	if summary := c.WaitForSummary(c.ctx, interrupted); !summary.IsCommitteeReplaced() {
		t.Errorf("the summary is %+v, expected a replacement", summary)
	}
	waitForHomes := c.StartHomes(c.ctx)
	status, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool {
		return status.Round > round || strings.Contains(status.WaitingFor, "present their receipts")
	})
	if c.Check(err); status.Round == round {
		t.Errorf("the replacement waits for %s", status.WaitingFor)
	}
	summary := c.WaitForSummary(c.ctx, round)
	waitForHomes()
	if c.CheckTotals(c.ctx, summary); summary.Outcome != control.Published || len(c.getReport().StateLosses) > 0 {
		t.Errorf("the summary is %+v, expected a result and no loss", summary)
	}
}
