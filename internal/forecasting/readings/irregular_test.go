package readings

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/csvfile"
)

func TestLateMidnightRowKeepsItsDate(t *testing.T) {
	const text = "timestamp,kwh\n2026-01-06 21:00,1\n2026-01-06 22:00,1\n2026-01-06 00:00,5\n2026-01-06 23:00,1\n"
	for _, timestamps := range []string{"", IntervalStart} {
		checkHours(t, text, Options{TimeZone: time.UTC, IntervalMinutes: 60, Timestamps: timestamps}, "unnamed 01-06T00=5 01-06T21=1 01-06T22=1 01-06T23=1")
	}
}

func TestHalfHourClockChangeGivesNoWrongHour(t *testing.T) {
	zone := loadZone(t, "Australia/Lord_Howe")
	for _, start := range []time.Time{time.Date(2025, 10, 4, 0, 0, 0, 0, zone), time.Date(2026, 4, 4, 0, 0, 0, 0, zone)} {
		text := "timestamp,kw\n" + formatRows(start, 15*time.Minute, 3*96, time.RFC3339, getOne)
		for _, options := range []Options{{}, {TimeZone: zone}} {
			missingCount := 0
			for index, kWh := range readText(t, text, options).GetHourly()[0].KWh[:48] {
				if math.IsNaN(float64(kWh)) {
					missingCount++
				} else if kWh != 1 {
					t.Errorf("hour %d from %v has %v kWh, expected 1", index, start, kWh)
				}
			}
			if missingCount > 2 {
				t.Errorf("%d hours from %v are missing, expected at most 2", missingCount, start)
			}
		}
	}
}

func TestGrowingFileSkipsALongRunOfZeroBytes(t *testing.T) {
	rows := formatRows(time.Date(2026, 1, 6, 0, 0, 0, 0, time.UTC), time.Hour, 48, time.DateTime, getOne)
	text := "timestamp,kwh\n" + strings.Replace(rows, "2026-01-07 00", strings.Repeat("\x00", 3*csvfile.MaxRecordSize), 1)
	home, err := LoadGrowingFile(t.Context(), writeFile(t, text), Options{TimeZone: time.UTC, IntervalMinutes: 60}, time.Time{}, Tail{})
	if err != nil {
		t.Fatal(err)
	}
	for index := range 48 {
		if actual := home.Hourly.hasValue(index); actual != (index != 24) {
			t.Errorf("hasValue(%d) = %v, expected a value in every hour but 24", index, actual)
		}
	}
}

func TestGrowingFileRefusesAHeaderWithAnotherTimeColumn(t *testing.T) {
	rows := formatRows(time.Date(2026, 1, 6, 0, 0, 0, 0, time.UTC), time.Hour, 48, time.DateTime, getOne)
	text := "timestamp,kwh\n" + strings.Replace(rows, "2026-01-07 00", "time,wh\n2026-01-07 00", 1)
	if _, err := loadGrowingText(t, text, time.UTC); !errors.Is(err, csvfile.ErrHeaderChange) {
		t.Errorf("the error is %v, expected ErrHeaderChange", err)
	}
}

func TestTypographicUnitsAndEnergyPerHour(t *testing.T) {
	rows := formatRows(time.Date(2026, 1, 6, 0, 0, 0, 0, time.UTC), 15*time.Minute, 4, time.DateTime, getOne)
	for name, expected := range map[string]string{
		"kW\u00a0h": "4", "kW\u202fh": "4", "kW\u2009h": "4", "kW\u2010h": "4", "kW・h": "4", "kWh/hh": "4", "kWh/h": "1", "Consumption (kWh / hour)": "1",
	} {
		checkHours(t, "timestamp,"+name+"\n"+rows, Options{TimeZone: time.UTC}, "unnamed 01-06T00="+expected)
	}
	checkError(t, "timestamp,usage kW (h)\n"+rows, Options{TimeZone: time.UTC}, "--import-column")
}

func TestHourBesideAPowerNeedsAUnit(t *testing.T) {
	rows := formatRows(time.Date(2026, 1, 6, 0, 0, 0, 0, time.UTC), 15*time.Minute, 4, time.DateTime, getOne)
	for _, name := range []string{"Load kW Hour Avg", "avg_kw_hr", "Demand kW-hr"} {
		checkError(t, "timestamp,"+name+"\n"+rows, Options{TimeZone: time.UTC}, "--unit")
		checkHours(t, "timestamp,"+name+"\n"+rows, Options{TimeZone: time.UTC, Unit: "kW"}, "unnamed 01-06T00=1")
	}
	checkHours(t, "timestamp,Usage kW hour\n"+rows, Options{TimeZone: time.UTC}, "unnamed 01-06T00=4")
}

func TestUnknownZoneAbbreviationHasARemedy(t *testing.T) {
	const text = "timestamp,timezone,kwh\n2026-07-06 00:00,SGT,1\n"
	options := Options{TimeZone: loadZone(t, "Asia/Singapore"), IntervalMinutes: 60}
	checkError(t, text, options, "--ignore-column")
	options.IgnoredColumns = []string{"timezone"}
	checkHours(t, text, options, "unnamed 07-06T00=1")
}

func TestCommonZoneNamesAreComparedWithTheHomeZone(t *testing.T) {
	formatText := func(cell string) string { return "timestamp,timezone,kwh\n2026-07-06 00:00," + cell + ",1\n" }
	for cell, name := range map[string]string{
		"ET": "America/New_York", "Eastern Time": "America/Toronto", "PST8PDT": "America/Los_Angeles", "W. Europe Standard Time": "Europe/Amsterdam",
		"GMT Standard Time": "Europe/London", "China Standard Time": "Asia/Shanghai",
	} {
		checkHours(t, formatText(cell), Options{TimeZone: loadZone(t, name), IntervalMinutes: 60}, "unnamed 07-06T00=1")
		checkError(t, formatText(cell), Options{TimeZone: time.UTC, IntervalMinutes: 60}, "another instant")
	}
	checkHours(t, formatText("n/a"), Options{TimeZone: time.UTC, IntervalMinutes: 60}, "unnamed 07-06T00=1")
}
