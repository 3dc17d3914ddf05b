package readings

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A segment is divided among its hours if it lasts at most maxSegmentSeconds or has at most maxIdleKWh.
	maxSegmentSeconds = 65 * 60
	maxIdleKWh        = 0.05 + 1e-9 // The difference of two readings has a rounding error.
	// Timestamps that are less than sameTimeSeconds apart belong to one poll of the logger.
	sameTimeSeconds = 30

	secondsPerHour = 3600
	secondsPerDay  = HoursPerDay * secondsPerHour
)

// span is the time from the second start to the second end.
type span struct{ start, end int64 }

func (s span) countSeconds() int64 {
	return s.end - s.start
}

// alignToHours moves s from UTC to the grid's time axis, which has no daylight-saving transitions but whose
// hours begin with the local ones, also in a zone such as UTC+9:30.
func (s span) alignToHours(offsetMinutes int16) span {
	shift := (int64(offsetMinutes) + minutesPerDay) % 60 * 60
	return span{s.start + shift, s.end + shift}
}

// segment is the energy of one row, or of one step of a register. kWh is NaN if it is unknown.
type segment struct {
	span
	kWh           float64
	line          uint32
	offsetMinutes int16
}

func (g *segment) isDivisible() bool {
	return math.Abs(g.kWh) <= maxIdleKWh || !math.IsNaN(g.kWh) && g.countSeconds() <= maxSegmentSeconds
}

// coverage is a set of spans on the grid's time axis.
type coverage []span

func (c *coverage) addSpan(s span) {
	if last := len(*c) - 1; last >= 0 && s.start >= (*c)[last].start && s.start <= (*c)[last].end {
		(*c)[last].end = max((*c)[last].end, s.end)
	} else {
		*c = append(*c, s)
	}
}

// mergeCoverage returns the union of parts as sorted, disjoint spans.
func mergeCoverage(parts ...coverage) (union coverage) {
	spans := slices.Concat(parts...)
	slices.SortFunc(spans, compareStarts)
	for _, s := range spans {
		union.addSpan(s)
	}
	return union
}

// measureLongestOverlap returns the most seconds that two spans of c share.
func (c *coverage) measureLongestOverlap() (seconds int64) {
	var end int64
	for _, s := range slices.SortedFunc(slices.Values(*c), compareStarts) {
		seconds, end = max(seconds, min(end, s.end)-s.start), max(end, s.end)
	}
	return seconds
}

func compareStarts(a, b span) int {
	return cmp.Compare(a.start, b.start)
}
