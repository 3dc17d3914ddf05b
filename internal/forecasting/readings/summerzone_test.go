package readings

import "testing"

const bothSeasonsRows = "\ntime,kwh\n2025-01-13 10:00,1\n2025-01-13 11:00,1\n2025-07-14 10:00,1\n2025-07-14 11:00,1\n"

// bothSeasonsHours lacks the row before the gap, whose length is unknown.
const bothSeasonsHours = "unnamed 01-13T10=1 07-14T10=1 07-14T11=1"

func TestSummerZoneTitleMustDescribeTheTimeZone(t *testing.T) {
	for zone, title := range map[string]string{
		"America/Los_Angeles": "Times in EST (EDT in summer)",
		"America/New_York":    "Times in EST (EDT in summer is not used)",
		"Australia/Adelaide":  "Times in AEST (AEDT in summer)",
		"Australia/Sydney":    "All times are in AEST (AEDT during daylight saving is not applied)",
	} {
		t.Run(zone, func(t *testing.T) {
			checkError(t, title+bothSeasonsRows, Options{TimeZone: loadZone(t, zone)}, "the title in line 1", "--skip-rows")
		})
	}
}

func TestUnusualSummerZoneTitleNeedsAnOption(t *testing.T) {
	for _, title := range []string{"All times are displayed in EST (adjusted for daylight saving time)", "Time in EST (EDT from March to November)"} {
		checkError(t, title+bothSeasonsRows, Options{TimeZone: loadZone(t, "America/New_York")}, "the title in line 1", "--skip-rows")
		checkHours(t, title+bothSeasonsRows, Options{TimeZone: loadZone(t, "America/New_York"), SkippedRows: []string{"time=" + title}}, bothSeasonsHours)
	}
}

func TestSummerZoneTitleAdvisesAZoneWithSummerTime(t *testing.T) {
	for _, test := range []struct{ title, homeZone, expectedZone string }{
		{"Times in AEST (AEDT in summer)", "Australia/Brisbane", "Australia/Sydney"},
		{"Times in EST (EDT in summer)", "Australia/Brisbane", "Australia/Sydney"},
		{"Times in ACST (ACDT in summer)", "Australia/Darwin", "Australia/Adelaide"},
		{"Times in NZST (NZDT in summer)", "Etc/GMT-12", "Pacific/Auckland"},
		{"Times in EST (EDT in summer)", "Etc/GMT+5", "America/New_York"},
		{"times are cst; cdt during dst", "America/Regina", "America/Chicago"},
		{"Time zone: MST (MDT in summer)", "America/Phoenix", "America/Denver"},
		{"Times in CET (CEST in summer)", "Africa/Algiers", "Europe/Berlin"},
		{"Times in PST (PDT in summer)", "America/New_York", "America/Los_Angeles"},
	} {
		t.Run(test.homeZone, func(t *testing.T) {
			text, homeZone := test.title+bothSeasonsRows, loadZone(t, test.homeZone)
			checkError(t, text, Options{TimeZone: homeZone}, "the title in line 1", "--time-zone "+test.expectedZone+";", "--skip-rows")
			checkHours(t, text, Options{TimeZone: loadZone(t, test.expectedZone)}, bothSeasonsHours)
			checkHours(t, text, Options{TimeZone: homeZone, SkippedRows: []string{"time=" + test.title}}, bothSeasonsHours)
			checkHours(t, "Office hours are in EST (EDT in summer)"+bothSeasonsRows, Options{TimeZone: homeZone}, bothSeasonsHours)
		})
	}
}
