package e2e_test

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

// TestSilentCommitteeIsReplacedBeforeAnyCharge loses every acceptance of the first round's deals.
func TestSilentCommitteeIsReplacedBeforeAnyCharge(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("waits for the committee's timeout")
	}
	c := clustertest.Start(t, clustertest.Options{})
	ctx, isReplaced := c.NewContext(), make(chan struct{})
	for _, home := range c.Homes {
		home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route == protocol.RouteMessage && request.Arguments[1] == protocol.KindReview {
				<-isReplaced
			}
			return send(ctx, request)
		}
	}
	round := c.OpenRound(ctx)
	wait := c.StartHomes(ctx)
	summary := c.WaitForSummary(ctx, round)
	close(isReplaced)
	wait()
	if !summary.IsCommitteeReplaced() {
		t.Fatalf("summary is %+v, expected a replaced committee", summary)
	}
	for _, home := range c.Homes {
		rebooted, err := meter.New(home.Config)
		c.Check(err)
		if ledger := rebooted.GetLedger(); ledger.LastRound != 0 {
			t.Fatalf("meter %d was charged for round %v", home.Config.Credential.MeterID, ledger.LastRound)
		}
	}
	// The replaced round has not used up the one round that the operator allowed.
	round = c.WaitForOpening(ctx, round+1)
	wait = c.StartHomes(ctx)
	summary = c.WaitForSummary(ctx, round)
	wait()
	if c.CheckTotals(ctx, summary); summary.Outcome != control.Published || summary.ReceiptCount != len(c.Homes) {
		t.Errorf("summary is %+v, expected a result from all %d homes", summary, len(c.Homes))
	}
}

func TestCommitteeIsKeptDuringALongTraining(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("trains for longer than the committee's timeout")
	}
	c := clustertest.Start(t, clustertest.Options{})
	for _, home := range c.Homes {
		home.Config.TrainingTime = 40 * time.Second
	}
	if summary := c.RunRound(c.NewContext()); summary.Outcome != control.Published {
		t.Errorf("summary is %+v, expected a result", summary)
	}
}
