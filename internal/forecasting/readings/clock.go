package readings

import (
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
)

// maxIntervalNumber is the last 5-minute interval of a 25-hour day.
const maxIntervalNumber = 25 * 12

// splitIntervalNumber returns the two terms of the minute that timeReader.parseNumber has set.
func (s *sample) splitIntervalNumber() (dayMinute int32, number int16) {
	remainder := (s.minute + int32(s.offsetMinutes)) % minutesPerDay
	return s.minute - remainder, int16(remainder)
}

// resolveClock corrects the times of m's samples where the file's order gives them away. The samples
// are still in that order.
func (c *collector) resolveClock(m *meter) error {
	stage := c.resolveMidnights
	if c.hasIntervalNumbers {
		// A channel that is active for a part of the day does not show the numbering.
		lastNumbers := map[int32]int16{}
		for _, ch := range m.channels {
			for _, s := range ch.samples {
				day, number := s.splitIntervalNumber()
				lastNumbers[day] = max(lastNumbers[day], number)
			}
		}
		stage = func(ch *channel) error { return c.resolveIntervalNumbers(ch, lastNumbers) }
	}
	for _, ch := range m.channels {
		if err := c.applyStages(ch, stage); err != nil {
			return err
		}
	}
	m.lastMinute = 0
	for _, ch := range m.channels {
		for index := range ch.samples {
			if s := &ch.samples[index]; s.minute > m.lastMinute && !s.isMissing() {
				m.lastMinute = s.minute
			}
		}
	}
	return nil
}

// resolveMidnights handles exports that write the end of a day as 00:00 of the same date. The rows beside
// such a midnight are near the next one, each on its own side. The majority decides for a midnight between gaps.
func (c *collector) resolveMidnights(ch *channel) error {
	if c.timeBase == csvfile.BaseUTC || ch.samples[0].intervalMinutes != 0 {
		return nil
	}
	var candidates []int
	var balance int
	isReversed := isDescending(ch.samples)
	for index := range ch.samples {
		s := &ch.samples[index]
		if (s.minute+int32(s.offsetMinutes))%minutesPerDay != 0 {
			continue
		}
		isNearOwn, isNearNext, hasNeighbor := false, true, false
		for otherIndex := max(index-1, 0); otherIndex < min(index+2, len(ch.samples)); otherIndex++ {
			if distance := ch.samples[otherIndex].minute - s.minute; distance != 0 {
				isInOrder := (distance > minutesPerDay) == (otherIndex > index != isReversed)
				hasNeighbor = true
				isNearOwn = isNearOwn || distance >= -60 && distance <= 60
				isNearNext = isNearNext && isInOrder && distance >= minutesPerDay-120 && distance <= minutesPerDay+120 && distance != minutesPerDay
			}
		}
		if isNearOwn {
			balance--
			continue
		}
		if candidates = append(candidates, index); isNearNext && hasNeighbor && len(ch.samples) > 2 {
			balance++
		}
	}
	if balance <= 0 {
		return nil
	}
	if c.Timestamps == "" && c.Values != Cumulative {
		return fmt.Errorf("line %d: 00:00 follows the last time of the same date, so the timestamps seem to be the ends of their intervals; pass --timestamps end or --timestamps start", ch.samples[candidates[0]].line)
	}
	for _, index := range candidates {
		ch.samples[index].minute += minutesPerDay
	}
	return nil
}

// resolveIntervalNumbers converts a date and an interval's number to the interval's start.
//
// Numbers from 0 are positions on the clock. Numbers from 1 count elapsed intervals, so hourly ones reach
// 23 or 25 when the clocks change; if they reach 24 on such a day, they too follow the clock.
func (c *collector) resolveIntervalNumbers(ch *channel, lastNumbers map[int32]int16) error {
	firstNumber, skippedCount := int16(0), 0
	// In a growing file, a single 0 among several days is a faulty row.
	if c.numberCounts[0] == 0 || c.isGrowing && c.numberCounts[0] == 1 && c.numberCounts[1] > maxIsolatedRowCount {
		firstNumber = 1
	}
	interval, err := c.findNumberedInterval(lastNumbers, firstNumber, ch.samples[0].line)
	if err != nil {
		return err
	}
	for index := range ch.samples {
		s := &ch.samples[index]
		day, number := s.splitIntervalNumber()
		elapsed := int32(number-firstNumber) * interval
		if c.Values == Cumulative {
			elapsed = int32(number) * interval
		}
		s.minute, s.intervalMinutes = day+elapsed, uint8(interval)
		dayLength, lastEnd := int32(minutesPerDay), int32(lastNumbers[day]-firstNumber+1)*interval
		if c.timeBase == csvfile.BaseWallClock {
			start := c.zone.findDayStart(day)
			if dayLength = c.zone.findDayStart(day+minutesPerDay) - start; lastEnd != minutesPerDay {
				s.minute = start + elapsed + c.zone.getOffset(start+elapsed)
			}
		}
		if number >= firstNumber && int32(number-firstNumber+1)*interval <= max(dayLength, minutesPerDay) {
			continue
		}
		if skippedCount++; !c.isGrowing || skippedCount > 1 {
			return fmt.Errorf("line %d: the day has interval number %d, but only %d hours; check --time-zone and --interval-minutes", s.line, lastNumbers[day], dayLength/60)
		}
		c.addWarning(WarningUnreadableRow, s.line, "the day has no interval number %d, so the row is skipped", number)
		s.value = math.NaN()
	}
	c.Timestamps = IntervalStart
	return nil
}

// findNumberedInterval infers the interval from the last number of each day, unless the options give it.
func (c *collector) findNumberedInterval(lastNumbers map[int32]int16, firstNumber int16, line uint32) (int32, error) {
	if c.IntervalMinutes != 0 {
		return int32(c.IntervalMinutes), nil
	}
	dayCounts := map[int32]int{} // by the interval with which the day is whole
	for _, last := range lastNumbers {
		for _, interval := range []int32{5, 10, 15, 30, 60} {
			if slices.Contains([]int32{23 * 60, 24 * 60, 25 * 60}, int32(last-firstNumber+1)*interval) {
				dayCounts[interval]++
			}
		}
	}
	var shortest int32
	for interval := int32(5); interval <= 60; interval += 5 {
		switch {
		case dayCounts[interval] == 0:
		case shortest == 0:
			shortest = interval
		case dayCounts[interval] > 1:
			return 0, fmt.Errorf("line %d: some days have %d numbered intervals and others %d; split the file, or pass --interval-minutes %d if they have gaps",
				line, minutesPerDay/shortest, minutesPerDay/interval, shortest)
		default:
			c.addWarning(WarningIntervalChange, line, "one day has only %d numbered intervals, which are read as %d minutes each", minutesPerDay/interval, shortest)
		}
	}
	if shortest == 0 {
		return 0, fmt.Errorf("line %d: no day has all its numbered intervals, so their length is unknown; pass --interval-minutes", line)
	}
	return shortest, nil
}

// findDayStart returns the UTC minute at which a local day starts.
func (z *zoneCache) findDayStart(wallMinute int32) int32 {
	if earliest, _, exists := z.findInstants(wallMinute); exists {
		return earliest
	}
	noon := convertToTime(wallMinute+minutesPerDay/2, 0)
	return int32(findDayStart(time.Date(noon.Year(), noon.Month(), noon.Day(), 12, 0, 0, 0, z.location)).Unix() / 60)
}
