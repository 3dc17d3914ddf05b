package worker

import (
	"cmp"
	"context"
	"slices"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
)

// A sparse register's late reading also changes the hour of its next reading, at any distance. Each load is therefore told the
// hours of the parts that it omits. It then has no wrong hour, so all its hours are merged.

// datedPart is a part and the hours of its rows, which are none if it cannot be read alone.
type datedPart struct {
	spool.Part
	rowHours
}

// measureDistance returns the hours from the nearest of targets to the nearest row of p.
func (p *datedPart) measureDistance(targets []clockHour) clockHour {
	if len(p.hours) == 0 {
		return 0
	}
	distance := noHour
	for _, target := range targets {
		count, _ := slices.BinarySearch(p.hours, target)
		before, after := target-p.hours[max(count-1, 0)], p.hours[min(count, len(p.hours)-1)]-target
		distance = min(distance, max(before, -before), max(after, -after))
	}
	return distance
}

// joinChannelHours returns the hours of all parts.
func joinChannelHours(parts []datedPart) readings.ChannelHours {
	joined := readings.ChannelHours{}
	for _, p := range parts {
		for key, hours := range p.channels {
			joined[key] = append(joined[key], hours...)
		}
	}
	for _, hours := range joined {
		slices.Sort(hours)
	}
	return joined
}

// listNeighborHours returns hour, and the previous and the next hour in all of each channel that has a row at hour in late.
func listNeighborHours(all, late readings.ChannelHours, hour clockHour) []clockHour {
	neighbors := []clockHour{hour}
	for key, hours := range all {
		if _, isLate := slices.BinarySearch(late[key], int32(hour)); isLate {
			start, _ := slices.BinarySearch(hours, int32(hour))
			end, _ := slices.BinarySearch(hours, int32(hour)+1)
			neighbors = append(neighbors, clockHour(hours[max(start-1, 0)]), clockHour(hours[min(end, len(hours)-1)]))
		}
	}
	return neighbors
}

// selectNearestParts returns the parts nearest to targets that have at most maxSize bytes, and the others. Both keep their order.
func selectNearestParts(parts []datedPart, targets []clockHour, maxSize int64) (selected []spool.Part, omitted []datedPart) {
	isSelected := map[spool.PartID]bool{}
	for _, p := range slices.SortedStableFunc(slices.Values(parts), func(a, b datedPart) int { return cmp.Compare(a.measureDistance(targets), b.measureDistance(targets)) }) {
		maxSize -= spool.MeasureParts([]spool.Part{p.Part})
		isSelected[p.ID] = maxSize >= 0
	}
	for _, p := range parts {
		if isSelected[p.ID] {
			selected = append(selected, p.Part)
		} else {
			omitted = append(omitted, p)
		}
	}
	return selected, omitted
}

// readWithout reads parts, and removes the hours that the rows of omitted may change. Its result is that of readParts.
func (m *spoolMerge) readWithout(ctx context.Context, run *spool.Run, parts []spool.Part, omitted []datedPart, options readings.Options, target *series) (*readings.Home, error) {
	tail := m.history.newTail(target, readings.TailRows{})
	tail.OmittedHours = joinChannelHours(omitted)
	loaded, err := m.readParts(ctx, run, parts, options, tail)
	if loaded == nil {
		return nil, err
	}
	for _, hours := range tail.OmittedHours {
		removeHours(loaded, func(hour clockHour) bool { // A reading's steps reach into the adjacent hours.
			count, _ := slices.BinarySearch(hours, int32(hour)-1)
			return count < len(hours) && hours[count] <= int32(hour)+1
		})
	}
	return loaded, nil
}

// repairSparseHours is repairHours for sparse registers. It returns the replacement of loaded.
func (m *spoolMerge) repairSparseHours(ctx context.Context, run *spool.Run, window []spool.Part, options readings.Options, target *series, loaded *readings.Home) (*readings.Home, error) {
	parts, err := m.view.ListEarlierParts(m.runs, run, window[0])
	if err != nil || len(parts) == 0 {
		return loaded, err
	}
	earlier := make([]datedPart, len(parts))
	for index, p := range parts {
		if _, _, err := m.listPartHours(ctx, run, p, options); err != nil {
			return nil, err
		}
		earlier[index] = datedPart{p, m.spool.partHours[p.ID]}
	}
	if loaded, err = m.readWithout(ctx, run, window, earlier, options, target); loaded == nil {
		return nil, cmp.Or(err, readings.ErrNoReadings)
	}
	if m.repaired = (lateRows{window[0].ID, loaded.LastLateLine}); m.repaired == m.spool.repaired && !m.hasMerged {
		return loaded, nil
	}
	all := joinChannelHours(append(slices.Clone(earlier), datedPart{rowHours: rowHours{channels: loaded.SparseHours}}))
	for lateHours := convertIndexes(loaded, loaded.LateIndexes); len(lateHours) > 0; {
		targets := listNeighborHours(all, loaded.SparseHours, lateHours[0])
		selected, omitted := selectNearestParts(earlier, targets, max(m.spool.MaxRepairSize-spool.MeasureParts(window), 3*m.spool.LogSize))
		contextHours := measureContext(omitted, targets)
		if contextHours == 0 { // The rows of these hours are spread over too many parts.
			m.reportFailedRepair(len(lateHours))
			lateHours = lateHours[1:]
			continue
		}
		switch joined, err := m.readWithout(ctx, run, slices.Concat(selected, window), omitted, options, target); {
		case err != nil:
			return nil, err
		case joined == nil:
			m.reportFailedRepair(len(lateHours))
		case target.addReadings(joined, m.history.erasure.findFirstHour(joined.Hourly.Start.Location()), false, m.Options):
			m.history.isUnsaved = true
		}
		// The load also serves each later hour for which it has half as much context.
		lateHours = slices.DeleteFunc(lateHours[1:], func(hour clockHour) bool {
			return measureContext(omitted, listNeighborHours(all, loaded.SparseHours, hour)) > contextHours/2
		})
	}
	return loaded, nil
}

// measureContext returns the hours around targets in which omitted has no row.
func measureContext(omitted []datedPart, targets []clockHour) clockHour {
	distance := noHour
	for _, p := range omitted {
		distance = min(distance, p.measureDistance(targets))
	}
	return distance
}
