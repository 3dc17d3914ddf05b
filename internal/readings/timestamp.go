package readings

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The years that a reading may have.
const (
	minYear = 1980
	maxYear = 2099
)

var (
	// errMonthFirst asks for a second pass: earlier dates were read day-first.
	errMonthFirst      = errors.New("the dates are month-first; pass --date-order mdy")
	errTimestampSyntax = errors.New("expected a form such as 2026-01-31T18:00:00+01:00, 31.01.2026 18:00 or Unix time")
)

// timestamp is a parsed point in time, rounded to the minute.
type timestamp struct {
	minute        int32 // see sample.minute
	offsetMinutes int16
	base          timeBase
}

// timestampParser parses the timestamps of one file. Where day and month could be exchanged it reads
// day-first until a date decides; checkDateOrder fails if none did.
type timestampParser struct {
	dateOrder     string
	ambiguousDate string
	ambiguousLine int
}

func (p *timestampParser) checkDateOrder() error {
	if p.dateOrder == "" && p.ambiguousDate != "" {
		return fmt.Errorf("line %d: date %q may be day-first or month-first, and no other date decides; pass --date-order dmy or mdy", p.ambiguousLine, p.ambiguousDate)
	}
	return nil
}

// parse reads a date with an optional time of day and offset, or Unix seconds or milliseconds.
func (p *timestampParser) parse(text string, line int) (timestamp, error) {
	t, err := p.parseText(text, line)
	if err != nil {
		return t, fmt.Errorf("timestamp %.40q: %w", text, err)
	}
	return t, nil
}

func (p *timestampParser) parseText(text string, line int) (timestamp, error) {
	s := scanner(text)
	if digits := s.scanDigits(); s == "" && (len(digits) == 9 || len(digits) == 10 || len(digits) == 13) {
		return parseUnixTime(digits)
	}
	s = scanner(text)
	dayMinute, err := p.scanDate(&s, line)
	if err != nil {
		return timestamp{}, err
	}
	t := timestamp{minute: dayMinute, base: baseWallClock}
	if s.skipAny("Tt ,"); s == "" {
		return t, nil
	}
	clockMinute, isValid := s.scanClock()
	t.minute += clockMinute
	if s.skipAny(" "); isValid && s != "" {
		t.offsetMinutes, isValid = s.scanOffset()
		t.minute, t.base = t.minute-int32(t.offsetMinutes), baseOffset
	}
	if !isValid || s != "" {
		return t, errTimestampSyntax
	}
	return t, nil
}

func parseUnixTime(digits string) (timestamp, error) {
	seconds, err := strconv.ParseInt(digits[:min(len(digits), 10)], 10, 64)
	if err != nil {
		return timestamp{}, err
	}
	return convertUnixTime(seconds)
}

func convertUnixTime(seconds int64) (timestamp, error) {
	if year := time.Unix(seconds, 0).UTC().Year(); year < minYear || year > maxYear {
		return timestamp{}, fmt.Errorf("the Unix time %d is not in the years %d to %d", seconds, minYear, maxYear)
	}
	return timestamp{minute: int32((seconds + 30) / 60), base: baseUTC}, nil
}

// scanDate returns the wall-clock minute at which the date starts.
func (p *timestampParser) scanDate(s *scanner, line int) (int32, error) {
	original := *s
	if digits := s.scanDigits(); len(digits) >= 8 {
		*s = original[8:]
		return convertDate(parseDigits(digits[:4]), parseDigits(digits[4:6]), parseDigits(digits[6:8]))
	}
	*s = original
	const separators = "-/., "
	first, isFirstName := s.scanDateField()
	separator := s.skipAny(separators)
	second, isSecondName := s.scanDateField()
	s.skipAny(separators)
	third := s.scanDigits()
	if first <= 0 || second <= 0 || third == "" || len(third) > 4 {
		return 0, errTimestampSyntax
	}
	if first > 31 {
		return convertDate(first, second, parseDigits(third))
	}
	year := parseDigits(third)
	if len(third) == 2 {
		if p.dateOrder == "" && !isFirstName && !isSecondName && separator == "-" {
			return 0, errors.New("the position of the two-digit year is ambiguous; pass --date-order dmy or mdy if it is last")
		}
		year += 2000
	}
	switch {
	case isFirstName:
		return convertDate(year, first, second)
	case isSecondName, separator == "." && p.dateOrder == "":
		return convertDate(year, second, first)
	}
	if err := p.observeDate(first, second, string(original), line); err != nil {
		return 0, err
	}
	if p.dateOrder == MonthFirst {
		return convertDate(year, first, second)
	}
	return convertDate(year, second, first)
}

// observeDate fixes the date order at the first date with a field above 12.
func (p *timestampParser) observeDate(first, second int, text string, line int) error {
	switch {
	case p.dateOrder != "":
	case first > 12:
		p.dateOrder = DayFirst
	case second > 12 && p.ambiguousDate != "":
		return errMonthFirst
	case second > 12:
		p.dateOrder = MonthFirst
	case first != second && p.ambiguousDate == "":
		p.ambiguousDate, p.ambiguousLine = text, line
	}
	return nil
}

func convertDate(year, month, day int) (int32, error) {
	if year < minYear || year > maxYear {
		return 0, fmt.Errorf("the year is %d, expected %d to %d", year, minYear, maxYear)
	}
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if month < 1 || month > 12 || day < 1 || day > 28 && date.Day() != day {
		return 0, fmt.Errorf("day %d of month %d does not exist", day, month)
	}
	return int32(date.Unix() / 60), nil
}

// parseClock parses a time of day without a date, such as "18:30".
func parseClock(text string) (minute int32, isValid bool) {
	s := scanner(text)
	minute, isValid = s.scanClock()
	return minute, isValid && s == "" && strings.Contains(text, ":")
}
