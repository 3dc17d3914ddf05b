package worker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/protocol/wire"
)

// A settings ID covers only a zone's offsets of settingsYear. So a series records the offsets of its own hours, and the hours in which
// the current zone has another offset move to an unused series, whose ID has the settings ID as a prefix.

const settingsYear = 2025

// zoneOffset is the offset from UTC of the stored hours from firstHour on.
type zoneOffset struct {
	firstHour clockHour
	seconds   int32
}

func (o *zoneOffset) Code(c *wire.Codec) {
	wire.Uint32(c, &o.firstHour)
	wire.Uint32(c, &o.seconds)
}

func (h clockHour) getOffset(zone *time.Location) int32 {
	_, seconds := h.getStart(zone).Zone()
	return int32(seconds)
}

// listOffsets returns the changes of the offset of zone, which may be nil, within hours.
func listOffsets(hours []storedHour, zone *time.Location) (offsets []zoneOffset) {
	for index := 0; index < len(hours) && zone != nil; index++ {
		if seconds := hours[index].hour.getOffset(zone); index == 0 || seconds != offsets[len(offsets)-1].seconds {
			offsets = append(offsets, zoneOffset{hours[index].hour, seconds})
		}
	}
	return offsets
}

// matchesLastOffset reports whether zone has had the offset that a series of format 1 has recorded. That is the offset at the end of
// its last reading, which lies between its last hour and now.
func (s *series) matchesLastOffset(zone *time.Location, now time.Time) bool {
	lastHour := s.hours[len(s.hours)-1].hour
	latest := slices.MaxFunc([]time.Time{(lastHour + 2).getStart(zone), now.Add(readings.MaxClockSkew)}, time.Time.Compare)
	for instant := (lastHour - 1).getStart(zone); !instant.IsZero() && !instant.After(latest); _, instant = instant.ZoneBounds() {
		if _, seconds := instant.Zone(); int32(seconds) == s.offsetSeconds {
			return true
		}
	}
	return false
}

// splitByZone returns the hours of s that were read with the offsets of zone, and the others. If the last offset of a series of format 1
// shows another zone, only the offsets that the settings ID covers are known.
func (s *series) splitByZone(zone *time.Location, now time.Time) (matching, shifted []storedHour) {
	isOtherZone := len(s.hours) > 0 && len(s.offsets) == 0 && !s.matchesLastOffset(zone, now)
	for _, stored := range s.hours {
		count, _ := slices.BinarySearchFunc(s.offsets, stored.hour+1, func(o zoneOffset, target clockHour) int { return cmp.Compare(o.firstHour, target) })
		isUnknown := isOtherZone && stored.hour.getStart(time.UTC).Year() != settingsYear
		if !isUnknown && (count == 0 || s.offsets[count-1].seconds == stored.hour.getOffset(zone)) {
			matching = append(matching, stored)
		} else {
			shifted = append(shifted, stored)
		}
	}
	return matching, shifted
}

// selectZone leaves current, which is not part of h, with the hours of its settings that were read with the offsets of zone. It
// reports whether h must be saved.
func (h *history) selectZone(current *series, zone *time.Location, now time.Time) (isChanged bool) {
	prefix, hourCount := current.settingsID+"-", len(current.hours)
	matching, shifted := current.splitByZone(zone, now)
	for index := range h.series {
		if other := &h.series[index]; strings.HasPrefix(other.settingsID, prefix) {
			var restored []storedHour
			if restored, other.hours = other.splitByZone(zone, time.Time{}); len(restored) > 0 { // Offsets that zone has had since prove nothing.
				matching = mergeHours(restored, matching, mergeLimits{firstEditableHour: noHour})
			}
		}
	}
	h.series = slices.DeleteFunc(h.series, func(s series) bool { return strings.HasPrefix(s.settingsID, prefix) && len(s.hours) == 0 })
	if current.hours = matching; len(shifted) > 0 {
		digest := sha256.Sum256(fmt.Append(nil, current.offsets))
		h.series = append(h.series, series{settingsID: fmt.Sprintf("%s%x", prefix, digest[:3]), offsetSeconds: current.offsetSeconds, hours: shifted, offsets: current.offsets})
	}
	return len(shifted) > 0 || len(matching) != hourCount || hourCount > 0 && len(current.offsets) == 0
}
