package weather

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	minutesPerHour = 60
	minutesPerDay  = hoursPerDay * minutesPerHour
	// maxStepMinutes is the longest step between rows that still describe the course of a day.
	maxStepMinutes = 6 * minutesPerHour
	// stepRadius is the number of gaps on each side of a gap that determine its step.
	stepRadius = 3
)

// sample is one value of one quantity. Its times are in minutes since 1970-01-01 00:00.
type sample struct {
	minute        int32 // by the homes' clock
	writtenMinute int32 // by the clock of the timestamp's own offset
	value         float64
}

func convertToTime(minute int32) time.Time { return time.Unix(int64(minute)*60, 0).UTC() }

func (s sample) getDate() Date { return ConvertToDate(convertToTime(s.minute)) }

type sampleList []sample

// addSample ignores NaN.
func (l *sampleList) addSample(s sample, value float64) {
	if s.value = value; !math.IsNaN(value) {
		*l = append(*l, s)
	}
}

// hasDifferentDuplicates reports whether two samples have one timestamp and different values.
func (l sampleList) hasDifferentDuplicates() bool {
	values := map[int32]float64{}
	return slices.ContainsFunc(l, func(s sample) bool {
		previous, isDuplicate := values[s.writtenMinute]
		values[s.writtenMinute] = s.value
		return isDuplicate && previous != s.value
	})
}

// mergeDuplicates sorts l in place, and returns it with one mean per timestamp.
func (l sampleList) mergeDuplicates() sampleList {
	// Rows that are all at midnight name their days, whatever their offset.
	if !slices.ContainsFunc(l, func(s sample) bool { return s.writtenMinute%minutesPerDay != 0 }) {
		for index := range l {
			l[index].minute = l[index].writtenMinute
		}
	}
	slices.SortFunc(l, func(a, b sample) int { return cmp.Compare(a.minute, b.minute) })
	merged := l[:0]
	var values mean
	for index, s := range l {
		if values.addValue(s.value); index+1 == len(l) || l[index+1].minute != s.minute {
			s.value, values = values.getValue(), mean{}
			merged = append(merged, s)
		}
	}
	return merged
}

// findStep returns the usual number of minutes between the samples around the gap that follows index, or 0 if
// they are all over maxStepMinutes apart. As a median, it ignores missing rows and follows a change of the step.
func (l sampleList) findStep(index int) int32 {
	gaps := make([]int32, 0, 2*stepRadius+1)
	for other := max(0, index-stepRadius); other <= min(len(l)-2, index+stepRadius); other++ {
		if gap := l[other+1].minute - l[other].minute; gap <= maxStepMinutes {
			gaps = append(gaps, gap)
		}
	}
	return findLowerMedian(gaps)
}

// findNoonStep returns the step around the noon of date.
func (l sampleList) findNoonStep(date Date) int32 {
	index, _ := slices.BinarySearchFunc(l, int32(date)*minutesPerDay+minutesPerDay/2, func(s sample, minute int32) int { return cmp.Compare(s.minute, minute) })
	return l.findStep(index)
}

// removeIrradianceCodes returns l without the codes 999 and 999.9. Beside a measurement of at least half as much, they are measurements too.
func (l sampleList) removeIrradianceCodes() (measurements sampleList) {
	mayBeCode := func(s sample) bool { return s.value >= 999 && isMissingValueCode(s.value) }
	for index, s := range l {
		isSimilar := func(other sample) bool { return !mayBeCode(other) && other.value >= s.value/2 }
		if !mayBeCode(s) || slices.ContainsFunc(l[max(0, index-1):min(len(l), index+2)], isSimilar) {
			measurements = append(measurements, s)
		}
	}
	return measurements
}

// findLowerMedian sorts values in place. It returns 0 if there are none.
func findLowerMedian(values []int32) int32 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// findDailyDates returns the dates whose samples stand for the whole day: those of a file, or of a part of
// one, whose step is above maxStepMinutes. What is left of a day among hourly rows is not such a date.
func (l sampleList) findDailyDates() map[Date]bool {
	counts, firstMinutes, hasShortStep := map[Date]int32{}, map[Date]int32{}, map[Date]bool{}
	for index, s := range l {
		date := s.getDate()
		if counts[date]++; counts[date] == 1 {
			firstMinutes[date] = s.minute - int32(date)*minutesPerDay
		} else if s.minute-l[index-1].minute <= maxStepMinutes {
			hasShortStep[date] = true
		}
	}
	var dailyCounts []int32
	for date, count := range counts {
		if !hasShortStep[date] {
			dailyCounts = append(dailyCounts, count)
		}
	}
	usualCount, isDaily := findLowerMedian(dailyCounts), map[Date]bool{}
	for date, count := range counts {
		// The clock may differ by the hour of daylight saving time.
		hasSameClock := func(other Date) bool {
			shift := firstMinutes[other] - firstMinutes[date]
			return counts[other] == count && !hasShortStep[other] && max(shift, -shift) <= minutesPerHour
		}
		if !hasShortStep[date] && count >= usualCount && (len(hasShortStep) == 0 || hasSameClock(date-1) || hasSameClock(date+1)) {
			isDaily[date] = true
		}
	}
	return isDaily
}
