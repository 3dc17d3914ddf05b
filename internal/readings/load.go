package readings

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits on a file.
const (
	maxFileSize    = 8 << 30 // after decompression
	maxRecordSize  = 1 << 20 // one CSV row or XML token
	maxSampleCount = 100_000_000
	maxMeterCount  = 1_000_000
	// maxChannelCount is the limit for one meter.
	maxChannelCount = 64
	maxNameSize     = 256
	// headSize is the length of the prefix that must contain the header row.
	headSize = 64 << 10
)

// ErrNoReadings means that a file is empty, or has a header but too few values to form an interval.
var ErrNoReadings = errors.New("the file has no readings")

// File is the content of a readings file.
type File struct {
	summary  Summary
	homes    []Hourly
	warnings []Warning
}

// Summary describes a file's readings before they are resampled.
type Summary struct {
	// Format is "csv", "nem12" or "green_button".
	Format     string `json:"format"`
	MeterCount int    `json:"meter_count"`
	// IntervalMinutes is the shortest interval in the file.
	IntervalMinutes int `json:"interval_minutes"`
	// ReadingCount is the number of distinct (meter, interval) pairs that have a value in any channel.
	ReadingCount int `json:"reading_count"`
	// TotalKWh is the net import: PositiveKWh minus NegativeKWh.
	TotalKWh    float64 `json:"total_kwh"`
	PositiveKWh float64 `json:"positive_kwh"`
	NegativeKWh float64 `json:"negative_kwh"`
	// DuplicateCount is the number of values that were dropped because their interval had another.
	DuplicateCount int `json:"duplicate_count"`
	// MissingHourCount is the number of incomplete hours between each meter's first and last reading.
	MissingHourCount int `json:"missing_hour_count"`
	// Start and End bound the intervals of all readings.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Summary returns the file's totals.
func (f *File) Summary() Summary {
	return f.summary
}

// Hourly returns one series for each meter that has a reading, in the order of the file.
func (f *File) Hourly() []Hourly {
	return f.homes
}

// Warnings returns what the reader skipped, replaced or inferred.
func (f *File) Warnings() []Warning {
	return f.warnings
}

// settings holds the options and what the entry point adds to them.
type settings struct {
	Options
	// isGrowing and now are described at LoadGrowingFile.
	isGrowing bool
	now       time.Time
	// checkCanceled is called at least once per cancellationStride values.
	checkCanceled func() error
}

const cancellationStride = 4096

// Load reads a CSV, NEM12 or Green Button file, plain or gzip. The content determines the format.
func Load(path string, options Options) (*File, error) {
	return loadFile(path, settings{Options: options, checkCanceled: context.Background().Err})
}

// Read is like [Load]. It seeks only to start again when a date proves that the earlier ones were
// month-first.
func Read(input io.ReadSeeker, options Options) (*File, error) {
	return readFile(input, settings{Options: options, checkCanceled: context.Background().Err})
}

func loadFile(path string, s settings) (*File, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("readings: %w", err)
	}
	defer input.Close()
	file, err := readFile(input, s)
	if err != nil {
		return nil, fmt.Errorf("readings file %s: %w", path, cmp.Or(s.checkCanceled(), err))
	}
	return file, nil
}

func readFile(input io.ReadSeeker, s settings) (*File, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	file, err := readStream(input, s)
	if errors.Is(err, errMonthFirst) {
		if _, seekErr := input.Seek(0, io.SeekStart); seekErr != nil {
			return nil, err
		}
		s.DateOrder = MonthFirst
		return readStream(input, s)
	}
	return file, err
}

func readStream(input io.Reader, s settings) (*File, error) {
	buffered := bufio.NewReader(input)
	input = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, fmt.Errorf("gzip header: %w", err)
		}
		input = decompressed
	}
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), headSize)
	head, err := text.Peek(headSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	c := newCollector(s)
	switch content := bytes.TrimSpace(head); {
	case len(content) == 0:
		err = fmt.Errorf("%w: it is empty", ErrNoReadings)
	case bytes.HasPrefix(head, []byte("PK\x03\x04")):
		err = errors.New("the file is a ZIP archive or a spreadsheet; extract it or save it as CSV")
	case content[0] == '<':
		err = readGreenButton(text, c)
	default:
		err = readDelimited(text, head, c)
	}
	if err != nil {
		return nil, err
	}
	return c.finish()
}

// limitedReader enforces maxFileSize, and maxRecordSize between two calls of startRecord, so that a
// parser never buffers more than about one record.
type limitedReader struct {
	source               io.Reader
	checkCanceled        func() error
	fileSize, recordSize int64
	lastByte             byte
}

func (r *limitedReader) startRecord() {
	r.recordSize = 0
}

func (r *limitedReader) Read(buffer []byte) (int, error) {
	if r.fileSize > maxFileSize {
		return 0, fmt.Errorf("the file exceeds the limit of %d GiB", maxFileSize>>30)
	}
	if r.recordSize > maxRecordSize {
		return 0, fmt.Errorf("a record exceeds the limit of %d bytes", maxRecordSize)
	}
	if err := r.checkCanceled(); err != nil {
		return 0, err
	}
	size, err := r.source.Read(buffer)
	if size > 0 {
		r.lastByte = buffer[size-1]
	}
	r.fileSize += int64(size)
	r.recordSize += int64(size)
	return size, err
}
