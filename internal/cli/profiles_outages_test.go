package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/learning/measurement"
)

func TestGroupsRefusesTheFiguresOfLongOutages(t *testing.T) {
	// omitted is the uploaded gap of the middle 7 of 13 segments, and is 0.15 for a whole segment.
	writeBackup := func(omitted float32) string {
		return writeEditedBackup(t, func(record measurement.Record) []measurement.Record {
			slot := &record.Rounds[0].Slots[0]
			slot.Mean = slices.Concat(slot.Mean, make([]float32, 13+3), slices.Repeat([]float32{omitted}, 7))
			slot.Mean = append(slot.Mean, make([]float32, profiles.ValueCount-len(slot.Mean))...)
			record.IsVersion1, record.ValueCount = false, len(slot.Mean)
			record.Parameters = strings.Replace(record.Parameters, "load-profiles-1", "load-profiles-2", 1)
			return []measurement.Record{record}
		})
	}
	outages := writeBackup(0.06)
	for _, test := range []struct {
		commandLine, expected string
		isRefused             bool
	}{
		{"groups" + writeBackup(0), "KWH/DAY", false},
		{"groups" + outages, "groups [0] by over 5%. Pass --allow-uncertain", true},
		{"groups --json" + outages, "Pass --allow-uncertain", true},
		{"groups --allow-uncertain" + outages, "long outages", false},
		{"quality" + outages, "COVERAGE", false},
	} {
		output, _, err := executeCommandLine(test.commandLine)
		if text := fmt.Sprint(output, err); (err != nil) != test.isRefused || !strings.Contains(text, test.expected) {
			t.Errorf("%s gives %q, expected %q and isRefused %v", test.commandLine, text, test.expected, test.isRefused)
		}
	}
}
