package weather

import (
	"bufio"
	"cmp"
	"compress/gzip"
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

	"blindcohort/internal/csvfile"
)

const (
	maxFileSize     = 256 << 20 // after decompression
	maxFileDayCount = 100 * 366
)

var schema = csvfile.Schema{Required: []string{"timestamp", "temperature_c"}, Optional: []string{"irradiance"}, IsStrict: true}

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
	summaries, err := summarizeRows(input)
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

func summarizeRows(input io.Reader) (map[Date]*daySummary, error) {
	reader, err := csvfile.NewReader(input, schema)
	if err != nil {
		return nil, err
	}
	summaries := map[Date]*daySummary{}
	return summaries, reader.VisitRows(func(_ int, fields []string) error { return addRow(summaries, fields) })
}

// addRow adds the columns of schema to their day's summary.
func addRow(summaries map[Date]*daySummary, fields []string) error {
	timestamp, timestampErr := parseTimestamp(fields[0])
	temperature, temperatureErr := parseValue("temperature_c", fields[1], -90, 60)
	irradiance, irradianceErr := parseValue("irradiance", fields[2], -50, 2000)
	if err := cmp.Or(timestampErr, temperatureErr, irradianceErr); err != nil {
		return err
	}
	date := DateOf(timestamp)
	if summaries[date] == nil {
		summaries[date] = &daySummary{}
	}
	summaries[date].addTemperature(temperature)
	summaries[date].addIrradiance(float64(timestamp.Hour())+0.5, irradiance)
	return nil
}

func parseTimestamp(cell string) (time.Time, error) {
	normalized := strings.Replace(cell, " ", "T", 1)
	for _, layout := range timestampLayouts {
		if timestamp, err := time.Parse(layout, normalized); err == nil {
			return timestamp, nil
		}
	}
	return time.Time{}, fmt.Errorf("timestamp is %.40q, expected the form 2026-01-31T18:00:00+01:00", cell)
}

// parseValue returns NaN for a missing value.
func parseValue(name, cell string, low, high float64) (float64, error) {
	if cell == "" {
		return math.NaN(), nil
	}
	value, err := strconv.ParseFloat(cell, 64)
	if err != nil || value < low || value > high {
		return 0, fmt.Errorf("%s is %.40q, expected a number from %v to %v", name, cell, low, high)
	}
	return value, nil
}
