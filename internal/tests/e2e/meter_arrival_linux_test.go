package e2e_test

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/tests/clustertest"
)

// `meter status` reports no_models during the delay, and refers to the log for the cause.
func TestNewMeterLogsTheDelayOfItsFirstConnection(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	g := enrollGateway(t, programPath, cluster.Authority, 600_000)
	g.writeReadings(92*24, time.Hour)
	g.startMeter(cluster.Layout.ListPublicAddresses())
	g.waitUntil(cluster.NewContext(), "a log line with delay=50s", func() bool { return strings.Contains(g.readFile("log"), "delay=50s") })
}
