package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// copyHealthyDirectory returns a released state directory with a forecast, which the sample lacks.
func copyHealthyDirectory(t *testing.T) string {
	directory := releasedtest.First.CopyDirectory(t, "meter")
	releasedtest.Check(t, os.WriteFile(filepath.Join(directory, worker.DefaultForecastName), nil, 0o600))
	return directory
}

func TestStatusOfReleasedDirectory(t *testing.T) {
	directory := copyHealthyDirectory(t)
	status, err := LoadStatus(directory, time.Now())
	releasedtest.Check(t, err)
	if status.NeedsAttention || status.BundleVersion == nil || status.SpentEpsilon <= 0 || status.SpentEpsilon > *status.BudgetEpsilon ||
		len(status.LastOutcomes) != 2 || status.LastOutcomes[0].Outcome != meter.OutcomeReceipted || status.LastOutcomes[1].Outcome != meter.OutcomePending {
		t.Errorf("status is %+v, expected a healthy meter with a receipt, a pending upload and part of its budget spent", status)
	}
}

func TestStatusListsLastOutcomes(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	if _, err := LoadStatus(directory, time.Now()); err == nil {
		t.Error("a missing directory has a status")
	}
	_, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	for number := range 20 {
		releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Round: fmt.Sprint("1.", number), Outcome: meter.OutcomeMissed}))
	}
	for range 3 {
		releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Time: time.Now(), Outcome: outcomeFailed, Error: "refusing the task"}))
	}
	status, err := LoadStatus(directory, time.Now())
	releasedtest.Check(t, err)
	var codes []string
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	if len(status.LastOutcomes) != maxOutcomeCount || status.LastOutcomes[0].Round != "1.11" || !status.NeedsAttention ||
		fmt.Sprint(codes) != "[no_models not_running round_failed]" {
		t.Errorf("status is %+v, expected rounds 1.11 to 1.19, one failure and three problems", status)
	}
	releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Round: "1.20", Outcome: meter.OutcomeTaskExpired}))
	if status, err = LoadStatus(directory, time.Now()); err != nil || status.Problems[2].Code != "task_expired" {
		t.Errorf("status is %+v with error %v, expected task_expired in place of round_failed", status, err)
	}
}

func TestStatusReportsAWrongClock(t *testing.T) {
	t.Parallel()
	for _, outcome := range []RoundOutcome{{Round: "1.8", Outcome: meter.OutcomeWrongClock}, {Outcome: outcomeFailed, IsClockWrong: true}} {
		directory := filepath.Join(t.TempDir(), "state")
		_, err := Initialize(directory, 7)
		releasedtest.Check(t, err)
		releasedtest.Check(t, saveOutcome(directory, outcome))
		if codes := fmt.Sprint(listProblemCodes(t, directory, minFreeSize)); codes != "[no_models not_running wrong_clock]" {
			t.Errorf("the problems after %+v are %s, expected wrong_clock as the third", outcome, codes)
		}
	}
}

func listProblemCodes(t *testing.T, directory string, freeSize uint64) (codes []string) {
	t.Helper()
	status, err := loadStatus(directory, time.Now(), func(string) (uint64, error) { return freeSize, nil })
	releasedtest.Check(t, err)
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	return codes
}

func TestStatusReportsFullDisk(t *testing.T) {
	if codes := listProblemCodes(t, copyHealthyDirectory(t), minFreeSize-1); !slices.Equal(codes, []string{"disk_full"}) {
		t.Errorf("the problems are %v, expected disk_full", codes)
	}
}

func TestStatusReportsWorkerThatCannotStart(t *testing.T) {
	directory := copyHealthyDirectory(t)
	reporter := newHealthReporter(directory, slog.New(slog.DiscardHandler))
	for _, step := range []struct {
		process  workerProcess
		expected []string
	}{
		{worker.NewProcess([]string{filepath.Join(directory, "missing")}), []string{"worker_failed"}},
		{&fakeProcess{workTime: time.Hour}, []string{"worker_failed"}},
		{new(fakeProcess), nil},
	} {
		(&windows{process: step.process, reportWorker: reporter.reportWorker}).refresh(t.Context())
		if codes := listProblemCodes(t, directory, minFreeSize); !slices.Equal(codes, step.expected) {
			t.Errorf("the problems are %v after a refresh by %+v, expected %v", codes, step.process, step.expected)
		}
	}
}

func TestFailureLastsUntilMeterWorksAgain(t *testing.T) {
	directory := copyHealthyDirectory(t)
	checkFailure := func(err error, expected bool) {
		t.Helper()
		releasedtest.Check(t, err)
		if codes := listProblemCodes(t, directory, minFreeSize); slices.Contains(codes, "round_failed") != expected {
			t.Errorf("the problems are %v, expected round_failed: %v", codes, expected)
		}
	}
	failure := RoundOutcome{Round: "1.5", Outcome: outcomeFailed, Error: "the server answered 403"}
	checkFailure(saveOutcome(directory, failure), true)
	checkFailure(saveOutcome(directory, RoundOutcome{Round: "1.5", Outcome: meter.OutcomeMissed}), true)
	checkFailure(resolveLastFailure(directory), false)
	checkFailure(saveOutcome(directory, failure), true)
	checkFailure(saveOutcome(directory, RoundOutcome{Round: "1.5", Outcome: meter.OutcomeReceipted}), false)
}

// A server of an earlier wire version knows none of the meter's routes.
func TestStatusReportsOutdatedServer(t *testing.T) {
	directory := copyHealthyDirectory(t)
	synctest.Test(t, func(t *testing.T) {
		reporter := newHealthReporter(directory, slog.New(slog.DiscardHandler))
		for range 2 {
			_, _ = reporter.observeRequest(t.Context(), new(client.Request), func(context.Context, *client.Request) (client.Response, error) {
				return client.Response{Status: http.StatusNotFound, Body: []byte("404 page not found\n")}, nil
			})
			time.Sleep(minOutageTime)
		}
	})
	if codes := listProblemCodes(t, directory, minFreeSize); !slices.Equal(codes, []string{"unreachable"}) ||
		!strings.Contains(loadHealth(directory).RequestError, "upgrade") {
		t.Errorf("the problems are %v with %+v, expected unreachable and the advice to upgrade", codes, loadHealth(directory))
	}
}

func TestStatusReportsRevocationInARefusedTask(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	_, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	saveTask := func(name string, sequence uint32, revokedIDs ...identity.MeterID) {
		task := protocoltest.NewTask(sequence)
		task.Revocations.MeterIDs = revokedIDs
		releasedtest.Check(t, store.Save(store.Directory(directory), name, new(encodedTask(wire.Marshal(task)))))
	}
	checkRevoked := func(expected bool) {
		t.Helper()
		if codes := listProblemCodes(t, directory, minFreeSize); slices.Contains(codes, "revoked") != expected {
			t.Errorf("the problems are %v, expected revoked: %v", codes, expected)
		}
	}
	saveTask("refused-task", 2, 8)
	checkRevoked(false)
	saveTask("refused-task", 2, 7, 8)
	checkRevoked(true)
	saveTask("task", 1)
	checkRevoked(true)
	releasedtest.Check(t, os.WriteFile(filepath.Join(directory, "refused-task"), make([]byte, 100), 0o600))
	checkRevoked(false) // the meter also ignores a damaged file
	saveTask("refused-task", 2)
	saveTask("task", 3, 7)
	checkRevoked(true)
}

func TestMeterOutsideAPilotHasAWarningAndNoFailure(t *testing.T) {
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	task := protocoltest.NewTask(1)
	task.PilotMeters = policy.MeterRanges{{First: 8, Last: 9}}
	task, err = issuer.SignTask(*task)
	releasedtest.Check(t, err)
	directory, keys := filepath.Join(t.TempDir(), "state"), identity.NewMeterKeys([32]byte{1})
	_, err = Initialize(directory, 7)
	releasedtest.Check(t, err)
	servers := []string{"unused:1"}
	d := &daemon{Options: &Options{StateDirectory: directory, Logger: slog.New(slog.DiscardHandler)}, windows: new(windows)}
	d.meter, err = meter.New(meter.Config{
		Keys: keys, Credential: issuer.Enroll(7, keys.GetPublicKeys(), false), Trust: issuer.GetTrust(), Servers: servers, Store: store.Directory(directory),
		Network: client.Options{Intercept: func(_ context.Context, request *client.Request, _ client.Sender) (client.Response, error) {
			if request.Route == protocol.RouteTask {
				return client.Response{Status: http.StatusOK, Body: wire.Marshal(task)}, nil
			}
			return client.Response{Status: http.StatusOK, Body: wire.Marshal(&protocol.Announcement{
				Cursor: protocol.Cursor{Round: protocol.NewRoundID(1, 1), Phase: protocol.PhaseCheckIn}, TaskDigest: task.ComputeDigest(),
				Directory: protocol.Directory{Coordinator: servers, Shards: [][]string{servers}},
			})}, nil
		}},
	})
	releasedtest.Check(t, err)
	_, refusal := d.runRound(t.Context())
	status, err := LoadStatus(directory, time.Now())
	releasedtest.Check(t, err)
	if codes := listProblemCodes(t, directory, minFreeSize); slices.Contains(codes, "round_failed") || status.LastOutcomes[0].Outcome != outcomeOutsidePilot ||
		!strings.Contains(fmt.Sprint(status.Warnings), "task 1 is a pilot that does not name meter 7") {
		t.Errorf("status is %+v after the error %v, expected outside_pilot and a warning", status, refusal)
	}
	if isOnlyOutsidePilot(errors.Join(refusal, os.ErrPermission)) {
		t.Error("the refusal of the pilot hides another error")
	}
}

// encodedTask is a task file as the meter stores it.
type encodedTask []byte

func (e *encodedTask) Code(c *wire.Codec) { c.Bytes((*[]byte)(e)) }
