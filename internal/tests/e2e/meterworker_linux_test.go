package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/daemon"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/clustertest"
)

// Each meter's worker fails in every window, and the round still needs every upload.
func TestFailingWorkerCostsNoUpload(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := startClusterForGateways(t, 3)
	ctx, addresses := cluster.NewContext(), cluster.Layout.ListPublicAddresses()
	killed := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID)
	crashing := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID+1)
	hanging := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID+2)
	gateways := []*gateway{killed, crashing, hanging}
	for _, g := range gateways {
		// Opening a pipe without a writer blocks, so no worker finishes before its signal.
		g.checkError(syscall.Mkfifo(g.getPath("meter-state/home.json"), 0o600))
		// These settings have passed their check in an earlier run. The readings file is missing now.
		g.checkError(store.SaveJSON(g.getPath("meter-state/settings.json"), &daemon.Settings{ReadingsPath: "home.csv", SettingsID: worker.ComputeSettingsID(readings.Options{})}))
		g.startMeter(addresses, "--refresh-interval", "1s", "--training-time", "1s")
	}
	for g, signal := range map[*gateway]syscall.Signal{killed: syscall.SIGKILL, crashing: syscall.SIGABRT} {
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				if pid, _ := g.readWorkerStatus(); pid != 0 && g.hasExecutedWorker(pid) {
					_ = syscall.Kill(pid, signal) // fails if the worker has exited
				}
			}
		}()
	}
	round := cluster.OpenRound(ctx)
	waitForHomes := cluster.StartHomes(ctx)
	summary := cluster.WaitForSummary(ctx, round)
	if waitForHomes(); summary.Outcome != control.Published || summary.ReceiptCount != len(cluster.Homes)+len(gateways) {
		for _, g := range gateways {
			t.Log(g.readFile("log"))
		}
		t.Fatalf("summary is %+v, expected a published round with every receipt", summary)
	}
	for _, g := range gateways {
		g.waitUntil(ctx, "a receipt", func() bool { return strings.Contains(g.readFile("log"), "outcome=receipted") })
		if hasExited := strings.Contains(g.readFile("log"), "the worker has exited"); hasExited != (g != hanging) {
			t.Errorf("a worker has exited: %v, expected %v; the meter's log:\n%s", hasExited, g != hanging, g.readFile("log"))
		}
	}
	hanging.waitUntil(ctx, "a worker that the kernel would kill before the meter", func() bool {
		pid, _ := hanging.readWorkerStatus()
		score, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid)) // an error is a mismatch
		return string(score) == "1000\n"
	})
}

// hasExecutedWorker reports whether the child pid has another command line than the meter. Until then it shares
// the meter's memory, and Go's probe for pidfd support even has its signal handlers, so SIGABRT would crash the meter.
func (g *gateway) hasExecutedWorker(pid int) bool {
	child, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // empty after its exit
	parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", g.process.Process.Pid))
	return len(child) > 0 && string(child) != string(parent)
}

// Every meter loses its worker just before the round, and has no refresh window in which to replace it.
func TestMeterTrainsAfterLosingItsWorker(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := startClusterForGateways(t, 4)
	ctx, addresses := cluster.NewContext(), cluster.Layout.ListPublicAddresses()
	// An upgrade that installs each version in its own directory removes the path of the running program.
	removedPath := filepath.Join(t.TempDir(), "blindcohort")
	cluster.Check(os.Link(programPath, removedPath))
	var gateways []*gateway
	for index, test := range []struct {
		programPath string
		signals     []syscall.Signal
	}{
		{programPath, []syscall.Signal{syscall.SIGKILL}},
		{programPath, []syscall.Signal{syscall.SIGTERM}}, // stays pending until the training window
		{programPath, []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}},
		{removedPath, []syscall.Signal{syscall.SIGKILL}},
	} {
		g := enrollGateway(t, test.programPath, cluster.Authority, identity.MeterID(gatewayMeterID+index))
		g.writeReadings(92*24, time.Hour)
		g.startMeter(addresses, "--rounds", "1", "--refresh-interval", "1h")
		g.programPath, gateways = programPath, append(gateways, g)
		g.waitUntil(ctx, "the first bundle", func() bool { return g.readFile("meter-state/bundle") != "" })
		if test.programPath == removedPath {
			g.checkError(os.Remove(removedPath))
		}
		pid, _ := g.readWorkerStatus()
		if pid == 0 {
			t.Fatal("the meter has no worker")
		}
		for _, signal := range test.signals {
			g.checkError(syscall.Kill(pid, signal))
		}
	}

	round := cluster.OpenRound(ctx)
	waitForHomes := cluster.StartHomes(ctx)
	cluster.WaitForSummary(ctx, round)
	waitForHomes()
	for index, g := range gateways {
		g.checkError(g.process.Wait())
		if status, codes := g.getStatus(ctx); codes != "" || status.LastTraining == nil {
			t.Errorf("meter %d has the problems %v and the last training %+v, expected a training without problems", index, status.Problems, status.LastTraining)
		}
	}
}
