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
}

// TailRows holds the rows of the last 65 minutes. docs/spec/storage.md has its encoding.
type TailRows struct {
	channels     []channel
	lastSecond   int64
	isCumulative bool
}

// Code implements [wire.Message].
func (r *TailRows) Code(c *wire.Codec) {
	wire.Uint64(c, &r.lastSecond)
	c.Bool(&r.isCumulative)
	wire.ListFunc(c, &r.channels, func(c *wire.Codec, ch *channel) {
		c.String(&ch.name)
		c.Bool(&ch.isExport)
		wire.ListFunc(c, &ch.samples, codeSample)
		ch.key = normalizeChannelName(ch.name)
	})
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
	selected := TailRows{isCumulative: r.isCumulative}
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
	next := TailRows{lastSecond: rows.end, isCumulative: c.Values == Cumulative}
	if previous := &c.previousTail.Rows; previous.isCumulative == next.isCumulative && rows.start-previous.lastSecond <= maxSegmentSeconds {
		for _, earlier := range previous.channels {
			earlier.samples = slices.Clone(earlier.samples[:earlier.countSamplesBefore(rows.start-sameTimeSeconds)])
			if ch := m.findChannel(earlier.name, earlier.isExport); ch != nil {
				ch.samples = slices.Insert(ch.samples, 0, earlier.samples...)
			} else if len(earlier.samples) > 0 {
				m.channels = append(m.channels, &earlier)
			}
		}
	}
	for _, ch := range m.channels {
		samples := slices.Clone(ch.samples[ch.countSamplesBefore(rows.end-maxSegmentSeconds):])
		next.channels = append(next.channels, channel{name: ch.name, key: ch.key, isExport: ch.isExport, samples: samples})
	}
	return next
}

// listRowHours returns the local clock hours since 1970 in which m has a row, in ascending order. It omits those
// that start before every channel has had a row, and every register a number, because earlier rows may complete them.
func (c *collector) listRowHours(m *meter) (hours []int32) {
	var firstMinute int32
	for _, ch := range m.channels {
		hasStarted := false
		for index := range ch.samples {
			s := &ch.samples[index]
			minute := s.minute + int32(s.offsetMinutes)
			if !hasStarted && (c.Values != Cumulative || !s.isMissing()) {
				firstMinute, hasStarted = max(firstMinute, minute), true
			}
			if c.Timestamps == IntervalEnd {
				minute--
			}
			if len(hours) == 0 || hours[len(hours)-1] != minute/60 {
				hours = append(hours, minute/60)
			}
		}
	}
	if c.Values == Cumulative && c.startColumn != "" { // The reading may be later than its timestamp.
		firstMinute++
	}
	slices.Sort(hours)
	return slices.DeleteFunc(slices.Compact(hours), func(hour int32) bool { return 60*hour < firstMinute })
}

// listVoidIndexes returns the indexes of the hours in rowHours that series has no value for.
func listVoidIndexes(series *Hourly, rowHours []int32) (indexes []int) {
	year, month, day := series.Start.Date()
	firstHour := int(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerHour)
	for _, hour := range rowHours {
		if index := int(hour) - firstHour; index < 0 || index >= len(series.KWh) || math.IsNaN(float64(series.KWh[index])) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
