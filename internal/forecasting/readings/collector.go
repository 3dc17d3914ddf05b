package readings

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"blindcohort/internal/platform/csvfile"
)

var errTooManyValues = fmt.Errorf("the file exceeds the limit of %d values", maxSampleCount)

// sample is one value of a file.
type sample struct {
	// value is in kWh, or in kW if isPower is set. It is NaN if the file marks it as missing.
	value float64
	// minute counts from 1970-01-01 in the collector's timeBase.
	minute        int32
	line          uint32
	offsetMinutes int16
	// second is the distance of the timestamp from minute.
	second int8
	// intervalMinutes is 0 if the format does not state it.
	intervalMinutes uint8
	// statedMinutes is the length that an end or a duration in the row states, or 0. It saturates.
	statedMinutes uint16
	isPower       bool
}

// absentCellBits is the NaN that sample.value has for a cell that stands for an absent row. Any other NaN is a fault.
const absentCellBits = 0x7FF8000000000002

func (s *sample) getSecond() int64 {
	return int64(s.minute)*60 + int64(s.second)
}

func (s *sample) setSecond(second int64) {
	s.minute, s.second = int32((second+30)/60), int8((second+30)%60-30)
}

func (s *sample) getEndMinute() int32 {
	return s.minute + int32(s.intervalMinutes)
}

func (s *sample) isMissing() bool {
	return math.IsNaN(s.value)
}

// channel holds the samples of one register of one meter.
type channel struct {
	// name is the first spelling in the file, and key its normalized form.
	name, key string
	isExport  bool
	samples   []sample
	// isSparse means that the channel is declared to be written only while active, and isUnused that it has no
	// energy. An hour needs neither kind.
	isSparse, isUnused bool
	// known covers the earlier files, and from classifyChannels on this one too.
	known KnownChannel
	// startsWithFault means that the register's last row before this file was a fault.
	startsWithFault bool
	// rowBeforeOutage is the result of [collector.findRowBeforeOutage].
	rowBeforeOutage *sample
	// groupKey is equal for the tariffs of one channel.
	groupKey string
	// resetIndexes holds the sorted indexes of the readings from which a register counts anew.
	resetIndexes []int
	// coverage is the time of the channel's segments, and valueCoverage that of those with a known energy.
	coverage, valueCoverage coverage
}

type meter struct {
	id       string
	channels []*channel
	// lastMinute is the latest time with a value, except one that may prove to be isolated.
	lastMinute     int32
	latestRows     latestRows // only of a growing file
	channelPeriods []channelPeriod
	lateLines      map[int32]uint32 // of [collector.findLateLines]
	rowHours       []int32          // of [collector.listRowHours], with a register's early readings
	sparseHours    ChannelHours     // of [collector.listSparseHours], likewise
	// hasInferredIntervals means that neither the format nor the options state the length of the rows.
	hasInferredIntervals bool
}

// findChannel returns nil if m has no such channel. It tries the exact name first, which is faster.
func (m *meter) findChannel(name string, isExport bool) *channel {
	index := slices.IndexFunc(m.channels, func(ch *channel) bool { return ch.name == name })
	if index == absent {
		key := normalizeChannelName(name)
		if index = slices.IndexFunc(m.channels, func(ch *channel) bool { return ch.key == key && ch.isExport == isExport }); index == absent {
			return nil
		}
	}
	return m.channels[index]
}

// collector receives the samples of a file from the reader of its format.
type collector struct {
	// A format reader overrides the options that its format fixes.
	settings
	warningLog
	faultCounter
	zone               zoneCache
	format             string
	timeBase           csvfile.TimeBase
	hasIntervalNumbers bool
	// hasInferredChannels means that only their names classify the values of a channel column.
	hasInferredChannels bool
	// hasExtendedChannelName means that an inferred channel's name extends another's, or the reverse.
	hasExtendedChannelName bool
	// startColumn is the name of the time column if it holds the starts of intervals, and
	// declaredTimestamps is the option before a format overrides it.
	startColumn, declaredTimestamps string
	// isChangeLog means that the table has a row for each change of a value.
	isChangeLog bool
	firstLine   firstLine
	// hasUnterminatedRow means that the last line has a number that counts, and no line break or separator follows its last required cell.
	hasUnterminatedRow bool
	// columnSuffixes holds what the value columns append to the names in the channel column.
	columnSuffixes []string
	// numberCounts counts the rows with the interval numbers 0 and 1.
	numberCounts [2]int
	// endOfDayLine is the first line with the time 24:00, or 0.
	endOfDayLine int
	// endOfDayCount and midnightCount count the times 24:00 and 00:00.
	endOfDayCount, midnightCount int
	// sectionErr is about the first title of a growing file that may start a section, or may be a log message.
	sectionErr error
	// dateOrder is that of a table's dates, once it is read.
	dateOrder string

	meters      []*meter
	metersByKey map[string]*meter
	selectedKey string
	// lastMeter is the result of getMeter for lastID.
	lastID                      string
	lastMeter                   *meter
	sampleCount, duplicateCount int

	shortestStep rowStep
	grid         *hourGrid
	absences     absenceLog
}

func newCollector(s settings) *collector {
	return &collector{settings: s, declaredTimestamps: s.Timestamps, zone: zoneCache{location: s.TimeZone}, metersByKey: map[string]*meter{}, selectedKey: normalizeMeterID(s.MeterID)}
}

// setIntervalFormat declares a format whose values are energies of intervals with a stated start and length.
func (c *collector) setIntervalFormat(format string, base csvfile.TimeBase) {
	c.format, c.timeBase = format, base
	c.Values, c.Timestamps, c.IntervalMinutes = PerInterval, IntervalStart, 0
}

// add appends s to a channel, unless the options select another meter.
func (c *collector) add(meterID, channelName string, isExport bool, s sample) error {
	m, err := c.getMeter(meterID)
	if m == nil {
		return err
	}
	if c.isFuture(&s) {
		if !s.isMissing() {
			c.addWarning(WarningFutureRow, s.line, "the value is dated after the current time, %s, and is skipped", c.now.Format(time.DateOnly))
		}
		return nil
	}
	if c.sampleCount++; c.sampleCount > maxSampleCount {
		return errTooManyValues
	}
	switch {
	case s.isMissing():
	case c.isGrowing:
		m.latestRows.addSample(&s)
		m.lastMinute = m.latestRows[maxIsolatedRowCount].minute
	default:
		m.lastMinute = max(m.lastMinute, s.minute)
	}
	if existing := m.findChannel(channelName, isExport); existing != nil {
		if len(existing.samples) == cap(existing.samples) {
			c.reserveCapacity(m, existing)
		}
		existing.samples = append(existing.samples, s)
		return nil
	}
	if len(m.channels) == maxChannelCount {
		return fmt.Errorf("meter %q exceeds the limit of %d channels", m.id, maxChannelCount)
	}
	m.channels = append(m.channels, &channel{name: strings.Clone(channelName), key: normalizeChannelName(channelName), isExport: isExport, samples: []sample{s}})
	return nil
}

// reserveCapacity makes room in a full channel. The free capacity keeps the amortized cost of dropping constant.
func (c *collector) reserveCapacity(m *meter, full *channel) {
	c.dropOldSamples(m.lastMinute-minutesPerDay, full) // resolveClock may move a sample by a day.
	if c.isGrowing && len(full.samples) >= cancellationStride {
		c.reserveHomeCapacity(m, full)
	}
	full.samples = slices.Grow(full.samples, len(full.samples)/16)
}

// dropOldSamples applies Options.RecentDayCount, counted back from lastMinute.
func (c *collector) dropOldSamples(lastMinute int32, from *channel) {
	if c.RecentDayCount > 0 {
		cutoff := int64(lastMinute) - int64(min(c.RecentDayCount, math.MaxInt32))*minutesPerDay
		from.samples = slices.DeleteFunc(from.samples, func(s sample) bool { return int64(s.minute) <= cutoff })
	}
}

// getMeter returns nil if the options select another meter.
func (c *collector) getMeter(id string) (*meter, error) {
	if id == c.lastID {
		return c.lastMeter, nil
	}
	if len(id) > maxNameSize {
		return nil, fmt.Errorf("meter ID %.40q exceeds the limit of %d bytes", id, maxNameSize)
	}
	key := normalizeMeterID(id)
	m := c.metersByKey[key]
	if m == nil && (c.selectedKey == "" || key == c.selectedKey) {
		if c.isGrowing && len(c.meters) == 1 {
			return nil, fmt.Errorf("the file has several meters, such as %q and %q; select one with --select-meter", c.meters[0].id, id)
		}
		if len(c.meters) == maxMeterCount {
			return nil, fmt.Errorf("the file exceeds the limit of %d meters", maxMeterCount)
		}
		m = &meter{id: strings.Clone(id)}
		c.metersByKey[strings.Clone(key)] = m
		c.meters = append(c.meters, m)
	}
	c.lastID, c.lastMeter = id, m
	return m, nil
}

// normalizeMeterID gives the spellings of one ID the same key. If two such IDs are really different
// meters, their readings conflict and the file is refused.
func normalizeMeterID(id string) string {
	return strings.ToLower(norm.NFKC.String(strings.TrimRight(id, ".\x00")))
}

// finish converts the samples of every meter to hours.
func (c *collector) finish() (*File, error) {
	switch {
	case c.sampleCount == 0 && len(c.warnings) > 0:
		return nil, fmt.Errorf("%w: %v", ErrNoReadings, c.warnings[0])
	case c.sampleCount == 0 && c.MeterID != "":
		return nil, fmt.Errorf("%w of meter %q", ErrNoReadings, c.MeterID)
	case c.sampleCount == 0:
		return nil, ErrNoReadings
	case c.TimeZone == nil && c.timeBase != csvfile.BaseOffset:
		return nil, ErrNoTimeZone
	case c.endOfDayLine == 0 || c.Timestamps != "" || c.Values == Cumulative:
	case c.isGrowing && c.midnightCount > 2*c.endOfDayCount:
		c.addWarning(WarningInference, uint32(c.endOfDayLine), "the time 24:00 is read as the start of the next day; if the timestamps are the ends of their intervals, pass --timestamps end")
	default:
		return nil, fmt.Errorf("line %d: the time 24:00 shows that the timestamps are the ends of their intervals; pass --timestamps end", c.endOfDayLine)
	}
	for _, m := range c.meters {
		if c.isGrowing {
			c.dropIsolatedRows(m)
		}
		if err := c.resolveClock(m); err != nil {
			return nil, err
		}
		for _, existing := range m.channels {
			if err := c.checkCanceled(); err != nil {
				return nil, err
			}
			c.dropOldSamples(m.lastMinute, existing)
		}
	}
	for _, m := range c.meters {
		if err := c.applyMeterStages(m, c.resolveLocalTimes, c.sortSamples, c.separateRepeatedHour, removeAbsentCells); err != nil {
			return nil, err
		}
	}
	if !c.isGrowing {
		return c.buildFile()
	}
	m := c.meters[0]
	c.dropDetachedFirstRow(m)
	if location, hasRows := c.dropErasedRows(m); !hasRows {
		return newEmptyFile(location), nil
	}
	c.addKnownChannels(m)
	file, err := c.buildFile()
	if c.checkCanceled() != nil {
		return nil, c.checkCanceled()
	} else if err != nil {
		return nil, &UnusableFileError{err, c.listKnownChannels(m)}
	}
	file.tail.KnownChannels = c.listKnownChannels(m)
	return file, nil
}
