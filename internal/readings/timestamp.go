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

// scanner is the unread part of a timestamp.
type scanner string

func (s *scanner) scanWhile(isAccepted func(byte) bool) string {
	length := 0
	for length < len(*s) && isAccepted((*s)[length]) {
		length++
	}
	prefix := string((*s)[:length])
	*s = (*s)[length:]
	return prefix
}

func (s *scanner) scanDigits() string {
	return s.scanWhile(isDigit)
}

func (s *scanner) skipAny(characters string) string {
	return s.scanWhile(func(b byte) bool { return strings.IndexByte(characters, b) >= 0 })
}

// skipPrefix removes prefix, in any letter case, and reports whether it was there.
func (s *scanner) skipPrefix(prefix string) bool {
	isPresent := len(*s) >= len(prefix) && strings.EqualFold(string((*s)[:len(prefix)]), prefix)
	if isPresent {
		*s = (*s)[len(prefix):]
	}
	return isPresent
}

// scanDateField reads a number or an English month name. It returns 0 if there is neither.
func (s *scanner) scanDateField() (value int, isMonthName bool) {
	if digits := s.scanDigits(); digits != "" {
		return parseDigits(digits[:min(len(digits), 5)]), false
	}
	name := s.scanWhile(func(b byte) bool { return b|0x20 >= 'a' && b|0x20 <= 'z' })
	for month := time.January; month <= time.December; month++ {
		if full := scanner(month.String()); len(name) >= 3 && full.skipPrefix(name) {
			return int(month), true
		}
	}
	return 0, false
}

// scanClock reads H:MM[:SS[.F]] [AM|PM] or HHMM[SS]. 24:00 is the end of the day.
func (s *scanner) scanClock() (minuteOfDay int32, isValid bool) {
	hours, minutes, seconds := s.scanDigits(), "", "00"
	switch {
	case len(hours) == 4:
		hours, minutes = hours[:2], hours[2:]
	case len(hours) == 6:
		hours, minutes, seconds = hours[:2], hours[2:4], hours[4:]
	case s.skipPrefix(":"):
		if minutes = s.scanDigits(); s.skipPrefix(":") {
			if seconds = s.scanDigits(); s.skipPrefix(".") {
				s.scanDigits()
			}
		}
	}
	if hours == "" || len(hours) > 2 || len(minutes) != 2 || len(seconds) != 2 {
		return 0, false
	}
	hour, minute, second := parseDigits(hours), parseDigits(minutes), parseDigits(seconds)
	s.skipAny(" ")
	if isAfternoon := s.skipPrefix("PM"); isAfternoon || s.skipPrefix("AM") {
		if hour > 12 {
			return 0, false
		}
		if hour %= 12; isAfternoon {
			hour += 12
		}
	}
	total := hour*60 + minute + (second+30)/60
	return int32(total), minute < 60 && second < 60 && total <= minutesPerDay
}

// scanOffset reads Z, UTC or GMT, or a signed HH, HHMM or HH:MM, or both.
func (s *scanner) scanOffset() (minutes int16, isValid bool) {
	if (s.skipPrefix("Z") || s.skipPrefix("UTC") || s.skipPrefix("GMT")) && *s == "" {
		return 0, true
	}
	sign, hours, remainder := s.skipAny("+-"), s.scanDigits(), "00"
	if len(hours) == 4 {
		hours, remainder = hours[:2], hours[2:]
	} else if s.skipPrefix(":") {
		remainder = s.scanDigits()
	}
	if len(sign) != 1 || hours == "" || len(hours) > 2 || len(remainder) != 2 {
		return 0, false
	}
	minutes = int16(parseDigits(hours)*60 + parseDigits(remainder))
	isValid = minutes <= 14*60 && remainder < "60"
	if sign == "-" {
		minutes = -minutes
	}
	return minutes, isValid
}

func isDigit(b byte) bool {
	return b >= '0' && b <= '9'
}

// parseDigits converts at most nine decimal digits.
func parseDigits(digits string) (value int) {
	for index := range len(digits) {
		value = value*10 + int(digits[index]-'0')
	}
	return value
}
