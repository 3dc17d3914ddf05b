package readings

import (
	"cmp"
	"math"
	"slices"
	"time"

	"blindcohort/internal/protocol/wire"
)

// A meter's file may be rotated or trimmed, so it can start anywhere in the home's readings.

// Tail holds the last rows of a growing file. With them, the next load completes an hour that a rotation has
// split between two files. The zero value has no rows.
type Tail struct {
	// KnownChannels are required in the next load.
	KnownChannels []KnownChannel
	Rows          TailRows
	// Header is the result of [UpdateHeader]. It applies to a file that has none.
	Header []byte
	// FindFirstStart, unless it is nil, returns the start of the first hour that counts on the clock of location. The next
	// load ignores the rows before it.
	FindFirstStart func(location *time.Location) time.Time
	// IsFinal means that no row will follow those of the next load, so isolated rows cannot wait for others to confirm their date.
	IsFinal bool
	// OmittedHours has the hours in which the input has rows that the next load lacks. A sparse register's step across one of
	// its own is unknown.
	OmittedHours ChannelHours
}

// ChannelHours holds ascending local clock hours since 1970 for each channel, whose normalized name is the key.
type ChannelHours map[string][]int32

// TailRows holds the rows of the last 65 minutes, and possibly up to two around a clock change. docs/spec/storage.md has its encoding.
type TailRows struct {
	channels     []channel
	lastSecond   int64
	isCumulative bool
	// hasUnterminatedRow means that no separator or line break ended the last value. It is false in version 1 of the encoding.
	hasUnterminatedRow bool
}

// CodeFields codes r in version 1 or 2 of the file that has it.
func (r *TailRows) CodeFields(c *wire.Codec, isVersion1 bool) {
	wire.Uint64(c, &r.lastSecond)
	c.Bool(&r.isCumulative)
	wire.ListFunc(c, &r.channels, func(c *wire.Codec, ch *channel) {
		c.String(&ch.name)
		c.Bool(&ch.isExport)
		wire.ListFunc(c, &ch.samples, codeSample)
		ch.key = normalizeChannelName(ch.name)
	})
	if !isVersion1 {
		c.Bool(&r.hasUnterminatedRow)
	}
}

// codeSample omits intervalMinutes, which is zero in every joinable row.
func codeSample(c *wire.Codec, s *sample) {
	valueBits, second, offsetMinutes, statedMinutes := math.Float64bits(s.value), s.getSecond(), int32(s.offsetMinutes), uint32(s.statedMinutes)
	wire.Uint64(c, &valueBits)
	wire.Uint64(c, &second)
	wire.Uint32(c, &offsetMinutes)
	wire.Uint32(c, &statedMinutes)
	wire.Uint32(c, &s.line)
	c.Bool(&s.isPower)
	if c.IsDecoding() {
		s.value, s.offsetMinutes, s.statedMinutes = math.Float64frombits(valueBits), int16(offsetMinutes), uint16(statedMinutes)
		s.setSecond(second)
	}
}

// SelectFrom returns the rows that are not before start.
func (r TailRows) SelectFrom(start time.Time) TailRows {
	selected := TailRows{isCumulative: r.isCumulative, hasUnterminatedRow: r.hasUnterminatedRow}
	for _, ch := range r.channels {
		if ch.samples = ch.samples[ch.countSamplesBefore(start.Unix()):]; len(ch.samples) > 0 {
			selected.channels, selected.lastSecond = append(selected.channels, ch), r.lastSecond
		}
	}
	return selected
}

// findRowSpan returns the times of the first and the last row of m, whose samples are sorted. isJoinable is false if
// m has no row, or its format holds whole days. It is also false for a sparse register, because the energy of a row
// that was rotated away unread would count in a later hour.
func (c *collector) findRowSpan(m *meter) (rows span, isJoinable bool) {
	rows.start = math.MaxInt64
	for _, ch := range m.channels {
		if c.Values == Cumulative && c.isDeclaredSparse(ch) || len(ch.samples) > 0 && ch.samples[0].intervalMinutes != 0 {
			return span{}, false
		}
		if len(ch.samples) > 0 {
			rows = span{min(rows.start, ch.samples[0].getSecond()), max(rows.end, ch.samples[len(ch.samples)-1].getSecond())}
		}
	}
	return rows, rows.end != 0
}

// countSamplesBefore requires sorted samples.
func (ch *channel) countSamplesBefore(second int64) int {
	count, _ := slices.BinarySearchFunc(ch.samples, second, func(s sample, target int64) int { return cmp.Compare(s.getSecond(), target) })
	return count
}

// joinTail prepends the rows of c.previousTail that directly precede the normalized samples of m, and returns the new tail.
func (c *collector) joinTail(m *meter) TailRows {
	rows, isJoinable := c.findRowSpan(m)
	if !isJoinable {
		return TailRows{}
	}
	next := TailRows{lastSecond: rows.end, isCumulative: c.Values == Cumulative, hasUnterminatedRow: c.hasUnterminatedRow}
	if previous := &c.previousTail.Rows; previous.isCumulative == next.isCumulative && rows.start-previous.lastSecond <= maxSegmentSeconds {
		for _, earlier := range previous.channels {
			earlier.samples = slices.Clone(earlier.samples[:earlier.countSamplesBefore(rows.start-sameTimeSeconds)])
			earlier.removeDistantFirstRow(rows.start, previous.lastSecond) // findRowBeforeClockChange may return two.
			earlier.removeDistantFirstRow(rows.start, previous.lastSecond)
			if c.TimeZone != nil && slices.ContainsFunc(earlier.samples, func(s sample) bool { return int32(s.offsetMinutes) != c.zone.getOffset(s.minute) }) {
				continue // They were read in another zone.
			}
			if ch := m.findChannel(earlier.name, earlier.isExport); ch != nil {
				ch.samples = slices.Insert(ch.samples, 0, earlier.samples...)
			} else if len(earlier.samples) > 0 {
				m.channels = append(m.channels, &earlier)
			}
		}
	}
	for _, ch := range m.channels {
		ch.rowBeforeOutage = c.findRowBeforeOutage(ch)
		count := ch.countSamplesBefore(rows.end - maxSegmentSeconds)
		changeRows := c.findRowBeforeClockChange(ch.samples[:min(count+1, len(ch.samples))])
		if changeRows == nil && ch.rowBeforeOutage != nil {
			changeRows = []sample{*ch.rowBeforeOutage, ch.samples[0]}
		}
		samples := slices.CompactFunc(slices.Concat(changeRows, ch.samples[count:]), func(a, b sample) bool { return a.getSecond() == b.getSecond() })
		next.channels = append(next.channels, channel{name: ch.name, key: ch.key, isExport: ch.isExport, samples: samples})
	}
	return next
}

// findRowBeforeClockChange returns the one of samples that precedes their last change of the offset, if the next row needs it. Without a
// zone, an interval that ends at that change takes its offset from that row, which a trim may remove. After an outage, it also returns
// the next row.
func (c *collector) findRowBeforeClockChange(samples []sample) []sample {
	for index := len(samples) - 1; index > 0 && c.TimeZone == nil && c.Timestamps == IntervalEnd && c.Values != Cumulative; index-- {
		if c.hidesClockChange(&samples[index-1], &samples[index]) {
			return samples[index-1 : index+1]
		} else if samples[index-1].offsetMinutes != samples[index].offsetMinutes {
			return samples[index-1 : index]
		}
	}
	return nil
}

// hidesClockChange reports whether the offset has changed during an outage between the rows previous and next, and possibly just at
// the end of the interval of next. The clock hour of that interval is then unknown.
func (c *collector) hidesClockChange(previous, next *sample) bool {
	return c.TimeZone == nil && c.Timestamps == IntervalEnd && c.Values != Cumulative && previous != nil && previous.offsetMinutes != next.offsetMinutes &&
		next.getSecond()-previous.getSecond() > maxSegmentSeconds && (next.minute+int32(next.offsetMinutes))%60 == 0
}

// findRowBeforeOutage returns the row of the previous loads that precedes the first of ch, if [collector.hidesClockChange] holds for them.
func (c *collector) findRowBeforeOutage(ch *channel) *sample {
	earlier := c.previousTail.Rows.findChannel(ch)
	if earlier == nil || len(ch.samples) == 0 {
		return nil
	}
	first := &ch.samples[0]
	count := earlier.countSamplesBefore(first.getSecond())
	if count == 0 || count < len(earlier.samples) && earlier.samples[count].getSecond() != first.getSecond() || !c.hidesClockChange(&earlier.samples[count-1], first) {
		return nil
	}
	return &earlier.samples[count-1]
}

// removeDistantFirstRow removes the result of findRowBeforeClockChange from the last rows ch, unless it directly precedes the others,
// or a file that starts at startSecond.
func (ch *channel) removeDistantFirstRow(startSecond, lastSecond int64) {
	if len(ch.samples) > 1 {
		startSecond = ch.samples[1].getSecond()
	}
	if len(ch.samples) > 0 && min(startSecond, lastSecond)-ch.samples[0].getSecond() > maxSegmentSeconds {
		ch.samples = ch.samples[1:]
	}
}

// dropErasedRows removes the sorted rows of m before [Tail.FindFirstStart], so that they decide nothing about the later
// ones. location is that of the rows.
func (c *collector) dropErasedRows(m *meter) (location *time.Location, hasRows bool) {
	p := m.findPeriod()
	if c.previousTail.FindFirstStart == nil || p.isEmpty() {
		return nil, true
	}
	location = cmp.Or(c.TimeZone, time.FixedZone("", int(p.last.offsetMinutes)*60))
	// Without a zone, the offset at the erasure may be an hour more than the last one.
	firstSecond, firstLocalSecond := c.previousTail.FindFirstStart(location).Unix()-sameTimeSeconds+1, int64(0)
	if c.TimeZone == nil {
		firstLocalSecond = firstSecond + int64(p.last.offsetMinutes)*60
	}
	if c.Timestamps == IntervalEnd && c.Values != Cumulative {
		firstSecond, firstLocalSecond = firstSecond+2*sameTimeSeconds-1, firstLocalSecond+2*sameTimeSeconds-1
	}
	m.channels = slices.DeleteFunc(m.channels, func(ch *channel) bool {
		count := slices.IndexFunc(ch.samples, func(s sample) bool {
			if c.TimeZone == nil {
				return s.getSecond()+int64(s.offsetMinutes)*60 >= firstLocalSecond
			}
			return s.getSecond() >= firstSecond
		})
		if count < 0 {
			return len(ch.samples) > 0
		}
		if c.Values == Cumulative && count > 0 && ch.samples[count].getSecond()-firstSecond >= 2*sameTimeSeconds {
			count-- // The step from that reading reaches into the first hour.
		}
		ch.samples = ch.samples[count:]
		return false
	})
	p = m.findPeriod()
	return location, !p.isEmpty()
}

// findFirstCoveredHour returns the first local clock hour since 1970 that starts after every channel of m has had a row, and
// every register a number. Earlier rows may complete the hours before it.
func (c *collector) findFirstCoveredHour(m *meter) int32 {
	firstMinute, trimmed := int32(0), c.findTrimmedSpan(m)
	for _, ch := range m.channels {
		if index := slices.IndexFunc(ch.samples, func(s sample) bool { return c.Values != Cumulative || !s.isMissing() && s.getSecond() >= trimmed.end }); index >= 0 {
			firstMinute = max(firstMinute, ch.samples[index].minute+int32(ch.samples[index].offsetMinutes))
		}
	}
	if c.Values == Cumulative && c.startColumn != "" { // The reading may be later than its timestamp.
		firstMinute++
	}
	return (firstMinute + 59) / 60
}

// findFirstRowHour returns the local clock hour since 1970 at which the file of m begins. In a file that mostly ascends,
// that is the hour of its first line: a row of an earlier hour is a late one, whose neighbors were trimmed.
func findFirstRowHour(m *meter) int32 {
	first, earliest := sample{line: math.MaxUint32}, m.findFirstSample()
	for _, ch := range m.channels {
		for index := range ch.samples {
			if ch.samples[index].line < first.line {
				first = ch.samples[index]
			}
		}
	}
	rowCount, lateCount := 0, 0
	for _, ch := range m.channels {
		rowCount, lateCount = rowCount+len(ch.samples), lateCount+ch.countSamplesBefore(first.getSecond())
	}
	if 2*lateCount >= rowCount {
		first = earliest
	}
	return first.getLocalHour()
}

// findTrimmedSpan returns the time from the late rows of m that precede the first hour of a growing file to its other rows. It
// is empty without a sparse register or such rows, and if those continue up to that hour.
func (c *collector) findTrimmedSpan(m *meter) (trimmed span) {
	if !c.isGrowing || !c.hasSparseRegister(m) {
		return span{}
	}
	firstHour := findFirstRowHour(m)
	trimmed.end = math.MaxInt64
	for _, ch := range m.channels {
		count := slices.IndexFunc(ch.samples, func(s sample) bool { return s.getLocalHour() >= firstHour })
		if count < 0 {
			count = len(ch.samples)
		} else {
			trimmed.end = min(trimmed.end, ch.samples[count].getSecond())
		}
		if count > 0 {
			trimmed.start = max(trimmed.start, ch.samples[count-1].getSecond())
		}
	}
	if trimmed.start == 0 || trimmed.countSeconds() <= maxSegmentSeconds {
		return span{}
	}
	return trimmed
}

// getLocalHour returns the local clock hour since 1970 of the timestamp of s.
func (s *sample) getLocalHour() int32 { return (s.minute + int32(s.offsetMinutes)) / 60 }

// listInferredIntervals returns, for each hour of series, the longest interval of a row of m that only the steps between
// the timestamps have shown, in minutes, or 0.
func (c *collector) listInferredIntervals(m *meter, series *Hourly) []uint8 {
	intervals, firstHour := make([]uint8, len(series.KWh)), series.getFirstHour()
	for _, ch := range m.channels {
		for sampleIndex := range ch.samples {
			s := &ch.samples[sampleIndex]
			if index := int(c.findRowHour(s)) - firstHour; m.hasInferredIntervals && s.statedMinutes == 0 && series.hasValue(index) {
				intervals[index] = max(intervals[index], s.intervalMinutes)
			}
		}
	}
	return intervals
}

// hasOptionalChannel reports whether an hour of m has a value although a row of it is absent.
func (m *meter) hasOptionalChannel() bool {
	return slices.ContainsFunc(m.channels, func(ch *channel) bool {
		hasOtherTariff := slices.ContainsFunc(m.channels, func(other *channel) bool { return other != ch && other.groupKey == ch.groupKey })
		return ch.isSparse || ch.isUnused || hasOtherTariff && !ch.known.HasConcurrentTariffs
	})
}

// findRowHour returns the local clock hour since 1970 to which s belongs.
func (c *collector) findRowHour(s *sample) int32 {
	minute := s.minute + int32(s.offsetMinutes)
	if c.Timestamps == IntervalEnd {
		minute--
	}
	return minute / 60
}

// listRowHours returns the local clock hours since 1970 in which m has a row, in ascending order.
func (c *collector) listRowHours(m *meter) (hours []int32) {
	for _, ch := range m.channels {
		for index := range ch.samples {
			if hour := c.findRowHour(&ch.samples[index]); len(hours) == 0 || hours[len(hours)-1] != hour {
				hours = append(hours, hour)
			}
		}
	}
	slices.Sort(hours)
	return slices.Compact(hours)
}

// listSparseHours returns the hours of the readings of each channel, or nil if m has no sparse register.
func (c *collector) listSparseHours(m *meter) ChannelHours {
	if !c.hasSparseRegister(m) {
		return nil
	}
	hours := ChannelHours{}
	for _, ch := range m.channels {
		var added []int32
		for index := range ch.samples {
			if hour := ch.samples[index].getLocalHour(); len(added) == 0 || added[len(added)-1] != hour {
				added = append(added, hour)
			}
		}
		if len(added) > 0 {
			hours[ch.key] = slices.Sorted(slices.Values(append(hours[ch.key], added...)))
		}
	}
	return hours
}

func (c *collector) hasSparseRegister(m *meter) bool {
	return c.Values == Cumulative && slices.ContainsFunc(m.channels, c.isDeclaredSparse)
}

// findLateLines returns, by local clock hour since 1970, the last line of a window whose interval follows that of a later
// hour in its channel. A register's reading also counts for the adjacent hours, into which its steps reach. With sparse
// registers, a line is late unless it follows all [Tail.OmittedHours].
func (c *collector) findLateLines(m *meter) map[int32]uint32 {
	if !c.isWindow {
		return nil
	}
	lines, reachHours := map[int32]uint32{}, int32(0)
	if c.hasSparseRegister(m) {
		var lastOmittedHour int32
		for _, omitted := range c.previousTail.OmittedHours {
			lastOmittedHour = max(lastOmittedHour, slices.Max(omitted))
		}
		for _, ch := range m.channels {
			for _, s := range ch.samples {
				if hour := s.getLocalHour(); hour <= lastOmittedHour {
					lines[hour] = max(lines[hour], s.line)
				}
			}
		}
		return lines
	}
	if c.Values == Cumulative {
		reachHours = 1
	}
	for _, ch := range m.channels {
		hour, firstLine, firstLaterLine := int32(0), uint32(math.MaxUint32), uint32(math.MaxUint32)
		for _, s := range slices.Backward(ch.samples) {
			if c.findRowHour(&s) != hour {
				hour, firstLaterLine = c.findRowHour(&s), firstLine
			}
			if firstLine = min(firstLine, s.line); s.line > firstLaterLine {
				for changed := hour - reachHours; changed <= hour+reachHours; changed++ {
					lines[changed] = max(lines[changed], s.line)
				}
			}
		}
	}
	return lines
}

func (h *Hourly) hasValue(index int) bool {
	return index >= 0 && index < len(h.KWh) && !math.IsNaN(float64(h.KWh[index]))
}

// removeHours takes local clock hours since 1970.
func (h *Hourly) removeHours(hours []int32) {
	for _, hour := range hours {
		if index := int(hour) - h.getFirstHour(); h.hasValue(index) {
			h.KWh[index] = float32(math.NaN())
		}
	}
}

// getFirstHour returns the local clock hour since 1970 of h.KWh[0].
func (h *Hourly) getFirstHour() int {
	year, month, day := h.Start.Date()
	return int(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerHour)
}

// listVoidIndexes returns the indexes of the hours in rowHours that series has no value for.
func listVoidIndexes(series *Hourly, rowHours []int32) (indexes []int) {
	firstHour := series.getFirstHour()
	for _, hour := range rowHours {
		if index := int(hour) - firstHour; !series.hasValue(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
