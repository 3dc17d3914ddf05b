package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/daemon"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

const gatewayMeterID = 20000

// gateway runs the meter command in a directory of its own.
type gateway struct {
	t                      *testing.T
	programPath, directory string
	process                *exec.Cmd
	input                  io.Reader // the next process's standard input
}

func enrollGateway(t *testing.T, programPath string, issuer *authority.Authority, meterID identity.MeterID) *gateway {
	g := &gateway{t: t, programPath: programPath, directory: t.TempDir()}
	keys, err := daemon.Initialize(g.getPath("meter-state"), meterID)
	g.checkError(err)
	g.writeFile("trust.pem", issuer.GetTrustPEM())
	g.writeFile("credentials.csv", authority.FormatCredentials([]identity.Credential{issuer.Enroll(meterID, keys, false)}))
	return g
}

// startClusterForGateways returns a cluster whose rounds need the uploads of all simulated meters and of gatewayCount more.
func startClusterForGateways(t *testing.T, gatewayCount int) *clustertest.Cluster {
	return clustertest.Start(t, clustertest.Options{EditRequest: func(request *policy.Request) {
		request.MinRosterSize += gatewayCount
		request.MinUploadFraction = 1
	}})
}

func (g *gateway) getPath(name string) string { return filepath.Join(g.directory, name) }

func (g *gateway) checkError(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatalf("%v; the meter's log:\n%s", err, g.readFile("log"))
	}
}

func (g *gateway) readFile(name string) string {
	content, _ := os.ReadFile(g.getPath(name)) // empty until the meter has written it
	return string(content)
}

func (g *gateway) writeFile(name string, content []byte) {
	g.checkError(os.WriteFile(g.getPath(name+".new"), content, 0o600))
	g.checkError(os.Rename(g.getPath(name+".new"), g.getPath(name)))
}

// writeReadings writes rowCount readings that end at the last full hour.
func (g *gateway) writeReadings(rowCount int, interval time.Duration) {
	content, end := []byte("timestamp,kwh\n"), time.Now().UTC().Truncate(time.Hour)
	for age := rowCount; age > 0; age-- {
		content = fmt.Appendf(content, "%s,%.3f\n", end.Add(-time.Duration(age)*interval).Format(time.RFC3339), float64(age%17)/10*interval.Hours())
	}
	g.writeFile("home.csv", content)
}

func (g *gateway) startMeter(addresses []string, flags ...string) {
	arguments := strings.Fields("meter --trust trust.pem --credentials credentials.csv --readings home.csv --server " + strings.Join(addresses, ","))
	g.startProgram(append(arguments, flags...))
}

func (g *gateway) startProgram(arguments []string) {
	log, err := os.Create(g.getPath("log"))
	g.checkError(err)
	defer log.Close()
	process := exec.CommandContext(g.t.Context(), g.programPath, arguments...)
	process.Dir, process.Stdin, process.Stderr = g.directory, g.input, log
	g.checkError(process.Start())
	g.process = process
	g.t.Cleanup(func() { _ = process.Wait() })
}

// getStatus runs `meter status`, whose exit code must agree with its output.
func (g *gateway) getStatus(ctx context.Context) (status daemon.Status, problemCodes string) {
	g.t.Helper()
	command := exec.CommandContext(ctx, g.programPath, "meter", "status", "--state", g.getPath("meter-state"), "--json")
	output, err := command.Output()
	g.checkError(json.Unmarshal(output, &status))
	if status.NeedsAttention != (err != nil) {
		g.t.Errorf("meter status ended with %v after printing %s", err, output)
	}
	for _, problem := range status.Problems {
		problemCodes += " " + problem.Code
	}
	return status, strings.TrimSpace(problemCodes)
}

func (g *gateway) waitUntil(ctx context.Context, description string, isDone func() bool) {
	g.t.Helper()
	for !isDone() {
		select {
		case <-ctx.Done():
			g.checkError(fmt.Errorf("timeout while waiting for %s", description))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (g *gateway) waitForProblems(ctx context.Context, expected string) (status daemon.Status) {
	g.t.Helper()
	g.waitUntil(ctx, fmt.Sprintf("the problems %q and a forecast", expected), func() bool {
		var codes string
		status, codes = g.getStatus(ctx)
		return codes == expected && (status.ForecastIssuedAt != nil || strings.Contains(expected, "readings_unreadable"))
	})
	return status
}

// readWorkerStatus returns the fields of /proc/PID/stat that follow the name, or nil if there is no worker.
func (g *gateway) readWorkerStatus() (pid int, fields []string) {
	// A listing can skip a thread while another exits, so it is repeated until it is stable.
	var paths []string
	for isStable := false; !isStable; {
		listed, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", g.process.Process.Pid))
		paths, isStable = listed, slices.Equal(listed, paths)
	}
	for _, path := range paths {
		children, _ := os.ReadFile(path) // the thread may have exited
		if pid, err := strconv.Atoi(string(bytes.TrimSpace(children))); err == nil {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			_, rest, _ := strings.Cut(string(stat), ") ")
			return pid, strings.Fields(rest)
		}
	}
	return 0, nil
}

// Every meter whose settings let it read timestamps must upload in the same round.
func TestMeterCommandCarriesOnAndReports(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	cluster := startClusterForGateways(t, 3)
	ctx, addresses := cluster.NewContext(), cluster.Layout.ListPublicAddresses()
	healthy := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID)
	unreadable := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID+1)
	late := enrollGateway(t, programPath, cluster.Authority, gatewayMeterID+2)
	healthy.writeReadings(92*24, time.Hour)
	late.writeReadings(92*24, time.Hour)
	// This error depends on the home's channels, so it must not keep the meter out.
	unreadable.writeFile("home.csv", []byte("timestamp,home_kwh,vehicle_kwh\n2026-01-12T00:00:00+01:00,1,2\n"))
	healthy.startMeter(addresses, "--rounds", "1")
	unreadable.startMeter(addresses, "--refresh-interval", "1s")
	late.startMeter(addresses, "--refresh-interval", "1s", "--training-time", "1ns")
	var misconfigured []*gateway
	for index, path := range []string{"home.csv", "/dev/stdin"} {
		g := enrollGateway(t, programPath, cluster.Authority, identity.MeterID(gatewayMeterID+3+index))
		g.writeFile("home.csv", []byte("timestamp,home_kwh,vehicle_kwh\n2026-01-12 00:00,1,2\n"))
		g.startMeter(addresses, "--rounds", "1", "--readings", path)
		misconfigured = append(misconfigured, g)
	}
	for _, g := range misconfigured {
		g.waitUntil(ctx, "the first bundle", func() bool { return g.readFile("meter-state/bundle") != "" })
	}

	round := cluster.OpenRound(ctx)
	waitForHomes := cluster.StartHomes(ctx)
	summary := cluster.WaitForSummary(ctx, round)
	if waitForHomes(); summary.Outcome != control.Published || summary.ReceiptCount != len(cluster.Homes)+3 {
		t.Fatalf("summary is %+v, expected a published round with every receipt", summary)
	}

	healthy.checkError(healthy.process.Wait())
	status := healthy.waitForProblems(ctx, "")
	if status.ForecastModels.CompletedStepCount != 1 || status.ForecastModels.State == "untrained" || status.LastOutcomes[0].Step != 1 {
		t.Errorf("the models are %+v after %+v, expected one trained step", status.ForecastModels, status.LastOutcomes)
	}
	if status.SpentEpsilon <= 0 || *status.BundleVersion != cluster.WaitForVersion(ctx, round+1).String() || *status.ReadingsAgeSeconds > 2*3600 ||
		status.LastTraining.Round != round.String() || status.LastOutcomes[0].Outcome != meter.OutcomeReceipted {
		t.Errorf("status is %+v, expected a charge, a receipt, the next bundle and recent readings", status)
	}
	if rowCount := strings.Count(healthy.readFile("meter-state/forecast.csv"), "\n") - 1; rowCount < 48 {
		t.Errorf("the forecast has %d rows, expected two days", rowCount)
	}
	checkOnlyForecastIsPublic(t, healthy.getPath("meter-state"))

	for _, g := range misconfigured {
		g.checkError(g.process.Wait())
		if status := g.waitForProblems(ctx, "misconfigured readings_unreadable"); status.SpentEpsilon != 0 || status.LastOutcomes[0].Outcome != meter.OutcomeMisconfigured {
			t.Errorf("status is %+v, expected the outcome misconfigured and no charge", status)
		}
	}
	late.waitForProblems(ctx, "training_failed")
	unreadable.waitForProblems(ctx, "readings_unreadable training_failed")
	unreadable.writeReadings(92*24, time.Hour)
	unreadable.waitForProblems(ctx, "training_failed")

	// A stopped process ignores every signal but SIGKILL, and must not outlive a meter that crashed.
	pid, _ := late.readWorkerStatus()
	late.checkError(late.process.Process.Signal(syscall.SIGKILL))
	late.waitUntil(ctx, "the worker's exit", func() bool {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		return pid != 0 && (err != nil || strings.Contains(string(stat), ") Z "))
	})
}

func checkOnlyForecastIsPublic(t *testing.T, stateDirectory string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(stateDirectory, "*"))
	for _, path := range append(paths, stateDirectory) {
		expected := map[string]os.FileMode{"meter-state": 0o011, "forecast.csv": 0o044}[filepath.Base(path)]
		if info, err := os.Stat(path); err != nil || info.Mode()&0o077 != expected {
			t.Errorf("%s is %+v with error %v, expected the permissions %v for other users", path, info, err, expected)
		}
	}
}
