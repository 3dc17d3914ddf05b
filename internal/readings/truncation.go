package readings

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// decimalsTracker records the number of decimals in the last value of the rows so far.
type decimalsTracker struct {
	valueCount, minCount, lastCount int
	// groups is indexed by the number of decimals, and describes groupedCount values.
	groups       []decimalsGroup
	groupedCount int
}

// decimalsGroup describes the values that have the same number of decimals.
type decimalsGroup struct {
	valueCount, lastLine int
	hasTrailingZero      bool
	// endLines holds the first lines that end with such a value.
	endLines []int
}

// checkTruncation compares the last value of a file that ends without a line break with those above it,
// because 0.4 may be the start of 0.412.
func (t *tableReader) checkTruncation(row []string) error {
	index := min(t.minCellCount, len(row)) - 1
	cell, d, endsLine := row[index], &t.decimals, index == len(row)-1
	if cell == "" || cell == "-" || cell[0] > '9' || !slices.ContainsFunc(t.values, func(column valueColumn) bool { return column.index == index }) {
		return nil
	}
	count := 0
	if markIndex := strings.LastIndexAny(cell, ".,"); markIndex >= 0 {
		count = min(len(cell)-markIndex-1, math.MaxUint8)
	}
	switch {
	case !t.rows.IsUnterminated() || !endsLine:
	case d.valueCount >= minPatternStepCount && count < d.minCount, strings.ContainsAny(cell[len(cell)-1:], ".,"):
		return fmt.Errorf("the file ends without a line break, and the value %.40q has fewer decimals than all others, so it seems truncated; delete the line, or end it with a line break if it is complete", cell)
	case count < d.lastCount:
		t.collector.addWarning(WarningInference, uint32(t.rows.Line), "the file ends without a line break, so the value %.40q may be truncated", cell)
	}
	if d.valueCount == 0 || count < d.minCount {
		d.minCount = count
	}
	d.valueCount, d.lastCount = d.valueCount+1, count
	if cell == "0" {
		return nil // Many exports pad every value except zero.
	}
	d.groupedCount++
	d.groups = append(d.groups, make([]decimalsGroup, max(0, count+1-len(d.groups)))...)
	g := &d.groups[count]
	g.valueCount, g.lastLine, g.hasTrailingZero = g.valueCount+1, t.rows.Line, g.hasTrailingZero || strings.HasSuffix(cell, "0")
	if endsLine && g.valueCount <= maxIsolatedRowCount {
		g.endLines = append(g.endLines, t.rows.Line)
	}
	return nil
}

// voidTruncatedRows handles interrupted appends that later rows follow. They show only in a file that pads
// all its other values to the same number of decimals.
func (t *tableReader) voidTruncatedRows() {
	d := &t.decimals
	if len(d.groups) == 0 {
		return
	}
	complete := d.groups[len(d.groups)-1]
	if !complete.hasTrailingZero || d.groupedCount-complete.valueCount > min(maxIsolatedRowCount, d.groupedCount/minRowsPerSkippedRow) {
		return
	}
	for _, g := range d.groups[:len(d.groups)-1] {
		for _, line := range g.endLines {
			if line < complete.lastLine {
				t.collector.voidTruncatedLine(uint32(line), len(d.groups)-1)
			}
		}
	}
}

// voidTruncatedLine keeps a correction of an earlier value, which is often typed without padding.
func (c *collector) voidTruncatedLine(line uint32, decimalCount int) {
	for _, m := range c.meters {
		for _, ch := range m.channels {
			for index := range ch.samples {
				if s := &ch.samples[index]; s.line == line && !slices.ContainsFunc(ch.samples[:index], func(earlier sample) bool { return earlier.minute == s.minute }) {
					s.value = math.NaN()
					c.addWarning(WarningUnreadableRow, line, "the last value has fewer than the %d decimals of the others, so the row seems truncated and is missing; if it is complete, pad it with zeros", decimalCount)
				}
			}
		}
	}
}
