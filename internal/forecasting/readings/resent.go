package readings

import (
	"math"
	"slices"
)

// removeResentRows removes each run of the wall-clock samples that repeats the rows directly before it, within a day of
// a repeated hour. Its times would pass for the second pass.
func (c *collector) removeResentRows(samples []sample) []sample {
	kept := samples[:0]
	for rest := samples; len(rest) > 0; {
		count := c.countResentRows(kept, rest)
		if c.duplicateCount += count; count == 0 {
			kept, count = append(kept, rest[0]), 1
		}
		rest = rest[count:]
	}
	return kept
}

// countResentRows returns the length of the run at the start of rest that repeats the end of earlier, or 0.
func (c *collector) countResentRows(earlier, rest []sample) int {
	if len(earlier) == 0 {
		return 0
	}
	first, last := rest[0], earlier[len(earlier)-1]
	if first.getSecond() >= last.getSecond() || c.zone.getOffset(first.minute-minutesPerDay) <= c.zone.getOffset(last.minute+minutesPerDay) {
		return 0
	}
	for index := len(earlier) - 1; index >= 0 && earlier[index].minute >= first.minute-60 && c.checkCanceled() == nil; index-- {
		if count := countRepeatedRows(earlier[index:], rest); count > 0 && !c.mayBeSecondPass(earlier, rest[:count], rest[count:]) {
			return count
		}
	}
	return 0
}

// countRepeatedRows returns the length of the run at the start of rest that repeats original, or 0. The run may omit consecutive
// copies of a row. It is unfinished if rest ends, or if its time goes back for another resend.
func countRepeatedRows(original, rest []sample) (count int) {
	for index, s := range original {
		switch {
		case count == len(rest):
			return count
		case isSameRow(s, rest[count]):
			count++
		case index > 0 && isSameRow(s, original[index-1]):
		case count > 0 && rest[count].getSecond() <= rest[count-1].getSecond():
			return count
		default:
			return 0
		}
	}
	return count
}

func isSameRow(a, b sample) bool {
	return a.getSecond() == b.getSecond() && math.Float64bits(a.value) == math.Float64bits(b.value)
}

// touchesRepeatedHour includes the end of that hour, at which an export may write the end of the first pass.
func (c *collector) touchesRepeatedHour(s sample) bool {
	earliest, latest, _ := c.zone.findInstants(s.minute)
	before, after, _ := c.zone.findInstants(s.minute - 1)
	return earliest < latest || before < after
}

// mayBeSecondPass reports whether run, which repeats the end of earlier, may be a second pass that has the values of the first.
// No earlier row but a copy may then go back in that hour, no later one may return to the start of run, and a register must be idle.
func (c *collector) mayBeSecondPass(earlier, run, later []sample) bool {
	if slices.ContainsFunc(run, func(s sample) bool { return !c.touchesRepeatedHour(s) }) || c.Values == Cumulative && run[0].value < earlier[len(earlier)-1].value {
		return false
	}
	for index := len(earlier) - 1; index > 0 && c.touchesRepeatedHour(earlier[index]); index-- {
		if earlier[index].getSecond() <= earlier[index-1].getSecond() && !isSameRow(earlier[index], earlier[index-1]) {
			return false
		}
	}
	for ; len(later) > 0 && c.touchesRepeatedHour(later[0]); later = later[1:] {
		if later[0].getSecond() <= run[0].getSecond() {
			return false
		}
	}
	return true
}
