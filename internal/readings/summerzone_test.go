package readings

import "testing"

const bothSeasonsRows = "\ntime,kwh\n2025-01-13 10:00,1\n2025-01-13 11:00,1\n2025-07-14 10:00,1\n2025-07-14 11:00,1\n"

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

// The right result is that of the file without its title.
func TestKnownIssueUnusualSummerZoneTitleIsRefused(t *testing.T) {
	for _, title := range []string{"All times are displayed in EST (adjusted for daylight saving time)", "Time in EST (EDT from March to November)"} {
		checkError(t, title+bothSeasonsRows, Options{TimeZone: loadZone(t, "America/New_York")}, "the title in line 1", "--skip-rows")
	}
}

// The right result has the January rows an hour earlier, or is a refusal.
func TestKnownIssueSummerZoneTitleIsIgnoredWithoutSummerTime(t *testing.T) {
	checkHours(t, "Times in AEST (AEDT in summer)"+bothSeasonsRows, Options{TimeZone: loadZone(t, "Australia/Brisbane")}, "unnamed 01-13T10=1 01-13T11=1 07-14T10=1 07-14T11=1")
}
