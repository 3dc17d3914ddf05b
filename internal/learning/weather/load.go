package weather

import (
	"bufio"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxFileSize     = 256 << 20 // after decompression
	maxFileDayCount = 100 * 366
	expectedHeader  = "timestamp,temperature_c[,irradiance]"
)

var timestampLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", "2006-01-02T15:04Z07:00", time.DateOnly}

// Load reads a CSV file, plain or gzip, with the columns timestamp, temperature_c and optionally
// irradiance (W/m², the mean of the hour that starts at timestamp). Timestamps are local time; an
// offset, if present, does not change the calendar day. An empty cell is a missing value.
func Load(path string) (*Series, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("weather: %w", err)
	}
	defer file.Close()
	series, err := parseFile(file)
	if err != nil {
		return nil, fmt.Errorf("weather file %s: %w", path, err)
	}
	return series, nil
}

func parseFile(file io.Reader) (*Series, error) {
	buffered := bufio.NewReader(file)
	input := &io.LimitedReader{R: buffered, N: maxFileSize + 1}
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, err
		}
		input.R = decompressed
	}
	summaries, err := summarizeRows(csv.NewReader(input))
	if input.N == 0 {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxFileSize)
	}
	if err != nil {
		return nil, err
	}
	dates := slices.Sorted(maps.Keys(summaries))
	if len(dates) == 0 {
		return nil, errors.New("no rows follow the header")
	}
	dayCount := int(dates[len(dates)-1]-dates[0]) + 1
	if dayCount > maxFileDayCount {
		return nil, fmt.Errorf("timestamps span %d days, expected at most %d", dayCount, maxFileDayCount)
	}
	codes := make([]dayCode, dayCount)
	for date, summary := range summaries {
		codes[date-dates[0]] = summary.encode()
	}
	return newSeries(dates[0], codes), nil
}

// columnIndexes locates the columns in a row. irradiance is -1 if the file has none.
type columnIndexes struct{ timestamp, temperature, irradiance int }

func summarizeRows(reader *csv.Reader) (map[Date]*daySummary, error) {
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read the header %s: %w", expectedHeader, err)
	}
	for index, name := range header {
		header[index] = strings.ToLower(strings.Trim(name, "\ufeff "))
	}
	columns := columnIndexes{slices.Index(header, "timestamp"), slices.Index(header, "temperature_c"), slices.Index(header, "irradiance")}
	if columns.timestamp < 0 || columns.temperature < 0 {
		return nil, fmt.Errorf("header is %.80q, expected the comma-separated columns %s", strings.Join(header, ","), expectedHeader)
	}
	summaries := map[Date]*daySummary{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return summaries, nil
		}
		if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(row, "")) == "" {
			continue
		}
		if err := addRow(summaries, row, columns); err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func addRow(summaries map[Date]*daySummary, row []string, columns columnIndexes) error {
	timestamp, err := parseTimestamp(row[columns.timestamp])
	if err != nil {
		return err
	}
	temperature, err := parseValue("temperature_c", row[columns.temperature], -90, 60)
	if err != nil {
		return err
	}
	date := DateOf(timestamp)
	if summaries[date] == nil {
		summaries[date] = &daySummary{}
	}
	summaries[date].addTemperature(temperature)
	if columns.irradiance >= 0 {
		irradiance, err := parseValue("irradiance", row[columns.irradiance], -50, 2000)
		if err != nil {
			return err
		}
		summaries[date].addIrradiance(float64(timestamp.Hour())+0.5, irradiance)
	}
	return nil
}

func parseTimestamp(cell string) (time.Time, error) {
	normalized := strings.Replace(strings.TrimSpace(cell), " ", "T", 1)
	for _, layout := range timestampLayouts {
		if timestamp, err := time.Parse(layout, normalized); err == nil {
			return timestamp, nil
		}
	}
	return time.Time{}, fmt.Errorf("timestamp is %.40q, expected the form 2026-01-31T18:00:00+01:00", cell)
}

// parseValue returns NaN for a missing value.
func parseValue(name, cell string, low, high float64) (float64, error) {
	cell = strings.TrimSpace(cell)
	if cell == "" {
		return math.NaN(), nil
	}
	value, err := strconv.ParseFloat(cell, 64)
	if err != nil || value < low || value > high {
		return 0, fmt.Errorf("%s is %.40q, expected a number from %v to %v", name, cell, low, high)
	}
	return value, nil
}
