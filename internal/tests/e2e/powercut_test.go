package e2e_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

func TestRoundBeforeItsUploadsIsReplacedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round on server processes")
	}
	c := startProcessCluster(t)
	interrupted := c.OpenRound(c.ctx)
	c.killAndEdit(c.Layout.ListServers(), c.eraseWitness)
	c.start(c.Layout.ListServers()...)
	round := c.WaitForOpening(c.ctx, interrupted+1)
	if summary := c.WaitForSummary(c.ctx, interrupted); !summary.IsRetried() || summary.Outcome != control.Unknown {
		t.Errorf("the summary is %+v, expected a retry, and an unknown outcome because restored disks look the same", summary)
	}
	waitForHomes := c.StartHomes(c.ctx)
	summary := c.WaitForSummary(c.ctx, round)
	waitForHomes()
	if c.CheckTotals(c.ctx, summary); summary.Outcome != control.Published || len(c.getReport().StateLosses) > 0 {
		t.Errorf("the summary is %+v, expected a result and no loss", summary)
	}
}

// All disks are from before a published round, so only the meters know of it.
func TestMetersRevealARoundThatEveryServerHasForgotten(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs two rounds on server processes")
	}
	c := startProcessCluster(t)
	servers := c.Layout.ListServers()
	c.killAndEdit(servers, c.copyDisk)
	c.start(servers...)
	c.pollsForResult = true
	c.openRound(protocol.RouteRecord)
	c.finishRound()
	receiptPath := c.writeFile(protocol.MarshalReceiptFile(c.Homes[0].Result.Receipt))
	c.killAndEdit(servers, c.restoreDisk, c.eraseWitness)
	c.start(servers...)

	if round := c.OpenRound(c.ctx); round <= c.round {
		t.Fatalf("round %v opens after the forgotten round %v", round, c.round)
	}
	// The first receipt can end the round before other homes have seen it. Those wait for the next one.
	homesCtx, stopHomes := context.WithCancel(c.ctx)
	var homes sync.WaitGroup
	for _, home := range c.Homes {
		homes.Go(func() { home.Participate(homesCtx) })
	}
	status, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseIdle.String() })
	stopHomes()
	homes.Wait()
	if c.Check(err); status.HaltReason == "" || status.Step != 1 {
		t.Fatalf("HaltReason is %q at step %d, expected a halt before the outdated models are trained", status.HaltReason, status.Step)
	}
	c.expectSuccess("status", "a meter has presented a receipt of round "+c.round.String(), "it may have been published")
	c.expectFailure("receipt verify "+receiptPath, "is unknown")
	c.expectResult()
}

func TestOldTaskFileOnARebuiltClusterReportsItsRoundsAndSkipsTheirDraws(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round")
	}
	s := newOperatorShell(t, clustertest.Options{EditRequest: func(request *policy.Request) { request.DrawInterval = time.Hour }})
	ctx := s.NewContext()
	forgotten := s.OpenRound(ctx)
	waitForHomes := s.StartHomes(ctx)
	s.WaitForSummary(ctx, forgotten)
	waitForHomes()
	rebuildCluster(s, false)
	s.expectSuccess("operator task --discard-models " + s.writeFile(wire.Marshal(s.Task)))
	holder, err := meter.New(s.Homes[0].Config)
	s.Check(err)
	s.Check(holder.Refresh(ctx, s.WaitForTask(ctx, 1)))
	haltCtx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	status, err := s.WaitForStatus(haltCtx, func(status *control.Status) bool { return status.HaltReason != "" && status.Draws != nil })
	s.Check(err)
	if expected := s.Task.Policy.GetDrawTime(policy.DrawIndexCount); !status.Draws.NextTime.Equal(expected) {
		t.Errorf("the next draw is at %v, expected %v", status.Draws.NextTime, expected)
	}
	s.expectSuccess("status", "a meter has presented a receipt of round "+forgotten.String())
}

func TestRollingRestartOfTheCoordinatorReplacesNoRound(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	ctx := c.NewContext()
	round := c.OpenRound(ctx)
	for _, member := range c.Layout.Groups[0] {
		c.StopServer(member)
		restartTime := time.Now()
		c.StartServer(member)
		status, err := c.WaitForStatus(ctx, func(status *control.Status) bool {
			return !slices.ContainsFunc(status.Groups[0].Replicas, func(member control.MemberStatus) bool {
				return member.FirstObservedRound == 0 || member.FirstObservedRound > status.Round || member.Time.Before(restartTime)
			})
		})
		if c.Check(err); status.Round != round || status.MayHaveForgottenSteps {
			t.Fatalf("the round is %v and MayHaveForgottenSteps is %t after the restart of %s, expected %v and false", status.Round, status.MayHaveForgottenSteps, member.GetName(), round)
		}
	}
}
