package worker

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/learning/forecast"
	"blindcohort/internal/learning/weather"
	"blindcohort/internal/protocol"
	"blindcohort/internal/readings"
)

// futureRowInterval is how often an unchanged file is read again while it has rows dated in the future.
const futureRowInterval = 10 * time.Minute

// home holds the readings and keeps the forecast and the report current. Only waitForReadings may be
// called concurrently with refresh.
type home struct {
	*Options
	current    atomic.Pointer[readings.Home] // nil until the file has been readable
	hasTried   chan struct{}                 // closed after the first attempt to read the file
	markTried  func()
	loadedFile fs.FileInfo // nil if the last attempt failed or was provisional
	// The time of the last load decided which rows were skipped as dated in the future.
	loadTime      time.Time
	hasFutureRows bool

	forecasted forecastInputs
	report     Report
	reporter   reporter
}

// forecastInputs identifies what a forecast was computed from.
type forecastInputs struct {
	readings *readings.Home
	version  protocol.RoundID
	dayCount int
}

func newHome(options *Options) *home {
	h := &home{Options: options, hasTried: make(chan struct{}), reporter: reporter{Options: options}}
	h.markTried = sync.OnceFunc(func() { close(h.hasTried) })
	// The forecast and the last training of an earlier run remain valid. A damaged report is replaced.
	if previous, err := LoadReport(options.StateDirectory); err == nil && previous != nil {
		h.report = *previous
		h.report.ReadingsWarnings = nil
	}
	return h
}

// waitForReadings returns the latest readings, or nil if there are none or ctx is done.
func (h *home) waitForReadings(ctx context.Context) *readings.Hourly {
	select {
	case <-h.hasTried:
	case <-ctx.Done():
	}
	if current := h.current.Load(); current != nil {
		return current.Hourly
	}
	return nil
}

// refresh goes on after a failed step with what it has. It returns an error only if it cannot report.
func (h *home) refresh(ctx context.Context, message *request, now time.Time) error {
	h.loadReadings(ctx, now)
	h.report.ForecastError = formatError(catchPanic(func() error { return h.updateForecast(message.publication, now) }))
	if message.trainingRound != 0 {
		h.report.Training = &TrainingReport{Round: message.trainingRound.String(), Step: message.trainingStep, Error: message.trainingError}
	}
	return h.reporter.publishReport(h.report, now)
}

func (h *home) loadReadings(ctx context.Context, now time.Time) {
	h.report.ReadingsError = formatError(catchPanic(func() error { return h.reloadReadings(ctx, now) }))
	h.markTried()
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// reloadReadings reads the file if it has changed, or if the clock now selects other rows. After an error the
// previous readings stay in use.
func (h *home) reloadReadings(ctx context.Context, now time.Time) error {
	previous := h.loadedFile
	h.loadedFile = nil
	info, err := os.Stat(h.ReadingsPath)
	if err != nil {
		return err
	}
	isOutdated := now.Before(h.loadTime) || h.hasFutureRows && now.Sub(h.loadTime) >= futureRowInterval
	if previous == nil || isOutdated || !os.SameFile(info, previous) || info.Size() != previous.Size() || !info.ModTime().Equal(previous.ModTime()) {
		loaded, err := readings.LoadGrowingFile(ctx, h.ReadingsPath, h.Readings, now)
		if err != nil {
			return err
		}
		h.current.Store(loaded)
		h.report.ReadingsEnd, h.report.ReadingsWarnings = loaded.End, nil
		h.loadTime, h.hasFutureRows = now, false
		for _, warning := range loaded.Warnings {
			h.hasFutureRows = h.hasFutureRows || warning.Kind == readings.WarningFutureRow
			h.report.ReadingsWarnings = append(h.report.ReadingsWarnings, warning.String())
		}
	}
	if !h.current.Load().IsProvisional {
		h.loadedFile = info
	}
	return nil
}

// updateForecast writes the forecast file if its inputs have changed or it is missing.
func (h *home) updateForecast(publication *Publication, now time.Time) error {
	current := h.current.Load()
	if current == nil || publication == nil {
		return nil
	}
	firstDayIndex, dayCount := selectDays(current, now)
	inputs := forecastInputs{current, publication.Bundle.Version, dayCount}
	if _, err := os.Stat(h.ForecastPath); err == nil && inputs == h.forecasted {
		return nil
	}
	input, err := publication.decodeInput()
	if err != nil {
		return err
	}
	days, err := forecast.Predict(input.Models, current.Hourly, input.Weather, firstDayIndex, dayCount)
	if err != nil {
		return err
	}
	if err := forecastFormat.Write(h.ForecastPath, formatForecast(days, now)); err != nil {
		return fmt.Errorf("write the forecast: %w", err)
	}
	h.forecasted = inputs
	path, _ := filepath.Abs(h.ForecastPath) // empty after an error, as in the report of an earlier release
	written := &ForecastReport{
		Path:          path,
		IssuedAt:      now,
		FirstDay:      days[0].Start.Format(time.DateOnly),
		LastDay:       days[len(days)-1].Start.Format(time.DateOnly),
		BundleVersion: publication.Bundle.Version.String(),
	}
	for dayIndex := firstDayIndex; dayIndex < firstDayIndex+dayCount; dayIndex++ {
		date := weather.DateOf(current.Hourly.Date(dayIndex))
		if !slices.ContainsFunc(days, func(day forecast.Day) bool { return weather.DateOf(day.Start) == date }) {
			written.DayWithoutHistory = date.String()
		}
	}
	// The weather is optional, but a published series must have every day of the forecast.
	for _, day := range days {
		if date := weather.DateOf(day.Start); input.Weather != nil && input.Weather.Lookup(date) == nil {
			written.DayWithoutWeather = date.String()
			break
		}
	}
	h.report.Forecast = written
	h.Logger.Info("forecast written", "path", h.ForecastPath, "day", written.FirstDay, "last_day", written.LastDay, "bundle", written.BundleVersion)
	return nil
}
