package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/learning/forecast"
	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/learning/weather"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/readings"
	"blindcohort/internal/vfs"
)

// reloadInterval is how often the readings file is checked for changes.
const reloadInterval = time.Minute

// home holds the readings and writes the forecast. Both take time that depends on the readings, so
// they run beside the rounds and never delay a request.
type home struct {
	*Options
	hourly      atomic.Pointer[readings.Hourly]
	publication atomic.Pointer[publication]
	isStale     chan struct{}
	modified    time.Time // of the readings file when it was last read
}

type publication struct {
	task   *policy.Task
	bundle *protocol.Bundle
}

func newHome(options *Options) *home { return &home{Options: options, isStale: make(chan struct{}, 1)} }

// Train implements [update.Learner] on the latest readings.
func (h *home) Train(ctx context.Context, input update.Input) (update.Update, error) {
	return forecast.NewLearner(h.hourly.Load()).Train(ctx, input)
}

func (h *home) setBundle(task *policy.Task, bundle *protocol.Bundle) {
	h.publication.Store(&publication{task, bundle})
	select {
	case h.isStale <- struct{}{}:
	default:
	}
}

// reloadReadings reads the file if it has changed. After an error the previous readings stay in use.
func (h *home) reloadReadings() (hasChanged bool, err error) {
	info, err := os.Stat(h.ReadingsPath)
	if err != nil || info.ModTime().Equal(h.modified) {
		return false, err
	}
	h.modified = info.ModTime()
	hourly, err := readings.LoadHome(h.ReadingsPath, h.Readings)
	if err != nil {
		return false, err
	}
	h.hourly.Store(hourly)
	return true, nil
}

// startForecasts keeps the forecast file current until stop is called.
func (h *home) startForecasts() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		ticker := time.NewTicker(reloadInterval)
		defer ticker.Stop()
		for {
			var hasNewBundle bool
			select {
			case <-ctx.Done():
				return
			case <-h.isStale:
				hasNewBundle = true
			case <-ticker.C:
			}
			hasNewReadings, err := h.reloadReadings()
			if hasNewBundle || hasNewReadings {
				err = errors.Join(err, h.writeForecast())
			}
			if err != nil {
				h.Logger.Error("forecast is not current", "error", err)
			}
		}
	})
	return func() { cancel(); task.Wait() }
}

// writeForecast writes the forecast of the day after the last readings, if there is a bundle.
func (h *home) writeForecast() error {
	current := h.publication.Load()
	if current == nil {
		return nil
	}
	set, modelsErr := models.Decode(current.task.Policy.Recipe, current.bundle.Models)
	series, weatherErr := weather.Decode(current.bundle.Weather)
	if err := errors.Join(modelsErr, weatherErr); err != nil {
		return fmt.Errorf("bundle %v: %w", current.bundle.Version, err)
	}
	home := h.hourly.Load()
	days, err := forecast.Predict(set, home, series, home.DayCount(), 1)
	if err != nil {
		return fmt.Errorf("forecast from %s: %w", h.ReadingsPath, err)
	}
	day := days[0]
	if err := vfs.WriteFileAtomic(vfs.OS, h.ForecastPath, formatForecast(&day)); err != nil {
		return err
	}
	h.Logger.Info("forecast written", "path", h.ForecastPath, "day", day.Start.Format(time.DateOnly), "bundle", current.bundle.Version.String())
	return nil
}

// formatForecast returns one CSV row per hour of the local day: 23 or 25 when the clocks change.
func formatForecast(day *forecast.Day) []byte {
	content := []byte("timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh\n")
	for start := day.Start; start.Day() == day.Start.Day(); start = start.Add(time.Hour) {
		hour := day.Hours[start.Hour()]
		content = fmt.Appendf(content, "%s,%.4f,%.4f,%.4f,%.4f\n", start.Format(time.RFC3339), hour.Expected, hour.Low, hour.Median, hour.High)
	}
	return content
}
