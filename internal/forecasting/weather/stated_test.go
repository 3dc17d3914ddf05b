package weather

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestStatedColumnsAreApplied(t *testing.T) {
	zone := start.Location()
	expected, err := parseFile(strings.NewReader(formatInZone("timestamp,temperature_c,irradiance", time.DateTime, zone)), zone)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"an hour in UTC": formatInZone("date,hour (UTC),temperature_c,irradiance", "2006-01-02,15", time.UTC),
		"a minute column": formatWeather("date,hour,minute,temperature_c,irradiance (Wh/m²)", func(localTime time.Time, celsius, irradiance float64) string {
			day := localTime.In(zone).Format("2006-01-02,15")
			return fmt.Sprintf("%s,0,%.1f,%.1f\n%[1]s,30,%.1[2]f,%.1[3]f", day, celsius, float64(int(irradiance+0.5))/2)
		}),
		"agreeing time columns": formatWeather("time,local_time,temperature_c,irradiance", func(localTime time.Time, celsius, irradiance float64) string {
			return fmt.Sprintf("%s,%s,%.1f,%.0f", localTime.UTC().Format(time.RFC3339), localTime.In(zone).Format(time.DateTime), celsius, irradiance)
		}),
		"placeholders": formatWeather("time,temperature_c,irradiance,quality", func(localTime time.Time, celsius, irradiance float64) string {
			return fmt.Sprintf("%s,%.1f,%.0f,ok\n%[1]s,0,0,missing", localTime.In(zone).Format(time.DateTime), celsius, irradiance)
		}),
	} {
		if actual, err := parseFile(strings.NewReader(text), zone); err != nil || !slices.Equal(actual.Encode(), expected.Encode()) {
			t.Errorf("%s: the series is %v with the error %v, expected %v", name, actual, err, expected)
		}
	}
}

func TestStatedColumnsThatCannotBeAppliedAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"time,valid_time,temperature_c\n2026-05-17T12:00Z,2026-05-18T02:00Z,5\n":                                  `"valid_time"`,
		"time,timezone,temperature_c\n2026-05-17 12:00,America/Chicago,5\n":                                       "America/Chicago",
		"date,hour,mm,temperature_c,irradiance (Wh/m²)\n2026-05-17,12,0,5,100\n2026-05-17,12,30,5,110\n":          "minute",
		"date,at,temperature_c\n2026-05-17,00:00,5\n2026-05-17,01:00,5\n2026-05-17,02:00,5\n2026-05-17,03:00,5\n": "rename their column time",
		"time,t2m\n2026-05-17 12:00,280\n":                                                                        "temperature_k",
	} {
		if _, err := parseFile(strings.NewReader(text), time.UTC); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q has the error %v, expected one with %s", text, err, expected)
		}
	}
}
