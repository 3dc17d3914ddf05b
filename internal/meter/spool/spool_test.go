package spool

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

	"blindcohort/internal/forecasting/readings"
)

const (
	testHeader = "timestamp,kwh\n"
	row1       = "2026-01-01T00:00:00Z,1\n"
	row2       = "2026-01-01T01:00:00Z,2\n"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func copyStream(t *testing.T, directory string, input io.Reader) error {
	return New(directory).CopyStream(t.Context(), newStream(t, input))
}

var testSettings = Settings{ID: "id", Options: new(readings.Options)}

func newStream(t *testing.T, input io.Reader) Stream {
	checkpoint, err := os.Create(filepath.Join(t.TempDir(), "checkpoint"))
	requireNoError(t, err)
	t.Cleanup(func() { _ = checkpoint.Close() })
	return Stream{Input: input, Checkpoint: checkpoint, Settings: testSettings, LoadErasureID: func() int64 { return 0 }, Logger: slog.New(slog.DiscardHandler)}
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
		"restart":          {[]string{testHeader + row1, testHeader, testHeader + "\n" + row2}, testHeader + row1 + row2},
		"torn last line":   {[]string{testHeader + row1 + strings.TrimSpace(row2)}, testHeader + row1},
		"long line":        {[]string{testHeader + row1 + strings.Repeat("1", 2*bufferSize+9) + "\n" + row2}, testHeader + row1 + row2},
		"only a header":    {[]string{testHeader}, testHeader},
		"other header":     {[]string{testHeader + row1, "timestamp,wh\n" + row2}, "timestamp,wh\n" + row2},
		"titles and units": {[]string{titled + "01.01.2026;00:00;1\r\n", titled + "01.01.2026;01:00;2\r\n"}, titled + "01.01.2026;00:00;1\r\n01.01.2026;01:00;2\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, wrap := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.OneByteReader} {
				directory := t.TempDir()
				for _, text := range c.streams {
					requireNoError(t, copyStream(t, directory, wrap(strings.NewReader(text))))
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
		if err := copyStream(t, t.TempDir(), strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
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
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		requireNoError(t, copyStream(t, directory, io.MultiReader(strings.NewReader(testHeader+row1+row2[:5]), readerFunc(func() {
			synctest.Wait()
			expectContent(t, directory, testHeader+row1)
			requireNoError(t, New(directory).EraseRows(t.Context(), func() error { return nil }))
			expectContent(t, directory, "")
		}), strings.NewReader(row2[5:]))))
		expectContent(t, directory, testHeader+row2)
	})
}

func TestInterruptedRowIsRemoved(t *testing.T) {
	for _, kept := range []string{"", row1} {
		directory := t.TempDir()
		requireNoError(t, New(directory).AppendRows(t.Context(), testSettings, []byte(testHeader), []byte(kept+row1[:9])))
		requireNoError(t, New(directory).AppendRows(t.Context(), testSettings, []byte(testHeader), []byte(row2)))
		expectContent(t, directory, testHeader+kept+row2)
	}
}

func TestOtherHeaderKeepsTheEarlierRows(t *testing.T) {
	directory := t.TempDir()
	for _, text := range []string{testHeader + row1, "timestamp,wh\n" + row2} {
		requireNoError(t, copyStream(t, directory, strings.NewReader(text)))
	}
	paths, err := filepath.Glob(filepath.Join(directory, DirectoryName, "0*"+segmentSuffix))
	if requireNoError(t, err); len(paths) != 1 {
		t.Fatalf("the segments are %q, expected one", paths)
	}
	if content, err := os.ReadFile(paths[0]); string(content) != testHeader+row1 {
		t.Errorf("the segment is %q with error %v, expected the first stream", content, err)
	}
}

func TestReplacementContinuesTheStreamAtAWholeLine(t *testing.T) {
	for _, size := range []int{0, 5} {
		directory, stream := t.TempDir(), newStream(t, nil)
		for _, text := range []string{testHeader + row1 + row1[:size], row1[size:] + row2} {
			stream.Input = strings.NewReader(text)
			requireNoError(t, New(directory).CopyStream(t.Context(), stream))
		}
		expectContent(t, directory, testHeader+strings.Repeat(row1, 2-min(size, 1))+row2)
	}
}

// fullFS refuses appends while isFull is set.
type fullFS struct {
	FS
	isFull atomic.Bool
}

func (f *fullFS) OpenForWriting(path string) (WritableFile, error) {
	if f.isFull.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FS.OpenForWriting(path)
}

func TestSourceDoesNotWaitForAFullDisk(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var erasureID atomic.Int64
			directory, result := t.TempDir(), make(chan error)
			input, source := io.Pipe()
			s, stream := New(directory), newStream(t, input)
			disk := &fullFS{FS: s.FS}
			s.FS, s.LogSize, stream.LoadErasureID = disk, 2*maxBacklogSize, erasureID.Load
			go func() { result <- s.CopyStream(t.Context(), stream) }()
			writeText := func(text string) {
				_, err := io.WriteString(source, text)
				requireNoError(t, err)
				synctest.Wait()
			}
			writeText(testHeader + row1)
			disk.isFull.Store(true)
			writeText(row2)
			start := time.Now()
			if writeText(strings.Repeat(row2, 2*maxBacklogSize/len(row2))); time.Since(start) > 0 {
				t.Errorf("the source has waited for %v", time.Since(start))
			}
			if isErased {
				erasureID.Store(time.Now().UnixNano())
			}
			disk.isFull.Store(false)
			requireNoError(t, errors.Join(source.Close(), <-result))
			content, err := os.ReadFile(GetPath(directory))
			if size := strings.Count(string(content), row2) * len(row2); isErased && size > 0 || !isErased && (size < maxBacklogSize-2*bufferSize || size > maxBacklogSize) {
				t.Errorf("%d bytes of the rows are stored with error %v, expected about %d, or none after an erasure", size, err, maxBacklogSize)
			}
		})
	}
}

// syncCountingFS counts the syncs of a directory, one of which ends each append.
type syncCountingFS struct {
	FS
	syncCount atomic.Int32
}

func (f *syncCountingFS) SyncDirectory(path string) error {
	f.syncCount.Add(1)
	return f.FS.SyncDirectory(path)
}

func TestKnownIssueSpoolerSyncsOutsideTheWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, source := io.Pipe()
		s, result := New(t.TempDir()), make(chan error)
		disk := &syncCountingFS{FS: s.FS}
		s.FS = disk
		go func() { result <- s.CopyStream(t.Context(), newStream(t, input)) }()
		for _, text := range []string{testHeader, row1, row2} {
			_, err := io.WriteString(source, text)
			requireNoError(t, err)
			if synctest.Wait(); disk.syncCount.Swap(0) == 0 {
				t.Errorf("the line %q has caused no sync", text)
			}
		}
		requireNoError(t, errors.Join(source.Close(), <-result))
	})
}

func TestLabelRestoresTheOptions(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	for _, options := range []readings.Options{{}, {TimeZone: zone, Encoding: charmap.Windows1252, Unit: "Wh", ImportChannels: []string{"a"}}, {Encoding: encoding.Nop}} {
		s := New(t.TempDir())
		requireNoError(t, s.saveLabel("stem", Settings{"id", &options}))
		stored, err := s.loadLabel("stem")
		if actual := stored.decodeSettings(); err != nil || actual.ID != "id" || fmt.Sprint(*actual.Options) != fmt.Sprint(options) {
			t.Errorf("the options are %v with error %v, expected %v", actual.Options, err, options)
		}
	}
}
