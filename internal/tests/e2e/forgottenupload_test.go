package e2e_test

import (
	"context"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

// The coordinator reboots onto disks from before a round that its shard has not sealed.
func TestForgottenUploadPhaseCountsAsSpent(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round up to its uploads")
	}
	c := &processCluster{operatorShell: newOperatorShell(t, clustertest.Options{})}
	ctx, cancelHomes := context.WithCancel(c.NewContext())
	defer cancelHomes()
	c.ctx = ctx
	restartCoordinator := func(editDisk func(*localcluster.Server)) {
		for _, member := range c.Layout.Groups[0] {
			c.StopServer(member)
		}
		for _, member := range c.Layout.Groups[0] {
			editDisk(member)
			c.StartServer(member)
		}
	}
	restartCoordinator(c.copyDisk)
	c.openRound(protocol.RouteRecord)
	c.completeBatch()
	restartCoordinator(func(member *localcluster.Server) {
		c.restoreDisk(member)
		c.eraseWitness(member)
	})
	status, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool { return len(status.StateLosses) > 0 })
	c.Check(err)
	if count := status.Spending.UploadRoundCount; count != 1 {
		t.Errorf("UploadRoundCount is %d after %d receipts, expected 1", count, c.releasedMeterCount)
	}
	if len(status.History) != 1 || status.History[0].Round != c.round || status.History[0].Outcome != control.Unknown {
		t.Errorf("the history is %+v, expected round %v with an unknown outcome", status.History, c.round)
	}
	cancelHomes()
	c.waitForHomes()
}

// Every server reboots onto a disk from before a round whose meters are then off.
func TestUnreportedRollbackKeepsThePrivacyBoundAndReusesNoRound(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs a round up to its uploads")
	}
	c := &processCluster{operatorShell: newOperatorShell(t, clustertest.Options{})}
	ctx := c.NewContext()
	homesContext, cancelHomes := context.WithCancel(ctx)
	defer cancelHomes()
	c.ctx = homesContext
	restartServers := func(editDisk func(*localcluster.Server)) {
		for _, member := range c.Layout.ListServers() {
			c.StopServer(member)
		}
		for _, member := range c.Layout.ListServers() {
			editDisk(member)
			c.StartServer(member)
		}
	}
	restartServers(c.copyDisk)
	c.openRound(protocol.RouteRecord)
	c.completeBatch()
	cancelHomes()
	c.waitForHomes()
	boundAfterUploads := *c.getReport().Privacy.EpsilonBound
	restartServers(func(member *localcluster.Server) {
		c.restoreDisk(member)
		c.eraseWitness(member)
	})
	status, err := c.WaitForStatus(ctx, localcluster.HasCaughtUp)
	c.Check(err)
	charged, err := meter.New(c.Homes[0].Config)
	c.Check(err)
	if spentRho := charged.GetLedger().SpentRho; spentRho == 0 || status.Spending != (control.Spending{}) || len(status.StateLosses) > 0 {
		t.Errorf("a meter has spent %v, the spending is %+v and the losses are %+v, expected that only the meter knows of a charge",
			spentRho, status.Spending, status.StateLosses)
	}
	if bound := *c.getReport().Privacy.EpsilonBound; bound == 0 || bound < boundAfterUploads {
		t.Errorf("EpsilonBound is %v after the rollback, expected at least %v", bound, boundAfterUploads)
	}
	if round := c.OpenRound(ctx); round <= c.round {
		t.Errorf("round %v opens after the forgotten round %v", round, c.round)
	}
}
