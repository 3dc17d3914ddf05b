package readings

import (
	"cmp"
	"fmt"
	"slices"
)

// Some exports put one table per channel side by side, so the header repeats the names of the time columns.

// isTimeColumn reports whether the column at index locates or measures a row's interval.
func (l *layout) isTimeColumn(index int) bool {
	return slices.Contains([]int{l.date, l.time, l.end, l.duration}, index)
}

// hasValueColumn reports whether a value column in use has an index from start to before end.
func (l *layout) hasValueColumn(start, end int) bool {
	return slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.index >= start && column.index < end })
}

// startsSeparateTables reports whether each of the time columns at indexes starts a table, up to the last value column.
// Two without a value column between them may be the start and the end of one interval.
func (l *layout) startsSeparateTables(indexes []int) bool {
	for position, index := range indexes[1:] {
		if !l.hasValueColumn(indexes[position], index) && l.hasValueColumn(index, len(l.names)) {
			return false
		}
	}
	return !l.isWide() && !l.hasValueColumn(0, indexes[0])
}

// omitUnusedTables returns the indexes of one name without those in the tables after the last value column.
func (l *layout) omitUnusedTables(indexes []int) []int {
	for _, timeIndexes := range l.repeatedColumns {
		if timeIndexes[0] == l.time && len(timeIndexes) == len(indexes) && l.startsSeparateTables(timeIndexes) {
			for len(indexes) > 1 && !l.hasValueColumn(timeIndexes[len(indexes)-1], len(l.names)) {
				indexes = indexes[:len(indexes)-1]
			}
		}
	}
	return indexes
}

// mergeRepeatedCells fills the first of the cells with one name if it is empty. It reports whether the times
// differ, and fails if other cells do, or if it is unclear which time belongs to which value.
func (t *tableReader) mergeRepeatedCells(row []string) (hasSeveralTimes bool, err error) {
	for _, indexes := range t.repeatedColumns {
		first := indexes[0]
		if !t.isTimeColumn(first) {
			indexes = t.omitUnusedTables(indexes)
		}
		for _, index := range indexes[1:] {
			if index >= len(row) || row[index] == "" {
				continue
			}
			if row[first] = cmp.Or(row[first], row[index]); row[first] == row[index] {
				continue
			}
			if !t.isTimeColumn(first) || !t.startsSeparateTables(indexes) {
				return false, fmt.Errorf("two columns are named %q, and have %.40q and %.40q; rename the one that does not describe the values", t.names[first], row[first], row[index])
			}
			hasSeveralTimes = true
		}
	}
	return hasSeveralTimes, nil
}

// readColumnTime returns a sample with the time of the last time columns before column.
func (t *tableReader) readColumnTime(row []string, column valueColumn) (sample, error) {
	own := slices.Clone(row)
	for _, indexes := range t.repeatedColumns {
		for _, index := range indexes {
			if index < column.index && row[index] != "" {
				own[indexes[0]] = row[index]
			}
		}
	}
	return t.times.readSample(own, t.rows.Line)
}
