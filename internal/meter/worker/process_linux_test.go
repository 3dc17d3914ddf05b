package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"blindcohort/internal/protocol/wire"
)

// TestMain makes the test program a worker if its arguments are a mode and a directory.
func TestMain(m *testing.M) {
	switch mode := os.Args[len(os.Args)-1]; mode {
	case "serve", "learner":
		options := newOptions(os.Args[1], slog.New(slog.DiscardHandler))
		if mode == "learner" {
			options.LearnerCommand = []string{"sh", filepath.Join(os.Args[1], learnerScriptName)}
		}
		if err := Serve(context.Background(), options, os.Stdin, os.Stdout); err != nil {
			panic(err)
		}
	case "meter": // trains with a learner until it is killed
		runMeterProcess(os.Args[1])
	case "spin":
		for {
			_ = os.Getpid()
		}
	case "late": // answers each request when it gets the next
		for requests, sequence := (frameReader{input: os.Stdin}), uint64(0); requests.readFrame(func([]byte) error { return nil }) == nil; sequence++ {
			_, _ = os.Stdout.Write(appendFrame(nil, &response{sequence: sequence})) // fails only if the test has ended
		}
	case "train": // answers only trainings
		for requests, message := (frameReader{input: os.Stdin}), new(request); requests.readFrame(func(encoded []byte) error { return wire.Unmarshal(bytes.Clone(encoded), message) }) == nil; {
			if message.kind == kindTraining {
				result := &response{sequence: message.sequence, kind: kindTraining, values: make([]float32, message.publication.Recipe.GetDimension())}
				_, _ = os.Stdout.Write(appendFrame(nil, result)) // fails only if the test has ended
			}
		}
	case "exit":
	default:
		os.Exit(m.Run())
	}
}

func startProcess(t *testing.T, directory, mode string) *Process {
	process := NewProcess([]string{os.Args[0], directory, mode})
	process.HasLearner = mode == "learner"
	t.Cleanup(process.Close)
	return process
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntilStopped returns once the kernel reports the worker as stopped.
func waitUntilStopped(t *testing.T, process *Process) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.child.process.Pid))
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the worker's status is %q with error %v, expected state T", stat, err)
		}
		if strings.Contains(string(stat), ") T ") {
			return
		}
	}
}

func TestWorkerThatIgnoresRequestsIsStopped(t *testing.T) {
	process, publication := startProcess(t, t.TempDir(), "spin"), newPublication(t, nil)
	// The requests exceed the pipe's capacity, so the later calls are interrupted while they write.
	for process.sequence < 5 {
		if _, err := process.Train(newTimeoutContext(t, 20*time.Millisecond), publication); !errors.Is(err, ErrUnfinished) {
			t.Fatalf("error is %v, expected %v", err, ErrUnfinished)
		}
		if process.sequence > 0 { // a call whose timeout has passed before it begins starts no worker
			waitUntilStopped(t, process)
		}
	}
}

func TestWorkContinuesAcrossCalls(t *testing.T) {
	directory := t.TempDir()
	writeReadings(t, directory, time.Now().Truncate(time.Hour), 400)
	process, publication := startProcess(t, directory, "serve"), newPublication(t, nil)
	// No call is long enough for the whole forecast, and the meter abandons the trainings.
	callCount := 0
	for deadline := time.Now().Add(5 * time.Minute); ; callCount++ {
		if _, err := os.Stat(filepath.Join(directory, "forecast.csv")); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("no forecast after %d calls", callCount)
		}
		_ = process.Refresh(newTimeoutContext(t, 3*time.Millisecond), publication, Training{})
		_, _ = process.Train(newTimeoutContext(t, 100*time.Microsecond), publication)
	}
	if callCount < 2 {
		t.Errorf("the forecast took %d calls, expected several", callCount)
	}
	trained, err := process.Train(t.Context(), publication)
	if err != nil || len(trained.Values) != publication.Recipe.GetDimension() || slices.Max(trained.Values) <= 0 {
		t.Errorf("the update has %d values and error %v, expected a gradient", len(trained.Values), err)
	}
	waitUntilStopped(t, process)
}

func TestTrainingWithoutReadingsNamesTheCause(t *testing.T) {
	process, publication := startProcess(t, t.TempDir(), "serve"), newPublication(t, nil)
	requireNoError(t, process.Refresh(t.Context(), publication, Training{}))
	if _, err := process.Train(t.Context(), publication); err == nil || !strings.Contains(err.Error(), "no readings") {
		t.Errorf("error is %v, expected one about missing readings", err)
	}
}

func TestWorkerIsReplacedAfterExit(t *testing.T) {
	if err := startProcess(t, t.TempDir(), "exit").Refresh(t.Context(), nil, Training{}); err == nil || !strings.Contains(err.Error(), "exited") {
		t.Errorf("error is %v, expected one about the exit", err)
	}
	process := startProcess(t, t.TempDir(), "serve")
	requireNoError(t, process.Refresh(t.Context(), nil, Training{}))
	killed := process.child.process
	requireNoError(t, killed.Kill())
	for killed.Signal(syscall.Signal(0)) == nil {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, process.Refresh(t.Context(), nil, Training{}))
}

// A call inside secret.RunWithErasure runs on a thread that exits afterwards.
func TestWorkerOutlivesThreadOfFirstCall(t *testing.T) {
	process, threadIDs := startProcess(t, t.TempDir(), "serve"), make(chan int)
	var startOnExitingThread func()
	startOnExitingThread = func() {
		runtime.LockOSThread()
		if syscall.Gettid() == syscall.Getpid() { // the main thread cannot exit, so it is kept occupied
			go startOnExitingThread()
			<-t.Context().Done()
			runtime.UnlockOSThread()
			return
		}
		if err := process.Refresh(t.Context(), nil, Training{}); err != nil {
			t.Error(err)
		}
		threadIDs <- syscall.Gettid()
	}
	go startOnExitingThread()
	for threadID := <-threadIDs; syscall.Tgkill(syscall.Getpid(), threadID, 0) == nil; {
		time.Sleep(time.Millisecond)
	}
	first := process.child
	if err := process.Refresh(t.Context(), nil, Training{}); err != nil || process.child != first {
		t.Errorf("the second call ended with %v, expected success in the first worker", err)
	}
}

// A stopped process receives SIGTERM only when it continues, so it exits in the next call.
func TestCallReplacesTerminatedWorker(t *testing.T) {
	directory := t.TempDir()
	writeReadings(t, directory, time.Now().Truncate(time.Hour), 30)
	process, publication := startProcess(t, directory, "serve"), newPublication(t, nil)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		requireNoError(t, process.Refresh(t.Context(), publication, Training{}))
		waitUntilStopped(t, process)
		requireNoError(t, process.child.process.Signal(signal))
		trained, err := process.Train(newTimeoutContext(t, 20*time.Second), publication)
		if err != nil || slices.Max(trained.Values) <= 0 {
			t.Errorf("after signal %q the training ended with %v, expected a gradient", signal, err)
		}
	}
}

func TestRefreshThatOutlastsItsCallIsReportedByTheNext(t *testing.T) {
	process, err := startProcess(t, t.TempDir(), "late"), ErrUnfinished
	for start := time.Now(); errors.Is(err, ErrUnfinished) && time.Since(start) < time.Minute; {
		err = process.Refresh(newTimeoutContext(t, 50*time.Millisecond), nil, Training{})
	}
	requireNoError(t, err)
}

func TestHungWorkerIsReplaced(t *testing.T) {
	process := startProcess(t, t.TempDir(), "spin")
	for process.child == nil {
		_ = process.Refresh(newTimeoutContext(t, 20*time.Millisecond), nil, Training{}) // never finishes
	}
	process.child.unansweredTime = maxUnansweredTime
	var err error
	for sequence := process.sequence; process.sequence == sequence; {
		err = process.Refresh(newTimeoutContext(t, 20*time.Millisecond), nil, Training{})
	}
	if err == nil || errors.Is(err, ErrUnfinished) || process.child != nil {
		t.Errorf("error is %v, expected the replacement of the worker", err)
	}
}

func TestWorkerThatAnswersOnlyTrainingsIsReplaced(t *testing.T) {
	process, publication := startProcess(t, t.TempDir(), "train"), newPublication(t, nil)
	_, err := process.Train(t.Context(), publication)
	requireNoError(t, err)
	process.child.unansweredTime = maxUnansweredTime
	_, err = process.Train(t.Context(), publication)
	requireNoError(t, err)
	for sequence := process.sequence; process.sequence == sequence; {
		err = process.Refresh(newTimeoutContext(t, 20*time.Millisecond), nil, Training{})
	}
	if err == nil || errors.Is(err, ErrUnfinished) || process.child != nil {
		t.Errorf("error is %v, expected the replacement of the worker", err)
	}
}

// A write lease blocks every open of the file by another process, as a stuck mount does.
func TestBlockedReadIsReportedAndRetried(t *testing.T) {
	directory, end := t.TempDir(), time.Now().Truncate(time.Hour)
	options, publication := newOptions(directory, nil), newPublication(t, nil)
	writeReadings(t, directory, end.Add(-24*time.Hour), 30)
	file, err := os.Open(options.ReadingsPath)
	requireNoError(t, err)
	defer file.Close()
	process := startProcess(t, directory, "serve")
	refresh := func() *Report {
		requireNoError(t, process.Refresh(newTimeoutContext(t, 30*time.Second), publication, Training{}))
		report, err := LoadReport(directory)
		requireNoError(t, err)
		return report
	}
	refresh()
	process.Close()
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	requireNoError(t, err)

	if trained, err := process.Train(newTimeoutContext(t, 30*time.Second), publication); err != nil || slices.Max(trained.Values) <= 0 {
		t.Errorf("the training ended with %v, expected a gradient from the history", err)
	}
	if report := refresh(); !strings.Contains(report.ReadingsError, errReadBlocked.Error()) {
		t.Errorf("the readings error is %q, expected %q", report.ReadingsError, errReadBlocked)
	}
	blocked := process.child
	requireNoError(t, os.Remove(options.ReadingsPath))
	writeReadings(t, directory, end, 1)
	if report := refresh(); report.ReadingsError != "" || report.Forecast.HistoryDayCount != 31 || process.child != blocked {
		t.Errorf("the report is %+v with the forecast %+v, expected 31 days in the same worker", report, report.Forecast)
	}
}

func TestSlowReadIsNotAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireNoError(t, new(readMonitor).runRead(t.Context(), defaultIdleTickLimit, func(ctx context.Context) error {
			for start := time.Now(); time.Since(start) < 5*time.Minute && ctx.Err() == nil; {
				time.Sleep(time.Second)
			}
			return ctx.Err()
		}))
	})
}
