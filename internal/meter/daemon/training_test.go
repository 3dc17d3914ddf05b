package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol"
	"blindcohort/internal/tests/releasedtest"
	"blindcohort/learner"
)

func TestFailedTrainingSurvivesRestartIfItWasCharged(t *testing.T) {
	options := &Options{StateDirectory: copyHealthyDirectory(t)}
	summary, err := meter.LoadSummary(store.Directory(options.StateDirectory))
	releasedtest.Check(t, err)
	charged := summary.Ledger.LastRound
	for _, round := range []protocol.RoundID{charged, charged + 1} {
		stopped := &windows{process: worker.NewProcess([]string{filepath.Join(options.StateDirectory, "missing")}), reportTraining: (&daemon{Options: options}).saveTraining}
		stopped.setBundle(summary.Task, &protocol.Bundle{Version: round})
		if _, err := stopped.ComputeUpdate(t.Context(), learner.Input{}); err == nil {
			t.Fatal("the training has succeeded without a worker")
		}
		restarted := &daemon{Options: options, windows: new(windows)}
		restarted.restoreTraining(charged)
		codes, expected := listProblemCodes(t, options.StateDirectory, minFreeSize), round == charged
		if slices.Contains(codes, "training_failed") != expected || (restarted.windows.training.Err != nil) != expected {
			t.Errorf("round %v: the problems are %v, and the next refresh reports %+v", round, codes, restarted.windows.training)
		}
	}
}

func TestMeasurementRoundHasNoTrainingStep(t *testing.T) {
	options := &Options{StateDirectory: copyHealthyDirectory(t)}
	summary, err := meter.LoadSummary(store.Directory(options.StateDirectory))
	releasedtest.Check(t, err)
	running, restarted := &daemon{Options: options}, &daemon{Options: options, windows: new(windows)}
	running.windows = &windows{process: worker.NewProcess([]string{filepath.Join(options.StateDirectory, "missing")}), reportTraining: running.saveTraining}
	running.windows.setBundle(summary.Task, &protocol.Bundle{Version: summary.Ledger.LastRound, Step: 7, Measurement: []byte{1}})
	_, _ = running.windows.ComputeUpdate(t.Context(), learner.Input{}) // a failed training is saved too
	for _, d := range []*daemon{running, restarted} {
		if outcome := d.newRoundOutcome(meter.Result{Round: summary.Ledger.LastRound}); outcome.Step != 0 || !outcome.IsMeasurement {
			t.Errorf("the outcome is %+v, expected a measurement without a step", outcome)
		}
	}
}

func TestDeletedHealthFileIsWrittenAgain(t *testing.T) {
	directory, errCrashed := t.TempDir(), errors.New("crashed")
	reporter := newHealthReporter(directory, slog.New(slog.DiscardHandler))
	reporter.reportWorker(errCrashed)
	releasedtest.Check(t, os.Remove(filepath.Join(directory, healthName)))
	if reporter.reportWorker(errCrashed); loadHealth(directory).WorkerError == "" {
		t.Error("the worker's error is not saved")
	}
}
