package worker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/protocol/wire"
)

// A settings ID covers only a zone's offsets of 2025. So a series records the offsets of its own hours, and the hours in which
// the current zone has another offset move to an unused series, whose ID has the settings ID as a prefix.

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

// splitByZone returns the hours of s that were read with the offsets of zone, and the others. Those of format 1 count as the former.
func (s *series) splitByZone(zone *time.Location) (matching, shifted []storedHour) {
	for _, stored := range s.hours {
		count, _ := slices.BinarySearchFunc(s.offsets, stored.hour+1, func(o zoneOffset, target clockHour) int { return cmp.Compare(o.firstHour, target) })
		if count == 0 || s.offsets[count-1].seconds == stored.hour.getOffset(zone) {
			matching = append(matching, stored)
		} else {
			shifted = append(shifted, stored)
		}
	}
	return matching, shifted
}

// selectZone leaves current, which is not part of h, with the hours of its settings that were read with the offsets of zone. It
// reports whether h must be saved.
func (h *history) selectZone(current *series, zone *time.Location) (isChanged bool) {
	prefix, hourCount := current.settingsID+"-", len(current.hours)
	matching, shifted := current.splitByZone(zone)
	for index := range h.series {
		if other := &h.series[index]; strings.HasPrefix(other.settingsID, prefix) {
			var restored []storedHour
			if restored, other.hours = other.splitByZone(zone); len(restored) > 0 {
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
