package worker

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
)

// Snapshot is what a new meter knows of its home at one time. It serves commands that run without a meter.
type Snapshot struct {
	*readings.Hourly
	// Warnings lists what `meter status` would say about the file.
	Warnings []string

	readings *usableReadings
	now      time.Time
}

// LoadSnapshot reads the file at path as a meter would at the time now, and writes nothing.
func LoadSnapshot(ctx context.Context, path string, readingsOptions readings.Options, now time.Time) (*Snapshot, error) {
	options := &Options{ReadingsPath: path, Readings: readingsOptions}
	h := &home{Options: options, source: source{Options: options}, markTried: func() {}}
	h.history.selectSettings(options, now)
	mergeReadings := h.mergeFile
	if stateDirectory := filepath.Dir(filepath.Dir(path)); filepath.Clean(path) == spool.GetPath(stateDirectory) && spool.New(stateDirectory).HasIntervals() {
		h.spool = &spoolSource{Spool: spool.New(stateDirectory)}
		mergeReadings = func(ctx context.Context, now time.Time) bool {
			merge := h.mergeSpool(ctx, now)
			defer merge.closeView()
			return merge.isNew
		}
	}
	if h.publishReadings(now, mergeReadings(ctx, now)); h.report.ReadingsError != "" {
		return nil, errors.New(h.report.ReadingsError)
	}
	current := h.current.Load()
	if current == nil {
		return nil, erasure{}.newNoHoursError(nil)
	}
	warnings := slices.DeleteFunc(append(h.report.ReadingsWarnings, h.report.ReadingsIncomplete), func(text string) bool { return text == "" })
	return &Snapshot{Hourly: current.Hourly, Warnings: warnings, readings: current, now: now}, nil
}

// SelectDays returns the days that a meter would forecast.
func (s *Snapshot) SelectDays() (firstDayIndex, dayCount int) { return selectDays(s.readings, s.now) }

// ComputeForecast returns the content of the forecast file that a meter would write with publication, and that forecast's problems.
func (s *Snapshot) ComputeForecast(publication *Publication) (content []byte, problems []Problem, err error) {
	content, written, err := computeForecast(publication, s.readings, s.now)
	return content, (&Report{CheckedAt: s.now, ReadingsEnd: s.readings.end, Forecast: written}).ListProblems(s.now), err
}
