package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestSpellingsOfAnEnergyUnit(t *testing.T) {
	const rows = "2026-01-13 00:00,1\n2026-01-13 00:15,1\n2026-01-13 00:30,1\n2026-01-13 00:45,1\n"
	options := Options{TimeZone: time.UTC}
	for unit, kWh := range map[string]string{
		"kW·h": "4", "kW-h": "4", "kW-hr": "4", "kW.h": "4", "kW*h": "4", "kW hours": "4", "kWhr": "4", "W·h": "0.004", "MW⋅h": "4000", "kW": "1", "kW hourly": "1",
	} {
		t.Run(unit, func(t *testing.T) {
			if kWh != "4000" { // no home uses that much
				checkHours(t, "timestamp,Energy ("+unit+")\n"+rows, options, "unnamed 01-13T00="+kWh)
			}
			if actual, isKnown := parseUnit(unit); isKnown != (unit != "kW hourly") || isKnown && actual != inferUnit("Energy ("+unit+")") {
				t.Errorf("a unit cell gives %+v, and the name %+v", actual, inferUnit(unit))
			}
		})
	}
	for _, unit := range []string{"kW·min", "kW-min", "W·s", "W.s", "kW*d"} {
		name := "Energy (" + unit + ")"
		checkError(t, "timestamp,"+name+"\n"+rows, Options{TimeZone: time.UTC, ImportColumns: []string{name}}, "--unit")
	}
}

// formatZoneRows returns two hours of July 2026, whose rows end with suffix.
func formatZoneRows(suffix string) string {
	return "2026-07-13 00:00,1" + suffix + "\n2026-07-13 01:00,2" + suffix + "\n"
}

const twoJulyHours = "unnamed 07-13T00=1 07-13T01=2"

func TestZoneCellIsAppliedOrRefused(t *testing.T) {
	const header = "timestamp,kwh,timezone\n"
	options := Options{TimeZone: loadZone(t, "America/New_York")}
	for _, cell := range []string{"", "EDT", "edt", "EST/EDT", "America/New_York", "US/Eastern", "America/Toronto", "Eastern Standard Time", "local", "-04:00"} {
		t.Run(cell, func(t *testing.T) { checkHours(t, header+formatZoneRows(","+cell), options, twoJulyHours) })
	}
	for _, cell := range []string{"EST", "GMT", "Etc/GMT", "Etc/GMT+5", "America/Chicago", "CDT", "zone 7"} {
		t.Run(cell, func(t *testing.T) {
			checkError(t, header+formatZoneRows(","+cell), options, cell, `--ignore-column "timezone"`)
			checkHours(t, header+formatZoneRows(","+cell), Options{TimeZone: options.TimeZone, IgnoredColumns: []string{"timezone"}}, twoJulyHours)
		})
	}
	checkHours(t, header+formatZoneRows(",EST"), Options{TimeZone: loadZone(t, "Etc/GMT+5")}, twoJulyHours)
	checkHours(t, header+"2026-11-01 00:00,1,EDT\n2026-11-01 01:00,2,EDT\n2026-11-01 01:00,4,EST\n2026-11-01 02:00,5,EST\n", options, "unnamed 11-01T00=1 11-01T01=3 11-01T02=5")
}

func TestZoneInATimeColumnsNameIsAppliedOrRefused(t *testing.T) {
	for name, isAccepted := range map[string]bool{
		"Time (CET)": true, "Time (CET/CEST)": true, "Time (Europe/Berlin)": true, "Time (GMT+01:00) Berlin": true,
		"Time (MEZ)": false, "time_est": false, "Time (Europe/London)": false, "Time (GMT/BST)": false,
	} {
		t.Run(name, func(t *testing.T) {
			text, options := name+",kwh\n"+formatZoneRows(""), Options{TimeZone: loadZone(t, "Europe/Berlin"), TimeColumn: name}
			if isAccepted {
				checkHours(t, text, options, twoJulyHours)
			} else {
				checkError(t, text, options, name, "--time-zone")
			}
		})
	}
}

func TestTimeColumnsMustAgree(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Berlin")}
	formatTable := func(header, first, second string) string {
		return fmt.Sprintf("%s,kwh\n%s,1\n%s,2\n", header, first, second)
	}
	disagreeing := formatTable("time,local_time", "2026-07-12 22:00,2026-07-13 00:00", "2026-07-12 23:00,2026-07-13 01:00")
	checkError(t, disagreeing, options, `"time"`, `"local_time"`, "--time-column")
	checkHours(t, disagreeing, Options{TimeZone: options.TimeZone, TimeColumn: "local_time"}, twoJulyHours)
	for _, text := range []string{
		strings.Replace(disagreeing, "time,", "time_utc,", 1),
		formatTable("timestamp,datetime", "2026-07-12T22:00Z,2026-07-12 22:00", "2026-07-12T23:00Z,2026-07-12 23:00"),
		formatTable("timestamp,datetime", "2026-07-13 00:00,7/13/2026 12:00 AM", "2026-07-13 01:00,7/13/2026 1:00 AM"),
		formatTable("timestamp,time", "2026-07-12T22:00Z,00:00", "2026-07-12T23:00Z,01:00"),
		formatTable("start,timestamp", "2026-07-13 00:00,2026-07-13 01:00", "2026-07-13 01:00,2026-07-13 02:00"),
	} {
		checkHours(t, text, options, twoJulyHours)
	}
}

func TestTimestampThatEqualsTheEndIsNoStart(t *testing.T) {
	const text = "timestamp,interval_end,kwh\n2026-07-13 01:00,2026-07-13 01:00,1\n2026-07-13 02:00,2026-07-13 02:00,2\n"
	checkError(t, text, Options{TimeZone: time.UTC}, `--time-column "interval_end"`)
	checkHours(t, text, Options{TimeZone: time.UTC, TimeColumn: "interval_end"}, twoJulyHours)
	checkHours(t, text, Options{TimeZone: time.UTC, Timestamps: IntervalEnd}, twoJulyHours)
}

func TestFastRegisterSurvivesTheRepeatedHour(t *testing.T) {
	zone := loadZone(t, "Europe/Amsterdam")
	start := time.Date(2026, 10, 25, 0, 0, 0, 0, zone)
	for _, step := range []time.Duration{10 * time.Second, 30 * time.Second} {
		formatLog := func(layout string) string {
			return "timestamp,import_kwh\n" + formatRows(start, step, int(6*time.Hour/step)+1, layout, func(index int) float64 { return 1000 + float64(index)/1024 })
		}
		options := Options{TimeZone: zone, Values: Cumulative}
		checkHours(t, formatLog(time.DateTime), options, formatHours(readText(t, formatLog(time.RFC3339), options)))
	}
}

func TestContradictedTimestampsKeepAMeterOutOfRounds(t *testing.T) {
	path := writeFile(t, "timestamp,kwh,timezone\n"+formatZoneRows(",EST"))
	if err := CheckSettings(t.Context(), path, Options{TimeZone: loadZone(t, "America/New_York")}); err == nil || !strings.Contains(err.Error(), `"EST"`) {
		t.Errorf("the error is %v, expected one that names the zone", err)
	}
}
