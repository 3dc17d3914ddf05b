package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatStatedRows returns rowCount rows of the given length, from minute firstMinute of monday.
func formatStatedRows(firstMinute, rowCount, minutes int, kWh float64) string {
	var text strings.Builder
	for index := range rowCount {
		start := monday.Add(time.Duration(firstMinute+index*minutes) * time.Minute)
		fmt.Fprintf(&text, "%s,%s,%v\n", start.Format(time.RFC3339), start.Add(time.Duration(minutes)*time.Minute).Format(time.RFC3339), kWh)
	}
	return text.String()
}

func TestRowsOfDifferentLengthsAreNeverAdded(t *testing.T) {
	t.Parallel()
	quarters, hour := formatStatedRows(0, 96, 15, 0.25), formatStatedRows(600, 1, 60, 2)
	for name, rows := range map[string]string{
		"later hour":            quarters + hour,
		"earlier hour":          hour + quarters,
		"repeated hour":         quarters + hour + hour,
		"hour over a later row": formatStatedRows(0, 40, 15, 0.25) + hour + formatStatedRows(615, 55, 15, 0.25),
	} {
		file := readText(t, "start,end,kwh\n"+rows, Options{TimeZone: time.UTC, KeepLastDuplicate: true})
		// The contradicted quarter is missing, which voids its hour.
		if summary := file.GetSummary(); summary.TotalKWh > 23.75 {
			t.Errorf("%s: TotalKWh is %v, expected at most 23.75", name, summary.TotalKWh)
		}
	}
}
