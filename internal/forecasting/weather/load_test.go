package weather

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// formatWeather returns three days that start on 2026-03-11 in UTC+10.
func formatWeather(header string, formatRow func(localTime time.Time, celsius, irradiance float64) string) string {
	text := header + "\n"
	for hour := range 3 * hoursPerDay {
		text += formatRow(start.Add(time.Duration(10*hoursPerDay+hour)*time.Hour), float64(hour)/2-5, computeSunshine(hour%hoursPerDay)) + "\n"
	}
	return text
}

func formatInZone(header, layout string, zone *time.Location) string {
	return formatWeather(header, func(localTime time.Time, celsius, irradiance float64) string {
		return fmt.Sprintf("%s,%.1f,%.0f", localTime.In(zone).Format(layout), celsius, irradiance)
	})
}

// formatWithEnds stamps each irradiance with the end of its hour, and each temperature with its instant.
func formatWithEnds(header, layout string, zone *time.Location) string {
	return formatWeather(header, func(localTime time.Time, celsius, _ float64) string {
		return fmt.Sprintf("%s,%.1f,%.0f", localTime.In(zone).Format(layout), celsius, computeSunshine((localTime.Hour()+hoursPerDay-1)%hoursPerDay))
	})
}

func TestSpellingsOfOneFile(t *testing.T) {
	const header, openMeteoTitle = "timestamp,temperature_c,irradiance", "latitude,utc_offset_seconds,timezone\n-27,0,GMT\n\n"
	zone := start.Location()
	plain := formatInZone(header, time.DateTime, zone)
	rename := func(names string) string { return strings.Replace(plain, header, names, 1) }
	expected, err := parseFile(strings.NewReader(plain), nil)
	if err != nil || expected.codes[0].meanIrradiance == 0 {
		t.Fatalf("series %v, error %v", expected, err)
	}
	for name, text := range map[string]string{
		"units in names":    rename("Time,Air temperature [°C],Irradiance (W/m²)"),
		"abbreviations":     rename("datetime,temp_c,GHI"),
		"unit decides":      rename("time,T2m (℃),Sunlight W m-2"),
		"UTC in a title":    formatInZone("Time zone,UTC\n"+header, time.DateTime, time.UTC),
		"other words":       rename("time,temperature_2m (°C),solar_radiation_w_m2"),
		"other columns":     strings.ReplaceAll(rename("time,temperature_c,solar_radiation"), "\n", ",0\n"),
		"carriage returns":  strings.ReplaceAll(plain, "\n", "\r"),
		"decimal commas":    strings.NewReplacer(",", ";", ".", ",").Replace(plain),
		"minus sign":        strings.ReplaceAll(plain, ",-", ",\u2212"),
		"units and total":   rename(header+"\n,°C,W/m²") + "Total,900,9000\n",
		"repeated file":     plain + plain,
		"Z":                 formatInZone(header, time.RFC3339, time.UTC),
		"zero offset":       formatInZone(header, "2006-01-02 15:04:05-07:00", time.UTC),
		"other offset":      formatInZone(header, time.RFC3339, time.FixedZone("", -3*3600)),
		"UTC in the name":   formatInZone("time (UTC),temperature_c,irradiance", time.DateTime, time.UTC),
		"date and hour":     formatInZone(header, "2006010215", zone),
		"UTC date and hour": formatInZone("time (UTC),temperature_c,irradiance", "2006010215", time.UTC),
		"region":            formatInZone("Time (UTC+10:00) Brisbane,temperature_c,irradiance", time.DateTime, zone),
		"no title":          formatWithEnds("date,temperature_2m (°C),shortwave_radiation", time.RFC3339, time.UTC),
		"period end":        formatWithEnds("period_end,temperature_c,ghi", time.RFC3339, time.UTC),
		"hour ending":       strings.NewReplacer("12,00,", "11,24,", "13,00,", "12,24,").Replace(formatWithEnds("date,hour_ending,temperature_c,ghi", "2006-01-02,15", zone)),
		"Open-Meteo in GMT": formatWithEnds(openMeteoTitle+"time,temperature_2m (°C),shortwave_radiation (W/m²)", "2006-01-02T15:04", time.UTC),
		"overlap":           plain + strings.Split(plain, "2026-03-11 11")[0],
		"hour column":       formatInZone("date,hour,temperature_c,irradiance", "2006-01-02,15", zone),
		"zone column":       formatInZone("time,timezone,temperature_c,irradiance", "2006-01-02 15:04,MST", time.UTC),
		"NASA POWER name":   rename("time,temp_c,ALLSKY_SFC_SW_DWN"),
		"German":            formatInZone("Datum,Uhrzeit,Temperatur (°C),Einstrahlung", "02.01.2006,15:04", zone),
		"offset and UTC":    formatInZone("dt_iso,temp_c,irr", "2006-01-02 15:04:05 -0700 MST", time.UTC),
		"Open-Meteo tables": formatWithEnds(openMeteoTitle+"time,temperature_2m (°C)\n2026-03-12T10:15,40\n\ntime,temperature_2m (°C),shortwave_radiation (W/m²)", "2006-01-02T15:04", time.UTC) +
			"\ntime,temperature_2m_mean (°C)\n2026-03-12,40\n",
		"month first":   formatInZone(header, "1/2/2006 3:04 PM", zone),
		"date and time": formatInZone("date,time,temperature_c,irradiance", "02.01.2006,15:04", zone),
		"other units": formatWeather("time,temperature_2m (°F),irradiance (kW/m2)", func(localTime time.Time, celsius, irradiance float64) string {
			return fmt.Sprintf("%d,%.4f,%.3f", localTime.Unix(), celsius*1.8+32.001, irradiance/1000)
		}),
	} {
		actual, err := parseFile(strings.NewReader(text), zone)
		if err != nil || actual.first != expected.first || !slices.Equal(actual.codes, expected.codes) {
			t.Errorf("%s: read %.60s, error %v", name, fmt.Sprint(actual), err)
		}
	}
}

func TestInstantIrradianceIsCenteredOnItsTimestamp(t *testing.T) {
	text := formatWeather("time,temperature_c,shortwave_radiation_instant (W/m²)", func(localTime time.Time, _, _ float64) string {
		distance := localTime.Hour() - 12
		return fmt.Sprintf("%s,5,%d", localTime.Format(time.DateTime), max(0, 500-20*distance*distance))
	})
	series, err := parseFile(strings.NewReader(text), nil)
	if err != nil || series.codes[0].noon != 12/hoursPerCode {
		t.Errorf("series %.60s, error %v, expected noon at 12:00", fmt.Sprint(series), err)
	}
}

func TestUTCRequiresTimeZone(t *testing.T) {
	if _, err := parseFile(strings.NewReader(formatInZone("time,temperature_c,ghi", time.RFC3339, time.UTC)), nil); !errors.Is(err, ErrUnknownTimeZone) {
		t.Errorf("error = %v, expected ErrUnknownTimeZone", err)
	}
}

func TestAmbiguousColumnsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"time,temperature_c\n,°F\n":                                           "line 2",
		"date,temperature_c,ghi\n" + strings.Repeat("2026-01-02,3,100\n", 24): "no times of day",
		"date,hour,temperature_c,ghi\n2026-01-02,24,3,0\n":                    "rename the column hour_ending",
		"time,temperature\n":                                                  "has no unit",
		"time,temperature_c,direct_radiation\n":                               `"direct_radiation" is not known`,
		"time,temperature_c,Irradiance (lux)\n":                               "rename it irradiance",
		"time,temperature_c,ghi,solar_radiation\n":                            "may both be irradiance",
		"time;temperature_c;ghi\n2026-01-02;3;1,020":                          "thousands separator",
	} {
		if _, err := parseFile(strings.NewReader(text), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}
