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

// spoolSource is what the worker remembers of the spool between refreshes.
type spoolSource struct {
	*spool.Spool
	// digest is that of the last view whose rows the history durably has, as far as they could be read.
	digest [sha256.Size]byte
	// windows holds the results of that view's windows, which need not be read again.
	windows map[windowKey]windowResult
	// repaired is the late rows that the history durably has, and partHours holds the hours in which a part has rows.
	repaired  lateRows
	partHours map[spool.PartID]rowHours
}

// rowHours holds the ascending hours in which a part has rows, and its [readings.Home.SparseHours].
type rowHours struct {
	hours    []clockHour
	channels readings.ChannelHours
}

// windowKey identifies the rows of one load, and how they were read.
type windowKey struct {
	first, last           spool.PartID
	settingsID, dateOrder string
	isFinal               bool
}

type windowResult struct {
	err           error
	hasFutureRows bool
}

// spoolMerge is one pass over the spool. Its methods change the history only between reads, because a blocked read is abandoned.
type spoolMerge struct {
	*home
	now   time.Time
	view  *spool.View // nil if it cannot be opened
	isNew bool        // the newest rows have been loaded

	runs        []spool.Run
	windows     map[windowKey]windowResult
	mergedParts map[spool.PartID]bool
	dateOrders  map[*spool.Run]string // those that are to be saved
	repaired    lateRows
	// newestRun is the run of the newest rows, and newestOptions are those that have read them.
	newestRun     *spool.Run
	newestOptions readings.Options
	// isClockSuspect means that the newest rows lie in the future. Older ones may then have been skipped although they are right.
	isClockSuspect bool
	hasMerged      bool // so every later window must be read too, since it may have corrections
	warnings       []string
}

// updateFromSpool merges the spool into the history, saves that, and only then retires the segments that it has.
// isHistoryNew means that the history has been replaced since the last call.
func (h *home) updateFromSpool(ctx context.Context, now time.Time, isHistoryNew bool) error {
	if isHistoryNew {
		*h.spool = spoolSource{Spool: h.spool.Spool}
	}
	m := h.mergeSpool(ctx, now)
	defer m.closeView()
	if err := h.publishAndSave(now, m.isNew); err != nil || !h.history.isOpen || m.windows == nil {
		return err
	}
	for run, order := range m.dateOrders {
		if err := m.view.SaveDateOrder(run, order); err != nil {
			return err
		}
	}
	if !m.isClockSuspect {
		if err := m.retireSegments(ctx); err != nil {
			return err
		}
	}
	h.spool.digest, h.spool.windows, h.spool.repaired = m.view.Digest, m.windows, m.repaired
	return nil
}

// mergeSpool merges the spool into the history in memory, unless that has its rows. It reports the errors of the spool.
func (h *home) mergeSpool(ctx context.Context, now time.Time) *spoolMerge {
	m := &spoolMerge{home: h, now: now}
	var view *spool.View
	err := h.source.runRead(ctx, func(ctx context.Context) (err error) {
		view, err = h.spool.OpenView(ctx)
		return err
	})
	if err == nil {
		if m.view = view; h.file != nil && !h.file.isOutdated(now) && view.Digest == h.spool.digest {
			return m
		}
		err = errors.Join(m.mergeView(ctx), view.CheckCapacity())
		h.report.ReadingsWarnings = append(h.report.ReadingsWarnings, m.warnings...)
	}
	if h.report.ReadingsError = ""; err != nil {
		h.file, h.report.ReadingsError = nil, fmt.Sprintf("readings file %s: %v", h.ReadingsPath, err)
	}
	return m
}

// isReadFailure reports whether err says nothing about the rows. It ends a pass, which the next refresh repeats.
func isReadFailure(err error) bool {
	return errors.Is(err, errReadBlocked) || errors.As(err, new(*fs.PathError))
}

func (m *spoolMerge) closeView() {
	if m.view != nil {
		m.view.Close()
	}
}

// mergeView returns the error of the newest rows. Those of older ones become warnings.
func (m *spoolMerge) mergeView(ctx context.Context) (err error) {
	m.windows, m.mergedParts, m.dateOrders = map[windowKey]windowResult{}, map[spool.PartID]bool{}, map[*spool.Run]string{}
	m.report.ReadingsWarnings, m.report.ReadingsIncomplete = nil, ""
	if m.runs, err = m.view.ListRuns(&m.Readings); err != nil {
		return err
	}
	if !m.view.HasIntervals() {
		if m.hasMerged, m.formerSpoolErr = m.mergeFormerIntervals(ctx, m.view, m.now); isReadFailure(m.formerSpoolErr) {
			return m.formerSpoolErr
		}
	}
	for index := range m.runs {
		if err = m.mergeRun(ctx, &m.runs[index], index == len(m.runs)-1 && !m.view.HasIntervals()); isReadFailure(err) {
			return err
		}
	}
	if m.view.HasIntervals() {
		var loaded *readings.Home
		if err = m.source.runRead(ctx, func(ctx context.Context) (err error) {
			loaded, err = m.view.LoadIntervals(ctx, m.Readings, m.now)
			return err
		}); err != nil {
			return err
		}
		m.history.tailRows = m.history.addLoad(&m.history.series[0], loaded, false, m.Options)
		m.setNewestLoad(loaded)
	} else if err == nil && !m.isNew {
		err = fmt.Errorf("%w of the current settings", readings.ErrNoReadings)
	}
	return err
}

func (m *spoolMerge) setNewestLoad(loaded *readings.Home) {
	m.file, m.isNew = &loadedFile{Home: loaded, loadTime: m.now}, true
	m.reportLoad(loaded)
}

// mergeRun reads run in windows that overlap by one part, so that no hour is split. If a window fails, its first part is
// read alone. mergeRun returns the error of the last window if isNewest is set.
func (m *spoolMerge) mergeRun(ctx context.Context, run *spool.Run, isNewest bool) error {
	for index := 0; index < len(run.Parts); {
		parts, err := run.SelectWindow(index)
		if err != nil {
			return err
		}
		isLast := index+len(parts) == len(run.Parts)
		if err = m.mergeWindow(ctx, run, parts, isNewest && isLast); err != nil && len(parts) > 1 && !isReadFailure(err) {
			parts, isLast = parts[:1], false
			err = m.mergeWindow(ctx, run, parts, false)
		}
		isMerged := err == nil || len(parts) == 1 && parts[0].IsEmpty()
		for _, p := range parts {
			m.mergedParts[p.ID] = m.mergedParts[p.ID] || isMerged
		}
		if isReadFailure(err) || isNewest && isLast {
			return err
		} else if !m.mergedParts[parts[0].ID] && len(m.warnings) == 0 {
			m.warnings = []string{fmt.Sprintf("the rows of %s are not used, and stay until you delete that file: %v", parts[0].Path, err)}
		}
		if index += max(len(parts)-1, 1); isLast {
			break
		}
	}
	return nil
}

// mergeWindow reads parts with the settings that they were written under. Rows that those cannot read are read with the
// current settings, which may be their correction.
func (m *spoolMerge) mergeWindow(ctx context.Context, run *spool.Run, parts []spool.Part, isNewest bool) error {
	current, recorded := spool.Settings{ID: m.history.series[0].settingsID, Options: &m.Readings}, run.Settings
	if recorded.ID != current.ID && recorded.ID != "" {
		if recorded.Options == nil || ComputeSettingsID(*recorded.Options) != recorded.ID {
			return fmt.Errorf("they were written under the settings %s, whose options are not known; run the meter with those once", recorded.ID)
		}
		if err := m.mergeWithDateOrder(ctx, run, parts, recorded, false); err == nil || isReadFailure(err) {
			return err
		}
	}
	return m.mergeWithDateOrder(ctx, run, parts, current, isNewest)
}

// mergeWithDateOrder tries again with the date order of other windows, because the days of this one may be ambiguous.
func (m *spoolMerge) mergeWithDateOrder(ctx context.Context, run *spool.Run, parts []spool.Part, settings spool.Settings, isNewest bool) error {
	key := windowKey{first: parts[0].ID, last: parts[len(parts)-1].ID, settingsID: settings.ID, isFinal: m.isFinal(run, parts)}
	err := m.mergeParts(ctx, run, parts, key, *settings.Options, isNewest)
	if err != nil && !isReadFailure(err) && settings.Options.DateOrder == "" {
		if key.dateOrder = m.findDateOrder(run); key.dateOrder != "" {
			options := *settings.Options
			options.DateOrder = key.dateOrder
			return m.mergeParts(ctx, run, parts, key, options, isNewest)
		}
	}
	return err
}

func (m *spoolMerge) findDateOrder(run *spool.Run) string {
	if order := m.dateOrders[run]; order != "" {
		return order
	}
	order, _ := m.view.LoadDateOrder(run) // Without it, the window fails and stays.
	return order
}

// isFinal reports whether no row of run follows parts, nor ever will.
func (m *spoolMerge) isFinal(run *spool.Run, parts []spool.Part) bool {
	return parts[len(parts)-1] == run.Parts[len(run.Parts)-1] && (run != &m.runs[len(m.runs)-1] || m.view.HasIntervals())
}

func (m *spoolMerge) readWindow(ctx context.Context, run *spool.Run, parts []spool.Part, options readings.Options, tail readings.Tail) (*readings.Home, error) {
	tail.IsFinal = tail.IsFinal || m.isFinal(run, parts)
	var loaded *readings.Home
	if err := m.source.runRead(ctx, func(ctx context.Context) (err error) {
		loaded, err = readings.ReadWindow(ctx, run.OpenParts(parts), options, m.now, tail)
		return err
	}); err != nil {
		return nil, err
	}
	return loaded, nil
}

// mergeParts merges one window into the series of key.settingsID.
func (m *spoolMerge) mergeParts(ctx context.Context, run *spool.Run, parts []spool.Part, key windowKey, options readings.Options, isNewest bool) error {
	if known, isKnown := m.spool.windows[key]; isKnown && !isNewest && !known.hasFutureRows && (known.err != nil || !m.hasMerged) {
		m.windows[key] = known
		return known.err
	}
	target, tailRows := &m.history.series[0], &m.history.tailRows
	if key.settingsID != target.settingsID {
		other := m.history.removeSeries(key.settingsID)
		target, tailRows = &other, new(readings.TailRows)
		defer func() {
			if len(other.hours)+len(other.channels) > 0 {
				m.history.series = append(m.history.series, other)
				m.history.selectSettings(m.Options, m.now)
			}
		}()
	}
	loaded, err := m.readWindow(ctx, run, parts, options, m.history.newTail(target, *tailRows))
	if err != nil {
		if isReadFailure(err) {
			return err
		}
		m.history.addFailedLoad(target, err)
		if !errors.Is(err, readings.ErrNoReadings) { // which may not recur, if the rows lie in the future
			m.windows[key] = windowResult{err: err}
		}
		m.isClockSuspect = m.isClockSuspect || isNewest && errors.Is(err, readings.ErrNoReadings) && !parts[0].IsEmpty()
		return err
	}
	if loaded.SparseHours != nil {
		loaded, err = m.repairSparseHours(ctx, run, parts, options, target, loaded)
	} else {
		err = m.repairHours(ctx, run, parts, options, target, loaded)
	}
	if err != nil {
		return err
	}
	*tailRows = m.history.addLoad(target, loaded, false, m.Options)
	m.windows[key], m.hasMerged = windowResult{hasFutureRows: hasFutureRows(loaded)}, true
	if loaded.DateOrder != options.DateOrder && loaded.DateOrder != m.findDateOrder(run) {
		m.dateOrders[run] = loaded.DateOrder
	}
	if isNewest {
		m.isClockSuspect, m.newestRun, m.newestOptions = hasFutureRows(loaded), run, options
		m.setNewestLoad(loaded)
	}
	return nil
}
