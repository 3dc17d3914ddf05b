package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
)

// futureRowInterval is how often an unchanged file is read again while it has rows dated in the future.
const futureRowInterval = 10 * time.Minute

// source reads the readings file. It is safe for concurrent use.
type source struct {
	*Options
	monitor      readMonitor
	isConfigured atomic.Bool
}

// loadedFile is the result of one load.
type loadedFile struct {
	*readings.Home
	info     fs.FileInfo // nil for the spool
	loadTime time.Time   // decided which rows were skipped as dated in the future
}

// isCurrent reports whether a load of the file with info at the time now would have the same result.
func (f *loadedFile) isCurrent(info fs.FileInfo, now time.Time) bool {
	return !f.isOutdated(now) && os.SameFile(info, f.info) && info.Size() == f.info.Size() && info.ModTime().Equal(f.info.ModTime())
}

// isOutdated reports whether the same content may give another result at the time now.
func (f *loadedFile) isOutdated(now time.Time) bool {
	return f.IsProvisional || now.Before(f.loadTime) || hasFutureRows(f.Home) && now.Sub(f.loadTime) >= futureRowInterval
}

func hasFutureRows(loaded *readings.Home) bool {
	return slices.ContainsFunc(loaded.Warnings, func(w readings.Warning) bool { return w.Kind == readings.WarningFutureRow })
}

// loadFile returns previous, which may be nil, if that is current. It returns the next [readings.Tail.Header] even with an error.
func (s *source) loadFile(ctx context.Context, previous *loadedFile, tail readings.Tail, now time.Time) (*loadedFile, []byte, error) {
	loaded, header := previous, tail.Header
	err := s.runRead(ctx, func(ctx context.Context) error {
		info, err := readings.StatRegularFile(s.ReadingsPath)
		if err == nil && (previous == nil || !previous.isCurrent(info, now)) {
			loaded = &loadedFile{info: info, loadTime: now}
			loaded.Home, err = readings.LoadGrowingFile(ctx, s.ReadingsPath, s.Readings, now, tail)
			header = readings.UpdateHeader(ctx, s.ReadingsPath, s.Readings, tail.Header, err)
		}
		return err
	})
	if errors.Is(err, errReadBlocked) { // The abandoned read may still write header.
		return nil, tail.Header, err
	} else if err != nil {
		return nil, header, err
	}
	return loaded, header, nil
}

// checkSettings remembers a success, whose response may come too late for the meter.
func (s *source) checkSettings(ctx context.Context) error {
	if s.isConfigured.Load() {
		return nil
	}
	err := s.runRead(ctx, func(ctx context.Context) error {
		if s.ReadingsPath == spool.GetPath(s.StateDirectory) && s.Readings.TimeZone != nil && spool.New(s.StateDirectory).HasIntervals() {
			return nil
		}
		return readings.CheckSettings(ctx, s.ReadingsPath, s.Readings)
	})
	s.isConfigured.CompareAndSwap(false, err == nil)
	return err
}

func (s *source) runRead(ctx context.Context, read func(context.Context) error) error {
	err := s.monitor.runRead(ctx, cmp.Or(s.idleTickLimit, defaultIdleTickLimit), read)
	if errors.Is(err, errReadBlocked) {
		return fmt.Errorf("readings file %s: %w", s.ReadingsPath, err)
	}
	return err
}
