package readings

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// A year at 1 kW must give 1 kWh in every local hour except the one that daylight saving skips,
// however the file writes its times.
func TestConstantLoadOverAYear(t *testing.T) {
	for _, zoneName := range []string{"Europe/Berlin", "Australia/Adelaide", "America/Santiago"} {
		zone := loadZone(t, zoneName)
		start := time.Date(2024, 1, 1, 0, 0, 0, 0, zone)
		for name, test := range map[string]struct {
			start   time.Time
			layout  string
			options Options
		}{
			"offsets":        {start, time.RFC3339, Options{}},
			"offsets at end": {start.Add(30 * time.Minute), time.RFC3339, Options{Timestamps: IntervalEnd}},
			"UTC":            {start.UTC(), time.RFC3339, Options{TimeZone: zone}},
			"wall clock":     {start, time.DateTime, Options{TimeZone: zone}},
			"wall at end":    {start.Add(30 * time.Minute), time.DateTime, Options{TimeZone: zone, Timestamps: IntervalEnd}},
		} {
			t.Run(zoneName+"/"+name, func(t *testing.T) {
				file := readText(t, "time,kW\n"+formatRows(test.start, 30*time.Minute, 366*48, test.layout, getOne), test.options)
				home, summary := file.GetHourly()[0], file.GetSummary()
				if summary.ReadingCount != 366*48 || summary.TotalKWh != 366*24 || summary.MissingHourCount != 0 || !home.Start.Equal(start) || home.GetDayCount() != 366 {
					t.Fatalf("%d days from %v, summary %+v", home.GetDayCount(), home.Start, summary)
				}
				for index, kWh := range home.KWh {
					date := home.GetDate(index / HoursPerDay)
					isSkipped := time.Date(2024, date.Month(), date.Day(), index%HoursPerDay, 0, 0, 0, zone).Hour() != index%HoursPerDay
					if isSkipped != math.IsNaN(float64(kWh)) || !isSkipped && kWh != 1 {
						t.Fatalf("hour %d of %v = %v", index%HoursPerDay, date, kWh)
					}
				}
			})
		}
	}
}

func TestRepeatedHour(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Berlin")}
	const day = "2025-10-26 "
	interleaved := "time,kwh\n" + day + "02:00,1\n" + day + "02:00,3\n" + day + "02:30,1\n" + day + "02:30,3\n"
	checkHours(t, interleaved, options, "unnamed 10-26T02=4")

	rows := []string{day + "01:00,10", day + "02:00,11", day + "02:00,13", day + "03:00,17"}
	options.Values = Cumulative
	for range 2 {
		checkHours(t, "time,kwh\n"+strings.Join(rows, "\n"), options, "unnamed 10-26T01=1 10-26T02=3")
		slices.Reverse(rows)
	}
}

func TestSkippedHour(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Berlin")}
	const text = "time,kwh\n2025-03-30 01:00,1\n2025-03-30 02:00,0\n2025-03-30 03:00,2\n"
	checkHours(t, text, options, "unnamed 03-30T01=1 03-30T03=2")
	checkError(t, strings.Replace(text, ",0\n", ",4\n", 1), options, "line 3", "does not exist in Europe/Berlin", "--timestamps end", "Etc/GMT-1")
	checkHours(t, strings.Replace(text, ",0\n", ",4\n", 1), Options{TimeZone: loadZone(t, "Etc/GMT-1")}, "unnamed 03-30T01=1 03-30T02=4 03-30T03=2")
	options.Timestamps = IntervalEnd
	checkHours(t, "time,kwh\n2025-03-30 01:00,1\n2025-03-30 02:00,4\n2025-03-30 04:00,2\n", options, "unnamed 03-30T00=1 03-30T01=4 03-30T03=2")
}

func TestTimeZoneIsRequiredWithoutOffsets(t *testing.T) {
	checkError(t, plainTable, Options{}, "--time-zone")
}

func TestUTCColumnOverridesTimeZone(t *testing.T) {
	checkHours(t, editTable("timestamp", "Timestamp (UTC)"), Options{TimeZone: loadZone(t, "Europe/Berlin")}, "a 01-13T01=1.5 01-13T02=1.75")
}

func TestIntervalsThatStraddleLocalHours(t *testing.T) {
	const text = "time,kwh\n2025-01-13T00:00Z,2\n2025-01-13T01:00Z,6\n2025-01-13T02:00Z,4\n"
	checkHours(t, text, Options{TimeZone: loadZone(t, "Asia/Kolkata")}, "unnamed 01-13T06=4 01-13T07=5")
}

func TestOffsetBesideARegionIsLocalTime(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Amsterdam")}
	const rows = ";kwh\n2025-07-01 12:00;1\n2025-07-01 13:00;2\n"
	for name, firstHour := range map[string]int{
		"Time (UTC+01:00) Amsterdam": 12, "Time (GMT+01:00) Berlin, Amsterdam": 12, "Time Europe/Amsterdam UTC+2": 12,
		"Time (UTC+01:00)": 13, "Time (UTC+01:00) Start": 13, "Time (UTC+00:00) Coordinated Universal Time": 14,
	} {
		options.TimeColumn = name
		checkHours(t, name+rows, options, fmt.Sprintf("unnamed 07-01T%d=1 07-01T%d=2", firstHour, firstHour+1))
	}
	const text = "Time (UTC+01:00) Amsterdam" + rows
	checkHours(t, text, Options{TimeZone: options.TimeZone}, "unnamed 07-01T12=1 07-01T13=2")
	checkError(t, text, Options{}, "--time-zone")
	checkError(t, text, Options{TimeZone: loadZone(t, "Europe/London")}, "--time-zone", "Europe/London")
}

func TestOffsetBeforeUnknownTextIsRefused(t *testing.T) {
	const rows = ";kwh\n2025-07-01 12:00;1\n2025-07-01 13:00;2\n"
	options := Options{TimeZone: loadZone(t, "Europe/Amsterdam")}
	for _, name := range []string{
		"Time (GMT+01:00) Brussels", "Time (UTC+01:00) no DST", "Time (UTC+01:00) yyyy-mm-dd hh:mm", "Time (UTC+1/UTC+2)", "Time (UTC+1 with DST)",
	} {
		checkError(t, name+rows, options, "local times or a fixed offset")
	}
	checkHours(t, "Time (GMT+01:00) Brussels"+rows, Options{TimeZone: loadZone(t, "Europe/Brussels")}, "unnamed 07-01T12=1 07-01T13=2")
	checkHours(t, "Time"+rows, options, "unnamed 07-01T12=1 07-01T13=2")
	checkHours(t, "Time (UTC+01:00)"+rows, options, "unnamed 07-01T13=1 07-01T14=2")
}

func TestTenDigitTimestamps(t *testing.T) {
	options := Options{TimeZone: time.UTC}
	checkHours(t, "time,kwh\n2025061600,1\n2025061601,2\n", options, "unnamed 06-16T00=1 06-16T01=2")
	// The Unix time 2003011200 also has the form YYYYMMDDHH.
	checkHours(t, "time,kwh\n2003007600,1\n2003011200,2\n", options, "unnamed 06-21T23=1 06-22T00=2")
	checkError(t, "time,kwh\n2003011200,1\n2003014800,2\n", options, "line 3", "YYYYMMDDHH")
	checkError(t, "time,kwh\n2506160000,1\n2506160100,2\n", options, "line 2", "YYMMDDHHMM")
}
