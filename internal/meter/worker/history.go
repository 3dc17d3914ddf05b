package worker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/wire"
)

const (
	historyName = "history"
	// historyDayCount is the length of the history, unless --recent-days is larger.
	historyDayCount = 400
	// maxUnusedSeriesCount limits the series of other settings than the current ones.
	maxUnusedSeriesCount = 3
)

// history is the stored hours of a home. docs/spec/storage.md has its format.
//
// Hours that were read with other settings may be wrong, so they are not used. But the new settings may be the
// wrong ones, so they are not deleted either.
type history struct {
	erasureID int64    // of the last erasure that has been applied
	series    []series // that of the current settings is first
}

// series is the hours that were read with the same settings.
type series struct {
	settingsID    string
	offsetSeconds int32 // from UTC, at the last hour
	hours         []storedHour
	channels      []storedChannel
	// offsets is those of the zone in which the hours were read. It is empty in format 1.
	offsets []zoneOffset
	// intervalDigest is the [spool.View.IntervalDigest] of a former source that the hours include, apart from future readings.
	intervalDigest     [sha256.Size]byte
	hasFutureIntervals bool
	// occurrences ascend. They are those of the repeated hours and of the last hour, and none in format 1.
	occurrences []storedOccurrence
}

type storedChannel readings.KnownChannel

func (s *storedChannel) Code(c *wire.Codec) {
	c.String(&s.Name)
	c.Bool(&s.IsExport)
	c.Bool(&s.HasConcurrentTariffs)
	c.Bool(&s.IsRegister)
	c.Bool(&s.MayBeRegister)
	c.Bool(&s.HasEnergy)
	wire.Uint32(c, &s.ValueCount)
	c.Float64(&s.LastValue)
	wire.Uint64(c, &s.LastSecond)
	var faults []storedFault
	for _, fault := range s.Faults {
		faults = append(faults, storedFault(fault))
	}
	wire.List(c, &faults)
	s.Faults = nil
	for _, fault := range faults {
		s.Faults = append(s.Faults, readings.Fault(fault))
	}
}

type storedFault readings.Fault

func (s *storedFault) Code(c *wire.Codec) {
	wire.Uint64(c, &s.StartSecond)
	wire.Uint64(c, &s.EndSecond)
}

func (*history) MarkVersioned() {}

func (h *history) Code(c *wire.Codec) {
	var isVersion1 bool
	c.Version1Or2(&isVersion1)
	wire.Uint64(c, &h.erasureID)
	wire.ListFunc(c, &h.series, func(c *wire.Codec, s *series) { s.codeFields(c, isVersion1) })
}

func (s *series) codeFields(c *wire.Codec, isVersion1 bool) {
	c.String(&s.settingsID)
	wire.Uint32(c, &s.offsetSeconds)
	wire.List(c, &s.hours)
	if wire.List(c, &s.channels); isVersion1 {
		return
	}
	for index := range s.hours {
		wire.Uint8(c, &s.hours[index].intervalMinutes)
	}
	wire.List(c, &s.offsets)
	c.Fixed(s.intervalDigest[:])
	c.Bool(&s.hasFutureIntervals)
	wire.List(c, &s.occurrences)
}

// removeSeries returns the series of settingsID, which is empty if there was none.
func (h *history) removeSeries(settingsID string) series {
	removed := series{settingsID: settingsID}
	if index := slices.IndexFunc(h.series, func(s series) bool { return s.settingsID == settingsID }); index >= 0 {
		removed = h.series[index]
		h.series = slices.Delete(h.series, index, index+1)
	}
	return removed
}

// selectSettings moves the series of options to the front, and keeps the longest others. It reports whether
// that series has gained or lost hours. now matters only for a series of format 1.
func (h *history) selectSettings(options *Options, now time.Time) (isChanged bool) {
	current := h.removeSeries(ComputeSettingsID(options.Readings))
	if zone := options.Readings.TimeZone; zone != nil {
		isChanged = h.selectZone(&current, zone, now)
	}
	adopted := h.removeSeries(options.AdoptedSettingsID)
	if len(current.hours) == 0 {
		current.offsetSeconds = adopted.offsetSeconds
	}
	current.hours = limitHours(mergeHours(adopted.hours, current.hours, mergeLimits{firstEditableHour: noHour}), options)
	current.offsets = listOffsets(current.hours, options.Readings.TimeZone)
	for _, channel := range adopted.channels {
		if !slices.ContainsFunc(current.channels, func(other storedChannel) bool { return other.Name == channel.Name }) {
			current.channels = append(current.channels, channel)
		}
	}
	slices.SortStableFunc(h.series, func(a, b series) int { return cmp.Compare(len(b.hours), len(a.hours)) })
	h.series = append([]series{current}, h.series[:min(len(h.series), maxUnusedSeriesCount)]...)
	return isChanged || len(adopted.hours) > 0
}

// limitHours drops the oldest hours by count and not by age, so that rows with a wrong year displace only as many.
func limitHours(hours []storedHour, options *Options) []storedHour {
	dayCount := min(max(historyDayCount, options.Readings.RecentDayCount), len(hours))
	return hours[max(len(hours)-dayCount*readings.HoursPerDay, 0):]
}

// addReadings merges the hours of loaded from firstHour on. See [mergeLoadedHours] for isEditable.
func (s *series) addReadings(loaded *readings.Home, firstHour clockHour, isEditable bool, options *Options) (isChanged bool) {
	added, start := listHours(loaded.Hourly, firstHour), getFirstHour(weather.ConvertToDate(loaded.Hourly.Start))
	for index := range added {
		added[index].intervalMinutes = loaded.InferredIntervals[added[index].hour-start]
	}
	joined := s.joinOccurrences(added, loaded.Occurrences)
	added, joined = s.restoreFirstOccurrence(added, joined, loaded, isEditable)
	merged := limitHours(mergeLoadedHours(s.hours, added, loaded, isEditable), options)
	occurrences := s.selectOccurrences(merged, added, joined)
	if slices.Equal(merged, s.hours) && slices.Equal(occurrences, s.occurrences) {
		return false
	}
	s.offsets, s.occurrences = listOffsets(merged, loaded.Hourly.Start.Location()), occurrences
	if s.hours = merged; len(added) > 0 && added[len(added)-1] == merged[len(merged)-1] {
		_, offset := loaded.End.In(loaded.Hourly.Start.Location()).Zone()
		s.offsetSeconds = int32(offset)
	}
	return true
}

func (s *series) listKnownChannels() (channels []readings.KnownChannel) {
	for _, stored := range s.channels {
		channels = append(channels, readings.KnownChannel(stored))
	}
	return channels
}

func (s *series) setKnownChannels(channels []readings.KnownChannel) (isChanged bool) {
	isChanged = !reflect.DeepEqual(channels, s.listKnownChannels())
	s.channels = nil
	for _, known := range channels {
		s.channels = append(s.channels, storedChannel(known))
	}
	return isChanged
}

// selectReadings returns the recent hours of the current series and their end, or nil if there are none. Like
// the reader, it skips the hours that start more than an hour after now.
func (h *history) selectReadings(options *Options, now time.Time) (hourly *readings.Hourly, end time.Time) {
	current := &h.series[0]
	location := cmp.Or(options.Readings.TimeZone, time.FixedZone("", int(current.offsetSeconds)))
	count, _ := findHour(current.hours, getClockHour(now.Add(time.Hour).In(location))+1)
	if count == 0 {
		return nil, time.Time{}
	}
	hourly = newHourly(current.hours[:count], cmp.Or(options.Readings.RecentDayCount, historyDayCount), location)
	return hourly, current.hours[count-1].hour.getStart(location).Add(time.Hour)
}

// listUnusedSeries describes each series of other settings that has days which the current one lacks.
func (h *history) listUnusedSeries() (warnings []string) {
	current := h.series[0].hours
	for _, unused := range h.series[1:] {
		hourCount := 0
		for _, stored := range unused.hours {
			if _, isFound := findHour(current, stored.hour); !isFound {
				hourCount++
			}
		}
		if dayCount := hourCount / readings.HoursPerDay; dayCount > 0 && len(current) < historyDayCount*readings.HoursPerDay {
			warnings = append(warnings, fmt.Sprintf("%d stored days are not used, because they were read with other settings; "+
				"if those were right at the time, pass --adopt-history %s", dayCount, unused.settingsID))
		}
	}
	return warnings
}
