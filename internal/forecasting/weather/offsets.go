package weather

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// ErrDifferentOffsets is an error of [LoadBesideReadings].
var ErrDifferentOffsets = errors.New("the UTC offsets of its timestamps differ from those of the readings, so the homes' local time is unknown; " +
	"pass their zone, as in --time-zone Europe/Berlin")

// ErrUnconfirmedOffsets is an error of [LoadWithoutReadings].
var ErrUnconfirmedOffsets = errors.New("the timestamps have a UTC offset, which may not be that of the homes; pass their zone, as in --time-zone Europe/Berlin")

// LoadWithoutReadings is [Load] for a caller that cannot compare offsets with readings. If zone is nil, no time of day may state one.
func LoadWithoutReadings(path string, zone *time.Location) (*Series, error) {
	series, err := Load(path, zone)
	if err == nil && zone == nil && len(series.statedOffsets) > 0 {
		return nil, fmt.Errorf("weather file %s: %w", path, ErrUnconfirmedOffsets)
	}
	return series, err
}

// datedOffset is a UTC offset that a timestamp of date states.
type datedOffset struct {
	date    Date
	minutes int16
}

// ReadingsClock describes the timestamps of readings whose time zone is unknown.
type ReadingsClock struct {
	First, Last       Date
	LastOffsetSeconds int
	HasSeveralOffsets bool
}

// LoadBesideReadings is [Load] for homes whose local time is that of their readings' timestamps. The weather
// must have the readings' offsets or none. It may be in UTC if the readings have only one.
func LoadBesideReadings(path string, clock ReadingsClock) (*Series, error) {
	series, err := Load(path, nil)
	if errors.Is(err, ErrUnknownTimeZone) && !clock.HasSeveralOffsets {
		return Load(path, time.FixedZone("", clock.LastOffsetSeconds))
	}
	if err == nil && !clock.agreesWith(series.statedOffsets) {
		return nil, fmt.Errorf("weather file %s: %w", path, ErrDifferentOffsets)
	}
	return series, err
}

func (c ReadingsClock) agreesWith(statedOffsets map[datedOffset]bool) bool {
	lastMinutes := int16(c.LastOffsetSeconds / 60)
	overlap := slices.DeleteFunc(slices.Collect(maps.Keys(statedOffsets)), func(o datedOffset) bool { return o.date < c.First || o.date > c.Last })
	hasOtherOffset := slices.ContainsFunc(overlap, func(o datedOffset) bool { return o.minutes != lastMinutes })
	if len(overlap) == 0 || !c.HasSeveralOffsets {
		return !hasOtherOffset
	}
	return hasOtherOffset && statedOffsets[datedOffset{c.Last, lastMinutes}]
}
