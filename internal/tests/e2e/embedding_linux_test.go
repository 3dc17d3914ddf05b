package e2e_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/clustertest"
)

// buildOutsideModule builds examples/gateway as a module of its own, with the dependencies of this one.
func buildOutsideModule(s operatorShell) (programPath string) {
	repository, err := filepath.Abs("../../..")
	s.Check(err)
	directory := s.t.TempDir()
	s.Check(os.CopyFS(directory, os.DirFS(filepath.Join(repository, "examples/gateway"))))
	s.Check(os.WriteFile(filepath.Join(directory, "go.sum"), s.readFile(repository, "go.sum"), 0o600))
	for _, arguments := range [][]string{
		{"mod", "init", "vendor.example/gateway"},
		{"mod", "edit", "-require=blindcohort@v0.0.0", "-replace=blindcohort=" + repository},
		{"build", "-mod=mod", "-buildvcs=false", "-o", "gateway"},
	} {
		command := exec.CommandContext(s.t.Context(), "go", arguments...)
		command.Dir, command.Env = directory, append(os.Environ(), "GOPROXY=off")
		if output, err := command.CombinedOutput(); err != nil {
			s.t.Fatalf("go %v: %v\n%s", arguments, err, output)
		}
	}
	return filepath.Join(directory, "gateway")
}

// selectForecastValues returns a forecast's rows without the columns that describe its origin.
func selectForecastValues(content string) (values string) {
	for row := range strings.FieldsSeq(content) {
		values += strings.Join(strings.Split(row, ",")[:5], ",") + "\n"
	}
	return values
}

func TestLiveReadingsTrainAndForecast(t *testing.T) {
	t.Parallel()
	programPath := clustertest.BuildProgram(t)
	s := newOperatorShell(t, clustertest.Options{EditRequest: func(request *policy.Request) {
		request.MinRosterSize, request.MinUploadFraction = request.MinRosterSize+2, 1
	}})
	ctx, addresses := s.NewContext(), s.Layout.ListPublicAddresses()
	embedded := enrollGateway(t, buildOutsideModule(s), s.Authority, gatewayMeterID)
	embedded.startProgram([]string{"run", addresses[0]})
	embedded.programPath = programPath // for `meter status`

	piped := enrollGateway(t, programPath, s.Authority, gatewayMeterID+1)
	input, source, err := os.Pipe()
	s.Check(err)
	defer source.Close()
	piped.input = input
	piped.startMeter(addresses, "--readings", "-", "--refresh-interval", "1s")
	s.Check(input.Close())
	piped.writeReadings(40*24, time.Hour)
	rows := piped.readFile("home.csv")
	for _, part := range []struct {
		rows     string
		dayCount int
	}{{rows[:len(rows)/2], 20}, {rows[len(rows)/2:], 40}} {
		_, err = source.WriteString(part.rows)
		s.Check(err)
		piped.waitUntil(ctx, "a forecast from the new rows", func() bool {
			return strings.Contains(piped.readFile("meter-state/forecast.csv"), fmt.Sprintf(",%d,untrained", part.dayCount))
		})
	}
	s.Check(source.Close())
	embedded.waitUntil(ctx, "the first forecast", func() bool { return strings.Contains(embedded.readFile("log"), "hours, model state untrained") })

	round := s.OpenRound(ctx)
	waitForHomes := s.StartHomes(ctx)
	summary := s.WaitForSummary(ctx, round)
	if waitForHomes(); summary.Outcome != control.Published || summary.ReceiptCount != len(s.Homes)+2 {
		t.Fatalf("summary is %+v, expected a published round with every receipt", summary)
	}
	for _, g := range []*gateway{embedded, piped} {
		g.waitUntil(ctx, "a forecast with the new models", func() bool { return strings.Contains(g.readFile("meter-state/forecast.csv"), ",training") })
		if status := g.waitForProblems(ctx, ""); status.LastOutcomes[len(status.LastOutcomes)-1].Outcome != meter.OutcomeReceipted || status.LastTraining == nil {
			t.Errorf("status is %+v, expected a training and a receipt", status)
		}
	}

	backupPath := filepath.Join(t.TempDir(), "models.backup")
	s.expectSuccess("operator backup --timeout 5m " + backupPath)
	predicted := selectForecastValues(s.expectSuccess("predict --backup " + backupPath + " --readings " + piped.getPath("home.csv")))
	// After midnight, the prediction has one more day.
	if actual := selectForecastValues(piped.readFile("meter-state/forecast.csv")); !strings.HasPrefix(predicted, actual) && !strings.HasPrefix(actual, predicted) {
		t.Errorf("predict printed\n%s\nexpected the meter's forecast\n%s", predicted, actual)
	}

	daemonID, _ := embedded.readWorkerStatus()
	if environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", daemonID)); !strings.Contains(string(environment), "clobberfree=1") {
		t.Errorf("the embedded daemon %d runs without heap erasure", daemonID)
	}
	embedded.checkError(embedded.process.Process.Signal(syscall.SIGTERM))
	embedded.checkError(embedded.process.Wait())
	if _, err := os.Stat(fmt.Sprintf("/proc/%d", daemonID)); err == nil {
		t.Errorf("the embedded daemon %d has outlived Run", daemonID)
	}
}
