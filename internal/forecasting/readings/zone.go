package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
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

// getLocalOffset returns the home's UTC offset at s, whose minute is in UTC.
func (c *collector) getLocalOffset(s *sample) int32 {
	if c.TimeZone == nil {
		return int32(s.offsetMinutes)
	}
	return c.zone.getOffset(s.minute)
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
	if c.zone.isClockDescending(samples) {
		slices.Reverse(samples)
	}
	// An export may write the end of an interval on the clock of its start: 02:00 in spring, 03:00 in autumn.
	mayBeEnd := c.Timestamps == IntervalEnd || c.Values == Cumulative
	samples = c.removeResentRows(samples)
	repeated := repeatedHour{occurrenceCounts: map[int64]int{}, values: map[passTime]float64{}}
	converted := samples[:0]
	var skippedErr error
	for index, s := range samples {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return nil, c.checkCanceled()
		}
		earliest, latest, exists := c.zone.findInstants(s.minute)
		switch {
		case c.zone.isBeforeTransition(converted, samples[index:]):
			repeated.lastIndex = index
			fallthrough
		case !exists && mayBeEnd && c.zone.claimTransition(samples[index:]):
			earliest, _, _ = c.zone.findInstants(s.minute - 1)
			earliest++
		case !exists && s.isPadding():
			continue
		case !exists:
			if skippedErr != nil || !c.maySkipRow(samples[index:]) {
				return nil, cmp.Or(skippedErr, c.newSkippedHourError(s))
			}
			skippedErr = c.newSkippedHourError(s)
			c.addWarning(WarningUnreadableRow, s.line, "a row is skipped: %v", skippedErr)
			continue
		case earliest != latest && repeated.isCopy(samples[index:], index):
			earliest, repeated.lastIndex = converted[len(converted)-1].minute, index
		case earliest != latest:
			if repeated.isSecondPass(samples[index:], index, c.maySwapPasses(s)) {
				earliest = latest
			}
		case mayBeEnd && repeated.mayEndFirstPass(s):
			if before, after, _ := c.zone.findInstants(s.minute - 1); before != after && occursAgain(samples[index:]) {
				earliest = before + 1
			}
		}
		repeated.lastStep, repeated.previousMinute = s.minute-repeated.previousMinute, s.minute
		s.minute = earliest
		converted = append(converted, s)
	}
	// A file that also has the repeated hour only once ignores daylight saving.
	if len(repeated.occurrenceCounts) > 0 && !repeated.hasSecondPass {
		return converted, skippedErr
	}
	return converted, nil
}

func (c *collector) newSkippedHourError(s sample) error {
	return fmt.Errorf("line %d: the local time %s does not exist in %s; if the timestamps are the ends of their intervals, pass --timestamps end, and if the file ignores daylight saving, pass a fixed --time-zone such as UTC or Etc/GMT-1",
		s.line, convertToTime(s.minute, 0).Format("2006-01-02 15:04"), c.TimeZone)
}

// maySkipRow reports whether samples[0], whose time does not exist, may be a faulty row. One that takes
// the place of the row an hour later is the end of an interval instead.
func (c *collector) maySkipRow(samples []sample) bool {
	return c.isGrowing && (len(samples) == 1 || samples[1].minute <= samples[0].minute+60)
}

// maySwapPasses reports whether the wall-clock sample s has an interval that lies inside the repeated hour in either pass.
func (c *collector) maySwapPasses(s sample) bool {
	earliest, latest, _ := c.zone.findInstants(s.minute - maxJitterSeconds/60 - 1)
	return c.Values != Cumulative && (c.Timestamps != IntervalEnd || earliest < latest)
}

// isBeforeTransition reports whether samples[0] was rounded up to the minute at which the clocks change,
// and so has the offset from before it. converted holds the earlier samples, in UTC.
func (z *zoneCache) isBeforeTransition(converted, samples []sample) bool {
	s := samples[0]
	if s.second >= 0 {
		return false
	}
	earliest, latest, exists := z.findInstants(s.minute)
	before, after, existsBefore := z.findInstants(s.minute - 1)
	if !exists {
		return existsBefore
	}
	return before < after && earliest == latest && len(converted) > 0 && converted[len(converted)-1].getSecond() < int64(before+1)*60+int64(s.second) &&
		(len(samples) == 1 || samples[1].minute <= s.minute+maxJitterSeconds/60)
}

// repeatedHour tells the two passes of a repeated hour apart by the order of the rows.
type repeatedHour struct {
	occurrenceCounts map[int64]int        // by the second on the clock
	values           map[passTime]float64 // of the latest rows
	hasSecondPass    bool
	// last is the previous sample in a repeated hour, and hasRestarted says that it was in the second pass
	// because the time had gone back.
	last         sample
	lastIndex    int
	hasRestarted bool
	// These describe the previous sample of the channel.
	previousMinute, lastStep int32
}

// passTime is a second on the clock in one pass of a repeated hour.
type passTime struct {
	second       int64
	isSecondPass bool
}

// isSecondPass decides for samples[0], which has index. maySwap says that no hour changes if the two rows of its time swap their passes.
func (r *repeatedHour) isSecondPass(samples []sample, index int, maySwap bool) bool {
	s := samples[0]
	// With gaps or jitter, a time need not occur twice.
	step, isConsecutive := s.minute-r.last.minute, index == r.lastIndex+1 && r.last.minute != 0
	isHourlyRepeat := r.lastStep >= 50 && step <= maxJitterSeconds/60 && (s.second != 0 || r.last.second != 0)
	// Rows that are sorted by their clock alternate between the passes.
	followsSecondPass := r.occurrenceCounts[r.last.getSecond()] == 2 && step > 0 && !occursAgain(samples)
	r.hasRestarted = isConsecutive && step > -60 && step < 60 && (r.hasRestarted || step < -20 || isHourlyRepeat || followsSecondPass)
	r.last, r.lastIndex = s, index
	isSecond := r.recordOccurrence(samples, maySwap)
	r.hasSecondPass = r.hasSecondPass || isSecond
	return isSecond
}

// recordOccurrence counts samples[0] and returns its pass. A late or resent row does not replace that of the other pass.
func (r *repeatedHour) recordOccurrence(samples []sample, maySwap bool) (isSecond bool) {
	s := samples[0]
	r.occurrenceCounts[s.getSecond()]++
	count := r.occurrenceCounts[s.getSecond()]
	isSecond = r.hasRestarted || count%2 == 0
	value, isTaken := r.values[passTime{s.getSecond(), isSecond}]
	otherValue, isOtherTaken := r.values[passTime{s.getSecond(), !isSecond}]
	switch {
	case !isTaken || s.isMissing():
	case count == 2 && s.value != value && (!r.hasRestarted || maySwap): // One of the two rows is the late one of the first pass.
		isSecond = false
	case count == 3 && isOtherTaken && (s.value == value || s.value == otherValue && !math.IsNaN(value)) && !occursAgain(samples): // A single row is resent.
		isSecond = isSecond == (s.value == value)
		r.occurrenceCounts[s.getSecond()]--
	}
	r.values[passTime{s.getSecond(), isSecond}] = s.value
	return isSecond
}

// isCopy reports whether samples[0] equals the row before it, and another row is the other pass.
func (r *repeatedHour) isCopy(samples []sample, index int) bool {
	s := samples[0]
	return index == r.lastIndex+1 && s.getSecond() == r.last.getSecond() && s.value == r.last.value && (r.occurrenceCounts[s.getSecond()]%2 == 0 || occursAgain(samples))
}

// mayEndFirstPass reports whether s follows a repeated hour that has occurred once.
func (r *repeatedHour) mayEndFirstPass(s sample) bool {
	if s.second < 0 { // it was only rounded up to the hour
		return false
	}
	return s.minute > r.last.minute && s.minute <= r.last.minute+60 && r.occurrenceCounts[s.getSecond()-3600] == 1
}

// isPadding reports whether s may fill the skipped hour of an export with a fixed number of values a day.
func (s *sample) isPadding() bool {
	return s.value == 0 || s.isMissing()
}

// claimTransition reports whether samples[0], whose time does not exist, ends at the minute at which the
// clocks go forward, and only padding follows it up to the same instant. It marks that padding as missing.
func (z *zoneCache) claimTransition(samples []sample) bool {
	if _, _, exists := z.findInstants(samples[0].minute - 1); !exists {
		return false
	}
	end := 1
	for ; end < len(samples) && samples[end].minute > samples[0].minute && samples[end].minute <= samples[0].minute+60; end++ {
		if !samples[end].isPadding() {
			return false
		}
	}
	for index := 1; index < end; index++ {
		samples[index].value = math.NaN()
	}
	return true
}

// occursAgain reports whether the time of samples[0] recurs within the rows of an hour.
func occursAgain(samples []sample) bool {
	return slices.ContainsFunc(samples[1:min(len(samples), 61)], func(s sample) bool { return s.minute == samples[0].minute })
}

// separateRepeatedHour handles exports that convert local time to Unix time, and so give both passes of
// the repeated hour the same instants. The samples are sorted.
func (c *collector) separateRepeatedHour(ch *channel) error {
	if c.timeBase != csvfile.BaseUTC {
		return nil
	}
	instants := map[int]int32{} // by the index of the sample to move
	for index := 1; index < len(ch.samples); index++ {
		minute := ch.samples[index].minute
		if minute != ch.samples[index-1].minute {
			continue
		}
		earliest, latest, _ := c.zone.findInstants(minute + c.zone.getOffset(minute))
		_, hasTwin := slices.BinarySearchFunc(ch.samples, earliest+latest-minute, func(s sample, target int32) int { return cmp.Compare(s.minute, target) })
		if !hasTwin {
			instants[index-1], instants[index] = earliest, latest
			c.addWarning(WarningInference, ch.samples[index].line, "two values with the same time are read as the two passes of the hour that the clocks repeat")
		}
	}
	if len(instants) == 0 {
		return nil
	}
	for index, minute := range instants {
		ch.samples[index].minute = minute
	}
	return c.sortSamples(ch)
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
