package weather

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

const (
	powerHeader       = "timestamp,temperature_c,irradiance\n"
	energyHeader      = "timestamp,temperature_c,GHI (Wh/m2)\n"
	temperatureHeader = "timestamp,temperature_c,other\n"
)

// testRows describes rows of days with a mean of 10 °C, and of 160 W/m² between 06:00 and 18:00. Hours count from 2026-03-01.
type testRows struct {
	stepMinutes               int
	isEnergy, isEnd           bool
	isAbsent, hasNoIrradiance func(hour int) bool
}

func (r testRows) formatHours(firstHour, endHour int) string {
	var text strings.Builder
	for minute := firstHour * 60; minute < endHour*60; minute += r.stepMinutes {
		var value float64
		for offset := range r.stepMinutes {
			value += max(0, -160*math.Pi*math.Cos((float64(minute+offset)+0.5)*math.Pi/720)) / 60
		}
		if !r.isEnergy {
			value *= 60 / float64(r.stepMinutes)
		}
		cell, rowMinute := fmt.Sprintf("%.2f", value), minute
		if r.hasNoIrradiance != nil && r.hasNoIrradiance(minute/60) {
			cell = ""
		}
		if r.isEnd {
			rowMinute += r.stepMinutes
		}
		if r.isAbsent == nil || !r.isAbsent(minute/60) {
			fmt.Fprintf(&text, "%s,%.2f,%s\n", start.Add(time.Duration(rowMinute)*time.Minute).Format(time.DateTime), 10+5*math.Cos(float64(rowMinute-900)*math.Pi/720), cell)
		}
	}
	return text.String()
}

func selectHours(first, end int) func(int) bool {
	return func(hour int) bool { return hour >= first && hour < end }
}

func isNightHour(hour int) bool { return hour%24 < 6 || hour%24 >= 18 }

func TestDayIsRightOrAbsent(t *testing.T) {
	hourly := testRows{stepMinutes: 60}
	omitRows := func(isAbsent func(int) bool) string {
		return testRows{stepMinutes: 60, isAbsent: isAbsent}.formatHours(0, 72)
	}
	omitCells := func(isEmpty func(int) bool) string {
		return testRows{stepMinutes: 60, hasNoIrradiance: isEmpty}.formatHours(0, 72)
	}
	formatEnergy := func(stepMinutes, firstHour, endHour int) string {
		return testRows{stepMinutes: stepMinutes, isEnergy: true}.formatHours(firstHour, endHour)
	}
	// expected has x for each day with weather.
	for name, c := range map[string]struct{ text, expected string }{
		"one hour of the last day":    {powerHeader + hourly.formatHours(0, 49), "xx"},
		"half of the outer days":      {powerHeader + hourly.formatHours(12, 60), "-x"},
		"temperatures of one hour":    {temperatureHeader + hourly.formatHours(23, 49), "-x"},
		"outer days lack a few hours": {powerHeader + hourly.formatHours(2, 67), "xxx"},
		"outage by day":               {powerHeader + omitRows(selectHours(33, 39)), "x-x"},
		"outage leaves two rows":      {temperatureHeader + omitRows(selectHours(1, 47)), "--x"},
		"one absent row at noon":      {powerHeader + omitRows(selectHours(36, 37)), "xxx"},
		"absent night rows":           {powerHeader + omitRows(func(hour int) bool { return hour >= 24 && isNightHour(hour) }), "xxx"},
		"empty night cells":           {powerHeader + omitCells(isNightHour), "xxx"},
		"day without irradiance":      {powerHeader + omitCells(selectHours(24, 48)), "x-x"},
		"only the night's irradiance": {powerHeader + omitCells(selectHours(30, 42)), "x-x"},
		"3 hours, partial day":        {powerHeader + testRows{stepMinutes: 180}.formatHours(0, 58), "xx"},
		"3 hours, empty night cells":  {powerHeader + testRows{stepMinutes: 180, hasNoIrradiance: isNightHour}.formatHours(0, 72), "xxx"},
		"3 hours, end timestamps":     {"period_end,temperature_c,ghi\n" + testRows{stepMinutes: 180, isEnd: true}.formatHours(0, 72), "xxx"},
		"6 hours":                     {powerHeader + testRows{stepMinutes: 360}.formatHours(0, 72), "xxx"},
		"energy per 15 minutes":       {energyHeader + formatEnergy(15, 0, 72), "xxx"},
		"energy in a row of units":    {powerHeader + ",°C,Wh/m²\n" + formatEnergy(15, 0, 72), "xxx"},
		"energy, repeated rows":       {energyHeader + formatEnergy(180, 0, 72) + formatEnergy(180, 0, 36), "xxx"},
		"energy, change of the step":  {energyHeader + formatEnergy(10, 0, 36) + formatEnergy(180, 36, 72), "xxx"},
		"mistyped year":               {powerHeader + hourly.formatHours(0, 72) + "2036-01-01 12:00:00,5,100\n", "xxx"},
		"a day of the code 999.9":     {powerHeader + strings.ReplaceAll(omitCells(selectHours(24, 48)), ",\n", ",999.9\n"), "x-x"},
		"the code 999 at night":       {powerHeader + strings.ReplaceAll(omitCells(selectHours(26, 27)), ",\n", ",999\n"), "xxx"},
		"missing value codes": {powerHeader + omitRows(selectHours(26, 29)) +
			"2026-03-02 02:00:00,-999,-999.00\n2026-03-02 03:00:00,-99,9999\n2026-03-02 04:00:00,999.9,-99.9\n", "xxx"},
	} {
		series, err := parseFile(strings.NewReader(c.text), nil)
		if err == nil {
			series, err = Decode(series.Encode())
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		for index, mark := range c.expected + "-" {
			date := ConvertToDate(start) + Date(index)
			if isPresent := series.FindDay(date) != nil; isPresent != (mark == 'x') {
				t.Errorf("%s: day %d has isPresent = %v, expected the days %s", name, index, isPresent, c.expected)
			} else if isPresent {
				code := series.codes[date-series.first]
				hasSunshine := code.meanIrradiance == 160/irradiancePerCode && math.Abs(float64(code.noon)-12/hoursPerCode) <= 1
				if series.FindDay(date).TemperatureC != 10 || hasSunshine == strings.HasPrefix(c.text, temperatureHeader) {
					t.Errorf("%s: day %d is %+v, expected 10 °C and 160 W/m² around 12:00", name, index, code)
				}
			}
		}
	}
}

func formatCoarseDay(firstHour int, cells string) string {
	var rows strings.Builder
	for index, cell := range strings.Split(cells, ",") {
		fmt.Fprintf(&rows, "2026-01-05 %02d:00,3.5,%s\n", firstHour+3*index, cell)
	}
	return powerHeader + rows.String()
}

func TestEquivalentIrradianceCells(t *testing.T) {
	encodeCells := func(cells string) string {
		series, err := parseFile(strings.NewReader(formatCoarseDay(0, cells)), nil)
		if err != nil {
			t.Fatalf("%s: %v", cells, err)
		}
		return string(series.Encode())
	}
	for cells, expected := range map[string]string{",,,110,130,15,,": "0,0,0,110,130,15,0,0", "0,0,200,800,999.9,400,0,0": "0,0,200,800,1000,400,0,0"} {
		if encodeCells(cells) != encodeCells(expected) {
			t.Errorf("the weather of %s differs from that of %s", cells, expected)
		}
	}
}

// checkIncompleteDay expects the refusal of one day whose irradiance cells are 3 hours apart.
func checkIncompleteDay(t *testing.T, firstHour int, cells string) {
	t.Helper()
	if _, err := parseFile(strings.NewReader(formatCoarseDay(firstHour, cells)), nil); err == nil || !strings.Contains(err.Error(), incompleteDayCause) {
		t.Errorf("%s: error = %v, expected an incomplete day", cells, err)
	}
}

func TestIrradianceThatEndsAtItsPeakIsIncomplete(t *testing.T) {
	checkIncompleteDay(t, 0, "0,0,0,150,330,,,")
}

// Each file equals one that lacks a daylight value.
func TestAmbiguousEmptyNightNeedsZeros(t *testing.T) {
	for cells, filled := range map[string]string{",,500,831,883,636,176,": "0,0,500,831,883,636,176,0", ",,,87,119,,,": "0,0,0,87,119,0,0,0"} {
		if _, err := parseFile(strings.NewReader(formatCoarseDay(1, cells)), nil); err == nil || !strings.Contains(err.Error(), "write 0 for the irradiance at night") {
			t.Errorf("%s: error = %v, expected the advice to write 0", cells, err)
		}
		if _, err := parseFile(strings.NewReader(formatCoarseDay(1, filled)), nil); err != nil {
			t.Errorf("%s: %v", filled, err)
		}
	}
}

func TestConflictingTitleIsRefused(t *testing.T) {
	text := "Time zone: UTC+1\n" + formatCoarseDay(0, "0,0,0,110,130,15,0,0")
	if _, err := parseFile(strings.NewReader(text), time.UTC); err == nil || !strings.Contains(err.Error(), "title in line 1") {
		t.Errorf("error = %v, expected a conflict with the title", err)
	}
}

func TestAdviceForATitleWithSummerTimeHasNoFixedOffset(t *testing.T) {
	const header = "Time zone: Europe/Berlin\ntime,temperature_c\n"
	var rows string
	for hour := range 48 {
		rows += fmt.Sprintf("2026-07-%02d %02d:00:00,20\n", 1+hour/24, hour%24)
	}
	if _, err := parseFile(strings.NewReader(header+rows), time.UTC); err == nil || !strings.Contains(err.Error(), "offset of its season, here +02:00") {
		t.Errorf("error = %v, expected the advice to append each timestamp's offset", err)
	}
	if _, err := parseFile(strings.NewReader(header+strings.ReplaceAll(rows, ",", "+02:00,")), time.UTC); err != nil {
		t.Errorf("with the advised offsets: %v", err)
	}
}

func TestOnlyAStatementOfStandardTimeIsRefused(t *testing.T) {
	zone, err := time.LoadLocation("America/Toronto")
	if err != nil {
		t.Fatal(err)
	}
	rows := ",temperature_c\n"
	for hour := range 48 {
		rows += fmt.Sprintf("2026-07-%02d %02d:00,20\n", 1+hour/24, hour%24)
	}
	const advisedName = "time (UTC-05:00)"
	if _, err := parseFile(strings.NewReader("Times in EST\ntime"+rows), zone); err == nil || !strings.Contains(err.Error(), advisedName) {
		t.Errorf("error = %v, expected the advice %q", err, advisedName)
	}
	for _, header := range []string{"Station,MONTREAL EST\ntime", "DST,Enabled\ntime", "Times in EST\n" + advisedName} {
		if _, err := parseFile(strings.NewReader(header+rows), zone); err != nil {
			t.Errorf("%q: %v", header, err)
		}
	}
}

func TestDailyTemperaturesAreWholeDays(t *testing.T) {
	for name, rows := range map[string]string{
		"dates":              "2026-03-01,10,\n2026-03-02,10,\n",
		"midnight in UTC":    "2026-03-01T00:00Z,10,\n2026-03-02T00:00Z,10,\n",
		"two rows per day":   testRows{stepMinutes: 720}.formatHours(0, 49),
		"before hourly rows": "2026-02-28,10,\n2026-03-01,10,\n" + testRows{stepMinutes: 60}.formatHours(24, 49),
	} {
		series, err := parseFile(strings.NewReader(temperatureHeader+rows), time.FixedZone("", -5*3600))
		first, second := series.FindDay(ConvertToDate(start)), series.FindDay(ConvertToDate(start)+1)
		if first == nil || second == nil || first.TemperatureC != 10 || second.TemperatureC != 10 || series.FindDay(ConvertToDate(start)+2) != nil {
			t.Errorf("%s: series %.80s, error %v, expected 10 °C until 2026-03-02", name, fmt.Sprint(series), err)
		}
	}
}

func TestFileWithoutUsableDaysIsRefused(t *testing.T) {
	for _, c := range []struct{ text, expected string }{
		{powerHeader + "2026-03-01,10,160\n2026-03-02,10,160\n", "supply hourly rows, or delete the column"},
		{energyHeader + "2026-03-01,10,3840\n2026-03-02,10,3840\n", "supply hourly rows, or delete the column"},
		{energyHeader + testRows{stepMinutes: 10}.formatHours(0, 24), "if its unit is W/m², rename it"},
		{powerHeader + testRows{stepMinutes: 60, isAbsent: isNightHour}.formatHours(0, 72), "add the missing hours"},
		{powerHeader + testRows{stepMinutes: 60, hasNoIrradiance: selectHours(14, 24)}.formatHours(0, 24), "add the missing hours"},
	} {
		if _, err := parseFile(strings.NewReader(c.text), nil); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%.80q: error is %v, expected %q", c.text, err, c.expected)
		}
	}
}

func TestIncompleteDaysAreNamed(t *testing.T) {
	for endHour, expected := range map[int]string{48: "", 49: "there is no weather for 2026-03-03, because " + incompleteDayCause} {
		series, err := parseFile(strings.NewReader(powerHeader+testRows{stepMinutes: 60}.formatHours(0, endHour)), nil)
		if err != nil {
			t.Fatal(err)
		}
		if warning := series.DescribeIncompleteDays(); warning != expected {
			t.Errorf("the warning for %d hours is %q, expected %q", endHour, warning, expected)
		}
	}
}

func TestDistantDayMayNotDisplacePastDays(t *testing.T) {
	for lastDate, isValid := range map[string]bool{"2026-03-16": true, "2027-03-02": false, "2036-03-02": false} {
		series, err := parseFile(strings.NewReader("date,temperature_c\n2025-01-01,3\n2026-03-01,3\n"+lastDate+",3\n"), nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := series.CheckLastDate(ConvertToDate(start)); (err == nil) != isValid {
			t.Errorf("with the last day %s the error is %v, expected isValid = %v", lastDate, err, isValid)
		}
	}
}
