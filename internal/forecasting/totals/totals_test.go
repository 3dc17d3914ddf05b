package totals

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// autumnDay has the 25 hours of the day on which Berlin's clocks go back, whose totals differ.
type autumnDay struct {
	zone       *time.Location
	hourStarts []time.Time
	totals     []float64
}

func newAutumnDay(t *testing.T) (day autumnDay) {
	var err error
	if day.zone, err = time.LoadLocation("Europe/Berlin"); err != nil {
		t.Fatal(err)
	}
	for hour := range 25 {
		day.hourStarts = append(day.hourStarts, time.Date(2026, 10, 25, 0, 0, 0, 0, day.zone).Add(time.Duration(hour)*time.Hour))
		day.totals = append(day.totals, float64(240_000+1200*hour))
	}
	return day
}

// listRows divides each hour into partCount rows.
func (d autumnDay) listRows(layout string, zone *time.Location, partCount int) (rows []string) {
	for hour, start := range d.hourStarts {
		for part := range partCount {
			rows = append(rows, fmt.Sprintf("%s,%.1f\n", start.Add(time.Duration(part)*time.Hour/time.Duration(partCount)).In(zone).Format(layout), d.totals[hour]/float64(partCount)))
		}
	}
	return rows
}

func formatFile(rows []string) string { return "timestamp,kwh\n" + strings.Join(rows, "") }

func TestSpellingsOfOneDay(t *testing.T) {
	day := newAutumnDay(t)
	local, descending := formatFile(day.listRows(time.DateTime, day.zone, 4)), day.listRows(time.DateTime, day.zone, 4)
	slices.Reverse(descending)
	for name, text := range map[string]string{
		"offsets":          formatFile(day.listRows(time.RFC3339, day.zone, 1)),
		"UTC":              formatFile(day.listRows(time.RFC3339, time.UTC, 12)),
		"UTC in the name":  strings.Replace(formatFile(day.listRows(time.DateTime, time.UTC, 1)), "timestamp", "Timestamp (UTC)", 1),
		"local quarters":   local,
		"descending":       formatFile(descending),
		"a spreadsheet":    "\ufeffForecast\r\n\r\n" + strings.NewReplacer(",", ";", ".", ",", "\n", "\r\n").Replace(local) + "Total;1\r\n",
		"month first":      formatFile(day.listRows("1/2/2006 3:04 PM", day.zone, 2)),
		"gaps on next day": local + "2026-10-26 00:05:00,\n2026-10-26 00:05:00,7\n",
	} {
		if actual, err := readTotals(strings.NewReader(text), day.zone, day.hourStarts); err != nil || !slices.Equal(actual, day.totals) {
			t.Errorf("%s: the totals are %v with the error %v, expected %v", name, actual, err, day.totals)
		}
	}
	inMWh := strings.Replace(local, "kwh", "MWh", 1)
	if actual, err := readTotals(strings.NewReader(inMWh), day.zone, day.hourStarts); err != nil || actual[0] != 1000*day.totals[0] {
		t.Errorf("the totals in MWh are %v with the error %v, expected 1000 times %v", actual, err, day.totals)
	}
}

func TestAmbiguousOrIncompleteDayIsRefused(t *testing.T) {
	day := newAutumnDay(t)
	quarters := day.listRows(time.DateTime, day.zone, 4)
	for _, test := range []struct {
		text     string
		zone     *time.Location
		expected string
	}{
		{formatFile(day.listRows(time.RFC3339, time.UTC, 1)), nil, "--time-zone"},
		{formatFile(quarters), nil, "different values for one time"},
		{formatFile(slices.Delete(slices.Clone(quarters), 41, 42)), day.zone, "15 minutes from 2026-10-25 09:15"},
		{formatFile(slices.Delete(slices.Clone(quarters), 12, 16)), day.zone, "15 minutes from 2026-10-25 02:00"},
		{formatFile(quarters) + "2026-10-25 24:00,1\n", day.zone, "the hour 24"},
		{"Time zone: UTC+10\n" + formatFile(quarters), day.zone, "title"},
		{"timestamp,kw\n", day.zone, "kwh or mwh"},
		{formatFile(nil), day.zone, "no value"},
	} {
		if _, err := readTotals(strings.NewReader(test.text), test.zone, day.hourStarts); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.60q has the error %v, expected one with %q", test.text, err, test.expected)
		}
	}
}
