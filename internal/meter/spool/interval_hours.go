package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/forecasting/readings"
)

// HasIntervals reports whether the log is that of [Spool.AddReadings]. It reads only the header, and is false after an error.
func (s *Spool) HasIntervals() bool {
	log, err := s.openLog()
	if err != nil {
		return false
	}
	log.closeFile()
	return log.intervals != nil
}

// HasIntervals reports whether the log is that of [Spool.AddReadings].
func (v *View) HasIntervals() bool { return v.log.intervals != nil }

// LoadIntervals returns the hours that the intervals cover completely, as [readings.LoadGrowingFile] would. Beside the log of a
// stream, they are those of the table.
func (v *View) LoadIntervals(ctx context.Context, options readings.Options, now time.Time) (home *readings.Home, err error) {
	if options.TimeZone == nil {
		return nil, readings.ErrNoTimeZone
	}
	var (
		logged       []entry
		damagedCount int
	)
	if v.HasIntervals() {
		if logged, damagedCount, err = v.log.intervals.readEntries(ctx); err != nil {
			return nil, err
		}
	}
	sums, lastMinute, futureCount := hourSummer{zone: options.TimeZone}, now.Add(readings.MaxClockSkew).Unix()/60, 0
	scan, err := visitEntries(ctx, v.table, logged, maxGeneration+1, func(e entry) {
		if int64(e.startMinute) > lastMinute {
			futureCount++
		} else {
			sums.addEntry(e)
		}
	})
	if err != nil {
		return nil, err
	}
	var warnings []readings.Warning
	addWarning := func(kind readings.WarningKind, count int, message string) {
		if count > 0 {
			warnings = append(warnings, readings.Warning{Kind: kind, Count: count, Message: message})
		}
	}
	addWarning(readings.WarningFutureRow, futureCount, "a reading is dated after the current time, "+now.Format(time.DateOnly)+", and does not count yet")
	addWarning(readings.WarningUnreadableRow, damagedCount+scan.damagedPageCount, "a part of the spool has a wrong checksum, and is skipped")
	if sums.endHour(); sums.endMinute == 0 {
		err = fmt.Errorf("the spool: %w", readings.ErrNoReadings)
		for _, warning := range warnings {
			err = errors.Join(err, errors.New(warning.Message))
		}
		return nil, err
	}
	if home, err = readings.ConvertHours(ctx, sums.hours, options); err != nil {
		return nil, err
	}
	home.End, home.Warnings = time.Unix(int64(sums.endMinute)*60, 0).In(options.TimeZone), append(home.Warnings, warnings...)
	return home, nil
}

// hourSummer sums ascending entries by the hours of a zone's clock.
type hourSummer struct {
	zone      *time.Location
	hours     []readings.Hour
	endMinute int32 // of all entries

	// The current hour begins at hourMinute. It ends at limitMinute, which is early if the clock changes within it.
	hourMinute, limitMinute int32
	entries                 []entry
}

func (s *hourSummer) addEntry(e entry) {
	if e.startMinute >= s.limitMinute {
		s.endHour()
		start := time.Unix(int64(e.startMinute)*60, 0).In(s.zone)
		s.hourMinute = e.startMinute - int32(start.Minute())
		s.limitMinute = s.hourMinute + 60
		if _, change := start.ZoneBounds(); change.After(start) && change.Unix()/60 < int64(s.limitMinute) {
			s.limitMinute = int32(change.Unix() / 60)
		}
	}
	end := e.startMinute + int32(e.minuteCount)
	if s.endMinute = max(s.endMinute, end); end <= s.limitMinute {
		e.startMinute -= s.hourMinute
		s.entries = append(s.entries, e)
	}
}

func (s *hourSummer) endHour() {
	if coversHour(s.entries) {
		var kWh float64
		for _, e := range removeOverlaps(s.entries) {
			kWh += float64(e.kWh)
		}
		s.hours = append(s.hours, readings.Hour{StartMinute: s.hourMinute, KWh: kWh})
	}
	s.entries = s.entries[:0]
}

// coversHour reports whether some of entries, which ascend, join without a gap from minute 0 to minute 60.
func coversHour(entries []entry) bool {
	reachedMinutes := uint64(1)
	for _, e := range entries {
		reachedMinutes |= (reachedMinutes >> e.startMinute & 1) << (e.startMinute + int32(e.minuteCount))
	}
	return reachedMinutes>>60&1 == 1
}

// removeOverlaps returns entries that cover the hour exactly once. Entries overlap after a change of the interval. A later
// one then replaces the earlier ones, unless that would leave a gap.
func removeOverlaps(entries []entry) []entry {
	minuteCount := 0
	for _, e := range entries {
		minuteCount += int(e.minuteCount)
	}
	if minuteCount == 60 {
		return entries
	}
	var remaining []entry
	for _, next := range slices.SortedStableFunc(slices.Values(entries), func(a, b entry) int { return cmp.Compare(b.generation, a.generation) }) {
		if !slices.Contains(entries, next) {
			continue
		}
		remaining = slices.DeleteFunc(append(remaining[:0], entries...), func(e entry) bool {
			return e != next && e.startMinute < next.startMinute+int32(next.minuteCount) && next.startMinute < e.startMinute+int32(e.minuteCount)
		})
		if coversHour(remaining) {
			entries, remaining = remaining, entries
		} else {
			entries = slices.DeleteFunc(entries, func(e entry) bool { return e == next })
		}
	}
	return entries
}
