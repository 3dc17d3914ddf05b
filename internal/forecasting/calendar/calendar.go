// Package calendar holds the public holidays of the homes' region. Forecasts treat a holiday as a Sunday.
package calendar

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/protocol/daily"
)

// MaxHolidayCount keeps the encoding within a recipe's parameters.
const MaxHolidayCount = 500

const (
	maxFileSize   = 1 << 20
	minutesPerDay = 24 * 60
)

// Holidays lists local dates in ascending order. The nil value has none.
type Holidays []daily.Date

// GetWeekday returns Sunday for a holiday, and else the weekday of date.
func (h Holidays) GetWeekday(date daily.Date) time.Weekday {
	if _, isHoliday := slices.BinarySearch(h, date); isHoliday {
		return time.Sunday
	}
	return date.GetMidnight().Weekday()
}

func newHolidays(dates []daily.Date) (Holidays, error) {
	slices.Sort(dates)
	if dates = slices.Compact(dates); len(dates) > MaxHolidayCount {
		return nil, fmt.Errorf("there are %d holidays, expected at most %d", len(dates), MaxHolidayCount)
	}
	return dates, nil
}

// MarshalJSON returns an array of dates in the form 2026-01-31.
func (h Holidays) MarshalJSON() ([]byte, error) {
	texts := make([]string, len(h))
	for index, date := range h {
		texts[index] = date.String()
	}
	return json.Marshal(texts)
}

// UnmarshalJSON is the inverse of [Holidays.MarshalJSON]. It accepts the dates in any order.
func (h *Holidays) UnmarshalJSON(data []byte) (err error) {
	var texts []string
	if err := json.Unmarshal(data, &texts); err != nil {
		return err
	}
	var dates []daily.Date
	for _, text := range texts {
		midnight, err := time.Parse(time.DateOnly, text)
		if err != nil {
			return fmt.Errorf("holiday is %.40q, expected a date in the form 2026-01-31", text)
		}
		dates = append(dates, daily.Date(midnight.Unix()/60/minutesPerDay))
	}
	*h, err = newHolidays(dates)
	return err
}

// Load reads a CSV file with the column date. It ignores other columns.
func Load(path string) (Holidays, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("holidays: %w", err)
	}
	defer file.Close()
	holidays, err := csvfile.RetryMonthFirst(file, "", func(dateOrder string) (Holidays, error) { return readHolidays(file, dateOrder) })
	if err != nil {
		return nil, fmt.Errorf("holiday file %s: %w", path, err)
	}
	return holidays, nil
}

func readHolidays(input io.Reader, dateOrder string) (Holidays, error) {
	text, err := csvfile.OpenText(input, csvfile.TextOptions{MaxSize: maxFileSize})
	if err != nil {
		return nil, err
	}
	column := -1
	rows, err := text.FindHeader(func(row []string, _ int, _ rune) bool {
		column = slices.IndexFunc(row, func(name string) bool { return csvfile.NormalizeName(name) == "date" })
		return column >= 0
	})
	if err != nil {
		return nil, fmt.Errorf("expected a column named date: %w", err)
	}
	var dates []daily.Date
	parser := csvfile.TimestampParser{DateOrder: dateOrder, Remedy: "write the dates in the form 2026-01-31"}
	err = rows.VisitRows(func(row []string) error {
		if column >= len(row) {
			return errors.New("the row has no date")
		}
		timestamp, err := parser.Parse(row[column], rows.Line)
		minute := timestamp.Minute + int32(timestamp.OffsetMinutes)
		if err == nil && minute%minutesPerDay != 0 {
			return fmt.Errorf("date is %.40q, expected no time of day", row[column])
		}
		dates = append(dates, daily.Date(minute/minutesPerDay))
		return err
	})
	if err := cmp.Or(err, parser.CheckDateOrder()); err != nil {
		return nil, err
	}
	if len(dates) == 0 {
		return nil, errors.New("no dates follow the header")
	}
	return newHolidays(dates)
}
