package spool

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"blindcohort/internal/forecasting/readings"
)

const (
	header = "timestamp,kwh\n"
	row1   = "2026-01-01T00:00:00Z,1\n"
	row2   = "2026-01-01T01:00:00Z,2\n"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func copyStream(ctx context.Context, directory string, input io.Reader) error {
	return CopyStream(ctx, directory, input, new(readings.Options), slog.Default())
}

func expectContent(t *testing.T, directory, expected string) {
	t.Helper()
	if content, _ := os.ReadFile(GetPath(directory)); string(content) != expected {
		t.Errorf("the spool has %d bytes, %.200q; expected %d, %.200q", len(content), content, len(expected), expected)
	}
}

func TestStreamsContinueTheFile(t *testing.T) {
	const titled = "\ufeffExport\r\nStart date;01.01.2026\r\nTime zone;Europe/Berlin\r\nDate;Time;Consumption\r\n;;kWh\r\n"
	for name, c := range map[string]struct {
		streams  []string
		expected string
	}{
		"restart":          {[]string{header + row1, header, header + "\n" + strings.TrimSpace(row2)}, header + row1 + row2},
		"only a header":    {[]string{header}, header},
		"other header":     {[]string{header + row1, "timestamp,wh\n" + row2}, "timestamp,wh\n" + row2},
		"titles and units": {[]string{titled + "01.01.2026;00:00;1\r\n", titled + "01.01.2026;01:00;2\r\n"}, titled + "01.01.2026;00:00;1\r\n01.01.2026;01:00;2\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, wrap := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.OneByteReader} {
				directory := t.TempDir()
				for _, text := range c.streams {
					requireNoError(t, copyStream(t.Context(), directory, wrap(strings.NewReader(text))))
				}
				expectContent(t, directory, c.expected)
			}
		})
	}
}

func TestOtherInputIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"": "no CSV header", row1: "no CSV header", strings.Repeat(row1, 9999): "no CSV header", strings.Repeat("1,2\r", bufferSize): "line feed",
	} {
		if err := copyStream(t.Context(), t.TempDir(), strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: error is %v, expected %q", text, err, expected)
		}
	}
}

// readerFunc calls itself, and has no content.
type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestRowsAreStoredBeforeTheNextArrivesAndCanBeErased(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, copyStream(t.Context(), directory, io.MultiReader(strings.NewReader(header+row1+row2[:5]), readerFunc(func() {
		expectContent(t, directory, header+row1)
		requireNoError(t, EraseRows(t.Context(), directory))
		expectContent(t, directory, "")
	}), strings.NewReader(row2[5:]))))
	expectContent(t, directory, header+row2)
}

func TestInterruptedRowIsRemoved(t *testing.T) {
	for _, kept := range []string{"", row1} {
		directory := t.TempDir()
		requireNoError(t, AppendRows(t.Context(), directory, []byte(header), []byte(kept+row1[:9])))
		requireNoError(t, AppendRows(t.Context(), directory, []byte(header), []byte(row2)))
		expectContent(t, directory, header+kept+row2)
	}
}

func TestOnlyMergedRowsAreDropped(t *testing.T) {
	directory, rowCount := t.TempDir(), 3*keptSize/len(row1)
	appendRows := func(row string, count int) os.FileInfo {
		requireNoError(t, AppendRows(t.Context(), directory, []byte(header), bytes.Repeat([]byte(row), count)))
		info, err := os.Stat(GetPath(directory))
		requireNoError(t, err)
		return info
	}
	merged := appendRows(row1, rowCount)
	appendRows(row2, rowCount)
	expectContent(t, directory, header+strings.Repeat(row1, rowCount)+strings.Repeat(row2, rowCount))
	for range 2 { // the second record is that of a replaced file
		requireNoError(t, RecordMerge(directory, merged))
		appendRows(row2, 0)
		expectContent(t, directory, header+strings.Repeat(row1, keptSize/len(row1))+strings.Repeat(row2, rowCount))
	}
}
