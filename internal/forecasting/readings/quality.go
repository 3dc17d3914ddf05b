package readings

import "blindcohort/internal/platform/csvfile"

// absentCellNames are the normalized cells that stand for an absent row. A dash normalizes to the empty name.
var absentCellNames = []string{"", "null", "nil", "none", "na"}

// findQualityColumns returns the quality columns of each value column.
func findQualityColumns(l *layout) [][]int {
	if l.isWide() {
		return nil
	}
	var indexes []int
	for index, name := range l.names {
		if splitWords(name).containsAny(csvfile.QualityWords) && !l.isColumnUsed(index) {
			indexes = append(indexes, index)
		}
	}
	columns := make([][]int, len(l.values))
	for position, value := range l.values {
		columns[position] = csvfile.ListRatingColumns(indexes, value.index)
	}
	return columns
}

// hasFaultyQuality reports whether row marks the cell of the value column at position as a placeholder.
func (t *tableReader) hasFaultyQuality(row []string, position int) bool {
	if t.qualityColumns == nil {
		return false
	}
	index := csvfile.FindFaultyQuality(row, t.qualityColumns[position])
	if index != absent {
		t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "column %q is %q, so the interval is missing; if the value is valid, pass --ignore-column %[1]q", t.names[index], row[index])
	}
	return index != absent
}
