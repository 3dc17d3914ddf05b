package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const summerRows = "\ntime,kwh\n2025-07-14 10:00,1\n2025-07-14 11:00,2\n"

func TestConflictingTitleNeedsAnOption(t *testing.T) {
	for _, title := range []string{
		"All times are in GMT", "Times are GMT in winter, BST in summer", "Time zone,UTC+0,Daylight saving,No", "Time zone,UTC+0,dst_enabled,true",
		"Time zone: GMT Daylight Time", "Time zone: (GMT) Dublin, London", "Time zone,UTC+00:00,Europe/London", "Timestamps are not in UTC",
		"Time zone,,Created (UTC),2025-08-12", "Time zone: UTC+1, UTC+2 in summer", "utc_offset,+10", "Offset,+05:30", "Time zone: America/New_York",
	} {
		t.Run(title, func(t *testing.T) {
			firstCell, _, _ := strings.Cut(title, ",")
			text, options := "Usage\n\n"+title+summerRows, Options{TimeZone: loadZone(t, "Europe/London")}
			checkError(t, text, options, "title in line 3", fmt.Sprintf("--skip-rows %q", "time="+firstCell))
			options.SkippedRows = []string{"time=" + firstCell}
			checkHours(t, text, options, "unnamed 07-14T10=1 07-14T11=2")
		})
	}
	checkError(t, "UTC offset,+10:00"+summerRows, Options{TimeZone: time.UTC}, "--time-zone Etc/GMT-10")
	if start := readText(t, "UTC offset,+10:00"+summerRows, Options{TimeZone: loadZone(t, "Etc/GMT-10")}).GetSummary().Start; start.UTC().Hour() != 0 {
		t.Errorf("start = %s, expected midnight in UTC", start)
	}
}

func TestOnlyUTCTitleSetsTheOffset(t *testing.T) {
	const local, utc = "unnamed 07-14T10=1 07-14T11=2", "unnamed 07-14T11=1 07-14T12=2"
	options := Options{TimeZone: loadZone(t, "Europe/London")}
	for titles, expected := range map[string]string{
		"Site time zone: Europe/London\nAll times are in UTC":   utc,
		"Site time zone: UTC+1\nData time zone: UTC":            utc,
		"Time zone,Europe/London,Timestamps in UTC":             utc,
		"UTC offset: +01:00\nTime zone: Europe/London":          local,
		"Time zone: UK (BST) time,Created 2025-08-12 10:00 UTC": local,
		"Dutch tariff,07:00-23:00,2025-08-12T10:00:00+02:00":    local,
	} {
		t.Run(titles, func(t *testing.T) { checkHours(t, titles+summerRows, options, expected) })
	}
	checkHours(t, "Time zone: UTC+10"+strings.ReplaceAll(summerRows, ":00", ":00Z"), options, utc)
	if warnings := fmt.Sprint(readText(t, "Time zone: UTC+1"+summerRows, options).ListWarnings()); !strings.Contains(warnings, "once the clocks change") {
		t.Errorf("warnings = %s, expected one about the title", warnings)
	}
}

func TestDenialOfDaylightSavingNeedsAnOption(t *testing.T) {
	const local = "unnamed 07-14T10=1 07-14T11=2"
	berlin := loadZone(t, "Europe/Berlin")
	for _, title := range []string{
		"Daylight saving,No", "dst_enabled,false", "Ignore DST,Yes", "Times are not adjusted for daylight savings", "Local standard time", "Sommerzeit: nein",
		"Daylight saving time is ignored", "Times are always in standard time", "Times are in standard time throughout the year",
	} {
		t.Run(title, func(t *testing.T) {
			firstCell, _, _ := strings.Cut(title, ",")
			text := "Time zone: Europe/Berlin\n" + title + summerRows
			checkError(t, text, Options{TimeZone: berlin}, "title in line 2", "--time-zone Etc/GMT-1;", fmt.Sprintf("--skip-rows %q", "time="+firstCell))
			checkHours(t, text, Options{TimeZone: berlin, SkippedRows: []string{"time=" + firstCell}}, local)
			checkHours(t, strings.ReplaceAll(text, "-07-", "-01-"), Options{TimeZone: berlin}, "unnamed 01-14T10=1 01-14T11=2")
			if start := readText(t, text, Options{TimeZone: loadZone(t, "Etc/GMT-1")}).GetSummary().Start; start.UTC().Hour() != 9 {
				t.Errorf("start = %s, expected 09:00 in UTC", start)
			}
		})
	}
}

func TestHarmlessTitlesReadLikeACleanFile(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "America/New_York")}
	clean := readText(t, summerRows, options)
	for _, title := range []string{
		"Daylight saving,Yes", "Meter,1,dst_enabled,true", "Central European Summer Time", "Standard time-of-use tariff", "Created 10:00 EST",
		"Adresse,1200 RUE SHERBROOKE EST", "Region,EST", "Costs exclude GST and PST", "Meter,DST-4411", "Meter no DST-0", "Adjusted for daylight saving,Yes",
		"DST,Enabled", "DST,1", "Sommerzeit,Ja", "Ignore DST,No", "Time zone,EDT/EST", "Time zone,EST or EDT", "Time zone,Eastern Standard Time", "Time zone,CET",
		"Generated 2025-12-01 10:00 AM Eastern Standard Time", "All times are local time (including daylight saving)", "Tariff,Standard time", "Readings,EST",
		"Office hours are in EST", "No DST,False", "Times in EST (EDT in summer)", "Times in EST, EDT in summer", "Times are EST (EDT during daylight saving time)",
		"Opening time in EST", "DST is not ignored",
	} {
		t.Run(title, func(t *testing.T) {
			if file := readText(t, title+summerRows, options); formatHours(file) != formatHours(clean) || len(file.ListWarnings()) != len(clean.ListWarnings()) {
				t.Errorf("hours = %s with the warnings %v, expected %s", formatHours(file), file.ListWarnings(), formatHours(clean))
			}
		})
	}
}

func TestStandardTimeTitleAdvisesItsOwnOffset(t *testing.T) {
	for _, test := range []struct{ title, homeZone, month, expectedZone string }{
		{"Times in EST", "America/Chicago", "-01-", "Etc/GMT+5"},
		{"DST,No\nTime zone,EST", "America/Chicago", "-01-", "Etc/GMT+5"},
		{"All times are Eastern Standard Time", "America/Chicago", "-01-", "Etc/GMT+5"},
		{"DST,No\nTime zone,America/New_York", "America/Denver", "-07-", "Etc/GMT+5"},
		{"Time in EST", "America/New_York", "-07-", "Etc/GMT+5"},
		{"Times in EST (not EDT in summer)", "America/New_York", "-07-", "Etc/GMT+5"},
		{"All times are displayed in EST", "America/New_York", "-07-", "Etc/GMT+5"},
		{"Times are expressed in Eastern Standard Time", "America/New_York", "-07-", "Etc/GMT+5"},
		{"Times in EST", "Australia/Sydney", "-01-", "Etc/GMT-10"},
		{"Times in AEST", "Australia/Sydney", "-01-", "Etc/GMT-10"},
		{"Times in AEST", "Australia/Darwin", "-07-", "Etc/GMT-10"},
		{"Times in CST", "America/Havana", "-07-", "Etc/GMT+5"},
		{"Times in CET all year", "Europe/Berlin", "-07-", "Etc/GMT-1"},
		{"Not adjusted for British Summer Time", "Europe/London", "-07-", "Etc/GMT+0"},
	} {
		text := test.title + strings.ReplaceAll(summerRows, "-07-", test.month)
		checkError(t, text, Options{TimeZone: loadZone(t, test.homeZone)}, "--time-zone "+test.expectedZone+";")
		readText(t, text, Options{TimeZone: loadZone(t, test.expectedZone)})
	}
}

func TestShortFileWithTwoDigitYearNeedsDateOrder(t *testing.T) {
	formatDates := func(dates ...string) string {
		text := "time,kwh\n"
		for _, date := range dates {
			text += date + " 10:00,1\n"
		}
		return text
	}
	options := Options{TimeZone: time.UTC, IntervalMinutes: 60}
	for _, dates := range [][]string{{"26/03/10"}, {"26/02/28", "26/03/01"}, {"26/02/27", "26/02/28", "26/03/01"}, {"25/12/31", "26/01/01"}} {
		checkError(t, formatDates(dates...), options, "two-digit year", "--date-order")
	}
	for date, expected := range map[string]string{"3/26/10": "03-26", "26.03.10": "03-26", "26-Mar-10": "03-26", "26/03/26": "03-26"} {
		checkHours(t, formatDates(date), options, "unnamed "+expected+"T10=1")
	}
	checkHours(t, formatDates("25/03/10", "26/03/10"), options, "unnamed 03-25T10=1 03-26T10=1")
	for order, expected := range map[string]string{"ymd": "03-10", "dmy": "03-26"} {
		options.DateOrder = order
		checkHours(t, formatDates("26/03/10"), options, "unnamed "+expected+"T10=1")
	}
}

func TestSecondChannelIsNotReadSilently(t *testing.T) {
	formatChannel := func(name string, hourCount int) string {
		return formatDays("time,channel,kwh", func(_, _ int) string { return ",Import general,1" }) +
			formatDays("", func(_, hour int) string { return selectText(hour < hourCount, ","+name+",2", "") })
	}
	checkExports(t, map[string]exportCase{
		"larger duplicate": {formatChannel("Import general incl losses", 24), Options{}, "error: --ignore-channel"},
		"recurring gap":    {formatChannel("Import controlled", 20), Options{}, "error: --sparse-channel"},
		"sparse circuit":   {formatChannel("Import controlled", 5), Options{}, "error: --sparse-channel"},
	})
}

// The file equals one with a second channel of 1 kWh per hour.
func TestNumericFlagColumnsNeedAnOption(t *testing.T) {
	text := formatDayRow(1, [2]string{"H%d", "3"}, [2]string{"Q%d", "1"})
	checkExports(t, map[string]exportCase{
		"refused": {text, Options{Unit: "kWh"}, "error: --ignore-channel"},
		"ignored": {text, Options{Unit: "kWh", IgnoredChannels: []string{"Q"}}, "24 x 60 = 72 ignored_data"},
	})
}

func TestUnambiguousVariantsAreRead(t *testing.T) {
	const channels = "time,channel,kwh"
	table, kWh := formatHourly("time,kwh", ",1"), Options{Unit: "kWh"}
	formatTariff := func(name string, isDay bool) string {
		return formatDays("", func(_, hour int) string { return "," + name + selectText(hour >= 7 == isDay, ",1", ",0") })
	}
	formatMinutes := func(durationName string) string {
		return formatLines("start,"+durationName+",kW", time.Minute, 240, func(start time.Time, index int) string {
			return selectText(index/60 == 2, "", start.Format(time.DateTime)+",60,3")
		})
	}
	checkExports(t, map[string]exportCase{
		"off-peak":             {formatDays(channels, func(_, hour int) string { return selectText(hour < 7, ",Import Off Peak,1", ",Import Peak,1") }), Options{}, "96 x 60 = 96"},
		"off-peak with zeros":  {channels + formatTariff("Peak consumption", true) + formatTariff("Off-peak consumption", false), Options{}, "96 x 60 = 96"},
		"document":             {createArchive(t, "a.csv", table, "notes.txt", "Generated on July 28, 2025\nCopyright Example Energy, 2025\n"), Options{}, "24 x 60 = 24 inference"},
		"flags":                {formatDayRow(1, [2]string{"H%d", "3"}, [2]string{"Q%d", "A"}), kWh, "24 x 60 = 72"},
		"flags, unknown label": {formatDayRow(1, [2]string{"P%d", "3"}, [2]string{"Type %d", "A"}), kWh, "24 x 60 = 72"},
		"seconds":              {formatMinutes("duration_seconds"), Options{}, "180 x 1 = 9 ignored_data"},
		"unstated seconds":     {formatMinutes("duration"), Options{}, "180 x 1 = 9 ignored_data"},
	})
}

func TestFaultyOuterExportRecordVoidsItsDay(t *testing.T) {
	text := formatLines("100,NEM12", 24*time.Hour, 15, func(day time.Time, _ int) string {
		return formatNEM12Day("B1", day, "1") + "\n" + formatNEM12Day("E1", day, "3")
	})
	for _, date := range []string{"20250113", "20250127"} {
		record := fmt.Sprintf("300,%s%s,A,,,,", date, strings.Repeat(",1", 24))
		home, err := loadGrowingText(t, strings.Replace(text, record, "300,2025", 1), loadZone(t, "Australia/Brisbane"))
		if err != nil {
			t.Fatal(err)
		}
		for index, kWh := range home.Hourly.KWh {
			if kWh > 2 {
				t.Fatalf("hour %d has %v kWh without the export of %s, expected 2 or NaN", index, kWh, date)
			}
		}
	}
}
