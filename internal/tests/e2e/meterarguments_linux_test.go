package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/tests/clustertest"
)

func TestMeterErasesItsHeapWithAnyOrderOfArguments(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx := cluster.NewContext()
	flags := "--trust trust.pem --credentials credentials.csv --readings home.csv --refresh-interval 1s --server " + cluster.Layout.ListPublicAddresses()[0]
	for _, format := range []string{"meter %s", "--state meter-state meter %s", "%s meter", "meter %s --"} {
		g := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID)
		g.writeReadings(92*24, time.Hour)
		g.startProgram(strings.Fields(fmt.Sprintf(format, flags)))
		g.waitUntil(ctx, "the start", func() bool { return strings.Contains(g.readFile("log"), "meter started") })
		environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", g.process.Process.Pid))
		g.checkError(err)
		if !strings.Contains(string(environment), "clobberfree=1") {
			t.Fatalf("`blindcohort %s` runs a meter without GODEBUG=clobberfree=1", fmt.Sprintf(format, "FLAGS"))
		}
		g.waitForProblems(ctx, "") // the worker accepts the same arguments
	}
}
