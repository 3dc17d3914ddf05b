package e2e_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/platform/subprocess"
	"blindcohort/internal/tests/clustertest"
)

func TestServerAndMeterOutliveTheirLogStream(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildProgram(t)
	c := clustertest.Start(t, clustertest.Options{})
	ctx, cancel := context.WithCancel(c.NewContext())
	defer cancel()
	member := c.Layout.Groups[1][0]
	c.StopServer(member)
	g := enrollGateway(t, executable, c.Authority, gatewayMeterID)
	g.writeReadings(30*24, time.Hour)

	reader, writer, err := os.Pipe()
	c.Check(err)
	defer func() { _ = writer.Close() }()
	c.Check(reader.Close())
	for _, commandLine := range []string{
		"server --config " + member.ConfigPath,
		"meter --trust trust.pem --credentials credentials.csv --readings home.csv --server " + member.PublicListenAddress,
	} {
		command := exec.CommandContext(context.WithoutCancel(ctx), executable, strings.Fields(commandLine)...)
		command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = g.directory, writer, writer, subprocess.NewAttributes()
		c.Check(subprocess.Start(command))
		exit := make(chan error, 1)
		go func() { exit <- command.Wait(); cancel() }()
		t.Cleanup(func() {
			_ = command.Process.Signal(syscall.SIGTERM)
			if err := <-exit; err != nil {
				t.Errorf("%s ended with %v, expected exit code 0", command.Args[1], err)
			}
		})
	}
	// The meter knows only that server. Its worker logs the forecast before it reports it.
	g.waitUntil(ctx, "a forecast", func() bool { return g.readFile("meter-state/forecast.csv") != "" })
	g.waitForProblems(ctx, "")
}
