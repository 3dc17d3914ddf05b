package simulate_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/history"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/tests/clustertest"
)

const fleetText = `
online_count = 500
slot_count = 2
parameter_count = 600
shard_count = 1
assignment = "fixed"
groups = [{ profile = "standard", share = 0.8 }, { profile = "night_shift", share = 0.2 }]
pass = { min_receipt_fraction = 0.9, required_release_count = 300 }
`

// shell runs the built binary in a temporary directory that holds scenario.toml.
type shell struct {
	*testing.T
	directory string
}

func newShell(t *testing.T, scenarioText string) shell {
	if testing.Short() {
		t.Skip("builds the binary and runs a cluster")
	}
	clustertest.ReserveCores(t, 8)
	s := shell{t, t.TempDir()}
	s.checkError(os.WriteFile(filepath.Join(s.directory, "scenario.toml"), []byte(scenarioText), 0o600))
	return s
}

func (s shell) checkError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// startCommand returns a function that waits for the command. The end of the test interrupts it.
func (s shell) startCommand(commandLine string) (wait func() error) {
	return s.startCommandWithOutput(commandLine, new(bytes.Buffer))
}

func (s shell) startCommandWithOutput(commandLine string, output *bytes.Buffer) (wait func() error) {
	command := exec.CommandContext(s.Context(), clustertest.BuildProgram(s.T), strings.Fields(commandLine)...)
	command.Dir, command.Stdout, command.Stderr = s.directory, output, output
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	s.checkError(command.Start())
	s.Cleanup(func() {
		_ = command.Wait()
		s.Logf("%s:\n%s", commandLine, output)
	})
	return command.Wait
}

// startCluster returns once the servers of a cluster with one shard are starting.
func (s shell) startCluster() (layout *localcluster.Layout) {
	s.Cleanup(func() { // runs after the cluster has exited
		if layout == nil {
			return
		}
		for _, member := range layout.ListServers() {
			if _, err := os.Stat(member.WitnessDirectory); err == nil {
				s.Errorf("the cluster has not removed %s", member.WitnessDirectory)
			}
		}
	})
	s.startCommand("cluster --shards 1")
	s.checkError(control.Retry(s.Context(), func() (err error) {
		if layout, err = localcluster.LoadLayout(filepath.Join(s.directory, "cluster")); err == nil {
			_, err = os.Stat(filepath.Join(layout.ListServers()[0].Directory, localcluster.LogFileName))
		}
		return err
	}))
	return layout
}

// readReport checks the only round of report.json, and returns the report.
func (s shell) readReport() (result report.Report) {
	content, err := os.ReadFile(filepath.Join(s.directory, "report.json"))
	s.checkError(err)
	s.checkError(json.Unmarshal(content, &result))
	if len(result.Rounds) != 1 || !result.Rounds[0].Slots[0].Exact || result.Rounds[0].Slots[1].Released {
		s.Fatalf("expected one round with an exact and a refused slot:\n%s", content)
	}
	return result
}

func TestSampledRoundWithResultPolls(t *testing.T) {
	t.Parallel()
	s := newShell(t, strings.Replace(fleetText, "online_count = 500", "online_count = 20_000", 1)+`
result_polls = true
policy = { round_size = 600, halve_gradients = true }
faults = [{ round = 1, phase = "upload", progress = 0.5, action = "kill", target = "server:leader", duration_s = 0.5 }]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	if round := s.readReport().Rounds[0]; round.OnlineCount != 20_000 || round.SampledCount < 450 || round.SampledCount > 750 || round.RosterCount > round.SampledCount {
		t.Errorf("%d of %d meters were sampled and %d checked in, expected about 600 of 20000", round.SampledCount, round.OnlineCount, round.RosterCount)
	} else if round.ResultCount < round.ReceiptCount {
		t.Errorf("%d meters fetched the result, expected all %d with a receipt", round.ResultCount, round.ReceiptCount)
	}
	s.checkError(s.startCommand("check history --optional versions,outage,independence")())
}

func TestMetersStartWithoutATask(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+"\nstart_without_task = true")
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	directory, taskRequestCount := filepath.Join(s.directory, "history"), 0
	parts, err := history.ListParts(directory)
	s.checkError(err)
	for _, part := range parts {
		s.checkError(history.Read(directory, part, func(record *history.Record) error {
			if record.Exchange != nil && strings.Contains(record.Exchange.Path, "/task/") {
				taskRequestCount++
			}
			return nil
		}))
	}
	if rosterCount := s.readReport().Rounds[0].RosterCount; taskRequestCount < rosterCount {
		t.Errorf("the history has %d requests for the task, expected one from each of %d meters", taskRequestCount, rosterCount)
	}
}

// Public bytes would be equal for all key holders, and a search for them could find no leak.
func TestHistoryHasSecretBytesOfEachKeyShare(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText)
	s.checkError(s.startCommand("simulate scenario.toml --history history")())
	directory, distinctShares := filepath.Join(s.directory, "history"), map[string]bool{}
	parts, err := history.ListParts(directory)
	s.checkError(err)
	for _, part := range parts {
		s.checkError(history.Read(directory, part, func(record *history.Record) error {
			if record.Secrets != nil && len(record.Secrets.KeyShare) > 0 {
				share := record.Secrets.KeyShare
				distinctShares[string(share[len(share)/2:])] = true // the half that `check` searches for
			}
			return nil
		}))
	}
	if len(distinctShares) < 60 {
		t.Errorf("the history has %d distinct key shares, expected at least the quorum of 60", len(distinctShares))
	}
}

func TestSegmentsFetchModelsBeforeALongRound(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`
upload_window_s = 360
links = [{ share = 0.9 }, { share = 0.1, meters_per_segment = 10, segment_kbit_s = 100_000 }]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	if round := s.readReport().Rounds[0]; round.PrefetchSeconds == 0 || round.Links[1].ReceiptFraction < 0.9 {
		t.Errorf("the prefetch took %v s, and the links have %+v", round.PrefetchSeconds, round.Links)
	}
	s.checkError(s.startCommand("check history --optional versions,outage,independence")())
}

func TestFaultsRetriesAndHistory(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`
churn = { dropout_fraction = 0.02, reboot_fraction = 0.02 }
retries = { duplicate_fraction = 0.1, conflicting_fraction = 0.1, truncated_fraction = 0.1, lost_receipt_fraction = 0.1 }
faults = [
  { round = 1, phase = "upload", progress = 0.5, action = "power_loss", target = "server:leader", duration_s = 0.5 },
  { round = 1, phase = "decrypt", progress = 0.3, action = "committee_loss", fraction = 0.3 },
  { round = 1, phase = "upload", progress = 1, action = "pause", target = "server:all" }, # dropouts prevent it
]`)
	err := s.startCommand("simulate scenario.toml --report report.json --history history")()
	result := s.readReport()
	if violations := result.Violations; err == nil || len(violations) != 1 || !strings.Contains(violations[0], "faults[2]") || result.Rounds[0].FaultsStarted != 2 {
		t.Errorf("the command returned %v with violations %q, expected only that faults[2] never started", err, violations)
	}

	directory := filepath.Join(s.directory, "history")
	parts, err := history.ListParts(directory)
	s.checkError(err)
	purposes, receiptCount := map[history.Purpose]bool{}, 0
	for _, part := range parts {
		s.checkError(history.Read(directory, part, func(record *history.Record) error {
			if record.Exchange != nil {
				purposes[record.Exchange.Purpose] = true
			} else if record.Outcome != nil && record.Outcome.Receipt != nil {
				receiptCount++
			}
			return nil
		}))
	}
	if receiptCount != result.Rounds[0].ReceiptCount || !purposes[history.PurposeDuplicate] || !purposes[history.PurposeConflicting] || !purposes[history.PurposeTruncated] {
		t.Errorf("the history has %d of %d receipts, and the purposes %v", receiptCount, result.Rounds[0].ReceiptCount, purposes)
	}
	for _, pattern := range []string{history.DiskCopyDirectory + "/shard-0.1/log-*", history.TrafficDirectory + "/shard-0.1/*.public.in"} {
		if paths, _ := filepath.Glob(filepath.Join(directory, pattern)); len(paths) == 0 {
			t.Errorf("the history has no %s", pattern)
		}
	}
}

func TestMachinesShareARunningCluster(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`faults = [{ round = 1, phase = "upload", action = "kill", target = "server:leader" }]
dishonest = [{ behavior = "bad_deal", count = 4 }, { behavior = "at_bound", count = 2 }]`)
	s.startCluster()
	unused, err := localcluster.NewMember(1)
	s.checkError(err)
	waitForJoiner := s.startCommand("simulate scenario.toml --cluster cluster --history history --join " + unused.PeerAddress)
	var output bytes.Buffer
	s.checkError(s.startCommandWithOutput("simulate scenario.toml --cluster cluster --history history --report report.json --upload-rate 200 --machines 2 --listen "+unused.PeerAddress, &output)())
	s.checkError(waitForJoiner())
	s.checkError(s.startCommand("plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml")())
	s.checkError(s.startCommand("authority task policy.toml --directory cluster/authority")())
	s.checkError(s.startCommand("operator task cluster/authority/task.bin --discard-models --cluster cluster --timeout 5m")())
	if result := s.readReport(); result.LoadProcessCount != 2 || result.Rounds[0].OnlineCount != 500 || !strings.Contains(strings.Join(result.Warnings, ""), "faults[0] is external") {
		t.Errorf("%d load processes ran %d meters, with warnings %q", result.LoadProcessCount, result.Rounds[0].OnlineCount, result.Warnings)
	}
	if round := s.readReport().Rounds[0]; round.InvalidDealCount != 4 || round.DishonestReceiptCount != 6 {
		t.Errorf("invalid_deal_count is %d and dishonest_receipt_count is %d, expected 4 and 6", round.InvalidDealCount, round.DishonestReceiptCount)
	}
	s.checkUploadRate(output.String(), 300)
}

func TestSelectiveDealerIsSuspectedAndTheRoundIsPublished(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`dishonest = [{ behavior = "selective_deal" }]
faults = [{ round = 1, phase = "close", action = "committee_loss", fraction = 0.3 }]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	s.checkError(s.startCommand("check history --optional versions,outage,independence")())
	// A dealer that is not suspected gives a warning, and one that is listed as faulty a violation.
	if result := s.readReport(); len(result.Warnings) > 0 || result.Rounds[0].Outcome != control.Published || result.Rounds[0].DishonestReceiptCount != 1 {
		t.Errorf("round is %+v, with warnings %q", result.Rounds[0], result.Warnings)
	}
}

func TestDishonestMetersAreRefusedOrCountedExactly(t *testing.T) {
	t.Parallel()
	// The second scaled_update stays within the proof's bounds.
	s := newShell(t, fleetText+`dishonest = [
  { behavior = "garbage" }, { behavior = "bit_flip" }, { behavior = "inflated_count", factor = 400 },
  { behavior = "scaled_update", factor = -1000 }, { behavior = "scaled_update", factor = 0.01 },
  { behavior = "at_bound", count = 3 }, { behavior = "bad_deal", count = 2 },
]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	s.checkError(s.startCommand("check history --optional versions,outage,independence")())
	result := s.readReport()
	r := result.Rounds[0]
	if len(result.Warnings) > 0 || r.DishonestReceiptCount != 6 || r.InvalidUploadCount != 4 || r.InvalidDealCount != 2 || r.EligibleCount != 490 {
		t.Errorf("round is %+v, with warnings %q", r, result.Warnings)
	}
	if r.ServerVerifyMs <= 0 || r.MeterCPUMs["prove"] <= 0 {
		t.Errorf("server_verify_ms is %v and meter_cpu_ms is %v", r.ServerVerifyMs, r.MeterCPUMs)
	}
}

func TestCutLinksAreRecorded(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`faults = [
  { round = 1, phase = "model_fetch", action = "cut_link", target = "leader:coordinator", peer = "leader:shard-0", one_way = true },
  { round = 1, phase = "upload", action = "cut_link", target = "member:shard-0.2", peer = "member:coordinator.2", between = "machines", duration_s = 1 },
]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	s.readReport()
	var cuts []string
	s.checkError(history.Read(filepath.Join(s.directory, "history"), history.DriverPart, func(record *history.Record) error {
		if fault := record.Fault; fault != nil && !fault.IsEnd {
			cuts = append(cuts, fmt.Sprint(fault.Servers, fault.PeerServers, fault.IsOneWay))
		}
		return nil
	}))
	expected := regexp.MustCompile(`^\[coordinator.\d\] \[shard-0.\d\] true; \[coordinator.2 shard-0.2\] \[coordinator.3 shard-0.3\] false$`)
	if actual := strings.Join(cuts, "; "); !expected.MatchString(actual) {
		t.Errorf("the history has the cuts %q, expected %v", actual, expected)
	}
}

// A shard that the coordinator cannot reach by any link cannot take part, which shows that cuts take effect.
func TestCutsOfAllLinksToAShardDelayTheRound(t *testing.T) {
	t.Parallel()
	const cutSeconds = 20
	faults := ""
	for pair := range 9 {
		faults += fmt.Sprintf(`{ round = 1, phase = "upload", action = "cut_link", target = "member:shard-0.%d", peer = "member:coordinator.%d", one_way = true, duration_s = %d },`,
			1+pair/3, 1+pair%3, cutSeconds)
	}
	s := newShell(t, fleetText+"faults = ["+faults+"]")
	s.checkError(s.startCommand("simulate scenario.toml --report report.json")())
	if seconds := s.readReport().Rounds[0].DurationSeconds; seconds < cutSeconds {
		t.Errorf("the round took %.1f s, expected at least the %d s of the cuts", seconds, cutSeconds)
	}
}

func TestServerThatEndsByItselfEndsTheRun(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText+`faults = [{ round = 1, phase = "model_fetch", action = "kill", target = "member:shard-0.1", duration_s = 5 }]
arrival = { distribution = "uniform", median_s = 600 }`)
	wait := s.startCommand("simulate scenario.toml --report report.json --history history")
	serverDirectory := filepath.Join(s.directory, "history", history.ClusterDirectory, "shard-0", "1")
	s.checkError(control.Retry(t.Context(), func() error {
		log, _ := os.ReadFile(filepath.Join(serverDirectory, localcluster.LogFileName))
		if len(log) == 0 {
			return errors.New("the server has not started")
		}
		return os.WriteFile(filepath.Join(serverDirectory, "server.toml"), []byte("unknown_key = 1"), 0o600) // its restart fails
	}))
	start := time.Now()
	err := wait()
	content, _ := os.ReadFile(filepath.Join(s.directory, "report.json"))
	if err == nil || !bytes.Contains(content, []byte("server shard-0.1 ended by itself")) || time.Since(start) > 2*time.Minute {
		t.Errorf("the command returned %v after %v, expected an early failure with the server's name in the report:\n%s", err, time.Since(start), content)
	}
}

func TestRoundIsReopenedAfterItsCommitteeIsReplaced(t *testing.T) {
	t.Parallel()
	s := newShell(t, strings.Replace(fleetText, "500", "1000", 1)+`faults = [
  { round = 1, phase = "key_rotation", action = "committee_loss", fraction = 0.5 },
  { round = 1, phase = "decrypt", progress = 0.3, action = "committee_loss", fraction = 0.3 },
]`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json --history history")())
	s.checkError(s.startCommand("check history --optional independence")())
	r := s.readReport().Rounds[0]
	if r.ReplacedCommitteeCount != 1 || r.ReceiptCount != 950 || r.FaultsStarted != 2 || r.SessionP50Seconds < r.DurationSeconds/2 {
		t.Errorf("round is %+v, expected one replacement, 950 receipts, 2 faults, and sessions from the first opening", r)
	}
}

func TestSimulationFollowsAQueuedTask(t *testing.T) {
	t.Parallel()
	s := newShell(t, fleetText)
	operator, err := s.startCluster().NewOperator()
	s.checkError(err)
	defer operator.Client.Close()
	publishTask := func() {
		s.checkError(s.startCommand("authority task policy.toml --directory cluster/authority")())
		s.checkError(s.startCommand("operator task cluster/authority/task.bin --cluster cluster --timeout 5m")())
	}
	s.checkError(s.startCommand("plan --fleet-size 600 --online-count 600 --slot-count 1 --output policy.toml")())
	publishTask()
	s.checkError(s.startCommand("operator resume --cluster cluster --timeout 5m")())
	// Without meters, the round stays open and holds the next task in the queue.
	_, err = operator.WaitForStatus(t.Context(), func(status *control.Status) bool { return status.Phase == protocol.PhaseCheckIn.String() })
	s.checkError(err)
	publishTask()
	startTime := time.Now()
	s.checkError(s.startCommand("simulate scenario.toml --cluster cluster --report report.json")())
	s.readReport()
	// A coordinator refuses a task that was signed before its last loss of state.
	task, err := operator.GetNewestTask(t.Context())
	if s.checkError(err); task.Policy.SigningUnixNano < startTime.UnixNano() {
		t.Errorf("SigningUnixNano is %d, expected at least %d", task.Policy.SigningUnixNano, startTime.UnixNano())
	}
}
