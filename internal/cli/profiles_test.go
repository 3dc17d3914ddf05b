package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// writeEditedBackup returns the flag for a copy of the released backup, whose measurements editRecords makes from its first round.
func writeEditedBackup(t *testing.T, editRecords func(record measurement.Record) []measurement.Record) string {
	var backup control.Backup
	releasedtest.Check(t, wire.Unmarshal(releasedtest.Fifth.ReadFile(t, "measurement/profiles.backup"), &backup))
	backup.Measurements[0].Rounds = backup.Measurements[0].Rounds[:1]
	backup.Measurements = editRecords(backup.Measurements[0])
	path := filepath.Join(t.TempDir(), "models.backup")
	releasedtest.Check(t, os.WriteFile(path, wire.Marshal(&backup), 0o600))
	return " --backup " + path
}

func TestUnreliableProfilesGiveNoDemand(t *testing.T) {
	forecast := "forecast --date 2027-01-11 --weather " + releasedtest.Fifth.GetPath("measurement/weather.csv")
	// A year later, two thirds of the homes are in refused slots.
	newPartialRecord := func(record measurement.Record) measurement.Record {
		round := record.Rounds[0]
		round.ReceiptCount, round.Slots = 3*round.ReceiptCount, slices.Concat(round.Slots, make([]measurement.Slot, 7))
		record.StartUnix, record.Rounds = record.StartUnix+365*24*3600, []measurement.Round{round}
		return record
	}
	partial := writeEditedBackup(t, func(record measurement.Record) []measurement.Record {
		return []measurement.Record{newPartialRecord(record)}
	})
	twoYears := writeEditedBackup(t, func(record measurement.Record) []measurement.Record {
		return []measurement.Record{record, newPartialRecord(record)}
	})
	setCoefficient := func(column int, value float32) string {
		return writeEditedBackup(t, func(record measurement.Record) []measurement.Record {
			for hour := range 24 {
				record.Rounds[0].Slots[0].Mean[12*hour+column] = value
			}
			return []measurement.Record{record}
		})
	}
	clipped, seasonal := setCoefficient(0, 0.18), setCoefficient(8, 0.05)
	// 40% of the homes lack the first 10 of 13 segments, and the probes show large residuals that the homes share.
	uncertain := writeEditedBackup(t, func(record measurement.Record) []measurement.Record {
		slot := &record.Rounds[0].Slots[0]
		slot.Mean = slices.Concat(slot.Mean, slices.Repeat([]float32{0.06}, 10), make([]float32, 29), slices.Repeat([]float32{0.05}, 24))
		record.IsVersion1, record.ValueCount = false, len(slot.Mean)
		record.Parameters = strings.Replace(record.Parameters, "load-profiles-1", "load-profiles-2", 1)
		return []measurement.Record{record}
	})
	for _, test := range []struct {
		commandLine, expected string
		isRefused             bool
	}{
		{forecast + partial, "Pass --allow-partial", true},
		{forecast + partial + " --allow-partial --total total.csv", "[allow-partial total]", true},
		{"groups" + partial, "of the 900 homes", false},
		{"groups --json" + partial, `"covers_fleet": false`, false},
		{forecast + partial + " --allow-partial", "T00:00:00,0,30", false},
		{forecast + twoYears, "T00:00:00,0,900,", false},
		{forecast + clipped, "far above --mean-load", true},
		{forecast + uncertain, "in group 0, expected at most 5%. Pass --allow-uncertain", true},
		{forecast + uncertain + " --total total.csv", "Pass --allow-uncertain", true},
		{forecast + uncertain + " --allow-uncertain", "T00:00:00,0,900,", false},
		{forecast + seasonal, "--assume-full-histories", true},
		{"groups" + seasonal, "--assume-full-histories", true},
		{"groups --assume-full-histories" + seasonal, "KWH/DAY", false},
		{"quality" + seasonal, "COVERAGE", false},
	} {
		output, _, err := executeCommandLine(test.commandLine)
		if text := fmt.Sprint(output, err); (err != nil) != test.isRefused || !strings.Contains(text, test.expected) {
			t.Errorf("%s gives %q, expected %q and isRefused %v", test.commandLine, text, test.expected, test.isRefused)
		}
	}
	if _, warnings, _ := executeCommandLine(forecast + uncertain + " --allow-uncertain"); !strings.Contains(warnings, "% in group 0") {
		t.Errorf("--allow-uncertain gives the warnings %q, expected the error of group 0", warnings)
	}
}
