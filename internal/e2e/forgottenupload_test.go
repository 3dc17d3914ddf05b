package e2e_test

import (
	"context"
	"testing"

	"blindcohort/internal/clustertest"
	"blindcohort/internal/control"
	"blindcohort/internal/localcluster"
	"blindcohort/internal/protocol"
)

// The coordinator reboots onto disks from before a round that its shard has not sealed.
func TestForgottenUploadPhaseCountsAsSpent(t *testing.T) {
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
