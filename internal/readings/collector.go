package readings

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var errTooManyValues = fmt.Errorf("the file exceeds the limit of %d values", maxSampleCount)

// timeBase says what a sample's minute counts.
type timeBase uint8

const (
	// baseOffset is UTC, and the sample's offsetMinutes gives the local time.
	baseOffset timeBase = iota
	// baseUTC is UTC; only the time zone gives the local time.
	baseUTC
	// baseWallClock is local time; only the time zone gives UTC.
	baseWallClock
)

// sample is one value of a file.
type sample struct {
	// value is in kWh, or in kW if isPower is set. It is NaN if the file marks it as missing.
	value float64
	// minute counts from 1970-01-01 in the collector's timeBase.
	minute        int32
	line          uint32
	offsetMinutes int16
	// intervalMinutes is 0 if the format does not state it.
	intervalMinutes uint8
	isPower         bool
}

func (s *sample) isMissing() bool {
	return math.IsNaN(s.value)
}

// channel holds the samples of one register of one meter.
type channel struct {
	name     string
	isExport bool
	samples  []sample
}

type meter struct {
	id       string
	channels []*channel
	// lastMinute is the latest time with a value.
	lastMinute int32
}

// collector receives the samples of a file from the reader of its format.
type collector struct {
	// A format reader overrides the options that its format fixes.
	options  Options
	format   string
	timeBase timeBase

	meters      []*meter
	metersByKey map[string]*meter
	selectedKey string
	// lastMeter is the result of getMeter for lastID.
	lastID      string
	lastMeter   *meter
	sampleCount int
}

func newCollector(options Options) *collector {
	return &collector{options: options, metersByKey: map[string]*meter{}, selectedKey: normalizeMeterID(options.MeterID)}
}

// setIntervalFormat declares a format whose values are energies of intervals with a stated start and length.
func (c *collector) setIntervalFormat(format string, base timeBase) {
	c.format, c.timeBase = format, base
	c.options.Values, c.options.Timestamps, c.options.IntervalMinutes = PerInterval, IntervalStart, 0
}

// add appends s to a channel, unless the options select another meter.
func (c *collector) add(meterID, channelName string, isExport bool, s sample) error {
	m, err := c.getMeter(meterID)
	if m == nil {
		return err
	}
	if c.sampleCount++; c.sampleCount > maxSampleCount {
		return errTooManyValues
	}
	if !s.isMissing() {
		m.lastMinute = max(m.lastMinute, s.minute)
	}
	for _, existing := range m.channels {
		if existing.name == channelName {
			if len(existing.samples) == cap(existing.samples) {
				// The free capacity keeps the amortized cost of dropping constant.
				c.dropOldSamples(m, existing)
				existing.samples = slices.Grow(existing.samples, len(existing.samples)/8)
			}
			existing.samples = append(existing.samples, s)
			return nil
		}
	}
	if len(m.channels) == maxChannelCount {
		return fmt.Errorf("meter %q exceeds the limit of %d channels", m.id, maxChannelCount)
	}
	m.channels = append(m.channels, &channel{name: strings.Clone(channelName), isExport: isExport, samples: []sample{s}})
	return nil
}

// dropOldSamples applies Options.RecentDayCount to one of m's channels.
func (c *collector) dropOldSamples(m *meter, from *channel) {
	if c.options.RecentDayCount > 0 {
		from.samples = slices.DeleteFunc(from.samples, func(s sample) bool {
			return int(m.lastMinute-s.minute)/minutesPerDay >= c.options.RecentDayCount
		})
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

// finish normalizes and resamples every meter.
func (c *collector) finish() (*File, error) {
	switch {
	case c.sampleCount == 0 && c.options.MeterID != "":
		return nil, fmt.Errorf("the file has no readings of meter %q", c.options.MeterID)
	case c.sampleCount == 0:
		return nil, errors.New("the file has no readings")
	case c.options.TimeZone == nil && c.timeBase != baseOffset:
		return nil, errors.New("the timestamps have no UTC offset; pass the home's zone, as in --time-zone Europe/Berlin")
	}
	for _, m := range c.meters {
		for _, existing := range m.channels {
			c.dropOldSamples(m, existing)
		}
	}
	n := normalizer{options: &c.options, timeBase: c.timeBase, zone: zoneCache{location: c.options.TimeZone}}
	if err := n.normalizeMeters(c.meters); err != nil {
		return nil, err
	}
	r := newResampler(c.options.TimeZone, c.sampleCount)
	for _, m := range c.meters {
		if err := r.addMeter(m); err != nil {
			return nil, err
		}
		m.channels = nil
	}
	if len(r.homes) == 0 {
		return nil, errors.New("the file has no readings: every value is missing")
	}
	summary := r.getSummary()
	summary.Format, summary.DuplicateCount = c.format, n.duplicateCount
	return &File{summary: summary, homes: r.homes}, nil
}
