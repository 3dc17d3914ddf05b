package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/meter/spool"
)

// A late or corrected row of a stream is far from the other rows of its hour. The worker reads it again together with the
// earlier parts that have rows near that hour, and takes only that hour from the result.

// lateRows identifies the late rows of a window, which only grows at its end.
type lateRows struct {
	first    spool.PartID
	lastLine int
}

// maxRoundingKWh bounds the difference between two exports of one hour, which may have different intervals.
const maxRoundingKWh = 0.01

func convertIndexes(loaded *readings.Home, indexes []int) []clockHour {
	start, hours := getFirstHour(weather.ConvertToDate(loaded.Hourly.Start)), make([]clockHour, len(indexes))
	for position, index := range indexes {
		hours[position] = start + clockHour(index)
	}
	return hours
}

// readParts returns nil if the rows of parts cannot be read, and an error only for [isReadFailure].
func (m *spoolMerge) readParts(ctx context.Context, run *spool.Run, parts []spool.Part, options readings.Options, tail readings.Tail) (*readings.Home, error) {
	loaded, err := m.readWindow(ctx, run, parts, options, tail)
	if isReadFailure(err) {
		return nil, err
	}
	return loaded, nil
}

// listPartHours returns the hours in which p has rows. isKnown is false if p cannot be read alone.
func (m *spoolMerge) listPartHours(ctx context.Context, run *spool.Run, p spool.Part, options readings.Options) (hours []clockHour, isKnown bool, err error) {
	if known, isKnown := m.spool.partHours[p.ID]; isKnown {
		return known.hours, true, nil
	}
	if options.DateOrder == "" {
		options.DateOrder = m.findDateOrder(run)
	}
	options.RecentDayCount = math.MaxInt32
	loaded, err := m.readParts(ctx, run, []spool.Part{p}, options, readings.Tail{IsFinal: true})
	if loaded == nil {
		return nil, false, err
	}
	if hours = convertIndexes(loaded, loaded.RowIndexes); m.spool.partHours == nil {
		m.spool.partHours = map[spool.PartID]rowHours{}
	}
	m.spool.partHours[p.ID] = rowHours{hours, loaded.SparseHours}
	return hours, true, nil
}

// listDoubtfulIndexes returns the detached hours of loaded that target lacks, and the hours between the first and the last one of
// target to which loaded gives a new value. The rows of the latter may be late ones at regular steps, which look like longer intervals.
func listDoubtfulIndexes(target *series, loaded *readings.Home) (indexes []int) {
	start := getFirstHour(weather.ConvertToDate(loaded.Hourly.Start))
	for _, index := range loaded.DetachedIndexes {
		if _, isFound := findHour(target.hours, start+clockHour(index)); !isFound {
			indexes = append(indexes, index)
		}
	}
	for _, added := range listHours(loaded.Hourly, start+clockHour(max(loaded.FirstReliableIndex, 0))) {
		count, isFound := findHour(target.hours, added.hour)
		if isFound && count < len(target.hours)-1 && math.Abs(float64(added.kWh-target.hours[count].kWh)) > maxRoundingKWh ||
			!isFound && count > 0 && count < len(target.hours) {
			indexes = append(indexes, int(added.hour-start))
		}
	}
	return indexes
}

// removeHours removes the values and the faults of the hours that isRemoved selects from loaded.
func removeHours(loaded *readings.Home, isRemoved func(clockHour) bool) {
	start := getFirstHour(weather.ConvertToDate(loaded.Hourly.Start))
	for index := range loaded.Hourly.KWh {
		if isRemoved(start + clockHour(index)) {
			loaded.Hourly.KWh[index] = float32(math.NaN())
		}
	}
	loaded.FaultyIndexes = slices.DeleteFunc(loaded.FaultyIndexes, func(index int) bool { return isRemoved(start + clockHour(index)) })
}

// repairHours merges the late hours of loaded, which is the content of window, into target, and removes them from loaded.
func (m *spoolMerge) repairHours(ctx context.Context, run *spool.Run, window []spool.Part, options readings.Options, target *series, loaded *readings.Home) error {
	m.repaired = lateRows{window[0].ID, loaded.LastLateLine}
	indexes := listDoubtfulIndexes(target, loaded)
	if m.repaired != m.spool.repaired || m.hasMerged {
		indexes = append(indexes, loaded.LateIndexes...)
	}
	if slices.Sort(indexes); len(indexes) == 0 {
		return nil
	}
	earlier, err := m.view.ListEarlierParts(m.runs, run, window[0])
	if err != nil {
		return err
	}
	lateHours := convertIndexes(loaded, slices.Compact(indexes))
	neededParts := make([][]spool.Part, len(lateHours))
	for _, p := range earlier {
		hours, isKnown, err := m.listPartHours(ctx, run, p, options)
		if err != nil {
			return err
		}
		for index, late := range lateHours { // The adjacent hours show the length of the rows.
			if count, _ := slices.BinarySearch(hours, late-1); !isKnown || count < len(hours) && hours[count] <= late+1 {
				neededParts[index] = append(neededParts[index], p)
			}
		}
	}
	for len(lateHours) > 0 { // Consecutive hours share a load while their parts fit.
		parts, count := neededParts[0], 1
		for ; count < len(lateHours); count++ {
			union := slices.DeleteFunc(slices.Clone(earlier), func(p spool.Part) bool { return !slices.Contains(parts, p) && !slices.Contains(neededParts[count], p) })
			if len(union) > len(parts) && spool.MeasureParts(union, window) > m.spool.MaxRepairSize {
				break
			}
			parts = union
		}
		if err := m.reloadHours(ctx, run, parts, window, options, target, loaded, lateHours[:count]); err != nil {
			return err
		}
		lateHours, neededParts = lateHours[count:], neededParts[count:]
	}
	return nil
}

// reloadHours merges the ascending hours into target, with the rows of earlier and window. They then leave partial, which is
// the content of window alone.
func (m *spoolMerge) reloadHours(ctx context.Context, run *spool.Run, earlier, window []spool.Part, options readings.Options, target *series, partial *readings.Home, hours []clockHour) (err error) {
	if len(earlier) == 0 {
		return nil
	}
	var loaded *readings.Home
	if spool.MeasureParts(earlier, window) <= m.spool.MaxRepairSize {
		if loaded, err = m.readParts(ctx, run, slices.Concat(earlier, window), options, m.history.newTail(target, readings.TailRows{})); err != nil {
			return err
		}
	}
	if loaded == nil {
		if len(partial.LateIndexes) == 0 { // The window alone then decides, as it does without earlier parts.
			return nil
		}
		m.reportFailedRepair(len(hours))
		return nil
	}
	isReloaded := func(hour clockHour) bool {
		_, isFound := slices.BinarySearch(hours, hour)
		return isFound
	}
	removeHours(partial, isReloaded)
	removeHours(loaded, func(hour clockHour) bool { return !isReloaded(hour) })
	if target.addReadings(loaded, m.history.erasure.findFirstHour(loaded.Hourly.Start.Location()), false, m.Options) {
		m.history.isUnsaved = true
	}
	return nil
}

func (m *spoolMerge) reportFailedRepair(hourCount int) {
	m.repaired = lateRows{} // so that the warning stays
	m.warnings = append(m.warnings[:min(len(m.warnings), 1)], fmt.Sprintf("the late rows of %d hours cannot be joined with their earlier rows; send all rows of those hours again, in order", hourCount))
}

// retireSegments marks the segments that the saved history has. It then removes the merged ones whose hours are too old for it.
func (m *spoolMerge) retireSegments(ctx context.Context) error {
	markedCount, err := m.view.MarkMerged(m.runs, func(id spool.PartID) bool { return m.mergedParts[id] })
	stored := m.history.series[0].hours
	if err != nil || markedCount == 0 || m.newestRun == nil || len(stored) == 0 {
		return err
	}
	firstHour := stored[len(stored)-1].hour - clockHour(min(max(historyDayCount, m.Readings.RecentDayCount), 100*historyDayCount)*readings.HoursPerDay)
	earlier, err := m.view.ListEarlierParts(m.runs, m.newestRun, m.newestRun.Parts[len(m.newestRun.Parts)-1])
	for index, p := range earlier {
		hours, _, err := m.listPartHours(ctx, m.newestRun, p, m.newestOptions)
		if err != nil || len(hours) > 0 && hours[len(hours)-1] >= firstHour {
			if index > 0 {
				err = errors.Join(err, m.view.RemoveMergedBefore(p))
			}
			return err
		}
	}
	return err
}
