package e2e_test

import (
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

// The roster needs every home, and each has a request open that the shard holds for longer than usual.
func TestFleetWakesWhenTheOperatorResumes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{EditRequest: clustertest.RequireEveryUpload})
	ctx := cluster.NewContext()
	wait := cluster.StartHomes(ctx)
	_, err := cluster.WaitForStatus(ctx, func(status *control.Status) bool {
		sleepingCount := 0
		for _, member := range status.Groups[1].Replicas {
			sleepingCount += member.SleepingCount
		}
		return sleepingCount >= len(cluster.Homes)
	})
	cluster.Check(err)
	summary := cluster.WaitForSummary(ctx, cluster.OpenRound(ctx))
	if wait(); summary.Outcome != control.Published || summary.ReceiptCount != len(cluster.Homes) {
		t.Errorf("summary is %+v, expected a published round with every receipt", summary)
	}
}
