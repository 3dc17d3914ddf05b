// Package e2e_test runs whole rounds with the servers and the meters in one process.
package e2e_test

import (
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

func TestRoundsReleaseExactTotals(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2, EditRequest: clustertest.RequireEveryUpload})
	ctx := cluster.NewContext()
	for range 2 {
		summary := cluster.RunRound(ctx)
		t.Logf("%+v", summary)
		if summary.Outcome != control.Published || !summary.Slots[0].Released || summary.Slots[1].Released {
			t.Fatalf("summary is %+v, expected slot 0 released and slot 1 refused", summary)
		}
		for index, home := range cluster.Homes {
			if home.Err != nil || home.Result.Outcome != meter.OutcomeReceipted {
				t.Fatalf("home %d has outcome %q and error %v, expected a receipt", index, home.Result.Outcome, home.Err)
			}
		}
	}
}
