package e2e_test

import (
	"os"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

// No round opens, so every problem must appear and clear without one.
func TestMeterStatusReportsOutageAndRevocation(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx := cluster.NewContext()
	g := enrollGateway(t, clustertest.BuildProgram(t), cluster.Authority, gatewayMeterID)
	g.writeReadings(92*24, time.Hour)
	g.writeFile("meter-state/rounds.json", []byte(`{"version": 1, "content": [{"outcome": "failed", "error": "refusing the task"}]}`))
	g.startMeter(cluster.Layout.ListPublicAddresses(), "--refresh-interval", "1s")
	g.waitForProblems(ctx, "")

	for _, member := range cluster.Layout.ListServers() {
		cluster.StopServer(member)
	}
	g.waitForProblems(ctx, "unreachable")
	for _, member := range cluster.Layout.ListServers() {
		cluster.StartServer(member)
	}
	g.waitForProblems(ctx, "")

	task, err := cluster.Authority.SignRevocations(cluster.Task, policy.Revocations{Sequence: 1, MeterIDs: []identity.MeterID{gatewayMeterID}})
	cluster.Check(err)
	cluster.Check(cluster.Configure(ctx, clustertest.Schedule, &control.TaskChange{Task: *task}))
	g.waitForProblems(ctx, "revoked")

	g.checkError(g.process.Process.Kill())
	g.checkError(os.Remove(g.getPath("meter-state/forecast.csv")))
	if _, codes := g.getStatus(ctx); codes != "revoked no_forecast" {
		t.Errorf("the problems are %q, expected revoked and no_forecast", codes)
	}
}
