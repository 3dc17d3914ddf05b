// Package daemon runs a real meter: its keys and state in a directory, its readings in a file that
// another program extends, and its receipts and forecast in files.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/ctxtime"
	"blindcohort/internal/identity"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/readings"
	"blindcohort/internal/vfs"
)

// errorDelay is the pause after the meter has refused something that a server sent.
const errorDelay = 5 * time.Second

// Options configures [Run].
type Options struct {
	StateDirectory  string
	CredentialsPath string // needed on the first run only
	TrustPath       string
	Servers         []string
	ReadingsPath    string
	Readings        readings.Options
	ForecastPath    string
	TrainingTime    time.Duration
	RoundCount      int // stop after this many rounds; zero runs until ctx is done
	Logger          *slog.Logger
}

type daemon struct {
	*Options
	meter *meter.Meter
	home  *home
	saved protocol.RoundID // the round of the last receipt written
}

// Run takes part in every round, and rewrites the forecast whenever the models or the readings change.
func Run(ctx context.Context, options *Options) error {
	trust, err := identity.LoadTrust(options.TrustPath)
	if err != nil {
		return err
	}
	lock, err := vfs.OS.Lock(options.StateDirectory)
	if err != nil {
		return fmt.Errorf("open the state directory, which `blindcohort meter init` creates: %w", err)
	}
	defer lock.Close()
	keys, credential, err := loadIdentity(options, trust.Key())
	if err != nil {
		return err
	}
	d := &daemon{Options: options, home: newHome(options)}
	if _, err := d.home.reloadReadings(); err != nil {
		return err
	}
	d.meter, err = meter.New(meter.Config{
		Keys:         keys,
		Credential:   credential,
		Trust:        trust,
		Servers:      options.Servers,
		Store:        store.Directory(options.StateDirectory),
		Learner:      d.home,
		TrainingTime: options.TrainingTime,
		Network:      client.Options{Intercept: newFailureLogger(options.Logger)},
		OnBundle:     d.home.setBundle,
	})
	if err != nil {
		return err
	}
	if task, bundle := d.meter.GetBundle(); bundle != nil {
		d.home.setBundle(task, bundle)
	}
	options.Logger.Info("meter started", "meter_id", credential.MeterID)

	stopForecasts := d.home.startForecasts()
	err = d.runRounds(ctx)
	stopForecasts()
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return d.home.writeForecast()
}

func (d *daemon) runRounds(ctx context.Context) error {
	var lastRound protocol.RoundID
	for roundCount := 0; d.RoundCount == 0 || roundCount < d.RoundCount; {
		result, err := d.meter.Participate(ctx)
		if err = errors.Join(err, d.saveReceipt()); err != nil {
			if ctx.Err() == nil {
				d.Logger.Error("round failed", "error", err)
			}
			if err := ctxtime.Sleep(ctx, errorDelay); err != nil {
				return err
			}
			continue
		}
		d.Logger.Info("round done", "round", result.Round.String(), "outcome", result.Outcome,
			"key_holder", result.WasKeyHolder, "verifier", result.WasVerifier, "spent_rho", d.meter.GetLedger().SpentRho)
		if result.Outcome != meter.OutcomeMissed {
			roundCount++
		}
		lastRound = result.Round
	}
	return d.meter.Refresh(ctx, lastRound+1)
}

// saveReceipt writes the latest receipt to a file of its own, if it is new.
func (d *daemon) saveReceipt() error {
	receipt := d.meter.GetLedger().Receipt
	if receipt == nil || receipt.Round == d.saved {
		return nil
	}
	directory := filepath.Join(d.StateDirectory, "receipts")
	path := filepath.Join(directory, receipt.Round.String()+".receipt")
	if err := errors.Join(vfs.OS.MakeDirectory(directory), vfs.WriteFileAtomic(vfs.OS, path, protocol.MarshalReceiptFile(receipt))); err != nil {
		return err
	}
	d.saved = receipt.Round
	d.Logger.Info("receipt saved", "path", path)
	return nil
}
