// Package totals reads a utility's own forecast of the energy of all its homes.
package totals

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
)

const maxFileSize = 64 << 20 // after decompression

// unitScales converts the values of a column with that normalized name to kWh.
var unitScales = map[string]float64{"kwh": 1, "mwh": 1e3}

// interval is one row. Its energy is NaN if the row has none.
type interval struct {
	start csvfile.Timestamp
	kWh   float64
	line  int
}

// Load returns the kWh of the hours that start at hourStarts, which are ascending and in zone. The file at path has the columns timestamp,
// the start of an interval of at most an hour, and kwh or mwh. If zone is nil, all times are local, and hourStarts show them in UTC.
func Load(path string, zone *time.Location, hourStarts []time.Time) ([]float64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	totals, err := readTotals(file, zone, hourStarts)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return totals, nil
}

func readTotals(input io.ReadSeeker, zone *time.Location, hourStarts []time.Time) ([]float64, error) {
	if len(hourStarts) == 0 { // a zone can skip a whole day
		return nil, nil
	}
	intervals, err := csvfile.RetryMonthFirst(input, "", func(dateOrder string) ([]interval, error) { return readIntervals(input, zone, dateOrder) })
	if err != nil {
		return nil, err
	}
	values, err := indexByInstant(intervals, cmp.Or(zone, time.UTC), hourStarts[0], hourStarts[len(hourStarts)-1].Add(time.Hour))
	if err != nil {
		return nil, err
	}
	return sumHours(values, hourStarts)
}

func readIntervals(input io.Reader, zone *time.Location, dateOrder string) (intervals []interval, err error) {
	rows, timeIndex, valueIndex, err := readHeader(input)
	if err != nil {
		return nil, err
	}
	zones, err := rows.NewZoneReader(zone, timeIndex)
	if err != nil {
		return nil, err
	}
	timestamps := csvfile.TimestampParser{DateOrder: dateOrder, Remedy: "write the dates in the form 2026-01-31"}
	numbers := csvfile.NewNumberParser("", rows.Separator, "write the numbers in the form 1234.5")
	scale := unitScales[csvfile.NormalizeName(rows.Header[valueIndex])]
	qualityIndexes := csvfile.ListRatingColumns(csvfile.ListQualityColumns(rows.Header), valueIndex)
	startColumns := csvfile.ListOtherTimeColumns(rows.Header, func(_ int, name string) bool { return slices.Contains(csvfile.StartNames, name) })
	err = rows.VisitRows(func(row []string) error {
		if isHeader, err := rows.IsRepeatedHeader(row, timeIndex); isHeader || csvfile.IsSummaryRow(row) {
			return err
		}
		if err := rows.CheckCellCount(row, 1+max(timeIndex, valueIndex)); err != nil {
			return err
		}
		start, timeErr := timestamps.Parse(row[timeIndex], rows.Line)
		value, valueErr := numbers.Parse(row[valueIndex], rows.Line)
		start.IsDateOnly = false // spreadsheets omit a midnight
		switch err := cmp.Or(timeErr, valueErr, zones.ApplyTo(&start, row)); {
		case err != nil:
			return err
		case start.IsEndOfDay:
			return errors.New("the hour 24 shows that the times are the ends of their intervals; write their starts")
		case zone == nil && start.Base != csvfile.BaseWallClock:
			return errors.New("the timestamp is in UTC or has an offset, which may not be that of the homes; pass their zone, as in --time-zone Europe/Berlin")
		}
		for _, other := range startColumns {
			if other.Contradicts(row, start, zone) {
				return fmt.Errorf("columns %.40q and %.40q have different times, %.40q and %.40q; keep only the start of the intervals, and name it timestamp",
					rows.Header[timeIndex], rows.Header[other.Index], row[timeIndex], row[other.Index])
			}
		}
		if csvfile.FindFaultyQuality(row, qualityIndexes) >= 0 {
			value = math.NaN()
		}
		intervals = append(intervals, interval{start, value * scale, rows.Line})
		return nil
	})
	return intervals, cmp.Or(err, timestamps.CheckDateOrder(), numbers.CheckDecimalMark())
}

func readHeader(input io.Reader) (rows *csvfile.Rows, timeIndex, valueIndex int, err error) {
	text, err := csvfile.OpenText(input, csvfile.TextOptions{MaxSize: maxFileSize})
	if err != nil {
		return nil, 0, 0, err
	}
	var timeIndexes, valueIndexes []int
	rows, err = text.FindHeader(func(row []string, _ int, _ rune) bool {
		timeIndexes, valueIndexes = nil, nil
		for index, name := range row {
			if csvfile.NormalizeTimeName(name) == "timestamp" {
				timeIndexes = append(timeIndexes, index)
			} else if unitScales[csvfile.NormalizeName(name)] != 0 {
				valueIndexes = append(valueIndexes, index)
			}
		}
		return len(timeIndexes) == 1 && len(valueIndexes) == 1
	})
	if err != nil {
		return nil, 0, 0, fmt.Errorf("%w: expected one column named timestamp, and one named kwh or mwh", err)
	}
	return rows, timeIndexes[0], valueIndexes[0], nil
}

// indexByInstant returns the intervals that start from start to before end, by their Unix time. The order of the rows
// assigns the two passes of a repeated hour.
func indexByInstant(intervals []interval, zone *time.Location, start, end time.Time) (map[int64]interval, error) {
	if len(intervals) > 0 && intervals[0].start.Minute > intervals[len(intervals)-1].start.Minute {
		slices.Reverse(intervals)
	}
	values := map[int64]interval{}
	for _, row := range intervals {
		instants := row.start.ListInstants(zone)
		if len(instants) == 0 {
			continue // Without the clocks' skipped hour, no other hour changes.
		}
		instant := instants[0]
		if _, hasFirstPass := values[instant.Unix()]; hasFirstPass {
			instant = instants[len(instants)-1]
		}
		if instant.Before(start) || !instant.Before(end) {
			continue
		}
		if previous, isDuplicate := values[instant.Unix()]; isDuplicate && previous.kWh != row.kWh {
			return nil, fmt.Errorf("lines %d and %d have different values for one time; keep one series with the sum of all homes, and pass --time-zone if the clocks change", previous.line, row.line)
		}
		values[instant.Unix()] = row
	}
	return values, nil
}

// sumHours takes the length of the intervals from their starts, and requires every one of each hour.
func sumHours(values map[int64]interval, hourStarts []time.Time) ([]float64, error) {
	stepSeconds := int64(time.Hour / time.Second)
	for instant := range values {
		for remainder := instant - hourStarts[0].Unix(); remainder != 0; { // their greatest common divisor
			stepSeconds, remainder = remainder, stepSeconds%remainder
		}
	}
	totals := make([]float64, len(hourStarts))
	for index, hourStart := range hourStarts {
		for start := hourStart; start.Before(hourStart.Add(time.Hour)); start = start.Add(time.Duration(stepSeconds) * time.Second) {
			row, isPresent := values[start.Unix()]
			if !isPresent || math.IsNaN(row.kWh) {
				return nil, fmt.Errorf("no value for the %d minutes from %s; the day needs intervals of one length that start on the hour, and --time-zone if the clocks change",
					stepSeconds/60, start.Format("2006-01-02 15:04"))
			}
			totals[index] += row.kWh
		}
	}
	return totals, nil
}
