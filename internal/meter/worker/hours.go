package worker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/wire"
)

// maxVoidedHourCount is the longest gap in a file that voids stored hours. See [mergeHours].
const maxVoidedHourCount = readings.HoursPerDay

// clockHour counts the hours of the home's clock from 1970-01-01 00:00, with 24 in every day.
type clockHour int32

func getFirstHour(date weather.Date) clockHour { return clockHour(date) * readings.HoursPerDay }

// getClockHour returns the hour that contains t, in t's location.
func getClockHour(t time.Time) clockHour {
	return getFirstHour(weather.ConvertToDate(t)) + clockHour(t.Hour())
}

func (h clockHour) getStart(location *time.Location) time.Time {
	return time.Date(1970, time.January, 1, int(h), 0, 0, 0, location)
}

// storedHour is an hour that has a value. Slices of them are in ascending order.
type storedHour struct {
	hour clockHour
	kWh  float32
	// isInFile is false once a load has had later hours but not this one, as after a rotation.
	isInFile bool
	// intervalMinutes is that of [readings.Home.InferredIntervals].
	intervalMinutes uint8
}

// Code omits intervalMinutes, which the series appends.
func (s *storedHour) Code(c *wire.Codec) {
	wire.Uint32(c, &s.hour)
	c.Float32(&s.kWh)
	c.Bool(&s.isInFile)
}

// findHour returns the number of hours before target, and whether target follows them.
func findHour(hours []storedHour, target clockHour) (index int, isFound bool) {
	return slices.BinarySearchFunc(hours, target, func(s storedHour, target clockHour) int { return cmp.Compare(s.hour, target) })
}

// listHours returns the hours of series that have a value, from firstHour on.
func listHours(series *readings.Hourly, firstHour clockHour) []storedHour {
	hours, start := make([]storedHour, 0, len(series.KWh)), getFirstHour(weather.ConvertToDate(series.Start))
	for index, kWh := range series.KWh {
		if hour := start + clockHour(index); hour >= firstHour && !math.IsNaN(float64(kWh)) {
			hours = append(hours, storedHour{hour: hour, kWh: kWh, isInFile: true})
		}
	}
	return hours
}

// newHourly returns the last dayCount days of hours, which must not be empty.
func newHourly(hours []storedHour, dayCount int, location *time.Location) *readings.Hourly {
	lastHour := hours[len(hours)-1].hour
	firstIndex, _ := findHour(hours, lastHour+1-clockHour(min(dayCount, int(lastHour)/readings.HoursPerDay))*readings.HoursPerDay)
	firstDay, lastDay := int(hours[firstIndex].hour/readings.HoursPerDay), int(lastHour/readings.HoursPerDay)
	series := &readings.Hourly{
		Start: clockHour(firstDay*readings.HoursPerDay + 12).getStart(location),
		KWh:   slices.Repeat([]float32{float32(math.NaN())}, (lastDay+1-firstDay)*readings.HoursPerDay),
	}
	series.Start = series.GetDate(0) // daylight saving may skip midnight
	for _, stored := range hours[firstIndex:] {
		series.KWh[int(stored.hour)-firstDay*readings.HoursPerDay] = stored.kWh
	}
	return series
}

// mergeLimits says which stored hours a load may change.
type mergeLimits struct {
	// Before firstReliableHour, a loaded hour may lack a row that was trimmed, so it replaces no finished hour.
	firstReliableHour clockHour
	// From firstEditableHour on, an absent row may be one that the owner has deleted from the file.
	firstEditableHour clockHour
	// keptHours ascend, and keep their stored values.
	keptHours []clockHour
}

// noHour follows every hour.
const noHour = clockHour(math.MaxInt32)

// mergeHours returns loaded, and the hours of stored that it lacks.
//
// The owner may delete wrong rows. So a short gap in loaded voids the hours that came from the same file, which it
// recognizes by an unchanged hour before the gap. A long gap may come from restoring an old copy of the file.
func mergeHours(stored, loaded []storedHour, limits mergeLimits) []storedHour {
	merged, isSameFile := make([]storedHour, 0, max(len(stored), len(loaded))+readings.HoursPerDay), false
	for index, next := range loaded {
		count, isFound := findHour(stored, next.hour)
		isVoid := isSameFile && next.hour-loaded[index-1].hour-1 <= maxVoidedHourCount
		for _, absent := range stored[:count] {
			if !isVoid || !absent.isInFile || absent.hour < limits.firstEditableHour {
				absent.isInFile = false
				merged = append(merged, absent)
			}
		}
		if isSameFile = isFound && stored[count].isInFile == next.isInFile && stored[count].kWh == next.kWh; isFound {
			if _, isKept := slices.BinarySearch(limits.keptHours, next.hour); isKept {
				next = stored[count]
				next.isInFile = false
			} else if next.hour < limits.firstReliableHour && count < len(stored)-1 { // The last stored hour may have been unfinished.
				next = stored[count]
			}
			count++
		}
		merged, stored = append(merged, next), stored[count:]
	}
	return append(merged, stored...)
}

// listCoarserHours returns the hours of added that would change a stored value with rows of a longer inferred interval. Those
// may be single corrections at regular steps. A load that reaches the last stored hour proves its own last interval.
func listCoarserHours(stored, added []storedHour) (hours []clockHour) {
	if len(stored) == 0 || len(added) == 0 {
		return nil
	}
	last, provenMinutes := added[len(added)-1], uint8(0)
	if last.hour >= stored[len(stored)-1].hour {
		provenMinutes = last.intervalMinutes
	}
	for _, next := range added {
		if next.intervalMinutes <= provenMinutes {
			continue
		}
		index, isFound := findHour(stored, next.hour)
		if isFound && next.intervalMinutes > cmp.Or(stored[index].intervalMinutes, last.intervalMinutes, 60) && math.Abs(float64(next.kWh-stored[index].kWh)) > maxRoundingKWh {
			hours = append(hours, next.hour)
		}
	}
	return hours
}

// mergeLoadedHours returns stored with the changes of loaded, whose hours are added. isEditable is false for the
// spool, from which nobody deletes a row. There, only a faulty value removes an hour. It adds a warning to loaded if it keeps an hour.
func mergeLoadedHours(stored, added []storedHour, loaded *readings.Home, isEditable bool) []storedHour {
	start := getFirstHour(weather.ConvertToDate(loaded.Hourly.Start))
	limits := mergeLimits{firstReliableHour: start + clockHour(loaded.FirstReliableIndex), firstEditableHour: noHour}
	if limits.keptHours = listCoarserHours(stored, added); len(limits.keptHours) > 0 {
		loaded.Warnings = append(loaded.Warnings, readings.Warning{Kind: readings.WarningIntervalChange, Count: len(limits.keptHours), Message: fmt.Sprintf(
			"the stored hour of %s is kept, because its new rows are further apart than the earlier ones; to correct it, write all of its rows or add a column with their ends",
			limits.keptHours[0].getStart(time.UTC).Format("2006-01-02 15:04"))})
	}
	if isEditable {
		limits.firstEditableHour = start + clockHour(loaded.FirstCoveredIndex)
	}
	stored = slices.DeleteFunc(slices.Clone(stored), func(s storedHour) bool {
		_, isFaulty := slices.BinarySearch(loaded.FaultyIndexes, int(s.hour-start))
		_, isVoid := slices.BinarySearch(loaded.VoidIndexes, int(s.hour-start))
		_, followsKeptHour := slices.BinarySearch(limits.keptHours, s.hour-1) // The last correction has no step, and so no value.
		return isFaulty || isVoid && !followsKeptHour && s.isInFile && s.hour >= limits.firstEditableHour
	})
	return mergeHours(stored, added, limits)
}
