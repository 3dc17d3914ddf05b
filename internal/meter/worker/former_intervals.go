package worker

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
)

// mergeFormerIntervals merges the readings of AddReadings into the current series of a meter that now has another source. It
// does so once, because that source may correct them. If the series already has later hours, they only fill its gaps.
func (h *home) mergeFormerIntervals(ctx context.Context, view *spool.View, now time.Time) (isMerged bool, err error) {
	current := &h.history.series[0]
	isKnown := current.intervalDigest == view.IntervalDigest
	if view.IntervalDigest == [sha256.Size]byte{} || isKnown && !current.hasFutureIntervals {
		return false, nil
	}
	var loaded *readings.Home
	if err := h.source.runRead(ctx, func(ctx context.Context) (err error) {
		loaded, err = view.LoadIntervals(ctx, h.Readings, now)
		return err
	}); errors.Is(err, readings.ErrNoReadings) {
		return false, nil
	} else if errors.Is(err, readings.ErrNoTimeZone) {
		return false, errors.New("the earlier readings of AddReadings need the home's zone; pass --time-zone")
	} else if err != nil {
		return false, fmt.Errorf("the earlier readings of AddReadings are not used: %w", err)
	}
	if count := len(current.hours); isKnown || count > 0 && current.hours[count-1].hour > getClockHour(loaded.End) {
		removeHours(loaded, func(hour clockHour) bool {
			_, isStored := findHour(current.hours, hour)
			return isStored
		})
	}
	isMerged = current.addReadings(loaded, h.history.erasure.findFirstHour(h.Readings.TimeZone), false, h.Options)
	h.history.isUnsaved = h.history.isUnsaved || isMerged || !isKnown || !hasFutureRows(loaded)
	current.intervalDigest, current.hasFutureIntervals = view.IntervalDigest, hasFutureRows(loaded)
	return isMerged, nil
}

// mergeFormerSpool merges what the history lacks of the spool, for a meter that now reads a file.
func (h *home) mergeFormerSpool(ctx context.Context, now time.Time) error {
	var view *spool.View
	if err := h.source.runRead(ctx, func(ctx context.Context) (err error) {
		view, err = spool.New(h.StateDirectory).OpenView(ctx)
		return err
	}); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer view.Close()
	if _, err := h.mergeFormerIntervals(ctx, view, now); err != nil || view.HasIntervals() {
		return err
	}
	return h.mergeFormerStream(ctx, view, now)
}
