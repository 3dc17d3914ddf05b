package readings

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
)

// Limits on a file.
const (
	maxFileSize    = 8 << 30 // after decompression
	maxSampleCount = 100_000_000
	maxMeterCount  = 1_000_000
	// maxChannelCount is the limit for one meter.
	maxChannelCount = 64
	maxNameSize     = 256
)

// ErrNoReadings means that a file is empty, or has a header but too few values to form an interval.
var ErrNoReadings = errors.New("the file has no readings")

// File is the content of a readings file.
type File struct {
	summary  Summary
	homes    []Hourly
	warnings []Warning

	hasSeveralOffsets bool
	// The remaining fields are the source of those of [Home]. The hours are local, and count from 1970.
	incomplete, dateOrder                  string
	rowHours, coveredRowHours, faultyHours []int32
	lateLines                              map[int32]uint32
	firstCoveredHour, firstReliableHour    int32
	firstElapsedHour                       int32
	inferredIntervals                      []uint8
	occurrences                            []Occurrence
	sparseHours                            ChannelHours
	tail                                   Tail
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

// GetSummary returns the file's totals.
func (f *File) GetSummary() Summary {
	return f.summary
}

// GetHourly returns one series for each meter that has a reading, in the order of the file.
func (f *File) GetHourly() []Hourly {
	return f.homes
}

// HasSeveralOffsets reports whether the readings differ in their UTC offsets, as across a change of the clocks.
func (f *File) HasSeveralOffsets() bool {
	return f.hasSeveralOffsets
}

// ListWarnings returns what the reader skipped, replaced or inferred.
func (f *File) ListWarnings() []Warning {
	return f.warnings
}

// settings holds the options and what the entry point adds to them.
type settings struct {
	Options
	// previousTail, isGrowing and now are described at LoadGrowingFile.
	previousTail Tail
	isGrowing    bool
	now          time.Time
	// isWindow is set by ReadWindow.
	isWindow bool
	// mayBeWriting means that a growing file changed just now, or ends at the bound of a write buffer, so that its last line may be incomplete.
	mayBeWriting bool
	// excludedLine and recordDecidingLine are set by readGrowingFile.
	excludedLine       int
	recordDecidingLine func(line int)
	// checkCanceled is called at least once per cancellationStride values.
	checkCanceled func() error
}

const cancellationStride = 4096

// Load reads a CSV, NEM12 or Green Button file, plain, gzip or ZIP. The content determines the format.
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
	read := readFile
	if s.isGrowing {
		read = readGrowingFile
	}
	file, err := read(input, s)
	if err != nil {
		return nil, fmt.Errorf("readings file %s: %w", path, cmp.Or(s.checkCanceled(), err))
	}
	return file, nil
}

func readFile(input io.ReadSeeker, s settings) (*File, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return csvfile.RetryMonthFirst(input, s.DateOrder, func(dateOrder string) (*File, error) {
		s.DateOrder = dateOrder
		return readStream(input, s)
	})
}

// skipMember reports whether a file in a ZIP archive is no table, or its name says that it holds only gas.
func (c *collector) skipMember(name string, isData bool) bool {
	if !isData {
		c.addWarning(WarningInference, 1, "the file %.80q of the ZIP archive is skipped because it does not look like a table", name)
		return true
	}
	w := splitWords(filepath.Base(name))
	if !w.containsAny(gasNames) || w.containsAny(electricityWords) {
		return false
	}
	c.addWarning(WarningIgnoredData, 1, "the file %.80q of the ZIP archive is skipped because it is not electricity", name)
	return true
}

func (c *collector) openText(input io.Reader) (*csvfile.Text, error) {
	return csvfile.OpenText(input, csvfile.TextOptions{MaxSize: maxFileSize, Encoding: c.Encoding, SkipMember: c.skipMember, CheckCanceled: c.checkCanceled})
}

func readStream(input io.Reader, s settings) (*File, error) {
	c := newCollector(s)
	text, err := c.openText(input)
	if errors.Is(err, csvfile.ErrUTF16) {
		return nil, fmt.Errorf("%w, or pass --encoding utf-16le (utf-16be if the first byte is zero)", err)
	} else if err != nil {
		return nil, err
	}
	if names := text.MemberNames; len(names) > 1 {
		if index := slices.IndexFunc(names, func(name string) bool {
			return splitWords(name).containsAny(gasNames, waterWords, heatWords, generationWords)
		}); index >= 0 {
			return nil, fmt.Errorf("the ZIP archive has %d files, and %.80q may not be consumption of electricity; extract the file to read", len(names), names[index])
		}
		c.addWarning(WarningInference, 1, "the %d files of the ZIP archive are read as one, and their lines are counted together", len(names))
	}
	switch content := bytes.TrimSpace(text.Head); {
	case len(content) == 0:
		err = fmt.Errorf("%w: it is empty", ErrNoReadings)
	case content[0] == '<':
		err = readGreenButton(text, c)
	default:
		err = readDelimited(text, c)
	}
	if err != nil {
		return nil, err
	}
	return c.finish()
}
