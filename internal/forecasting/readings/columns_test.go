package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatHomes returns a day of 1 kWh per hour for one meter per element of cells.
func formatHomes(columns string, cells ...string) string {
	text := "time,meter,kwh," + columns
	for index, cell := range cells {
		text += formatHourly("", ",m"+string(rune('1'+index))+",1,"+cell)
	}
	return text
}

func TestFileWithoutConsumptionIsRefused(t *testing.T) {
	cases := map[string]exportCase{
		"beside import": {formatHourly("time,Verbraucher [kWh],Einspeiser [kWh]", ",3,1"), Options{}, "24 x 60 = 48"},
	}
	for _, name := range []string{
		"Einspeiser", "Einspeisemenge", "Überschusseinspeisung", "Eingespeiste Energie", "Rücklieferung", "Erzeuger", "Feed-in", "Eksport", "Solar",
		"2.8.0", "1-0:2.8.1", "A-", "Energia oddana", "Produktion", "Ertrag",
	} {
		cases[name] = exportCase{formatHourly("time,"+name+" [kWh]", ",1"), Options{}, "error: is export or generation, and no column is consumption"}
	}
	checkExports(t, cases)
}

func TestUnknownValueColumnIsReported(t *testing.T) {
	text := formatHourly("time,Wärme [kWh]", ",1")
	checkExports(t, map[string]exportCase{
		"alone":         {text, Options{}, `error: --import-column "Wärme [kWh]"`},
		"beside export": {formatHourly("time,Wärme [kWh],Export [kWh]", ",3,1"), Options{}, "24 x 60 = 48 inference"},
		"named":         {text, Options{ImportColumns: []string{"Wärme [kWh]"}}, "24 x 60 = 24"},
	})
}

func TestColumnsThatDescribeHomes(t *testing.T) {
	const all = "72 x 60 = 72"
	checkExports(t, map[string]exportCase{
		"size":            {formatHomes("type", "S", "M", "L"), Options{}, all},
		"heating":         {formatHomes("heating", "gas", "electric", "heat pump"), Options{}, all},
		"heat source":     {formatHomes("HeatSource", "Natural gas", "Electricity", "District heat"), Options{}, all},
		"appliance":       {formatHomes("type", "Gas boiler", "Heat pump", "Stove"), Options{}, all},
		"solar flag":      {formatHomes("has_solar", "1", "0", "1"), Options{}, all},
		"solar size":      {formatHomes("pv_kwp", "4.5", "0", "8"), Options{}, all},
		"bill":            {formatHomes("Net amount", "0.31", "0.28", "0.3"), Options{}, all},
		"net equals kWh":  {formatHomes("Net", "1", "1", "1.00"), Options{}, all},
		"all three":       {formatHomes("has_solar,heating,Net amount", "1,gas,0.3", "0,electric,1", "1,oil,2"), Options{}, all},
		"measured energy": {formatHomes("Installed PV (kWh)", "0.4"), Options{}, "error: --export-column"},
	})
}

// remedyCase is a file that is refused, with the result of each option that the error suggests.
type remedyCase struct {
	text     string
	remedies []remedy
}

type remedy struct {
	flag     string
	options  Options
	expected string
}

func TestSuggestedOptionsGiveTheRightTotal(t *testing.T) {
	ignoreColumn := func(name, expected string) remedy {
		return remedy{`--ignore-column "` + name + `"`, Options{IgnoredColumns: []string{name}}, expected}
	}
	skipRows := func(filter, expected string) remedy {
		return remedy{`--skip-rows "` + filter + `"`, Options{SkippedRows: []string{filter}}, expected}
	}
	const one, two, three = "24 x 60 = 24", "48 x 60 = 48", "72 x 60 = 72"
	volumeRows := formatHourly("", ",m2,0.1,m³")
	tariffs := formatHourly("time,meter,kwh,Register,type", ",e,3,Import,E") + formatHourly("", ",e,1,Export,E") + formatHourly("", ",g,9,Import,G")
	cases := map[string]remedyCase{
		"heat":             {formatHomes("type", "Flat", "Heat"), []remedy{ignoreColumn("type", two), skipRows("type=Heat", one)}},
		"letter":           {formatHomes("Category", "A", "G"), []remedy{ignoreColumn("Category", two), skipRows("Category=G", one)}},
		"gas among others": {formatHomes("type", "Gas", "Oil"), []remedy{ignoreColumn("type", two), skipRows("type=Gas", one)}},
		"several homes":    {formatHomes("type", "Gas", "Electric", "Electric"), []remedy{ignoreColumn("type", three), skipRows("type=Gas", two)}},
		"gas only":         {formatHomes("type", "Gas"), []remedy{ignoreColumn("type", one)}},
		"unknown column":   {formatHomes("Stream", "Strom", "Gas"), []remedy{ignoreColumn("Stream", two), skipRows("Stream=Gas", one)}},
		"unknown word":     {formatHomes("Fuel", "Electricity", "Kerosene"), []remedy{ignoreColumn("Fuel", two), skipRows("Fuel=Kerosene", one)}},
		"meter names": {
			formatHourly("time,meter,kwh", ",Gas meter,5") + formatHourly("", ",Electricity,1"),
			[]remedy{ignoreColumn("meter", "48 x 60 = 144"), skipRows("meter=Gas meter", one)},
		},
		"beside a channel": {tariffs, []remedy{skipRows("type=G", "24 x 60 = 48")}},
		"gas in two units": {formatHomes("unit", "kWh", "kWh") + volumeRows, []remedy{skipRows("meter=m2", one), skipRows("unit=m³", two)}},
		"export rows": {formatHomes("Flow", "Import", "Export"), []remedy{
			ignoreColumn("Flow", two), {`--channel-column "Flow"`, Options{ChannelColumn: "Flow"}, "48 x 60 = 0"},
		}},
		"net differs": {formatHomes("Net kWh", "0.25"), []remedy{
			ignoreColumn("Net kWh", one), {`--import-column "Net kWh"`, Options{ImportColumns: []string{"Net kWh"}}, "24 x 60 = 6"},
		}},
		"generation": {formatHomes("Solar kWh", "0.25"), []remedy{
			ignoreColumn("Solar kWh", one), {`--export-column "Solar kWh"`, Options{ExportColumns: []string{"Solar kWh"}}, "24 x 60 = 18"},
		}},
	}
	for _, name := range []string{"L", "Heat", "Water"} {
		cases["channel "+name] = remedyCase{formatHomes("register", "Import", name), []remedy{
			{"--import-channel", Options{ImportChannels: []string{name}}, two}, {"--ignore-channel", Options{IgnoredChannels: []string{name}}, one},
		}}
	}
	for name, test := range cases {
		for _, r := range test.remedies {
			checkExports(t, map[string]exportCase{
				name + "/refusal": {test.text, Options{}, "error: " + r.flag},
				name + "/remedy":  {test.text, r.options, r.expected},
			})
		}
	}
}

func TestSkippedRowsOption(t *testing.T) {
	text := formatHomes("type", "a", "b")
	checkExports(t, map[string]exportCase{
		"letter case":    {text, Options{SkippedRows: []string{"TYPE=B"}}, "24 x 60 = 24"},
		"no value":       {text, Options{SkippedRows: []string{"type"}}, "error: expected COLUMN=VALUE"},
		"unknown column": {text, Options{SkippedRows: []string{"fuel=b"}}, `error: --skip-rows "fuel"`},
	})
}

func TestRowsBetweenSections(t *testing.T) {
	first := formatHourly("Account,17\nElectricity of 2025-01-13\ntime,kwh", ",1")
	formatSections := func(titles string) string {
		return first + strings.ReplaceAll(formatHourly(titles+"\ntime,kwh", ",1"), "01-13", "01-14")
	}
	checkExports(t, map[string]exportCase{
		"titles":          {formatSections("=====\nAccount,17\n\"Electricity of January 14, 2025\""), Options{}, "48 x 60 = 48 ignored_data"},
		"other commodity": {formatSections("Gas"), Options{}, "error: split the file"},
		"other direction": {formatSections("Feed-in"), Options{}, "error: split the file"},
		"other account":   {formatSections("Account,18"), Options{}, "error: line 28"},
		"other separator": {first + "Jan 14 2025 00:00;1\n", Options{}, "error: line 28"},
		"truncated row":   {first + "2025-01\n", Options{}, "error: line 28"},
	})
}

func TestUnnamedColumns(t *testing.T) {
	checkExports(t, map[string]exportCase{
		"status":        {formatHourly("time,kwh,", ",1,estimated"), Options{}, "24 x 60 = 24"},
		"decimal comma": {formatHourly("time,kwh,", ",1,5"), Options{}, "error: more cells"},
		"shifted text":  {formatHourly("time,kwh,status,", ",1,5,estimated,"), Options{}, "error: more cells"},
		"number":        {formatHourly("time;kwh;", ";1;5"), Options{}, "error: name every column"},
	})
}

func TestEndOfDayNeedsTimestampsOption(t *testing.T) {
	text := strings.Replace(formatTable("time,kwh", monday.Add(time.Hour), time.Hour, 48, time.DateTime, ",1"), "14 00:00", "13 24:00", 1)
	checkError(t, text, Options{TimeZone: time.UTC}, "line 25", "--timestamps end")
	if _, err := LoadGrowingFile(t.Context(), writeFile(t, text), Options{TimeZone: time.UTC}, time.Time{}, Tail{}); err == nil {
		t.Error("a growing file is read without --timestamps")
	}
	if s := readText(t, text, Options{TimeZone: time.UTC, Timestamps: IntervalEnd}).GetSummary(); !s.Start.Equal(monday) || s.TotalKWh != 48 {
		t.Errorf("summary = %+v", s)
	}
}

func TestSpellingsOfChannels(t *testing.T) {
	signed := formatHourly("time,register,kwh", ",A+,3") + formatHourly("", ",A-,1")
	register := "time,register,kwh\n2025-01-13 00:00,import,10\n2025-01-13 01:00,IMPORT.,11\n2025-01-13 02:00,import,13\n"
	checkExports(t, map[string]exportCase{
		"signs":         {signed, Options{ImportChannels: []string{"a+"}, ExportChannels: []string{"a-"}}, "24 x 60 = 48"},
		"one sign":      {signed, Options{ImportChannels: []string{"A+"}}, `error: channel "A-"`},
		"register":      {register, Options{Values: Cumulative}, "2 x 60 = 3"},
		"repeated rows": {formatHourly("time,register,kwh", ",Import,1") + formatHourly("", ",import,1"), Options{}, "24 x 60 = 24"},
	})
}

func TestStartAndEndWithOneNameAreRefused(t *testing.T) {
	t.Parallel()
	text := "Datum;Zeit;Datum;Zeit;kWh\n13.01.2025;00:00;13.01.2025;01:00;1\n13.01.2025;01:00;13.01.2025;02:00;2\n"
	checkError(t, text, Options{TimeZone: time.UTC}, `two columns are named "Zeit"`)
}

func TestColumnsThatDifferOnlyInTheirTableOrPunctuation(t *testing.T) {
	t.Parallel()
	const expected = "unnamed 01-13T00=2 01-13T01=2"
	text := "time,import,unit,time,export,unit,time,reactive,unit\n"
	for hour := range 2 {
		text += fmt.Sprintf("2025-01-13T0%[1]d:00Z,3,kWh,2025-01-13T0%[1]d:00Z,1,kWh,2025-01-13T0%[1]d:00Z,5,kvarh\n", hour)
	}
	checkHours(t, text, Options{}, expected)
	checkError(t, strings.ReplaceAll(text, "1,kWh", "1,Wh"), Options{}, `two columns are named "unit"`)
	checkHours(t, "time,kWh >,kWh <\n2025-01-13T00:00Z,3,1\n2025-01-13T01:00Z,3,1\n", Options{ImportColumns: []string{"kWh >"}, ExportColumns: []string{"kWh <"}}, expected)
}

func TestChangedTitleAsWideAsTheHeaderIsNamed(t *testing.T) {
	t.Parallel()
	checkError(t, "Product,Standard\ntime,kwh\n2025-01-13T00:00Z,1\nProduct,Other\ntime,kwh\n2025-01-13T01:00Z,1\n", Options{}, "line 4", "differs from the titles")
}
