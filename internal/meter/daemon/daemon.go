// Package daemon runs a real meter: its keys and state in a directory, its readings in a file that
// another program extends, and its receipts and forecast in files.
//
// This process never sees the readings. Package worker handles them in a child process, which runs only
// in windows of fixed length (window.go).
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/device"
	"blindcohort/internal/meter/resident"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	erasure "blindcohort/internal/platform/secret"
	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
)

const erasureRetryDelay = time.Minute

// Options configures [Run].
type Options struct {
	StateDirectory  string
	CredentialsPath string // needed on the first run only
	TrustPath       string
	Servers         []string
	// WorkerCommand is the program and arguments of a process that calls [worker.Serve].
	WorkerCommand []string
	// SpoolerCommand, if not nil, is that of a process that copies standard input to the worker's readings file.
	SpoolerCommand []string
	// HasLearner means that the worker has a command with which it trains any model.
	HasLearner bool
	// CheckLearner, if not nil, returns an error if that command cannot start.
	CheckLearner func() error
	ForecastPath string
	Settings     Settings
	// RefreshInterval is how often the readings are checked and the forecast is brought up to date.
	RefreshInterval time.Duration
	TrainingTime    time.Duration
	// LastForecastTime is how long the worker runs after the last of RoundCount rounds.
	LastForecastTime time.Duration
	RoundCount       int // stop after this many rounds; zero runs until ctx is done
	Logger           *slog.Logger
}

type daemon struct {
	*Options
	meter   *meter.Meter
	windows *windows
	health  *healthReporter
	saved   protocol.RoundID // the round of the last receipt written
	listed  protocol.RoundID // the last charged round whose outcome is saved
	// The last rounds whose records this process has tried to write. A write that fails at the directory's sync leaves its record.
	attemptedReceiptRound, attemptedOutcomeRound protocol.RoundID

	hasLearnerError atomic.Bool // in the last call of CheckLearner
}

// Run takes part in every round, and keeps the forecast current. Nothing about the readings makes it fail.
func Run(ctx context.Context, options *Options) error {
	lock, err := vfs.OS.Lock(options.StateDirectory)
	if err != nil {
		return fmt.Errorf("open the state directory, which `blindcohort meter init` creates: %w", err)
	}
	defer lock.Close()
	if err = runLocked(ctx, options); err != nil {
		eraseExpiredSecretsLocked(options.StateDirectory, options.Logger)
	}
	return err
}

// EraseExpiredSecrets is for a meter that fails before [Run]. It has no effect if stateDirectory is not this user's, or if
// a meter is running in it.
func EraseExpiredSecrets(stateDirectory string, logger *slog.Logger) {
	if CheckOwner(stateDirectory) != nil {
		return
	}
	if lock, err := vfs.OS.Lock(stateDirectory); err == nil {
		defer lock.Close()
		eraseExpiredSecretsLocked(stateDirectory, logger)
	}
}

// eraseExpiredSecretsLocked follows each failure, because a meter may fail at every start for longer than its secrets are allowed to exist.
func eraseExpiredSecretsLocked(stateDirectory string, logger *slog.Logger) {
	if err := meter.EraseExpiredSecrets(store.Directory(stateDirectory)); err != nil {
		logger.Warn("expired secrets may remain in the state directory", "error", err)
	}
}

func runLocked(ctx context.Context, options *Options) error {
	directory := store.Directory(options.StateDirectory)
	if err := directory.RemoveTemporaryFiles(); err != nil {
		return fmt.Errorf("remove interrupted writes from the state directory: %w", err)
	}
	trust, err := identity.LoadTrust(options.TrustPath)
	if err != nil {
		return err
	}
	storage, err := openState(directory)
	if err != nil {
		return err
	}
	if err := storage.updateInventory(); err != nil {
		options.Logger.Warn("the state directory will be upgraded at its next write", "error", err)
	}
	keys, credential, err := loadIdentity(options, trust.GetKey())
	if err != nil {
		return err
	}
	if err := exposeForecast(options); err != nil {
		options.Logger.Warn("other users cannot read the forecast", "error", err)
	}
	spooler, err := startSpooler(ctx, options, os.Stdin)
	if err != nil {
		return err
	}
	defer spooler.stopProcess()
	pedersen.DisableTable()
	process := worker.NewProcess(options.WorkerCommand)
	process.HasLearner = options.HasLearner
	defer process.Close()
	ticker := newRefreshTicker(options.RefreshInterval)
	defer ticker.Stop()
	health := newHealthReporter(options.StateDirectory, options.Logger)
	d := &daemon{Options: options, health: health, windows: &windows{process: process, reportWorker: health.reportWorker, ticks: ticker.C}}
	d.windows.onRefresh = func() {
		if spooler.replaceCrashedProcess(); d.hasLearnerError.Load() {
			d.checkLearner()
		}
	}
	d.checkLearner()
	d.windows.reportTraining, d.windows.check = d.saveTraining, newSettingsCheck(options, health.reportSettings)
	d.meter, err = meter.New(meter.Config{
		Keys:         keys,
		Credential:   credential,
		Trust:        trust,
		Servers:      options.Servers,
		Store:        storage,
		Learner:      d.windows,
		TrainingTime: options.TrainingTime,
		Network:      client.Options{Intercept: health.observeRequest},
		Compute:      runComputation,
		Cache:        new(meter.Cache), // a cached round key would keep its statement into the next round
		OnBundle:     d.setBundle,
		OnIdle:       d.windows.refreshIfDue,
		OnWait:       d.resolveFailure,
		OnUploadEnd:  d.recordUpload,
		IsConfigured: d.isConfigured,
		OnArrivalDelay: func(delay time.Duration) {
			options.Logger.Info("delaying the first connection, so that a fleet does not connect at once", "delay", delay.Round(time.Second))
		},
	})
	if err != nil {
		return err
	}
	if task, bundle, err := d.meter.LoadForecastBundle(); err != nil {
		options.Logger.Warn("there is no forecast until the next models arrive", "error", err)
	} else if bundle != nil {
		d.setBundle(task, bundle)
	}
	d.restoreTraining(d.meter.GetLedger().LastRound)
	options.Logger.Info("meter started", "meter_id", credential.MeterID)
	if err := d.recordUpload(d.meter.GetLedger()); err != nil {
		options.Logger.Warn("the outcome of the last upload is only in the ledger", "error", err)
	}

	d.windows.refresh(ctx)
	err = d.runRounds(ctx)
	if ctx.Err() != nil {
		return nil
	}
	// The exit status must not depend on the readings either, because a supervisor acts on it.
	if !d.windows.refreshBeforeExit(ctx, cmp.Or(options.LastForecastTime, DefaultLastForecastTime)) && ctx.Err() == nil {
		options.Logger.Warn("the forecast with the last models is unfinished; raise --last-forecast-time")
	}
	return err
}

// runComputation is the [device.Scheduler] of a process with one meter. Each computation starts without the
// memory of the previous one, and leaves no secret on a stack or in a register.
func runComputation(_ context.Context, _ device.Activity, work func() error) error {
	resident.ReleaseMemory()
	return erasure.RunWithErasure(work)
}

// exposeForecast lets other users open a forecast that is in the state directory. They still cannot list
// the directory, and every other file in it is the owner's alone.
func exposeForecast(options *Options) error {
	state, stateErr := os.Stat(options.StateDirectory)
	parent, parentErr := os.Stat(filepath.Dir(options.ForecastPath))
	if err := errors.Join(stateErr, parentErr); err != nil || !os.SameFile(state, parent) {
		return err
	}
	return os.Chmod(options.StateDirectory, state.Mode()|0o011)
}

func (d *daemon) runRounds(ctx context.Context) error {
	var lastRound protocol.RoundID
	for roundCount := 0; d.RoundCount == 0 || roundCount < d.RoundCount; {
		resident.ReleaseMemory()
		result, err := d.runRound(ctx)
		if err == nil {
			if lastRound = result.Round; result.Outcome != meter.OutcomeMissed {
				roundCount++
			}
		}
		if err != nil || result.Outcome == meter.OutcomeRevoked {
			if err := d.backOff(ctx, err); err != nil {
				return err
			}
		}
	}
	return d.meter.Refresh(ctx, lastRound+1)
}

// backOff fails only when ctx is done. [meter.Meter.BackOff] also fails, at once, if the disk refuses an erasure.
// The next round tries that again, and reports it.
func (d *daemon) backOff(ctx context.Context, cause error) error {
	if d.meter.BackOff(ctx, cause) == nil {
		return nil
	}
	return client.Sleep(ctx, erasureRetryDelay, d.windows.refreshIfDue)
}

// runRound takes part in one round and records its outcome.
func (d *daemon) runRound(ctx context.Context) (meter.Result, error) {
	watched, stopWatchdog := d.windows.startWatchdog(ctx)
	defer stopWatchdog()
	chargedRound := d.meter.GetLedger().LastRound
	result, err := d.meter.Participate(watched)
	if d.meter.GetLedger().LastRound != chargedRound {
		d.windows.training = worker.Training{Round: result.Round, RoundPurpose: d.findPurpose(result.Round), Err: result.TrainingError}
	}
	outcome, ledger := d.newRoundOutcome(result), d.meter.GetLedger()
	if result.WasKeyHolder || result.WasVerifier {
		d.Logger.Info("service ended", "round", outcome.Round, "key_holder", result.WasKeyHolder, "verifier", result.WasVerifier)
	}
	switch {
	case err == nil && result.Round == ledger.LastRound: // recordUpload has logged it
	case err == nil:
		d.logOutcome(outcome, ledger.SpentRho)
	case ctx.Err() != nil:
		return result, err
	case isOnlyOutsidePilot(err):
		d.Logger.Info("waiting for the next task", "reason", err)
		outcome.Outcome = outcomeOutsidePilot
	default:
		d.Logger.Error("round failed", "error", err)
		outcome.Outcome, outcome.Error = outcomeFailed, err.Error()
		outcome.IsClockWrong = errors.Is(err, meter.ErrWrongClock)
	}
	if err := saveOutcome(d.StateDirectory, outcome); err != nil {
		d.Logger.Warn("`meter status` will not list the round", "error", err)
	}
	return result, err
}

func (d *daemon) logOutcome(outcome RoundOutcome, spentRho float64) {
	logger := d.Logger.With("round", outcome.Round, "outcome", outcome.Outcome)
	if outcome.Step != 0 {
		logger = logger.With("step", outcome.Step)
	} else if outcome.IsMeasurement {
		logger = logger.With("is_measurement", true)
	}
	logger.Info("round done", "spent_rho", spentRho)
}

// resolveFailure records that the meter works again, which it may do for weeks without a round.
func (d *daemon) resolveFailure() {
	if err := resolveLastFailure(d.StateDirectory); err != nil {
		d.Logger.Warn("`meter status` will still report the last failure", "error", err)
	}
}
