package readings

import (
	"math"
	"slices"
)

// removeResentRows removes each run of the wall-clock samples that repeats the rows directly before it, and starts or ends in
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

// countResentRows returns the length of the run at the start of rest that repeats the end of earlier, or 0. The run may be unfinished.
func (c *collector) countResentRows(earlier, rest []sample) int {
	if len(earlier) == 0 || rest[0].getSecond() >= earlier[len(earlier)-1].getSecond() || !c.touchesRepeatedHour(rest[0]) && !c.touchesRepeatedHour(earlier[len(earlier)-1]) {
		return 0
	}
	for index := len(earlier) - 1; index >= 0 && earlier[index].minute >= rest[0].minute-60 && c.checkCanceled() == nil; index-- {
		run := rest[:min(len(earlier)-index, len(rest))]
		if slices.EqualFunc(run, earlier[index:][:len(run)], isSameRow) && !c.mayBeSecondPass(earlier, run, rest[len(run):]) {
			return len(run)
		}
	}
	return 0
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
// No earlier row may then go back in that hour, no later one may return to the start of run, and a register must be idle.
func (c *collector) mayBeSecondPass(earlier, run, later []sample) bool {
	if slices.ContainsFunc(run, func(s sample) bool { return !c.touchesRepeatedHour(s) }) || c.Values == Cumulative && run[0].value < earlier[len(earlier)-1].value {
		return false
	}
	for index := len(earlier) - 1; index > 0 && c.touchesRepeatedHour(earlier[index]); index-- {
		if earlier[index].getSecond() <= earlier[index-1].getSecond() {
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
