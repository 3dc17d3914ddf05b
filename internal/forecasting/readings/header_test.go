package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTablesSideBySide(t *testing.T) {
	t.Parallel()
	// formatBlocks returns an import of 3 and an export of 1, whose row at index has the hour getExportHour(index), or is empty for -1.
	formatBlocks := func(names, layout string, getExportHour func(index int) int) string {
		return formatLines(names+",import_kwh,"+names+",export_kwh", time.Hour, 24, func(start time.Time, index int) string {
			hour, emptyCells := getExportHour(index), strings.Repeat(",", 1+strings.Count(layout, ","))
			return start.Format(layout) + ",3," + selectText(hour < 0, emptyCells, monday.Add(time.Duration(hour)*time.Hour).Format(layout)+",1")
		})
	}
	getSameHour := func(index int) int { return index }
	units := formatBlocks("time,unit", time.DateTime+",kWh", getSameHour)
	checkExports(t, map[string]exportCase{
		"timestamp":       {formatBlocks("time", time.DateTime, getSameHour), Options{}, "24 x 60 = 48"},
		"named timestamp": {formatBlocks("Čas", time.DateTime, getSameHour), Options{TimeColumn: "cas"}, "24 x 60 = 48"},
		"date and time":   {formatBlocks("meter,date,time", "a,2006-01-02,15:04", getSameHour), Options{}, "24 x 60 = 48"},
		"ignored columns": {formatBlocks("time,solar", time.DateTime+",7", getSameHour), Options{IgnoredColumns: []string{"solar"}}, "24 x 60 = 48"},
		"equal units":     {units, Options{}, "24 x 60 = 48"},
		"different units": {strings.Replace(units, "kWh,1", "Wh,1", 1), Options{}, `error: line 2: two columns are named "unit"`},
		"value names":     {strings.Replace(units, "export_", "import_", 1), Options{ImportColumns: []string{"import_kwh"}}, "error: rename one"},
	})
	shorter := formatBlocks("date,time", "2006-01-02,15:04", func(index int) int { return []int{10, 11, -1}[min(index, 2)] })
	file := readAdvisedFile(t, shorter, Options{TimeZone: time.UTC})
	for hour, expectedKWh := range map[int]float32{0: 3, 10: 2, 11: 2, 12: 3} {
		checkHour(t, file, hour, expectedKWh)
	}
}

func TestSignDistinguishesColumns(t *testing.T) {
	t.Parallel()
	cases := map[string]exportCase{
		"opposite sign": {formatHourly("time,-A [kW]", ",1"), Options{ImportColumns: []string{"+A [kW]"}}, "error: no column matches"},
		"hyphen":        {formatHourly("time,Off-peak kWh", ",1"), Options{ImportColumns: []string{"off peak kwh"}}, "24 x 60 = 24"},
	}
	for imported, exported := range map[string]string{"+A/17 [kW]": "-A/17 [kW]", "A+ (kWh)": "A- (kWh)", "P+ [kW]": "P\u2212 [kW]", "+E kWh": "-E kWh"} {
		text := formatHourly("time,"+exported+","+imported, ",1,3")
		cases[imported+" named"] = exportCase{text, Options{ImportColumns: []string{strings.ToLower(imported)}, ExportColumns: []string{exported}}, "24 x 60 = 48"}
		cases[imported+" alone"] = exportCase{text, Options{ImportColumns: []string{imported}}, "error: --export-column"}
		cases[imported] = exportCase{text, Options{}, "24 x 60 = 48"}
	}
	checkExports(t, cases)
}

func TestSectionTitlesMayDifferInTheirPeriod(t *testing.T) {
	t.Parallel()
	const read, refused = "48 x 60 = 48 ignored_data", "error: split the file"
	cases := map[string]exportCase{}
	for _, test := range [][4]string{
		{"Account,Customer,Month,Product\n17,Example,%s,Standard", "01/2025", "02/2025", read},
		{"Konto,Zähler,Monat,Summe\n17,18,%s", "Januar 2025,24.0", "März 2025,24.5", read},
		{"Account,17,%s,Standard", "Müller", "MU\u0308LLER", read},
		{"Account,17,Week,%s", "3", "4", read},
		{"Statement,%s,Example,Standard", "2025/01", "2025/02", read},
		{"Statement,%s,Example,Standard", "Q1 2025", "Q2 2025", read},
		{"Account,Customer,Month,Product\n%s,Standard", "17,Example,01/2025", "18,Example,02/2025", refused},
		{"Month,Customer,Account,Product\n%s", "01/2025,Example,17,Power", "02/2025,Example,17,Gas", refused},
	} {
		formatSection := func(cell string) string { return formatHourly(fmt.Sprintf(test[0], cell)+"\ntime,kwh", ",1") }
		cases[test[2]] = exportCase{formatSection(test[1]) + strings.ReplaceAll(formatSection(test[2]), "01-13", "01-14"), Options{}, test[3]}
	}
	checkExports(t, cases)
}

func TestExportColumnNamedLikeAPriceNeedsAnOption(t *testing.T) {
	t.Parallel()
	const name = "Export (cost excluded)"
	text := formatHourly("time,kwh,"+name, ",3,1")
	checkError(t, text, Options{TimeZone: time.UTC}, `--export-column "`+name, `--ignore-column "`+name)
	checkExports(t, map[string]exportCase{
		"export":        {text, Options{ExportColumns: []string{name}, Unit: "kWh"}, "24 x 60 = 48"},
		"ignored":       {text, Options{IgnoredColumns: []string{name}}, "24 x 60 = 72"},
		"currency":      {formatHourly("time,kwh,Export credit (€),Export revenue EUR,Export price/kWh", ",3,1,1,1"), Options{}, "24 x 60 = 72"},
		"beside export": {formatHourly("time,kwh,Export kWh,Export credit", ",3,1,0.1"), Options{}, "24 x 60 = 48"},
	})
}

func TestQualityCellMarksAFault(t *testing.T) {
	t.Parallel()
	formatCells := func(columns, valid, faulty string) string {
		return formatDays("time,"+columns, func(day, hour int) string { return selectText(day == 1 && hour == 5, faulty, valid) })
	}
	flagged := formatCells("kwh,quality", ",1,actual", ",0,Missing")
	const pairs = "import_kwh,Status,export_kwh,Status,kvarh,Status"
	checkMissingHours(t, flagged, 1, `line 31: column "quality" is "Missing"`)
	checkMissingHours(t, formatCells(pairs, ",3,ok,1,ok,1,ok", ",3,ok,0,invalid,1,ok"), 1, `"invalid"`)
	checkMissingHours(t, formatCells(pairs, ",3,ok,1,ok,1,ok", ",3,estimated,1,ok,0,missing"), 0, "")
	checkMissingHourCount(t, readText(t, flagged, Options{TimeZone: time.UTC, IgnoredColumns: []string{"quality"}}), 0)
}

func TestDayOfIdenticalValuesGivesAWarning(t *testing.T) {
	t.Parallel()
	for _, values := range []string{PerInterval, Cumulative} {
		for _, stuckKWh := range []float64{0, 0.125} {
			for hourCount, isExpected := range map[int]bool{23: false, 24: true} {
				total := 9000.0
				text := "time,kwh\n" + formatRows(monday, time.Hour/2, 192, time.RFC3339, func(index int) float64 {
					kWh := getLoad(index)
					if index >= 20 && index < 20+2*hourCount {
						kWh = stuckKWh
					}
					if total += kWh; values == Cumulative {
						return total - kWh
					}
					return kWh
				})
				warnings := readText(t, text, Options{Values: values}).ListWarnings()
				if isExpected != (len(warnings) == 1 && warnings[0].Kind == WarningConstantValues && warnings[0].Line/2 == 11) {
					t.Errorf("%s values of %v kWh for %d hours: warnings = %v", values, stuckKWh, hourCount, warnings)
				}
			}
		}
	}
}

func TestTitleThatLooksLikeAHeaderIsRefusedWithWorkingOptions(t *testing.T) {
	t.Parallel()
	table := formatTable("time,kwh,status", monday, time.Hour, 48, time.RFC3339, ",1,ok")
	for _, title := range []string{
		"From,Total kWh\n", "From,1 January,Total kWh,48\n", "From,To,Total kWh\n2026-01-12,2026-01-13,48\n\n", "From,To,Total kWh\nMonday,Tuesday,48\n",
	} {
		checkError(t, title+table, Options{}, "if line 1 is a title", `--time-column "time" --import-column "kwh"`)
		if total := readText(t, title+table, Options{TimeColumn: "time", ImportColumns: []string{"kwh"}}).GetSummary().TotalKWh; total != 48 {
			t.Errorf("under %q, the total is %v kWh, expected 48", title, total)
		}
	}
}

func TestHeaderUnderATitleIsNoRowOfUnits(t *testing.T) {
	t.Parallel()
	checkError(t, "From,Total kWh\n"+formatTable("time,solar_kwh", monday, time.Hour, 48, time.RFC3339, ",1"), Options{}, "if line 1 is a title")
	checkError(t, "From,Total kWh\n"+formatTable("time,export_kwh", monday, time.Hour, 48, time.RFC3339, ",1"), Options{}, "if line 1 is a title")
}
