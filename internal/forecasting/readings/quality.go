package readings

import (
	"slices"
	"strings"
)

var (
	// absentCellNames are the normalized cells that stand for an absent row. A dash normalizes to the empty name.
	absentCellNames = []string{"", "null", "nil", "none", "na"}
	// qualityWords name a column that rates a value, and faultyQualities are its cells that deny a measurement.
	qualityWords    = strings.Fields("quality status flag qualitat qualite kwaliteit validatiestatus")
	faultyQualities = []string{"missing", "invalid", "error", "unavailable", "offline", "no data", "no_data", "nodata", "fehlend", "fehlt", "geen gegevens"}
)

// findQualityColumns returns the quality columns of each value column. If several alternate with other columns,
// each rates the column before it. Otherwise they rate the whole row.
func findQualityColumns(l *layout) [][]int {
	if l.isWide() {
		return nil
	}
	var indexes []int
	for index, name := range l.names {
		if splitWords(name).containsAny(qualityWords) && !l.isColumnUsed(index) {
			indexes = append(indexes, index)
		}
	}
	isInterleaved := len(indexes) > 1 && !slices.ContainsFunc(indexes, func(index int) bool { return index == 0 || slices.Contains(indexes, index-1) })
	columns := make([][]int, len(l.values))
	for position, value := range l.values {
		if columns[position] = indexes; isInterleaved && slices.Contains(indexes, value.index+1) {
			columns[position] = []int{value.index + 1}
		}
	}
	return columns
}

// hasFaultyQuality reports whether row marks the cell of the value column at position as a placeholder.
func (t *tableReader) hasFaultyQuality(row []string, position int) bool {
	if t.qualityColumns == nil {
		return false
	}
	for _, index := range t.qualityColumns[position] {
		if index < len(row) && slices.ContainsFunc(faultyQualities, func(quality string) bool { return strings.EqualFold(quality, row[index]) }) {
			t.collector.addWarning(WarningIgnoredData, uint32(t.rows.Line), "column %q is %q, so the interval is missing; if the value is valid, pass --ignore-column %[1]q", t.names[index], row[index])
			return true
		}
	}
	return false
}
