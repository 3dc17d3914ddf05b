package readings

import (
	"fmt"
	"slices"
	"strings"
)

// decimalsTracker records the number of decimals in the last value of the rows so far.
type decimalsTracker struct {
	valueCount, minCount, lastCount int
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
		count = len(cell) - markIndex - 1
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
	return nil
}
