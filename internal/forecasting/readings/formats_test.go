package readings

import (
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/platform/csvfile"
)

func TestNEM12(t *testing.T) {
	text := readFixture(t, "nem12.csv")
	file := readText(t, text, Options{SparseChannels: []string{"B1"}})
	home := file.GetHourly()[0]
	// The first day has import and export. The second has import only, and its first hour is null.
	if home.MeterID != "NMI0000001" || home.GetDayCount() != 2 || home.KWh[0] != 0.75 || !math.IsNaN(float64(home.KWh[24])) || home.KWh[25] != 1 {
		t.Errorf("hours = %s", formatHours(file))
	}
	if s := file.GetSummary(); s.ReadingCount != 94 || s.PositiveKWh != 47 || s.NegativeKWh != 6 || s.IntervalMinutes != 30 {
		t.Errorf("summary = %+v", s)
	}
	// Market time has no daylight saving, so in a Sydney summer the first hour is 01:00.
	if hours := formatHours(readText(t, text, Options{TimeZone: loadZone(t, "Australia/Sydney")})); !strings.HasPrefix(hours, "NMI0000001 01-01T01=0.75") {
		t.Errorf("hours in Sydney = %s", hours)
	}
}

func TestNEM12IntervalChange(t *testing.T) {
	text := strings.Replace(readFixture(t, "nem12.csv"), "900\n", "200,NMI0000001,E1,1,E1,N1,S1,kWh,5,\n300,20250103,"+strings.Repeat("1,", 288)+"A\n900\n", 1)
	file := readText(t, text, Options{SparseChannels: []string{"B1"}})
	if kWh := file.GetHourly()[0].KWh; kWh[47] != 1 || kWh[48] != 12 || file.GetSummary().IntervalMinutes != 5 {
		t.Errorf("hours = %s", formatHours(file))
	}
}

func TestGreenButton(t *testing.T) {
	text, options := readFixture(t, "green-button.xml"), Options{TimeZone: loadZone(t, "Europe/Berlin")}
	checkHours(t, text, options, "power 01-01T01=1 01-01T02=1.75 01-01T03=-0.5")
	net := strings.Replace(text, "<flowDirection>1<", "<flowDirection>4<", 1)
	checkHours(t, net, options, "power 01-01T01=1 01-01T02=2 01-01T03=0.5")
	// Forward readings remain in use outside the period of the net channel.
	net = strings.NewReplacer("<flowDirection>19<", "<flowDirection>4<", "1735689600</start></timePeriod><value>0<", "1735700400</start></timePeriod><value>0<").Replace(text)
	checkHours(t, net, options, "power 01-01T01=1 01-01T02=0.25 01-01T03=1 01-01T04=0")
}

func TestFormatErrors(t *testing.T) {
	for _, test := range []struct{ fixture, old, new, fragment string }{
		{"nem12.csv", "900\n", "", "truncated"},
		{"nem12.csv", "NEM12", "NEM13", "line 1: the 100 record"},
		{"nem12.csv", "kWh,30", "kWh,15", "line 3: the 300 record"},
		{"nem12.csv", "kWh,30", "kWh,60", "line 3: the 300 record"},
		{"nem12.csv", "kWh,30", "kW,30", "line 2: the unit"},
		{"nem12.csv", "1,E1,N1", "1,F1,N1", `line 2: the direction of channel "F1"`},
		{"nem12.csv", "300,20250101", "300,20251301", "line 3: the date"},
		{"nem12.csv", ",.5,", ",x,", "line 3: value 1"},
		{"nem12.csv", "400,3,48", "400,3,49", "line 6: the 400 record"},
		{"nem12.csv", "500,", "250,", "line 7: the NEM12 record type"},
		{"green-button.xml", "</feed>", "", "unexpected EOF"},
		{"green-button.xml", "<value>1000", "<value>1,000", "line 7: the value"},
		{"green-button.xml", "<duration>3600", "<duration>420", "line 7: the duration"},
		{"green-button.xml", "<kind>0", "<kind>1", "electricity"},
		{"green-button.xml", "/ReadingType/1", "/ReadingType/9", "links of the IntervalBlock"},
		{"green-button.xml", "<entry>", strings.Repeat("<a>", 40), "nesting limit"},
		{"green-button.xml", "<entry>", "<entry>" + strings.Repeat("x", 2*csvfile.MaxRecordSize), "exceeds the limit"},
	} {
		t.Run(test.fixture+"/"+test.fragment, func(t *testing.T) {
			checkError(t, strings.Replace(readFixture(t, test.fixture), test.old, test.new, 1), Options{TimeZone: time.UTC}, test.fragment)
		})
	}
}

// TestExportLayouts reads invented values in the layouts of the exports that docs/readings.md names.
func TestExportLayouts(t *testing.T) { checkExportSummaries(t, "testdata/exports") }

// TestUtilityExports reads files that utilities exported, if the third-party samples are present.
func TestUtilityExports(t *testing.T) {
	directory := os.Getenv("BLINDCOHORT_DATA_DIRECTORY")
	if directory == "" {
		t.Skip("BLINDCOHORT_DATA_DIRECTORY is not set")
	}
	checkExportSummaries(t, filepath.Join(directory, "formats"))
}

// checkExportSummaries compares the summary of each file in directory with its row of expected.csv.
func checkExportSummaries(t *testing.T, directory string) {
	content, err := os.ReadFile(filepath.Join(directory, "expected.csv"))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	optionsByFile := map[string]Options{
		"ausgrid-solar-home.csv":   {Unit: "kWh", DateOrder: DayFirst, ImportChannels: []string{"GC", "CL"}, ExportChannels: []string{"GG"}},
		"cumulative-registers.csv": {Unit: "Wh", Values: Cumulative, ChannelColumn: "code", ImportChannels: []string{"ellm"}, ExportChannels: []string{"eltm"}},
		"enedis-linky.csv":         {Unit: "W", Timestamps: IntervalEnd, TimeColumn: "Horodate", ImportColumns: []string{"Valeur"}},
		"dsmr-reader.csv": {
			Unit:          "kWh",
			ImportColumns: []string{"Electricity 1 (Dutch Users: Low Tariff)", "Electricity 2 (Dutch Users: Normal Tariff)"},
			ExportColumns: []string{"Electricity 1 Returned (Dutch Users: Low Tariff)", "Electricity 2 Returned (Dutch Users: Normal Tariff)"},
		},
	}
	for _, row := range rows[1:] {
		t.Run(row[0], func(t *testing.T) {
			path, zone := filepath.Join(directory, row[0]), loadZone(t, row[7])
			options, needsOptions := optionsByFile[row[0]]
			if _, err := Load(path, Options{TimeZone: zone}); needsOptions && (err == nil || !strings.Contains(err.Error(), "pass --")) {
				t.Errorf("without options: error = %v, expected one that names a flag", err)
			}
			options.TimeZone = zone
			file, err := Load(path, options)
			if err != nil {
				t.Fatal(err)
			}
			s := file.GetSummary()
			actual := strings.Fields(fmt.Sprintf("%d %d %d %.3f %.3f %.3f", s.MeterCount, s.IntervalMinutes, s.ReadingCount, s.TotalKWh, s.PositiveKWh, s.NegativeKWh))
			if !slices.Equal(actual, row[1:7]) || s.MissingHourCount != 0 {
				t.Errorf("summary = %+v, expected %v", s, row[1:7])
			}
		})
	}
}

func FuzzRead(f *testing.F) {
	for _, name := range []string{"long.csv", "nem12.csv", "green-button.xml"} {
		f.Add(readFixture(f, name), uint8(1))
	}
	f.Add("date;time;register;value;unit\n26.10.2025;02:00;import;1,5;kWh\n26.10.2025;02:00;import;2;kWh\n", uint8(3))
	f.Add("date,time,kwh,type\n2025-03-30,1,1,Strom\n2025-03-30,23,2,Gas\n2025-10-26,25,2,\n", uint8(1))
	f.Add("end,kwh\n30.03.2025\n02:00:41,0\n03:00,900\n00:00,901\nTotal,3\n", uint8(9))
	f.Add("id,unit,2025-01-13 0:00-1:00,2025-01-13 1:00-2:00,2025-01-13 2:00-3:00\na,Wh,1,2,3\n", uint8(2))
	f.Add("time,kW\n3/12/25 11:00 PM +05:45,1\n3/13/25 12:00 AM -01:00,NaN\n3/13/25 1:00 AM Z,1\n", uint8(4))
	zones := []*time.Location{nil, loadZone(f, "Europe/Berlin"), loadZone(f, "Australia/Lord_Howe"), loadZone(f, "America/Santiago")}
	f.Fuzz(func(t *testing.T, text string, optionBits uint8) {
		options := Options{
			TimeZone:          zones[optionBits%4],
			Timestamps:        []string{"", IntervalEnd}[optionBits>>2%2],
			Values:            []string{"", Cumulative}[optionBits>>3%2],
			IntervalMinutes:   []int{0, 15}[optionBits>>4%2],
			RecentDayCount:    int(optionBits >> 6),
			KeepLastDuplicate: optionBits>>5%2 == 1,
		}
		file, err := readFile(strings.NewReader(text), settings{Options: options, isGrowing: len(text)%2 == 1, checkCanceled: t.Context().Err})
		if err != nil {
			return
		}
		if s := file.GetSummary(); s.ReadingCount == 0 || math.IsNaN(s.TotalKWh) || !s.Start.Before(s.End) {
			t.Errorf("summary = %+v", s)
		}
		for _, home := range file.GetHourly() {
			hasInfinity := slices.ContainsFunc(home.KWh, func(kWh float32) bool { return math.IsInf(float64(kWh), 0) })
			if home.GetDayCount() == 0 || len(home.KWh)%HoursPerDay != 0 || hasInfinity {
				t.Errorf("meter %q has %d values; infinity: %v", home.MeterID, len(home.KWh), hasInfinity)
			}
		}
	})
}

func BenchmarkReadYear(b *testing.B) {
	const rowCount = 365 * 288
	start := time.Date(2025, 1, 1, 0, 0, 0, 0, loadZone(b, "Europe/Berlin"))
	text := "timestamp,kwh\n" + formatRows(start, 5*time.Minute, rowCount, time.RFC3339, func(index int) float64 { return float64(index%997) / 1000 })
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if _, err := Read(strings.NewReader(text), Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
