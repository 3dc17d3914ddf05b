package weather

import (
	"regexp"
	"slices"
	"strings"

	"blindcohort/internal/platform/csvfile"
)

// unusedQuantityPattern matches the normalized name of a quantity that the models do not use.
var unusedQuantityPattern = regexp.MustCompile(`^air$|wind|gust|snow|rain|precip|humid|pressure|cloud|dew|visib|soil`)

// listQualityColumns returns the columns that rate the one at valueIndex. It leaves out those that name another quantity, such
// as the one of otherPattern.
func listQualityColumns(header []string, valueIndex int, otherPattern *regexp.Regexp) []int {
	return slices.DeleteFunc(csvfile.ListRatingColumns(csvfile.ListQualityColumns(header), valueIndex), func(index int) bool {
		subject := strings.Join(slices.DeleteFunc(csvfile.SplitWords(header[index]), csvfile.IsQualityWord), "")
		return unusedQuantityPattern.MatchString(subject) || otherPattern.MatchString(subject)
	})
}
