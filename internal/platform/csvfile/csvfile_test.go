package csvfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestLineEndingsAtAnyReadBoundary(t *testing.T) {
	const text, expected = "a\r\nb\rc\n\r\r\nd\r", "a\nb\nc\n\n\nd\n"
	for _, source := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		if actual, err := io.ReadAll(&lineEndingReader{source: source}); string(actual) != expected || err != nil {
			t.Errorf("read %q, error %v, expected %q", actual, err, expected)
		}
	}
}

func TestSizeLimit(t *testing.T) {
	reader, err := NewReader(strings.NewReader("a,b\n"+strings.Repeat("1,2\n", 1<<19)), Schema{Columns: []string{"a"}, MaxSize: 1 << 20})
	if err == nil {
		err = reader.VisitRows(func(int, []string) error { return nil })
	}
	if err == nil || !strings.Contains(err.Error(), "limit of 1 MiB") {
		t.Errorf("error = %v, expected the limit", err)
	}
}

func TestParseUint32(t *testing.T) {
	for text, expected := range map[string]uint32{"007": 7, "7.0": 7, "7,00": 7, "12,345": 12345, "1.000.000": 1e6, "12 000": 12000} {
		if actual, isValid := ParseUint32(text); actual != expected || !isValid {
			t.Errorf("ParseUint32(%q) = %d, %t, expected %d", text, actual, isValid, expected)
		}
	}
	for _, text := range []string{"", "-1", "7.5", "12,000", "1E+05", "4294967296", "4,294,967,296"} {
		if actual, isValid := ParseUint32(text); isValid {
			t.Errorf("ParseUint32(%q) = %d, expected a refusal", text, actual)
		}
	}
}

func TestFindNamedOffset(t *testing.T) {
	for name, expected := range map[string]int16{"utc_time": 0, "timeUtc": 0, "datetimeutc": 0, "Start (GMT+10)": 600, "time UTC-03:30": -210} {
		if actual, isStated := findNamedOffset(name); actual != expected || !isStated {
			t.Errorf("findNamedOffset(%q) = %d, %t, expected %d", name, actual, isStated, expected)
		}
	}
	for _, name := range []string{"time", "Dutch time", "Start (GMT/BST)", "mgmt_time"} {
		if _, isStated := findNamedOffset(name); isStated {
			t.Errorf("findNamedOffset(%q) found an offset", name)
		}
	}
}

func FuzzISOMatchesGeneralParser(f *testing.F) {
	for _, text := range []string{"2026-01-31T18:30:00+01:00", "1999-12-01T00:00:00-09:30", "2024-02-29T23:59:00Z", "2025-02-29T00:00:00Z", "2026-01-31T18:30:00 01:00", "2026-01-31 18:30", "2026-01-31 18:30:00"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := new(TimestampParser).parseText(text, 1)
		if actual, isValid := parseISO(text); isValid && (err != nil || actual != expected) {
			t.Errorf("%q is %+v, expected %+v, error %v", text, actual, expected, err)
		}
	})
}
