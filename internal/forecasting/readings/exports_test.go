package readings

import (
	"archive/zip"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// exportCase is a file with its expected totals, or with the fragment of its expected error.
type exportCase struct {
	text    string
	options Options
	// expected is "READINGS x MINUTES = KWH", followed by the kinds of the warnings.
	expected string
}

var monday = time.Date(2025, 1, 13, 0, 0, 0, 0, time.UTC)

func checkExports(t *testing.T, cases map[string]exportCase) {
	t.Helper()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			if test.options.TimeZone == nil {
				test.options.TimeZone = time.UTC
			}
			if fragment, isError := strings.CutPrefix(test.expected, "error: "); isError {
				checkError(t, test.text, test.options, fragment)
				return
			}
			file := readText(t, test.text, test.options)
			s := file.GetSummary()
			fields := []string{fmt.Sprintf("%d x %d = %v", s.ReadingCount, s.IntervalMinutes, s.TotalKWh)}
			for _, warning := range omitConstantWarnings(file.ListWarnings()) {
				fields = append(fields, string(warning.Kind))
			}
			if actual := strings.Join(slices.Compact(fields), " "); actual != test.expected {
				t.Errorf("read %s, expected %s; warnings %v", actual, test.expected, file.ListWarnings())
			}
		})
	}
}

// formatTable returns the header and count rows, step apart. A row is the time in layout and then cells.
func formatTable(header string, start time.Time, step time.Duration, count int, layout, cells string) string {
	text := header + "\n"
	for index := range count {
		text += start.Add(time.Duration(index)*step).Format(layout) + cells + "\n"
	}
	return text
}

func formatHourly(header, cells string) string {
	return formatTable(header, monday, time.Hour, 24, time.DateTime, cells)
}

func reverseRows(text string) string {
	lines := slices.Collect(strings.Lines(text))
	slices.Reverse(lines[1:])
	return strings.Join(lines, "")
}

func TestRegisters(t *testing.T) {
	formatRegister := func(first float64, faults map[int]string) string {
		text := "time,kwh\n"
		for index := range 49 {
			value, isFault := faults[index]
			if !isFault {
				value = fmt.Sprint(first + float64(index))
			}
			text += monday.Add(time.Duration(index)*time.Hour).Format(time.DateTime) + "," + value + "\n"
		}
		return text
	}
	declared := Options{Values: Cumulative}
	daily := "time,kwh\n" + formatRows(monday, time.Hour, 72, time.DateTime, func(index int) float64 { return float64(index % 24) })
	checkExports(t, map[string]exportCase{
		"clean":                  {formatRegister(8000, nil), Options{}, "48 x 60 = 48 inference"},
		"zeros":                  {formatRegister(8000, map[int]string{5: "0", 20: "0", 21: "0.0"}), Options{}, "43 x 60 = 43 inference register_dropout ignored_data"},
		"low value":              {formatRegister(8000, map[int]string{5: "80"}), Options{}, "46 x 60 = 46 inference register_dropout ignored_data"},
		"stale value":            {formatRegister(8000, map[int]string{9: "8006"}), declared, "46 x 60 = 46 register_dropout ignored_data"},
		"sentinel":               {formatRegister(8000, map[int]string{5: "-1"}), declared, "46 x 60 = 46 register_dropout ignored_data"},
		"spike":                  {formatRegister(8000, map[int]string{5: "8500"}), declared, "46 x 60 = 46 register_dropout ignored_data"},
		"first is zero":          {formatRegister(200, map[int]string{0: "0"}), declared, "47 x 60 = 47 register_dropout"},
		"last is zero":           {formatRegister(8000, map[int]string{47: "0", 48: "0"}), declared, "46 x 60 = 46 register_dropout"},
		"words":                  {formatRegister(8000, map[int]string{5: "unknown", 9: "Unavailable"}), declared, "44 x 60 = 44 ignored_data"},
		"reconnection":           {formatRegister(8000, map[int]string{5: "8005\n2025-01-13 05:13:07,unavailable\n2025-01-13 05:15:02,8005.2"}), declared, "48 x 60 = 47.8 ignored_data"},
		"replaced meter":         {formatRegister(8000, map[int]string{46: "1", 47: "2", 48: "3"}), declared, "47 x 60 = 47 register_dropout ignored_data"},
		"declared interval":      {formatRegister(8000, nil), Options{Values: PerInterval}, "49 x 60 = 393176"},
		"daily counter":          {daily, declared, "69 x 60 = 69 register_dropout"},
		"undeclared daily":       {daily, Options{}, "error: --values cumulative"},
		"uneven daily":           {"time,kwh\n" + formatRows(monday, time.Hour, 72, time.DateTime, func(index int) float64 { return float64(index%24) + float64(index%2)/2 }), Options{}, "error: cumulative register"},
		"restart after midnight": {"time,kwh\n" + formatRows(monday.Add(time.Hour), time.Hour, 72, time.DateTime, func(index int) float64 { return float64(1 + index%24) }), declared, "71 x 60 = 71"},
		"first two are zero":     {formatRegister(200, map[int]string{0: "0", 1: "0"}), declared, "46 x 60 = 46 register_dropout"},
		"reset halfway":          {"time,kwh\n" + formatRows(monday, time.Hour, 40, time.DateTime, func(index int) float64 { return float64(index%20 + 8000*(1-index/20)) }), Options{}, "error: cumulative register"},
		"net register":           {"time,kwh\n" + formatRows(monday, time.Hour, 48, time.DateTime, func(index int) float64 { return float64(8000 + index%3) }), Options{}, "error: cumulative register"},
		"low register":           {formatRegister(3, map[int]string{5: "0", 9: "1"}), Options{}, "error: cumulative register"},
		"new meter":              {"time,kwh\n" + formatRows(monday, time.Hour, 200, time.DateTime, func(index int) float64 { return float64(index*min(1, index%150)) / 10 }), Options{}, "error: cumulative register"},
	})
}

func TestExportRegisterDropoutIsAGap(t *testing.T) {
	const text = "time,import kWh,export kWh\n2025-01-13 00:00,10,5\n2025-01-13 01:00,12,6\n2025-01-13 02:00,14,0\n2025-01-13 03:00,16,8\n2025-01-13 04:00,18,9\n"
	checkHours(t, text, Options{TimeZone: time.UTC, Values: Cumulative}, "unnamed 01-13T00=1 01-13T03=1")
}

func TestExportColumns(t *testing.T) {
	kWh := Options{Unit: "kWh"}
	generation := formatHourly("time,Consumption,Generation", ",3,1")
	checkExports(t, map[string]exportCase{
		"feed-in":          {formatHourly("time,Usage,Feed-in", ",3,1"), kWh, "24 x 60 = 48"},
		"German":           {formatHourly("time,Bezug (kWh),Einspeisung (kWh)", ",3,1"), Options{}, "24 x 60 = 48"},
		"camel case":       {formatHourly("time,gridImport_kWh,gridExport_kWh", ",3,1"), Options{}, "24 x 60 = 48"},
		"net confirms":     {formatHourly("time,Delivered kWh,Received kWh,Net kWh", ",3,1,2"), Options{}, "24 x 60 = 48"},
		"net contradicts":  {formatHourly("time,Consumption,Solar,Net", ",3,1,3"), kWh, `error: --import-column "Net"`},
		"net alone":        {formatHourly("time,Net kWh,Generation", ",2,1"), Options{}, "24 x 60 = 48 ignored_data"},
		"net named":        {formatHourly("time,Consumption,Export,Net", ",3,1,2"), Options{Unit: "kWh", ImportColumns: []string{"net"}}, "24 x 60 = 48"},
		"gross generation": {formatHourly("time,Import kWh,Export kWh,Generation kWh", ",3,1,5"), Options{}, "24 x 60 = 48 ignored_data"},
		"generation":       {generation, kWh, `error: --export-column "Generation"`},
		"first remedy":     {generation, Options{Unit: "kWh", ExportColumns: []string{"Generation"}}, "24 x 60 = 48"},
		"second remedy":    {generation, Options{Unit: "kWh", IgnoredColumns: []string{"Generation"}}, "24 x 60 = 72"},
		"no generation":    {formatHourly("time,Consumption,Generation", ",3,0.000"), kWh, "24 x 60 = 72"},
		"import named":     {formatHourly("time,Verbruik,Teruglevering", ",3,1"), Options{Unit: "kWh", ImportColumns: []string{"Verbruik"}}, "error: --export-column"},
		"second tariff":    {formatHourly("time,Usage,Export,Export day", ",3,0,1"), Options{Unit: "kWh", ImportColumns: []string{"Usage"}, ExportColumns: []string{"Export"}}, `error: "Export day"`},
		"metadata":         {formatHourly("time,kwh,Export rate,Exported by,Duration", ",3,0.15,portal,60"), Options{}, "24 x 60 = 72"},
		"unknown numbers":  {formatHourly("time,kwh,Oddane", ",3,1"), Options{}, "24 x 60 = 72 ignored_data"},
		"export rows":      {formatHourly("time,meter,kwh,Flow", ",a,3,Import") + formatHourly("", ",b,1,Export"), Options{}, `error: --channel-column "Flow"`},
	})
}

func TestOtherCommodities(t *testing.T) {
	formatBoth := func(column, electricity, other string) string {
		return formatHourly("time,meter,kwh,"+column, ",g,5,"+other) + formatHourly("", ",e,1,"+electricity)
	}
	const expected = "24 x 60 = 24 ignored_data"
	checkExports(t, map[string]exportCase{
		"fuel":           {formatBoth("Fuel", "ELEC", "GAS"), Options{}, expected},
		"sentences":      {formatBoth("TYPE", "Electric usage", "Natural gas usage"), Options{}, expected},
		"water":          {formatBoth("Sparte", "Strom", "Wasser"), Options{}, expected},
		"unit":           {formatBoth("unit", "kWh", "m³"), Options{Unit: "kWh"}, expected},
		"channel":        {formatBoth("register", "grid_consumption", "gas_consumption"), Options{}, expected},
		"channel option": {formatBoth("Stream", "Strom", "Gas"), Options{ChannelColumn: "Stream"}, expected},
		"meter channel":  {formatHourly("time,meter,kwh", ",Gas meter,5") + formatHourly("", ",Electricity,1"), Options{ChannelColumn: "meter"}, expected},
		"supplier":       {formatHourly("time,kwh,Supplier", ",1,British Gas"), Options{}, "24 x 60 = 24"},
		"gas column":     {formatHourly("time,Electricity (kWh),Gas (kWh)", ",1,5"), Options{}, "24 x 60 = 24"},
		"gas only":       {formatHourly("time,kwh,Type", ",1,Gas"), Options{}, "error: not electricity"},
	})
}

// Each spelling is three days of hourly readings whose value is the local hour's number, from 1.
func TestSpellingsOfTime(t *testing.T) {
	type spelling struct {
		header     string
		formatTime func(start, end time.Time, number int) string
		options    Options
	}
	const date, clock, dateAndClock = "02/01/2006", "15:04", "2006-01-02 15:04"
	formatOnStartClock := func(start time.Time, layout string) string {
		_, offset := start.Zone()
		return start.In(time.FixedZone("", offset)).Add(time.Hour).Format(layout)
	}
	spellings := map[string]spelling{
		"end on the same date":  {"Date,End Time", func(s, e time.Time, _ int) string { return s.Format(date) + "," + e.Format(clock) }, Options{}},
		"end on the next date":  {"Date,End Time", func(_, e time.Time, _ int) string { return e.Format(date + "," + clock) }, Options{}},
		"end in one cell":       {"time", func(s, e time.Time, _ int) string { return s.Format(date) + " " + e.Format(clock) }, Options{Timestamps: IntervalEnd}},
		"end on start's clock":  {"end", func(s, _ time.Time, _ int) string { return formatOnStartClock(s, dateAndClock) }, Options{}},
		"last minute":           {"Date,End Time", func(s, _ time.Time, _ int) string { return s.Add(59 * time.Minute).Format(date + "," + clock) }, Options{}},
		"zone column":           {"time,Time zone", func(s, _ time.Time, _ int) string { return s.UTC().Format(dateAndClock + ",MST") }, Options{}},
		"offset column":         {"time,tz", func(s, _ time.Time, _ int) string { return s.Format(dateAndClock + ",-07:00") }, Options{}},
		"period without spaces": {"time", func(s, e time.Time, _ int) string { return s.Format(dateAndClock) + "-" + e.Format(dateAndClock) }, Options{}},
		"prefixed numbers":      {"Fecha,Hora", func(s, _ time.Time, n int) string { return fmt.Sprintf("%s,H%d", s.Format(date), n) }, Options{}},
		"UTC title":             {"All times are in UTC.\ntime", func(s, _ time.Time, _ int) string { return s.UTC().Format(dateAndClock) }, Options{}},
		"UTC prefix":            {"utc_timestamp", func(s, _ time.Time, _ int) string { return s.UTC().Format(dateAndClock) }, Options{}},
		"GMT inside":            {"Start (GMT) time", func(s, _ time.Time, _ int) string { return s.UTC().Format(dateAndClock) }, Options{}},
		"UTC date column":       {"dateUTC,time", func(s, _ time.Time, _ int) string { return s.UTC().Format(date + "," + clock) }, Options{}},
		"named offset":          {"Time (UTC+01:00)", func(s, _ time.Time, _ int) string { return s.UTC().Add(time.Hour).Format(dateAndClock) }, Options{}},
		"period with to":        {"Time period", func(s, e time.Time, _ int) string { return s.Format(dateAndClock) + " to " + e.Format(dateAndClock) }, Options{}},
		"period with a dash": {"time", func(s, e time.Time, _ int) string {
			return s.Format(date+" 3:04 PM") + " – " + e.Format(date+" 3:04 PM")
		}, Options{}},
		"period of clocks":     {"time", func(s, e time.Time, _ int) string { return s.Format(dateAndClock) + "-" + e.Format(clock) }, Options{}},
		"period beside a date": {"date,time", func(s, e time.Time, _ int) string { return s.Format(date+","+clock) + " - " + e.Format(clock) }, Options{Timestamps: IntervalEnd}},
		"ISO period":           {"time", func(s, e time.Time, _ int) string { return s.Format(time.RFC3339) + "/" + e.Format(time.RFC3339) }, Options{}},
		"elapsed numbers":      {"date,N", func(s, _ time.Time, n int) string { return fmt.Sprintf("%s,%d", s.Format(date), n) }, Options{TimeColumn: "N"}},
		"clock numbers":        {"date,Hour Ending", func(s, _ time.Time, _ int) string { return fmt.Sprintf("%s,%02d", s.Format(date), s.Hour()+1) }, Options{}},
		"numbers from zero":    {"date,time", func(s, _ time.Time, _ int) string { return s.Format(date + ",15") }, Options{}},
		"section rows": {"time", func(s, _ time.Time, n int) string {
			return strings.Repeat(s.Format(date)+"\n", max(0, 2-n)) + s.Format(clock)
		}, Options{}},
		"date written once": {"date,time", func(s, _ time.Time, n int) string {
			return strings.Repeat(s.Format(date), max(0, 2-n)) + "," + s.Format(clock)
		}, Options{}},
	}
	zone := loadZone(t, "Europe/Berlin")
	formatDays := func(first time.Time, s spelling) string {
		text, number := s.header+",kwh\n", 0
		for start := first; start.Before(first.AddDate(0, 0, 3)); start = start.Add(time.Hour) {
			if number++; start.Hour() == 0 {
				number = 1
			}
			text += fmt.Sprintf("%s,%d\n", s.formatTime(start, start.Add(time.Hour), number), 1+start.Hour())
		}
		return text
	}
	for _, first := range []time.Time{time.Date(2025, 1, 13, 0, 0, 0, 0, zone), time.Date(2025, 3, 29, 0, 0, 0, 0, zone), time.Date(2025, 10, 25, 0, 0, 0, 0, zone)} {
		reference := readText(t, formatDays(first, spelling{"time", func(s, _ time.Time, _ int) string { return s.Format(time.RFC3339) }, Options{}}), Options{TimeZone: zone, Values: PerInterval})
		for name, s := range spellings {
			t.Run(first.Month().String()+"/"+name, func(t *testing.T) {
				s.options.TimeZone, s.options.Values = zone, PerInterval
				texts := []string{formatDays(first, s)}
				if name != "UTC title" && name != "section rows" && name != "date written once" {
					texts = append(texts, reverseRows(texts[0]))
				}
				for _, text := range texts {
					file := readText(t, text, s.options)
					if formatHours(file) != formatHours(reference) || file.GetSummary().TotalKWh != reference.GetSummary().TotalKWh {
						t.Errorf("hours = %s, summary %+v", formatHours(file), file.GetSummary())
					}
				}
			})
		}
	}
}

func TestIntervals(t *testing.T) {
	formatSteps := func(header string, countsAndMinutes ...int) string {
		text, start := header+"\n", monday
		for pair := range slices.Chunk(countsAndMinutes, 2) {
			for range pair[0] {
				end := start.Add(time.Duration(pair[1]) * time.Minute)
				text += map[bool]time.Time{false: start, true: end}[strings.HasPrefix(header, "end")].Format(time.DateTime) + ",1\n"
				start = end
			}
		}
		return text
	}
	formatNumbers := func(counts ...int) string {
		text := "date,time,kwh\n"
		for dayIndex, count := range counts {
			for number := range count {
				text += fmt.Sprintf("2025-01-%d,%d,1\n", 13+dayIndex, number+1)
			}
		}
		return text
	}
	checkExports(t, map[string]exportCase{
		"shorter":            {formatSteps("time,kW", 24, 60, 8, 15), Options{}, "32 x 15 = 26 interval_change"},
		"longer":             {formatSteps("time,kW", 96, 15, 6, 30), Options{}, "102 x 15 = 27 interval_change"},
		"shorter, ends":      {formatSteps("end,kW", 6, 30, 16, 15), Options{}, "22 x 15 = 7 interval_change"},
		"there and back":     {formatSteps("end,kW", 24, 10, 24, 60, 24, 5), Options{}, "72 x 5 = 30 interval_change"},
		"to one minute":      {formatSteps("time,kW", 48, 15, 60, 1), Options{}, "108 x 1 = 13 interval_change"},
		"six longer steps":   {formatSteps("time,kW", 20, 15, 6, 60, 20, 15), Options{}, "46 x 15 = 16 interval_change"},
		"a few gaps":         {formatSteps("time,kW", 20, 15, 5, 30, 20, 15), Options{IntervalMinutes: 15}, "45 x 15 = 11.25"},
		"a few longer steps": {formatSteps("time,kW", 20, 15, 5, 30, 20, 15), Options{}, "45 x 15 = 11.25 ignored_data"},
		"declared gaps":      {formatSteps("time,kW", 20, 15, 20, 30), Options{IntervalMinutes: 15}, "40 x 15 = 10"},
		"ten seconds":        {formatTable("time,kW", monday, 10*time.Second, 60, time.DateTime, ",1"), Options{}, "error: 10 seconds apart"},
		"two minutes":        {formatSteps("time,kW", 60, 2), Options{}, "60 x 2 = 2"},
		"irregular":          {formatSteps("time,kW", 3, 1, 1, 7, 1, 4, 1, 9, 1, 3, 1, 11, 2, 8, 1, 4), Options{}, "error: irregular"},
		"half-hour numbers":  {formatNumbers(48, 48, 24), Options{}, "120 x 30 = 120 interval_change"},
		"quarter numbers":    {formatNumbers(96, 7), Options{}, "103 x 15 = 103"},
		"too few numbers":    {formatNumbers(7), Options{}, "error: --interval-minutes"},
		"25 on a normal day": {formatNumbers(24, 25), Options{}, "error: only 24 hours"},
		"midnight as a start": {
			"time" + strings.Replace(formatSteps("end,kwh", 24, 60), "14 00", "13 00", 1)[len("end"):], Options{}, "error: --timestamps end",
		},
	})
}

func TestJitter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct{ minutes, minSeconds, maxSeconds int }{{15, 0, 59}, {15, -90, 90}, {60, 0, 280}, {5, -40, 40}, {30, 41, 41}, {1, 0, 45}, {1, -10, 10}} {
		for _, declaredMinutes := range []int{0, test.minutes} {
			for _, zone := range []*time.Location{time.UTC, loadZone(t, "Asia/Kolkata")} {
				text, start := "time,kwh\n", time.Date(2025, 1, 13, 0, 0, 0, 0, zone)
				for index := range minutesPerDay/test.minutes + 1 {
					seconds := index*test.minutes*60 + test.minSeconds + random.IntN(test.maxSeconds-test.minSeconds+1)
					text += fmt.Sprintf("%s,%d\n", start.Add(time.Duration(seconds)*time.Second).Format(time.RFC3339), 5000+index)
				}
				s := readText(t, text, Options{Values: Cumulative, IntervalMinutes: declaredMinutes}).GetSummary()
				if s.ReadingCount != minutesPerDay/test.minutes || s.MissingHourCount != 0 || !s.Start.Equal(start) {
					t.Errorf("%+v in %v: summary = %+v", test, zone, s)
				}
			}
		}
	}
}

// The register counts hours, so each interpolated hour must have 1 kWh.
func TestIrregularRegisterIsInterpolated(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, test := range []struct{ minSeconds, maxSeconds int }{{10, 10}, {20, 400}, {5, 3000}} {
		text := "time,kwh\n"
		for second := 0; second < 25*3600; second += test.minSeconds + random.IntN(test.maxSeconds-test.minSeconds+1) {
			instant := monday.Add(time.Duration(second) * time.Second)
			text += fmt.Sprintf("%s,%v\n", instant.Format(time.RFC3339), 5000+float64(second)/3600)
			if second%70 == 0 && test.maxSeconds == 10 { // A step of at most 0.05 kWh counts across a fault.
				text += instant.Add(time.Second).Format(time.RFC3339) + ",0\n"
			}
		}
		for hour, kWh := range readText(t, text, Options{Values: Cumulative}).GetHourly()[0].KWh[:HoursPerDay] {
			if !(kWh > 0.9999 && kWh < 1.0001) {
				t.Errorf("%+v: hour %d = %v kWh, expected 1", test, hour, kWh)
			}
		}
	}
}

// Two tariff registers log each change. One at a time counts 1 kWh per hour, and an export register rarely moves.
func TestIdleRegisters(t *testing.T) {
	const dayCount = 9
	options := Options{Values: Cumulative, ImportChannels: []string{"day", "night"}, SparseChannels: []string{allChannels}}
	formatLog := func(isOutage func(hour int) bool) string {
		random, text := rand.New(rand.NewPCG(7, 8)), "time,register,kwh\n"
		values := map[string]float64{"day": 100, "night": 200, "export": 300}
		appendRow := func(second int, name string) {
			text += fmt.Sprintf("%s,%s,%v\n", monday.Add(time.Duration(second)*time.Second).Format(time.RFC3339), name, values[name])
		}
		for second, step := 0, 0; second < dayCount*86400; second += step {
			hour, name := second/3600, "night"
			if hour%24 >= 7 && hour%24 < 23 && hour/24%7 < 5 {
				name = "day"
			}
			if values[name] += float64(step) / 3600; second == 0 {
				appendRow(0, "day")
				appendRow(0, "export")
			}
			if !isOutage(hour) {
				appendRow(second, name)
			}
			step = 20 + random.IntN(400)
		}
		values["export"] += 0.01
		for name := range values {
			appendRow(dayCount*86400, name)
		}
		return text
	}
	file := readText(t, formatLog(func(int) bool { return false }), options)
	if s := file.GetSummary(); s.MissingHourCount != 0 || s.TotalKWh < dayCount*24-0.15 || s.NegativeKWh != 0.01 {
		t.Errorf("summary = %+v", s)
	}
	for hour, kWh := range file.GetHourly()[0].KWh {
		if !(kWh > 0.85 && kWh < 1.15) {
			t.Errorf("hour %d = %v kWh, expected 1", hour, kWh)
		}
	}
	if s := readText(t, formatLog(func(hour int) bool { return hour >= 10 && hour < 14 }), options).GetSummary(); s.MissingHourCount < 4 || s.MissingHourCount > 6 {
		t.Errorf("an outage of 4 hours gives %d missing hours", s.MissingHourCount)
	}
}

// A logger polls two tariff registers every 15 minutes, and writes the one that has changed.
func TestIdleRegistersAtRegularTimes(t *testing.T) {
	text, values := "time,register,kwh\n2025-01-13 00:00:00,day,100\n2025-01-13 00:00:00,night,200\n", map[string]float64{"day": 100, "night": 200}
	for quarter := range 96 {
		name := "night"
		if quarter >= 7*4 && quarter < 21*4 {
			name = "day"
		}
		values[name] += 0.25
		text += fmt.Sprintf("%s,%s,%v\n", monday.Add(time.Duration(quarter+1)*time.Hour/4).Format(time.DateTime), name, values[name])
	}
	file := readText(t, text, Options{TimeZone: time.UTC, Values: Cumulative, ImportChannels: []string{"day", "night"}, SparseChannels: []string{allChannels}})
	if kWh := file.GetHourly()[0].KWh; !slices.Equal(kWh, slices.Repeat([]float32{1}, HoursPerDay)) {
		t.Errorf("hours = %v, expected 1 kWh in each", kWh)
	}
}

// formatChanges returns two days of a register that is polled every 15 minutes and written if it has changed.
func formatChanges(getIncreaseWh func(index int) int) string {
	totalWh := 100_000
	return formatLines("time,Wh", time.Hour/4, 193, func(start time.Time, index int) string {
		totalWh += getIncreaseWh(index)
		return selectText(getIncreaseWh(index) == 0, "", fmt.Sprint(start.Format(time.DateTime), ",", totalWh))
	})
}

func TestRegisterStepWithinAnHourKeepsItsEnergy(t *testing.T) {
	options := Options{Values: Cumulative}
	checkExports(t, map[string]exportCase{
		"lost rows": {formatChanges(func(index int) int { return []int{100, 100, 0, 200, 100, 100, 100, 100}[index%8] }), options, "192 x 15 = 19.2"},
		"fine":      {formatChanges(func(index int) int { return []int{10, 30, 0, 200, 100, 100, 100, 100}[index%8] }), options, "192 x 15 = 15.36"},
		"coarse":    {formatChanges(func(index int) int { return []int{100, 0, 100, 0, 0, 100, 0, 400, 400, 0, 100, 100}[index%12] }), options, "192 x 15 = 20.8"},
	})
}

// Both registers count 0.6 kW, and the second has no rows from hour 30 to hour 48.
func TestOutageOfOneRegisterIsAGap(t *testing.T) {
	for name, stepSeconds := range map[string][2][]int{"regular": {{900}, {3600}}, "irregular": {{450, 70, 1010}, {1130, 190, 530}}} {
		text := "time,register,kwh\n"
		for register, steps := range stepSeconds {
			for second, index := 0, 0; second <= 72*3600; second, index = second+steps[index%len(steps)], index+1 {
				if register == 0 || second <= 30*3600 || second >= 48*3600 {
					text += fmt.Sprintf("%s,import %s,%.4f\n", monday.Add(time.Duration(second)*time.Second).Format(time.RFC3339), []string{"house", "annex"}[register], 100+float64(second)/6000)
				}
			}
		}
		file := readText(t, text, Options{Values: Cumulative, ImportChannels: []string{"import house", "import annex"}, SparseChannels: []string{noChannels}})
		for hour, kWh := range file.GetHourly()[0].KWh {
			if isOutage := hour >= 30 && hour < 48; isOutage && kWh >= 0 || kWh < 1.19 || kWh > 1.21 {
				t.Errorf("%s: hour %d = %v kWh, expected no value in the outage and 1.2 outside it", name, hour, kWh)
			}
		}
		if count := file.GetSummary().MissingHourCount; count > 21 || !strings.Contains(fmt.Sprint(file.ListWarnings()), `"import annex"`) {
			t.Errorf("%s: %d hours are missing with the warnings %v, expected at most 21 and a gap", name, count, file.ListWarnings())
		}
	}
}

func TestRegisterWithUnevenStepsNeedsNoInterval(t *testing.T) {
	text := "time,kwh\n"
	for index := range 41 {
		text += fmt.Sprintf("%s,%d\n", monday.Add(time.Duration(45*index+7*(index%2))*time.Minute).Format(time.DateTime), 100+index)
	}
	checkExports(t, map[string]exportCase{
		"inferred": {text, Options{Values: Cumulative}, "60 x 30 = 40"},
		"declared": {text, Options{Values: Cumulative, IntervalMinutes: 1}, "1800 x 1 = 40"},
	})
}

func TestDayRowsWhenTheClocksChange(t *testing.T) {
	options := Options{Unit: "kWh", Values: PerInterval, TimeZone: loadZone(t, "Europe/Rome")}
	headers := map[string]string{"numbers": "date"}
	for index := range 96 {
		start := monday.Add(time.Duration(index) * time.Hour / 4)
		headers["ranges"] = cmp.Or(headers["ranges"], "date") + start.Format(",15:04-") + start.Add(time.Hour/4).Format("15:04")
		headers["numbers"] += fmt.Sprintf(",Q%d", index+1)
	}
	headers["points"], headers["spare numbers"] = strings.ReplaceAll(headers["ranges"], ":", "."), headers["numbers"]+",Q97,Q98,Q99,Q100"
	for _, day := range []time.Time{time.Date(2025, 3, 30, 0, 0, 0, 0, options.TimeZone), time.Date(2025, 10, 26, 0, 0, 0, 0, options.TimeZone)} {
		valueCount, row := int(day.AddDate(0, 0, 1).Sub(day).Minutes())/15, day.Format(time.DateOnly)
		for index := range valueCount {
			row += fmt.Sprint(",", index+1)
		}
		expected := formatHours(readText(t, "time,kwh\n"+formatRows(day, time.Hour/4, valueCount, time.RFC3339, func(index int) float64 { return float64(index + 1) }), options))
		for _, header := range headers {
			checkHours(t, header+"\n"+row, options, expected)
			checkHours(t, header+"\n"+row+",,,,,", options, expected)
			checkHours(t, header+",Total\n"+row+",99", options, expected)
			if valueCount > 96 {
				checkError(t, header+"\n2025-06-01"+row[len(time.DateOnly):], options, "line 2: the row has")
			}
		}
	}
}

func TestJitterInTheRepeatedHour(t *testing.T) {
	random, zone := rand.New(rand.NewPCG(3, 4)), loadZone(t, "Europe/Berlin")
	for run := range 40 {
		text, minutes := "time,kwh\n", []int{15, 60}[run%2]
		for index := range 25*60/minutes + 1 {
			instant := time.Date(2025, 10, 26, 0, 0, 0, 0, zone).Add(time.Duration(index*minutes*60+random.IntN(100)) * time.Second)
			text += fmt.Sprintf("%s,%d\n", instant.Format(time.DateTime), 5000+index)
		}
		if s := readText(t, text, Options{TimeZone: zone, Values: Cumulative}).GetSummary(); s.ReadingCount != 25*60/minutes || s.MissingHourCount != 0 {
			t.Fatalf("run %d: summary = %+v", run, s)
		}
	}
}

func TestQuarterHourEndsOnTheClockOfTheirStart(t *testing.T) {
	zone, text := loadZone(t, "Europe/Vienna"), "end,kwh\n"
	for index := range 100 {
		start := time.Date(2025, 10, 26, 0, 0, 0, 0, zone).Add(time.Duration(index) * time.Hour / 4)
		_, offset := start.Zone()
		text += start.In(time.FixedZone("", offset)).Add(time.Hour/4).Format(time.DateTime) + ",1\n"
	}
	checkExports(t, map[string]exportCase{"autumn": {text, Options{TimeZone: zone}, "100 x 15 = 100"}})
}

func TestWideTables(t *testing.T) {
	formatNames := func(count int, step time.Duration, formatName func(start time.Time) string) (names string) {
		for index := range count {
			names += "," + formatName(monday.Add(time.Duration(index)*step))
		}
		return names + "\n"
	}
	formatRanges := func(separator string, length time.Duration) string {
		return "date" + formatNames(48, time.Hour/2, func(s time.Time) string { return s.Format("15:04") + separator + s.Add(length).Format("15:04") }) +
			"2025-01-13" + strings.Repeat(",1", 48)
	}
	formatSensors := func(count int, rows ...string) string {
		text := "entity_id,type,unit" + formatNames(count, time.Hour, func(s time.Time) string { return s.Format(time.RFC3339) })
		for _, row := range rows {
			text += "sensor," + row + strings.Repeat(row[strings.LastIndex(row, ","):], count-1) + "\n"
		}
		return text
	}
	kWh, byType := Options{Unit: "kWh"}, Options{ChannelColumn: "type"}
	checkExports(t, map[string]exportCase{
		"ranges":           {formatRanges(" - ", time.Hour/2), kWh, "48 x 30 = 48"},
		"inclusive ranges": {formatRanges(" to ", 29*time.Minute), kWh, "48 x 30 = 48"},
		"sensors":          {formatSensors(24, "grid_consumption,kWh,3", "grid_return,Wh,1000", "gas_consumption,m³,9", "grid_consumption_cost,EUR,2"), byType, "24 x 60 = 48 ignored_data"},
		"a year":           {formatSensors(8760, "grid_consumption,kWh,1"), Options{}, "8760 x 60 = 8760"},
		"derived sensor":   {formatSensors(24, "grid_consumption,kWh,3", "calculated_total_consumption,kWh,4"), byType, "error: --ignore-channel"},
		"total channel":    {formatSensors(24, "peak consumption,kWh,3", "total consumption,kWh,4"), byType, "error: may include the other"},
	})
}

func createArchive(t *testing.T, namesAndContents ...string) string {
	t.Helper()
	var archive strings.Builder
	writer := zip.NewWriter(&archive)
	for pair := range slices.Chunk(namesAndContents, 2) {
		member, err := writer.Create(pair[0])
		if err == nil {
			_, err = member.Write([]byte(pair[1]))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return archive.String()
}

func TestContainers(t *testing.T) {
	table, nem12 := formatHourly("time,kwh", ",1"), readFixture(t, "nem12.csv")
	_, withoutHeader, _ := strings.Cut(nem12, "\n")
	firstChannel, _, _ := strings.Cut(nem12, "500,")
	monthFirst := formatTable("time,kwh", monday.AddDate(0, 0, -1), time.Hour, 48, "1/2/2006 15:04", ",1")
	checkExports(t, map[string]exportCase{
		"one member":              {createArchive(t, "NEM12#1", nem12), Options{}, "94 x 30 = 41 absent_channel"},
		"documents":               {createArchive(t, "a/", "", "a/b.CSV", monthFirst, "__MACOSX/a/._b.CSV", "x", "README.txt", "x", "terms.pdf", "x"), Options{}, "48 x 60 = 48"},
		"two periods":             {createArchive(t, "1.csv", table, "2.csv", "\ufeff"+strings.ReplaceAll(table, "01-13", "01-14")), Options{}, "48 x 60 = 48 inference"},
		"gas member":              {createArchive(t, "power.csv", table, "gas.csv", strings.ReplaceAll(table, ",1", ",5")), Options{}, "24 x 60 = 24 ignored_data"},
		"solar member":            {createArchive(t, "power.csv", table, "solar.csv", table), Options{}, `error: "solar.csv"`},
		"text members":            {createArchive(t, "1.txt", table, "2.csv", strings.ReplaceAll(table, "01-13", "01-14"), "notes.txt", "Meter 17"), Options{}, "48 x 60 = 48 inference"},
		"nested archive":          {createArchive(t, "a.zip", createArchive(t, "a.csv", table)), Options{}, `error: "a.zip"; extract it`},
		"NEM12 without 900":       {firstChannel, Options{}, "error: truncated"},
		"whole NEM12 without 900": {strings.Replace(firstChannel, "E1B1Q1", "E1Q1", 1), Options{}, "94 x 30 = 47 inference"},
		"NEM12 with semicolons":   {strings.NewReplacer(",", ";", ".", ",").Replace(nem12), Options{}, "94 x 30 = 41 absent_channel"},
		"spreadsheet":             {createArchive(t, "[Content_Types].xml", "<Types/>"), Options{}, "error: save it as CSV"},
		"NEM12 without 100":       {withoutHeader, Options{}, "94 x 30 = 41 absent_channel"},
		"NEM12 without both":      {"Meter data\n" + strings.TrimSuffix(withoutHeader, "900\n"), Options{}, "94 x 30 = 41 absent_channel"},
		"units row":               {strings.Replace(table, "\n", "\n,[kWh]\n", 1), Options{}, "24 x 60 = 24"},
		"dash as a unit":          {strings.Replace(table, "\n", "\n,-\n", 1), Options{}, "24 x 60 = 24"},
		"other units row":         {strings.Replace(table, "\n", "\n,Wh\n", 1), Options{}, "error: line 2"},
		"total below a table":     {table + "Total,24\n", Options{}, "24 x 60 = 24 ignored_data"},
	})
}

func TestRepeatedHourInUnixTime(t *testing.T) {
	zone := loadZone(t, "America/New_York")
	start := time.Date(2025, 11, 2, 0, 0, 0, 0, zone)
	cases := map[string]exportCase{}
	for name, shift := range map[string]struct{ from, by int }{"both early": {8, -3600}, "both late": {4, 3600}} {
		text := "time,kwh\n"
		for index := range 100 {
			second := int(start.Unix()) + index*900
			if index >= shift.from && index < shift.from+4 {
				second += shift.by
			}
			text += fmt.Sprintf("%d,%d\n", second, index%5)
		}
		cases[name] = exportCase{text, Options{TimeZone: zone}, "100 x 15 = 200 inference"}
	}
	checkExports(t, cases)
}

func TestPaddedSpringHourWithEndTimestamps(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Vienna")}
	formatDay := func(values ...int) string {
		return "end,kwh\n" + formatRows(time.Date(2025, 3, 30, 1, 0, 0, 0, time.UTC), time.Hour/2, len(values), time.DateTime, func(index int) float64 { return float64(values[index]) })
	}
	checkExports(t, map[string]exportCase{
		"value at 02:00": {formatDay(1, 1, 1, 0, 0, 1), options, "4 x 30 = 4"},
		"value at 03:00": {formatDay(1, 1, 0, 0, 1, 1), options, "4 x 30 = 4"},
		"no transition":  {formatDay(1, 1, 1, 1, 1, 1), options, "error: does not exist"},
	})
}
