package readings

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"blindcohort/internal/platform/csvfile"
)

const (
	plainTable = "meter_id,timestamp,kwh\na,2025-01-13 00:00,0.5\na,2025-01-13 00:30,1\na,2025-01-13 01:00,-0.25\na,2025-01-13 01:30,2\n"
	plainHours = "a 01-13T00=1.5 01-13T01=1.75"
)

func editTable(oldAndNew ...string) string {
	return strings.NewReplacer(oldAndNew...).Replace(plainTable)
}

func compress(t *testing.T, text string) string {
	t.Helper()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if _, err := writer.Write([]byte(text)); err != nil {
		t.Fatal(err)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return compressed.String()
}

func TestSpellingsOfOneTable(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(editTable(",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":           plainTable,
		"gzip":            compress(t, plainTable),
		"byte order mark": "\ufeff" + plainTable,
		"UTF-16":          utf16,
		"CRLF":            editTable("\n", "\r\n"),
		"CR":              editTable("\n", "\r"),
		"decimal commas":  editTable(",", ";", ".", ","),
		"pipes":           editTable(",", " | "),
		"quoted commas":   editTable("0.5", `"0,5"`, "-0.25", `"-0,25"`),
		"title rows":      "\nsep=,\nReport for January\nDate,2025-02-01\nTime,12:00\n,,\n" + plainTable,
		"empty rows":      editTable("\n", ",\n \n,,\n"),
		"header words":    editTable("meter_id,timestamp,kwh", "Meter ID,Interval Start,Energy (kWh)"),
		"split unit":      editTable("kwh", "Usage w/ losses k Wh hh"),
		"price column":    editTable("kwh", "kwh,EUR/kWh"),
		"minus sign":      editTable("-0.25", "\u22120.25"),
		"ID spellings":    editTable("a,2025-01-13 00:30", "A.,2025-01-13 00:30", "a,2025-01-13 01:00", "\uff41,2025-01-13 01:00"),
		"spreadsheet ID":  editTable("\na,", "\n=\"a\","),
		"repeated file":   plainTable + plainTable,
		"day first":       editTable("2025-01-13", "13/01/2025"),
		"month first":     editTable("2025-01-13", "1/13/25"),
		"dots":            editTable("2025-01-13", "13.01.2025"),
		"month name":      editTable("2025-01-13", "13-Jan-2025"),
		"compact":         editTable("2025-01-13 ", "20250113", ":", ""),
		"twelve hours":    editTable("00:00", "12:00:00 AM", "00:30", "12:30 am", "01:00", "1:00AM"),
		"jitter":          editTable("00:30", "00:29:59.997", "01:00", "01:00:02"),
		"date and time":   editTable("timestamp", "date,time", "13 ", "13,"),
		"end column":      editTable("timestamp", "interval_end", "00:00", "00:30", "00:30", "01:00", "01:00", "01:30", "01:30", "02:00"),
		"watts":           editTable("kwh", "Power [W]", "0.5", "1000", ",1\n", ",2000\n", "-0.25", "-500", ",2\n", ",4000\n"),
		"unit column":     "meter,start,value,unit\na,2025-01-13,500,Wh\na,2025-01-13 00:30,1,kWh\na,2025-01-13 01:00,-0.5,kW\na,2025-01-13 01:30,2e-3,MWh",
		"export column":   "id,time,import_kwh,export_kwh\na,1736726400,0.5,0\na,1736728200,1,0\na,1736730000,0,0.25\na,1736731800000,2.5,0.5",
		"descending":      "kwh,timestamp,meter_id\n2,2025-01-13 01:30,a\n-0.25,2025-01-13 01:00,a\n1,2025-01-13 00:30,a\n0.5,2025-01-13 00:00,a\n",
	} {
		t.Run(name, func(t *testing.T) { checkHours(t, text, Options{TimeZone: time.UTC}, plainHours) })
	}
}

func TestTableOptions(t *testing.T) {
	for name, test := range map[string]struct {
		text     string
		options  Options
		expected string
	}{
		"columns": {
			"Zähler;Zeit;HT;NT;Rück;Gas\nz;13.01.2025 00:00;1.000;;250;9\nz;13.01.2025 01:00;;2.000,5;0;9\n",
			Options{MeterColumn: "zähler", TimeColumn: "Zeit", ImportColumns: []string{"HT", "NT"}, ExportColumns: []string{"Rück"}, Unit: "Wh", DecimalMark: DecimalComma},
			"z 01-13T00=0.75 01-13T01=2.0005",
		},
		"cumulative channels": {
			"code,time,value\nin,2025-01-13 00:00,90000001\nin,2025-01-13 01:00,90000502\nin,2025-01-13 03:00,90001000\nin,2025-01-13 04:00,90001003\n" +
				"out,2025-01-13 00:00,7\nout,2025-01-13 01:00,8\ngas,2025-01-13 00:00,x\n",
			Options{ChannelColumn: "code", ImportChannels: []string{"in"}, ExportChannels: []string{"out"}, IgnoredChannels: []string{"gas"}, SparseChannels: []string{"out"}, Unit: "Wh", Values: Cumulative},
			"unnamed 01-13T00=0.5 01-13T03=0.003",
		},
		"end timestamps":  {"time,kwh\n2025-01-13 23:00,1\n2025-01-13 24:00,2\n", Options{Timestamps: IntervalEnd}, "unnamed 01-13T22=1 01-13T23=2"},
		"date order":      {"time,kwh\n1/2/2025 0:00,1\n", Options{DateOrder: MonthFirst, IntervalMinutes: 60}, "unnamed 01-02T00=1"},
		"late date order": {"time,kwh\n1/12/2025 23:00,1\n1/13/2025 0:00,2\n", Options{}, "unnamed 01-12T23=1 01-13T00=2"},
		"late decimal":    {"time;kwh\n2025-01-13 00:00;1,234\n2025-01-13 01:00;0,234\n", Options{}, "unnamed 01-13T00=1.234 01-13T01=0.234"},
		"correction":      {plainTable + "a,2025-01-13 00:00,3\n", Options{KeepLastDuplicate: true}, "a 01-13T00=4 01-13T01=1.75"},
		"selected meter":  {plainTable + "b,2025-01-13 00:00,3\n", Options{MeterID: "a"}, plainHours},
		"missing value":   {editTable(",1\n", ",Null\n"), Options{}, "a 01-13T01=1.75"},
		"missing row":     {editTable("a,2025-01-13 00:30,1\n", ""), Options{}, "a 01-13T01=1.75"},
		"missing import":  {"time,import kWh,export kWh\n2025-01-13 00:00,,1\n2025-01-13 01:00,3,1\n", Options{IntervalMinutes: 60, SparseChannels: []string{noChannels}}, "unnamed 01-13T01=2"},
	} {
		test.options.TimeZone = time.UTC
		t.Run(name, func(t *testing.T) { checkHours(t, test.text, test.options, test.expected) })
	}
}

func TestRecentDayCount(t *testing.T) {
	first := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	last := first.AddDate(0, 0, 100).Add(-time.Hour)
	for _, rows := range []string{
		formatRows(first, time.Hour, 2400, time.RFC3339, getOne),
		formatRows(last, -time.Hour, 2400, time.RFC3339, getOne),
	} {
		file := readText(t, "time,kwh\n"+rows, Options{RecentDayCount: 10})
		if s := file.GetSummary(); s.ReadingCount != 240 || !s.Start.Equal(first.AddDate(0, 0, 90)) {
			t.Errorf("summary = %+v, expected the last 240 hours", s)
		}
	}
}

func TestOneRowPerDay(t *testing.T) {
	for _, firstHour := range []int{0, 1} {
		header, row := "date", "2025-01-13,5"+strings.Repeat(",", 22)+",7"
		for hour := range HoursPerDay {
			header += fmt.Sprintf(",%d:00", (firstHour+hour)%HoursPerDay)
		}
		checkHours(t, header+"\n"+row, Options{TimeZone: time.UTC, Unit: "kWh"}, "unnamed 01-13T00=5 01-13T23=7")
	}
}

func TestTableErrors(t *testing.T) {
	start := time.Date(2025, 1, 13, 0, 0, 0, 0, time.UTC)
	register := formatRows(start, time.Hour, 5, time.DateTime, func(index int) float64 { return 8000 + float64(index) })
	hours := formatRows(start, time.Hour, 24, time.DateTime, getOne)
	for name, test := range map[string]struct {
		text      string
		options   Options
		fragments []string
	}{
		"empty":              {" \n", Options{}, []string{"empty"}},
		"header only":        {"meter_id,timestamp,kwh\n", Options{}, []string{"no readings"}},
		"no header":          {editTable("meter_id,timestamp,kwh\n", ""), Options{}, []string{"no header"}},
		"no time column":     {"PRM;Type;Unite\n1;2;W\nHorodate;Valeur\n2025-01-13;4\n", Options{}, []string{"line 3", "--time-column"}},
		"no unit":            {editTable("kwh", "value"), Options{}, []string{"line 1", "--unit"}},
		"two value columns":  {"time,a_kwh,b_kwh\n", Options{}, []string{"a_kwh, b_kwh", "--import-column"}},
		"unknown column":     {plainTable, Options{MeterColumn: "site"}, []string{`--meter-column "site"`}},
		"milliwatt-hours":    {"time,value,unit\n2025-01-13,1,mWh\n", Options{}, []string{"line 2", `"mWh"`}},
		"unknown unit":       {"time,value,unit\n2025-01-13,1,m3\n", Options{}, []string{"line 2", `"m3"`}},
		"unknown channel":    {"time,kwh,register\n2025-01-13,1,1.8.0\n", Options{}, []string{"line 2", "--import-channel"}},
		"unknown meter":      {plainTable, Options{MeterID: "b"}, []string{`meter "b"`}},
		"invalid option":     {plainTable, Options{DateOrder: "ydm"}, []string{"--date-order", "ydm"}},
		"ambiguous date":     {editTable("2025-01-13", "01/02/2025"), Options{}, []string{"line 2", "--date-order"}},
		"impossible date":    {editTable("2025-01-13", "2025-02-30"), Options{}, []string{"line 2", "day 30 of month 2"}},
		"ambiguous number":   {"time;Wh\n2025-01-13 00:00;950\n2025-01-13 01:00;1.234\n", Options{}, []string{"line 3", "--decimal-mark"}},
		"two decimal marks":  {editTable(",", ";", "0.5", "0,5"), Options{}, []string{"line 4", "different decimal marks"}},
		"unquoted comma":     {editTable("0.5", "0,5"), Options{}, []string{"line 2", "more cells"}},
		"infinite value":     {editTable("0.5", "Inf"), Options{}, []string{"line 2", `"Inf"`}},
		"short row":          {plainTable + "a,2025-01-1", Options{}, []string{"line 6", "2 cells"}},
		"after empty lines":  {plainTable + "\n\n\"Title\na,x,1\n", Options{}, []string{"line 9:"}},
		"unclosed quote":     {"time,kwh,note\n2025-01-13 00:00,1,\"x\n2025-01-13 01:00,1,\n", Options{}, []string{"line 2", "quote"}},
		"empty meter ID":     {plainTable + ",2025-01-13 02:00,1", Options{}, []string{"line 6", "meter ID"}},
		"mixed timestamps":   {editTable("01:00", "01:00Z"), Options{}, []string{"line 4", "line 2"}},
		"conflict":           {plainTable + "a,2025-01-13 00:00,3\n", Options{}, []string{"line 6", "line 2", "--keep-last-duplicate"}},
		"daily":              {"date,kwh\n2025-01-13,9\n2025-01-14,8\n", Options{}, []string{"line 3", "1440 minutes"}},
		"one reading":        {"date,kwh\n2025-01-13,9\n", Options{}, []string{"--interval-minutes"}},
		"overlap":            {plainTable, Options{IntervalMinutes: 60}, []string{"line 3", "overlaps"}},
		"off-grid row":       {"time,kwh\n" + hours + "2025-01-13 10:07:00,1\n", Options{IntervalMinutes: 60}, []string{"line 26", "overlaps", "line 12"}},
		"register":           {"time,kwh\n" + register, Options{}, []string{"--values cumulative"}},
		"register decreases": {plainTable, Options{Values: Cumulative}, []string{"line 2", "decreases"}},
		"signed export":      {"time,import kWh,export kWh\n2025-01-13 00:00,0,-1\n2025-01-13 01:00,3,0\n", Options{}, []string{"line 2", "negative"}},
		"distant date":       {plainTable + "a,2095-01-13 00:00,3\n", Options{}, []string{"line 6", "too few readings"}},
		"long record":        {plainTable + strings.Repeat("x", 2*csvfile.MaxRecordSize), Options{}, []string{"after line 5", "limit"}},
		"endless empty rows": {plainTable + strings.Repeat("\n", 2*csvfile.MaxRecordSize), Options{}, []string{"after line 5", "limit"}},
		"truncated gzip":     {compress(t, plainTable)[:60], Options{}, []string{"unexpected EOF"}},
		"spreadsheet":        {"PK\x03\x04....", Options{}, []string{"save it as CSV"}},
	} {
		test.options.TimeZone = time.UTC
		t.Run(name, func(t *testing.T) { checkError(t, test.text, test.options, test.fragments...) })
	}
}
