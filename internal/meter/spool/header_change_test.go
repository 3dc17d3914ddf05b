package spool

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// loadStreamFiles returns the contents of the segments and the log.
func loadStreamFiles(t *testing.T, directory string) (contents []string) {
	paths, err := filepath.Glob(filepath.Join(directory, DirectoryName, "*"+segmentSuffix))
	requireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func TestOtherHeaderInsideAStreamStartsASegment(t *testing.T) {
	const first, title = testHeader + row1, "Time zone: UTC\n"
	const wideHeader, wideRow, dateRow = "meter," + testHeader, "m7," + row2, "2026-01-01,01:00,2\n"
	otherHeader, otherRow := "time,wh,voltage\n", row2[:21]+"2000,230\n"
	for name, c := range map[string]struct {
		input    string
		expected []string // nil for the whole input
	}{
		"other unit":                   {first + "timestamp,kw\n" + row2, []string{first, "timestamp,kw\n" + row2}},
		"other time column":            {first + "time,wh\n" + row2, []string{first, "time,wh\n" + row2}},
		"earlier title":                {title + first + "time,wh\n" + row2, []string{title + first, title + "time,wh\n" + row2}},
		"new title":                    {first + title + "time,wh\n" + row2, []string{first + title, title + "time,wh\n" + row2}},
		"torn row":                     {first + row2[:22] + "timestamp,kw\n" + row2, []string{first, "timestamp,kw\n" + row2}},
		"torn after a separator":       {first + row2[:21] + "time,wh\n" + row2, []string{first, "time,wh\n" + row2}},
		"torn word":                    {first + row2[:21] + "unavtime,wh\n" + row2, []string{first, "time,wh\n" + row2}},
		"torn year":                    {first + "20timestamp,kw\n" + row2, []string{first, "timestamp,kw\n" + row2}},
		"torn row, other name":         {first + row2[:22] + "time,wh\n" + row2, []string{first, "time,wh\n" + row2}},
		"torn row, same header":        {input: first + row2[:22] + testHeader + row2},
		"date and time apart":          {first + "date,time,kwh\n" + dateRow, []string{first, "date,time,kwh\n" + dateRow}},
		"start and end":                {first + "start,end,wh\n" + row1[:21] + row2, []string{first, "start,end,wh\n" + row1[:21] + row2}},
		"new first column":             {first + wideHeader + wideRow, []string{first + wideHeader, wideHeader + wideRow}},
		"new first column, other unit": {first + "meter,timestamp,kw\n" + wideRow, []string{first, "timestamp,kw\n", "meter,timestamp,kw\n" + wideRow}},
		"new first column, kWh":        {first + "meter,timestamp,kWh\n" + wideRow, []string{first, "meter,timestamp,kWh\n" + wideRow}},
		"torn meter ID, other unit":    {wideHeader + wideRow + "m7,meter,timestamp,kw\n" + wideRow, []string{wideHeader + wideRow, "meter,timestamp,kw\n" + wideRow}},
		"torn meter ID":                {input: wideHeader + wideRow + "m7," + wideHeader + wideRow},
		"torn, wider":                  {first + row2[:21] + otherHeader + otherRow, []string{first, otherHeader + otherRow}},
		"torn word, wider":             {first + row2[:21] + "unav" + otherHeader + otherRow, []string{first, otherHeader + otherRow}},
		"torn, wider, digit":           {first + row2[:22] + "time,wh,l1\n" + otherRow, []string{first, "time,wh,l1\n" + otherRow}},
		"torn, new first column":       {first + row2[:21] + "id,time,wh\n" + wideRow, []string{first, "time,wh\n", "id,time,wh\n" + wideRow}},
		"torn, narrower":               {wideHeader + wideRow + wideRow[:24] + "time,wh\n" + row2, []string{wideHeader + wideRow, "time,wh\n" + row2}},
		"torn meter ID, narrower":      {wideHeader + wideRow + "m7,time,wh\n" + row2, []string{wideHeader + wideRow, "m7,time,wh\n", "time,wh\n" + row2}},
		"torn, wider, no row":          {input: first + row2[:21] + otherHeader},
		"rows without the last cell":   {input: "start,end,kwh,status\n" + row1[:21] + row2 + "start,end,kwh,status\n" + row1[:21] + row2},
		"rows of different widths":     {input: "timestamp,kwh,status\n" + row1[:21] + "1,time\n" + row2 + otherRow + row2},
		"same header with a digit":     {input: "p1meter," + testHeader + wideRow + "p1meter," + testHeader + wideRow},
		"same header":                  {input: first + testHeader + row2},
		"damaged header":               {input: first + "timest" + testHeader + "timestamp,k\n" + row2},
		"log message":                  {input: first + "timeout, retrying\n" + row2},
	} {
		if c.expected == nil {
			c.expected = []string{c.input}
		}
		for _, wrap := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.OneByteReader} {
			directory := t.TempDir()
			requireNoError(t, copyStream(t, directory, wrap(strings.NewReader(c.input))))
			if actual := loadStreamFiles(t, directory); !slices.Equal(actual, c.expected) {
				t.Errorf("%s: the files are %q, expected %q", name, actual, c.expected)
			}
		}
	}
}

func TestReplacementContinuesUnderAShorterHeader(t *testing.T) {
	directory, stream := t.TempDir(), newStream(t, nil)
	for _, text := range []string{testHeader + row1 + "time,wh\n" + row1, row2} {
		stream.Input = strings.NewReader(text)
		requireNoError(t, New(directory).CopyStream(t.Context(), stream))
	}
	expectContent(t, directory, "time,wh\n"+row1+row2)
}
