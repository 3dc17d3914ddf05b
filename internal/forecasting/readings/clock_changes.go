package readings

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"
)

// minOffsetPeriodSeconds is a lower bound on the time after which a zone returns to an earlier UTC offset.
const minOffsetPeriodSeconds = 6 * secondsPerDay

// clockChangeZoneNames together have every clock change of the time zone database since 2010. Package time cannot list that database.
const clockChangeZoneNames = `
	Africa/Cairo Africa/Casablanca Africa/Juba Africa/Khartoum Africa/Sao_Tome Africa/Tripoli Africa/Windhoek America/Adak
	America/Anchorage America/Asuncion America/Bahia_Banderas America/Campo_Grande America/Cancun America/Caracas America/Chicago
	America/Ciudad_Juarez America/Denver America/Eirunepe America/Goose_Bay America/Halifax America/Havana America/Los_Angeles
	America/Mazatlan America/Metlakatla America/Miquelon America/Montevideo America/New_York America/Nuuk America/Santiago
	America/Sao_Paulo America/St_Johns Antarctica/Casey Antarctica/Davis Antarctica/Vostok Asia/Almaty Asia/Amman Asia/Baku
	Asia/Barnaul Asia/Beirut Asia/Chita Asia/Damascus Asia/Gaza Asia/Hebron Asia/Hovd Asia/Irkutsk Asia/Jerusalem Asia/Khandyga
	Asia/Krasnoyarsk Asia/Magadan Asia/Novosibirsk Asia/Pyongyang Asia/Qyzylorda Asia/Sakhalin Asia/Srednekolymsk Asia/Tehran
	Asia/Tomsk Asia/Ulaanbaatar Asia/Ust-Nera Asia/Yekaterinburg Asia/Yerevan Atlantic/Azores Atlantic/Stanley Australia/Adelaide
	Australia/Lord_Howe Australia/Sydney Europe/Astrakhan Europe/Berlin Europe/Chisinau Europe/Helsinki Europe/Istanbul Europe/London
	Europe/Saratov Europe/Simferopol Europe/Volgograd Pacific/Apia Pacific/Auckland Pacific/Bougainville Pacific/Chatham
	Pacific/Easter Pacific/Fakaofo Pacific/Fiji Pacific/Norfolk Pacific/Tongatapu`

var loadClockChangeZones = sync.OnceValue(func() (zones []*time.Location) {
	for name := range strings.FieldsSeq(clockChangeZoneNames) {
		if zone, err := time.LoadLocation(name); err == nil { // The program embeds the database.
			zones = append(zones, zone)
		}
	}
	return zones
})

// isAtAnyClockChange reports whether some zone has changed to the UTC offset of s at the start of its minute.
func (s *sample) isAtAnyClockChange() bool {
	instant, offsetSeconds := time.Unix(int64(s.minute)*60, 0), int(s.offsetMinutes)*60
	return slices.ContainsFunc(loadClockChangeZones(), func(zone *time.Location) bool {
		_, secondsAfter := instant.In(zone).Zone()
		_, secondsBefore := instant.Add(-time.Second).In(zone).Zone()
		return secondsAfter == offsetSeconds && secondsBefore != offsetSeconds
	})
}

// findPreviousRow returns the last row of any channel of the meter before the time of the row of ch at index, or nil.
func (r *intervalRows) findPreviousRow(ch *channel, index int) *sample {
	if r.measureChannelStep(ch, index) <= maxSegmentSeconds {
		return &ch.samples[index-1]
	}
	var previous *sample
	for _, other := range r.meter.channels {
		if count := other.countSamplesBefore(ch.samples[index].getSecond() - sameTimeSeconds + 1); count > 0 && (previous == nil || other.samples[count-1].getSecond() > previous.getSecond()) {
			previous = &other.samples[count-1]
		}
	}
	return cmp.Or(previous, ch.rowBeforeOutage)
}

// findStartOffset returns the UTC offset at the start of the interval of the row of ch at index. An interval that ends at a clock change
// starts with the earlier offset. Without a zone, only the previous row shows that offset.
func (r *intervalRows) findStartOffset(ch *channel, index int) (offsetMinutes int16, isKnown bool) {
	s := &ch.samples[index]
	if r.direction > 0 {
		return s.offsetMinutes, true
	} else if r.TimeZone != nil {
		return int16(r.zone.getOffset(s.minute - int32(s.intervalMinutes))), true
	}
	switch previous := r.findPreviousRow(ch, index); {
	case previous != nil && s.getSecond()-previous.getSecond() <= maxSegmentSeconds:
		return previous.offsetMinutes, true
	case r.hidesClockChange(previous, s):
		return s.offsetMinutes, false
	case previous != nil && previous.offsetMinutes == s.offsetMinutes && s.getSecond()-previous.getSecond() < minOffsetPeriodSeconds:
		return s.offsetMinutes, true
	}
	return s.offsetMinutes, !s.isAtAnyClockChange()
}
