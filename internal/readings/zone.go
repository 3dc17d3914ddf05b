package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const minutesPerDay = 24 * 60

// zoneCache looks up UTC offsets. It remembers the period of the last one, since consecutive lookups
// nearly always fall into the same period.
type zoneCache struct {
	location      *time.Location
	start, end    int64 // Unix seconds
	offsetMinutes int32
}

func (z *zoneCache) getOffset(utcMinute int32) int32 {
	if second := int64(utcMinute) * 60; second < z.start || second >= z.end {
		instant := time.Unix(second, 0).In(z.location)
		_, offsetSeconds := instant.Zone()
		start, end := instant.ZoneBounds()
		z.start, z.end, z.offsetMinutes = start.Unix(), end.Unix(), int32(offsetSeconds/60)
		if end.IsZero() {
			z.end = math.MaxInt64
		}
	}
	return z.offsetMinutes
}

// findInstants returns the earliest and latest UTC minutes at which clocks show wallMinute. They
// differ in a repeated hour, and exists is false in a skipped one.
func (z *zoneCache) findInstants(wallMinute int32) (earliest, latest int32, exists bool) {
	earliest, latest = math.MaxInt32, math.MinInt32
	for _, nearby := range [...]int32{wallMinute - minutesPerDay, wallMinute + minutesPerDay} {
		if offset := z.getOffset(nearby); z.getOffset(wallMinute-offset) == offset {
			earliest, latest = min(earliest, wallMinute-offset), max(latest, wallMinute-offset)
		}
	}
	return earliest, latest, earliest <= latest
}

// convertToUTC converts a channel's wall-clock samples. Of two samples with the same time in a
// repeated hour, the first in the file's chronological direction is the earlier instant.
func (c *collector) convertToUTC(samples []sample) ([]sample, error) {
	z := &c.zone
	if isDescending(samples) {
		slices.Reverse(samples)
	}
	isRepeat := map[int32]bool{}
	converted := samples[:0]
	for index, s := range samples {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return nil, c.checkCanceled()
		}
		wallMinute := s.minute
		earliest, latest, exists := z.findInstants(wallMinute)
		if !exists {
			// Exports with a fixed number of values a day pad the skipped hour.
			if s.value == 0 || s.isMissing() {
				continue
			}
			return nil, fmt.Errorf("line %d: the local time %s does not exist in %s; if the file ignores daylight saving, pass a fixed --time-zone such as UTC or Etc/GMT-1",
				s.line, convertToTime(wallMinute, 0).Format("2006-01-02 15:04"), z.location)
		}
		s.minute = earliest
		if earliest != latest {
			if isRepeat[wallMinute] {
				s.minute = latest
			}
			isRepeat[wallMinute] = !isRepeat[wallMinute]
		}
		converted = append(converted, s)
	}
	return converted, nil
}

// isDescending reports whether most steps go back in time. One appended row does not change that.
func isDescending(samples []sample) bool {
	balance := 0
	for index := 1; index < len(samples); index++ {
		balance += cmp.Compare(samples[index].minute, samples[index-1].minute)
	}
	return balance < 0
}

func convertToTime(utcMinute int32, offsetMinutes int16) time.Time {
	return time.Unix(int64(utcMinute)*60, 0).In(time.FixedZone("", int(offsetMinutes)*60))
}
