package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatDays returns four days of hourly rows. getCells returns what follows the time, or "" to omit the row.
func formatDays(header string, getCells func(day, hour int) string) string {
	return formatLines(header, time.Hour, 96, func(start time.Time, index int) string {
		if cells := getCells(index/24, index%24); cells != "" {
			return start.Format(time.DateTime) + cells
		}
		return ""
	})
}

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// formatDayRow returns a table of one day. Each block is the format of a column's name and the value of its cells.
func formatDayRow(firstNumber int, blocks ...[2]string) string {
	header, row := "date", "2025-01-13"
	for _, block := range blocks {
		for hour := range HoursPerDay {
			header, row = header+","+fmt.Sprintf(block[0], firstNumber+hour), row+","+block[1]
		}
	}
	return header + "\n" + row + "\n"
}

func TestOverlappingChannels(t *testing.T) {
	formatChannels := func(names ...string) string {
		text := "time,channel,kwh"
		for _, name := range names {
			text += formatHourly("", ","+name+",1")
		}
		return text
	}
	formatPart := func(name string, factor int) string {
		return formatDays("", func(_, hour int) string { return fmt.Sprintf(",%s,%d", name, factor*(1+hour%2)) })
	}
	sum := "time,channel,kwh" + formatPart("Grid import", 3) + formatPart("Import L1", 1) + formatPart("Import L2", 2)
	sparse := formatTable("time,direction,kW", monday, time.Hour/4, 96, time.DateTime, ",import,2") + formatTable("", monday.Add(9*time.Hour), time.Hour, 8, time.DateTime, ",export,1")
	checkExports(t, map[string]exportCase{
		"reactive":      {formatChannels("Active Import", "Reactive Import", "Import kVAh", "Export kVArh"), Options{}, "24 x 60 = 24 ignored_data"},
		"demand":        {formatChannels("Import kWh", "Import max demand"), Options{}, "error: --ignore-channel"},
		"net":           {formatChannels("Export", "Net consumption"), Options{}, "error: --ignore-channel"},
		"net alone":     {formatChannels("Export", "Net consumption"), Options{IgnoredChannels: []string{"Export"}}, "24 x 60 = 24"},
		"phase":         {formatChannels("Imported", "Imported L1"), Options{}, "error: --ignore-channel"},
		"sum":           {sum, Options{}, `error: "Grid import" seems to repeat`},
		"ignored sum":   {sum, Options{IgnoredChannels: []string{"Grid import"}}, "96 x 60 = 432"},
		"sparse export": {sparse, Options{SparseChannels: []string{"export"}}, "96 x 15 = 46"},
	})
}

func TestBlocksOfDayColumns(t *testing.T) {
	kWh := Options{Unit: "kWh"}
	unknown := formatDayRow(1, [2]string{"E%d", "3"}, [2]string{"B%d", "1"})
	checkExports(t, map[string]exportCase{
		"export":      {formatDayRow(1, [2]string{"export_%d", "1"}, [2]string{"import_%d", "3"}), kWh, "24 x 60 = 48"},
		"reactive":    {formatDayRow(1, [2]string{"kVArh_%d", "1"}, [2]string{"kWh_%d", "3"}), Options{}, "24 x 60 = 72 ignored_data"},
		"status":      {formatDayRow(1, [2]string{"Status%d", "1"}, [2]string{"H%d", "3"}), kWh, "24 x 60 = 72"},
		"unknown":     {unknown, kWh, "error: --export-channel"},
		"declared":    {unknown, Options{Unit: "kWh", ImportChannels: []string{"E"}, ExportChannels: []string{"B"}}, "24 x 60 = 48"},
		"same names":  {formatDayRow(1, [2]string{"%d", "3"}, [2]string{"%d", "1"}), kWh, "error: do not divide a day"},
		"export only": {formatDayRow(1, [2]string{"export_%d", "1"}), kWh, "error: --import-channel"},
		"from zero":   {formatDayRow(0, [2]string{"hh_%d", "1"}), kWh, "24 x 60 = 24"},
		"brackets":    {formatDayRow(1, [2]string{"[%02d:00]", "1"}), kWh, "24 x 60 = 24"},
		"unit":        {formatDayRow(0, [2]string{"%02d:00 (Wh)", "500"}), Options{}, "24 x 60 = 12"},
	})
}

func TestValuesThatAreNotConsumption(t *testing.T) {
	formatTitled := func(title string) string { return formatHourly(title+"\ntime,kwh", ",1") }
	rates := Options{Unit: "kWh", ImportColumns: []string{"Import Rate 1"}}
	net, homes := formatHourly("time,Net generation (kWh)", ",-1"), formatHomes("type", "Electric", "Gas")
	// The counter stands still for half of each day.
	counter := formatDays("time,kwh", func(_, hour int) string { return fmt.Sprint(",", min(hour, 7)*min(hour, 7)) })
	checkExports(t, map[string]exportCase{
		"export rate":      {formatHourly("time,Import Rate 1,Export Rate 1", ",3,1"), rates, "error: --export-column"},
		"exported at":      {formatHourly("time,Import Rate 1,Exported at meter (kWh)", ",3,1"), rates, "error: --export-column"},
		"net generation":   {net, Options{}, `error: --export-column "Net generation (kWh)"`},
		"net as export":    {net, Options{ExportColumns: []string{"Net generation (kWh)"}}, "24 x 60 = 24"},
		"unknown word":     {formatHourly("time,Energy sent (kWh)", ",1"), Options{}, "error: --import-column"},
		"neutral words":    {formatHourly("time,activeEnergy 15min [kWh]", ",1"), Options{}, "24 x 60 = 24"},
		"gas title":        {formatTitled("Pacific Gas and Electric\nFuel,Natural gas"), Options{}, `error: --import-column "kwh"`},
		"confirmed title":  {formatTitled("12 Gas Street"), Options{ImportColumns: []string{"kwh"}}, "24 x 60 = 24"},
		"export title":     {formatTitled("Direction: Export"), Options{}, "error: not consumed electricity"},
		"harmless titles":  {formatTitled("British Gas\nUsage export\nHeating,Gas\nAddress,1 Water Lane\nGenerated: today\nSolar,No"), Options{}, "24 x 60 = 24"},
		"two homes":        {homes, Options{}, `error: --ignore-column "type"`},
		"both homes":       {homes, Options{IgnoredColumns: []string{"type"}}, "48 x 60 = 48"},
		"two households":   {strings.NewReplacer("meter", "household", "type", "fuel").Replace(homes), Options{}, `error: --ignore-column "fuel"`},
		"daily counter":    {counter, Options{}, "error: --values cumulative"},
		"error code":       {strings.Replace(formatTitled(""), ",1\n", ",4294967.295\n", 1), Options{}, "23 x 60 = 23 ignored_data"},
		"negative code":    {strings.Replace(formatTitled(""), ",1\n", ",-9999\n", 2), Options{}, "22 x 60 = 22 ignored_data"},
		"truncated value":  {strings.TrimSuffix(formatHourly("time,kwh", ",0.125"), "25\n"), Options{}, "error: truncated"},
		"unterminated row": {strings.TrimSpace(formatHourly("time,kwh", ",0.125")), Options{}, "24 x 60 = 3"},
	})
}

func TestHoursAreNotShifted(t *testing.T) {
	const rows, register = "\ntime,kwh\n2025-07-14 10:00,1\n2025-07-14 11:00,2\n", "start,kwh\n2025-07-14 10:00,100\n2025-07-14 11:00,101\n"
	const ends = "time,kwh\n2025-07-14 10:59:59,1\n2025-07-14 11:59:59,2\n"
	const yearFirst, local = "time,kwh\n25/07/14 23:00,1\n25/07/15 00:00,2\n25/07/15 01:00,3\n", "unnamed 07-14T10=1 07-14T11=2"
	for name, test := range map[string]exportCase{
		"offset title":     {"Time zone: UTC+01:00" + rows, Options{}, "error: --time-zone Etc/GMT-1;"},
		"negative offset":  {"Timezone,-05:00,Unit,kWh" + rows, Options{}, "error: --time-zone Etc/GMT+5"},
		"GMT title":        {"All times are shown in GMT" + rows, Options{}, "error: --time-zone UTC"},
		"region title":     {"Time zone: Europe/Paris" + rows, Options{}, local},
		"qualified title":  {"Time zone: CET (UTC+1)" + rows, Options{}, "error: --skip-rows"},
		"other region":     {"Time zone: America/New_York" + rows, Options{}, "error: --time-zone America/New_York"},
		"register":         {register, Options{Values: Cumulative}, "error: --timestamps start"},
		"read at the end":  {register, Options{Values: Cumulative, Timestamps: IntervalStart}, "unnamed 07-14T11=1"},
		"read at the time": {register, Options{Values: Cumulative, Timestamps: IntervalEnd}, "unnamed 07-14T10=1"},
		"last second":      {ends, Options{}, "error: --timestamps end"},
		"last minute":      {strings.ReplaceAll(ends, "59:59", "59"), Options{}, "error: --timestamps end"},
		"declared ends":    {ends, Options{Timestamps: IntervalEnd}, local},
		"year first":       {yearFirst, Options{}, "error: ymd"},
		"declared year":    {yearFirst, Options{DateOrder: "ymd"}, "unnamed 07-14T23=1 07-15T00=2 07-15T01=3"},
		"hour numbers": {"date,time,a_kwh,b_kwh\n2025-07-14,0,1,\n2025-07-14,1,,2\n",
			Options{IntervalMinutes: 60, SparseChannels: []string{allChannels}, ImportColumns: []string{"a_kwh", "b_kwh"}}, "unnamed 07-14T00=1 07-14T01=2"},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.TimeZone = loadZone(t, "Europe/Berlin")
			if fragment, isError := strings.CutPrefix(test.expected, "error: "); isError {
				checkError(t, test.text, test.options, fragment)
			} else {
				checkHours(t, test.text, test.options, test.expected)
			}
		})
	}
}

func TestNEM12InWesternAustralia(t *testing.T) {
	text := formatNEM12Day("E1", monday, "1")
	western := strings.Replace(text, "NMI0000001", "8002000001", 1)
	checkError(t, text, Options{TimeZone: loadZone(t, "Australia/Perth")}, "--time-zone Etc/GMT-8")
	checkError(t, western, Options{}, "--time-zone Etc/GMT-10")
	for zone, expected := range map[string]string{"Etc/GMT-8": "2025-01-13T00:00:00+08:00", "Etc/GMT-10": "2025-01-13T00:00:00+10:00"} {
		if start := readText(t, western, Options{TimeZone: loadZone(t, zone)}).GetSummary().Start.Format(time.RFC3339); start != expected {
			t.Errorf("the day starts at %s in %s, expected %s", start, zone, expected)
		}
	}
}

// formatLongerInterval returns 1 kW for 6 hours, in quarters of an hour except for the third hour.
func formatLongerInterval(header string, formatTimes func(start, end time.Time) string) string {
	return formatLines(header+",kW", time.Hour/4, 24, func(start time.Time, index int) string {
		if index == 8 {
			return formatTimes(start, start.Add(time.Hour)) + ",1"
		}
		return selectText(index/4 == 2, "", formatTimes(start, start.Add(time.Hour/4))+",1")
	})
}

func TestStatedLengthOfALongerInterval(t *testing.T) {
	cases := map[string]exportCase{}
	for header, formatTimes := range map[string]func(start, end time.Time) string{
		"start,end": func(s, e time.Time) string { return s.Format(time.RFC3339) + "," + e.Format(time.RFC3339) },
		"from,to":   func(s, e time.Time) string { return s.Format("02/01/2006 15:04,") + e.Format("02/01/2006 15:04") },
		"date,start,end": func(s, e time.Time) string {
			return s.Format("2006-01-02,15:04,") + e.Add(-time.Minute).Format("15:04")
		},
		"period":         func(s, e time.Time) string { return s.Format(time.DateTime) + " to " + e.Format(time.DateTime) },
		"start,duration": func(s, e time.Time) string { return fmt.Sprint(s.Unix(), ",", e.Sub(s).Seconds()) },
	} {
		cases[header] = exportCase{formatLongerInterval(header, formatTimes), Options{}, "21 x 15 = 6 interval_change"}
	}
	checkExports(t, cases)
}

func TestNoMemberOrBlockIsDroppedSilently(t *testing.T) {
	formatHome := func(id string) string {
		return formatHourly("time,meter,kwh,note", ","+id+",1,validated by the operator of the distribution network")
	}
	feed := readFixture(t, "green-button.xml")
	scaled := strings.NewReplacer("UsagePoint/power", "UsagePoint/other", "<powerOfTenMultiplier>0<", "<powerOfTenMultiplier>1<", "<flowDirection>19<", "<flowDirection>2<").Replace(feed)
	registers := strings.Replace(feed, "<flowDirection>19</flowDirection>", "<flowDirection>19</flowDirection><accumulationBehaviour>1</accumulationBehaviour>", 1)
	checkExports(t, map[string]exportCase{
		"unit as a name":  {createArchive(t, "m2.csv", formatHome("a"), "m3.csv", formatHome("b")), Options{}, "48 x 60 = 48 inference"},
		"other names":     {createArchive(t, "r.csv.1", formatHome("a"), "b.txt", formatHome("b"), "c.log", formatHome("c"), "read_meter.csv", formatHome("d")), Options{}, "96 x 60 = 96 inference"},
		"reported member": {createArchive(t, "a.csv", formatHome("a"), "b.json", "[1,2]"), Options{}, "24 x 60 = 24 inference"},
		"reused links":    {createArchive(t, "a.xml", feed, "b.xml", scaled), Options{MeterID: "power"}, "3 x 60 = 2.25 inference ignored_data"},
		"skipped reverse": {registers, Options{}, "error: --ignore-channel reverse"},
		"ignored reverse": {registers, Options{IgnoredChannels: []string{"reverse"}}, "3 x 60 = 3.5 ignored_data"},
	})
}

func TestRepeatedTitlesWithMoreCellsThanTheHeader(t *testing.T) {
	formatSections := func(title string, first, second any, header, cells string) string {
		return formatHourly(fmt.Sprintf(title, first)+header, cells) + strings.ReplaceAll(formatHourly(fmt.Sprintf(title, second)+header, cells), "01-13", "01-14")
	}
	const header, expected = "\ndate,kwh", "48 x 60 = 48 ignored_data"
	checkExports(t, map[string]exportCase{
		"long date":      {formatSections("Readings for %s, 2025", "Monday, January 13", "Tuesday, January 14", header, ",1"), Options{}, expected},
		"labels":         {formatSections("Date,%s,Account,17", "13/01/2025", "14/01/2025", header, ",1"), Options{}, expected},
		"pages":          {formatSections("Report,Page,%d,of,2", 1, 2, header, ",1"), Options{}, expected},
		"named meters":   {formatSections("Account,%d,Tariff,flat", 17, 18, header+",meter", ",1,a"), Options{}, expected},
		"other account":  {formatSections("Account,%d,Tariff,flat", 17, 18, header, ",1"), Options{}, "error: line 27"},
		"other register": {formatSections("Meter,17,Register,%s", "1.8.0", "2.8.0", header, ",1"), Options{}, "error: line 27"},
	})
}
