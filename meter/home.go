package meter

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"blindcohort/internal/meter/daemon"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/worker"
)

// ErrNoForecast means that the meter has not written a forecast yet. [Meter.ListProblems] says why.
var ErrNoForecast = errors.New("meter: there is no forecast yet")

// Reading is the energy of one interval.
type Reading struct {
	// Start is a multiple of [Config.ReadingInterval] on the home's clock.
	Start time.Time
	// KWh is the net import, so export is negative. Omit an interval without a value.
	KWh float64
}

// Hour is the forecast of one hour's net import.
type Hour struct {
	Start time.Time
	// ExpectedKWh is the value to sum over hours. The others are quantiles.
	ExpectedKWh, P10KWh, P50KWh, P90KWh float64
}

// Forecast covers the day in which the readings end, and at least the next.
type Forecast struct {
	IssuedAt time.Time
	// ModelState is "untrained", "training" or "trained".
	ModelState string
	Hours      []Hour
}

// Problem is a reason to look at the meter. docs/meter.md lists the codes.
type Problem struct{ Code, Message string }

// AddReadings durably stores readings, which may be in any order. They count from the next refresh on. A later reading
// replaces an earlier one of the same interval, and changes its hour if that is among the last 400 days of readings. An hour
// counts once its readings cover it, even if they were added under different values of [Config.ReadingInterval].
//
// If a reading is invalid, or the disk or the spool is full, AddReadings returns an error and drops nothing that it has
// confirmed. A call that fails or is interrupted stores all of its readings or none, so it may be repeated.
func (m *Meter) AddReadings(ctx context.Context, readings ...Reading) error {
	batch := spool.Batch{Readings: make([]spool.Reading, len(readings)), Interval: m.config.ReadingInterval, Now: time.Now()}
	for index, r := range readings {
		if r.Start.Before(spool.MinStart) || r.Start.After(spool.MaxStart) {
			return fmt.Errorf("meter: reading %d starts at %v, expected a year from %d to %d; check the clock", index, r.Start, spool.MinStart.Year(), spool.MaxStart.Year())
		}
		_, offset := r.Start.In(m.zone).Zone()
		if clock := r.Start.Add(time.Duration(offset) * time.Second); !clock.Truncate(batch.Interval).Equal(clock) {
			return fmt.Errorf("meter: reading %d starts at %v, expected a multiple of the ReadingInterval %v", index, r.Start, batch.Interval)
		}
		if math.IsInf(r.KWh, 0) || math.IsNaN(r.KWh) {
			return fmt.Errorf("meter: reading %d has KWh %v, expected a finite value", index, r.KWh)
		}
		batch.Readings[index] = spool.Reading(r)
	}
	batch.FindFirstStart = func() time.Time { return worker.LoadFirstStart(m.config.StateDirectory, m.zone) }
	if err := spool.New(m.config.StateDirectory).AddReadings(ctx, batch); err != nil {
		return fmt.Errorf("meter: store the readings: %w", err)
	}
	return nil
}

// GetForecast returns the newest forecast, or [ErrNoForecast].
func (m *Meter) GetForecast() (*Forecast, error) {
	file, err := os.Open(filepath.Join(m.config.StateDirectory, worker.DefaultForecastName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoForecast
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err == nil && (len(rows) < 2 || len(rows[0]) < 8) {
		return nil, ErrNoForecast // of an earlier release, which the next refresh replaces
	}
	forecast := new(Forecast)
	for index := 1; index < len(rows) && err == nil; index++ {
		err = forecast.addRow(rows[index])
	}
	if err != nil {
		return nil, fmt.Errorf("meter: %s is damaged: %w", file.Name(), err)
	}
	return forecast, nil
}

func (f *Forecast) addRow(row []string) error {
	var (
		hour Hour
		errs [6]error
	)
	hour.Start, errs[0] = time.Parse(time.RFC3339, row[0])
	for index, value := range []*float64{&hour.ExpectedKWh, &hour.P10KWh, &hour.P50KWh, &hour.P90KWh} {
		*value, errs[1+index] = strconv.ParseFloat(row[1+index], 64)
	}
	f.IssuedAt, errs[5] = time.Parse(time.RFC3339, row[5])
	f.ModelState, f.Hours = row[7], append(f.Hours, hour)
	return errors.Join(errs[:]...)
}

// ListProblems returns what `blindcohort meter status` reports as problems.
func (m *Meter) ListProblems() (problems []Problem, err error) {
	output, err := runSubcommand("status", m.config.StateDirectory, "--json") // also fails if there is a problem
	var status daemon.Status
	if decodeErr := json.Unmarshal(output, &status); decodeErr != nil {
		return nil, cmp.Or(err, fmt.Errorf("meter: decode the status: %w", decodeErr))
	}
	for _, problem := range status.Problems {
		problems = append(problems, Problem(problem))
	}
	return problems, nil
}

// EraseHistory durably removes all readings and the forecast, as after a move-out. The meter then ignores readings from
// before the next full hour. The spent privacy budget stays.
func (m *Meter) EraseHistory(ctx context.Context) error {
	return daemon.EraseHistory(ctx, m.config.StateDirectory, time.Now(), time.Time{})
}
