package csvfile

import (
	"slices"
	"strings"
)

var (
	// QualityWords name a column that rates a value.
	QualityWords    = strings.Fields("quality status flag qualitat qualite kwaliteit validatiestatus")
	faultyQualities = []string{"missing", "invalid", "error", "unavailable", "offline", "no data", "no_data", "nodata", "fehlend", "fehlt", "geen gegevens"}
)

// ListQualityColumns returns the indexes of the names in header that have one of [QualityWords].
func ListQualityColumns(header []string) (indexes []int) {
	for index, name := range header {
		if slices.ContainsFunc(SplitWords(name), IsQualityWord) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// IsQualityWord reports whether word is one of [QualityWords].
func IsQualityWord(word string) bool { return slices.Contains(QualityWords, word) }

// ListRatingColumns returns those of the quality columns at indexes that rate the column at valueIndex. If several alternate with
// other columns, each rates the column before it. Otherwise they rate the whole row.
func ListRatingColumns(indexes []int, valueIndex int) []int {
	isInterleaved := len(indexes) > 1 && !slices.ContainsFunc(indexes, func(index int) bool { return index == 0 || slices.Contains(indexes, index-1) })
	if isInterleaved && slices.Contains(indexes, valueIndex+1) {
		return []int{valueIndex + 1}
	}
	return indexes
}

// FindFaultyQuality returns the first of indexes whose cell in row denies a measurement, or -1.
func FindFaultyQuality(row []string, indexes []int) int {
	for _, index := range indexes {
		if index < len(row) && slices.ContainsFunc(faultyQualities, func(quality string) bool { return strings.EqualFold(quality, row[index]) }) {
			return index
		}
	}
	return -1
}
