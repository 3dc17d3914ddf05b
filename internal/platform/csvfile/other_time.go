package csvfile

import (
	"slices"
	"time"
)

// StartNames holds the [NormalizeTimeName] of the columns that state the start of an interval.
var StartNames = []string{"intervalstart", "start", "starttime", "startdatetime", "periodstart", "hourstart", "from", "fromtime"}

// OtherTimeColumn is an unused column whose name could also be that of the rows' timestamps.
type OtherTimeColumn struct {
	Index         int
	offsetMinutes int16
	hasOffset     bool
}

// ListOtherTimeColumns returns the columns for whose [NormalizeTimeName] isCandidate is true.
func ListOtherTimeColumns(header []string, isCandidate func(index int, timeName string) bool) (columns []OtherTimeColumn) {
	for index, name := range header {
		if isCandidate(index, NormalizeTimeName(name)) {
			column := OtherTimeColumn{Index: index}
			column.offsetMinutes, column.hasOffset = findNamedOffset(name)
			columns = append(columns, column)
		}
	}
	return columns
}

// Contradicts reports whether the column's cell in row is a time, and no reading of it is that of used. homeZone may be nil.
func (c OtherTimeColumn) Contradicts(row []string, used Timestamp, homeZone *time.Location) (isContradiction bool) {
	if c.Index >= len(row) || row[c.Index] == "" || used.IsDateOnly {
		return false
	}
	cell := row[c.Index]
	_, isClock := ParseClock(cell)
	for _, dateOrder := range []string{DayFirst, MonthFirst, YearFirst} {
		text := cell
		if isClock {
			text = JoinDateAndTime(time.Unix(int64(used.Minute)*60, 0).UTC().Format(time.DateOnly), cell)
		}
		other, err := (&TimestampParser{DateOrder: dateOrder}).Parse(text, 0)
		if err != nil || other.IsDateOnly {
			continue
		}
		if c.hasOffset {
			other.AssumeOffset(c.offsetMinutes)
		}
		differences := listDifferences(used, other, homeZone)
		if len(differences) == 0 || slices.ContainsFunc(differences, func(minutes int32) bool {
			if isClock {
				minutes = (minutes%minutesPerDay+minutesPerDay*3/2)%minutesPerDay - minutesPerDay/2
			}
			return minutes >= -1 && minutes <= 1 // each is rounded
		}) {
			return false
		}
		isContradiction = true
	}
	return isContradiction
}

// listDifferences returns the minutes by which other follows used, for each way to compare them. It is empty if the home's clock is needed and unknown.
func listDifferences(used, other Timestamp, homeZone *time.Location) []int32 {
	getHomeMinute := func(t Timestamp) int32 {
		_, seconds := time.Unix(int64(t.Minute)*60, 0).In(homeZone).Zone()
		return t.Minute + int32(seconds/60)
	}
	switch {
	case (used.Base == BaseWallClock) == (other.Base == BaseWallClock):
		return []int32{other.Minute - used.Minute}
	case homeZone == nil:
		return nil
	case used.Base == BaseWallClock:
		return []int32{getHomeMinute(other) - used.Minute}
	}
	// used is unambiguous, and other may repeat it on the home's clock, on its own, or in UTC.
	return []int32{other.Minute - getHomeMinute(used), other.Minute - used.Minute - int32(used.OffsetMinutes), other.Minute - used.Minute}
}
