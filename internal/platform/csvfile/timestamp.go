package csvfile

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
)

// The years that a timestamp may have.
const (
	minYear = 1900
	maxYear = 2099
)

const minutesPerDay = 24 * 60

// Values of TimestampParser.DateOrder.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"
	YearFirst  = "ymd"
)

var (
	// ErrMonthFirst means that earlier dates were wrongly read day-first. See [RetryMonthFirst].
	ErrMonthFirst      = errors.New("the dates are month-first")
	errTimestampSyntax = errors.New("expected a form such as 2026-01-31T18:00:00+01:00, 31.01.2026 18:00 or Unix time")
)

// TimeBase says what a timestamp's minute counts.
type TimeBase uint8

const (
	// BaseOffset is UTC, and the timestamp's offset gives the local time.
	BaseOffset TimeBase = iota
	// BaseUTC is UTC; only a time zone gives the local time.
	BaseUTC
	// BaseWallClock is local time; only a time zone gives UTC.
	BaseWallClock
)

// Timestamp is a parsed point in time.
type Timestamp struct {
	// Minute is the nearest minute, counted from 1970-01-01 in Base. Second is the remainder, from -30 to 29.
	Minute        int32
	OffsetMinutes int16
	Second        int8
	Base          TimeBase
	// IsDateOnly means that the text has no time of day, and IsEndOfDay that it has 24:00.
	IsDateOnly, IsEndOfDay bool
}

// AssumeOffset gives t the offset, unless it states its own relation to UTC.
func (t *Timestamp) AssumeOffset(minutes int16) {
	if t.Base == BaseWallClock {
		t.Minute, t.OffsetMinutes, t.Base = t.Minute-int32(minutes), minutes, BaseOffset
	}
}

// TimestampParser parses the timestamps of one file. Where day and month could be exchanged it reads
// day-first until a date decides; CheckDateOrder fails if none did.
type TimestampParser struct {
	// DateOrder is DayFirst, MonthFirst, YearFirst, or empty while it is unknown.
	DateOrder string
	// Remedy ends an error about the date order.
	Remedy string

	ambiguousDate string
	ambiguousLine int
	// The first timestamp of ten digits decides whether they all are YYYYMMDDHH or Unix seconds.
	hasTenDigits, isDateAndHour bool
	// shortDate is the last date with a two-digit year. yearStepBalance counts the changes of date that keep
	// the first field but not the last, minus those that keep the last and the dates that end with a four-digit year.
	shortDate       [3]int
	yearStepBalance int
	// mayBeYearFirst means that the first such date is also a different, plausible date with its year first.
	mayBeYearFirst bool
}

// RetryMonthFirst calls read, and after [ErrMonthFirst] calls it again from the start of input.
func RetryMonthFirst[T any](input io.Seeker, dateOrder string, read func(dateOrder string) (T, error)) (T, error) {
	result, err := read(dateOrder)
	if errors.Is(err, ErrMonthFirst) {
		if _, seekErr := input.Seek(0, io.SeekStart); seekErr == nil {
			return read(MonthFirst)
		}
	}
	return result, err
}

// CheckDateOrder fails if the dates so far leave the order of day and month ambiguous.
func (p *TimestampParser) CheckDateOrder() error {
	if p.yearStepBalance > 0 {
		return fmt.Errorf("the last field of the dates changes most often, so the two-digit year seems to be first; %s", p.Remedy)
	}
	if p.yearStepBalance == 0 && p.mayBeYearFirst {
		return fmt.Errorf("the two-digit year of the date %02d/%02d/%02d may be first or last, and no other date decides; %s", p.shortDate[0], p.shortDate[1], p.shortDate[2], p.Remedy)
	}
	if p.DateOrder == "" && p.ambiguousDate != "" {
		return fmt.Errorf("line %d: date %q may be day-first or month-first, and no other date decides; %s", p.ambiguousLine, p.ambiguousDate, p.Remedy)
	}
	return nil
}

// Parse reads a date with an optional time of day and offset, or Unix seconds or milliseconds.
func (p *TimestampParser) Parse(text string, line int) (Timestamp, error) {
	if t, isValid := parseISO(text); isValid {
		return t, nil
	}
	t, err := p.parseText(text, line)
	if err != nil {
		return t, fmt.Errorf("timestamp %.40q: %w", text, err)
	}
	return t, nil
}

// JoinDateAndTime returns the timestamp of a row that has both columns. The time column may hold a
// whole timestamp, and a spreadsheet may have added midnight to the date.
func JoinDateAndTime(date, clock string) string {
	if !StartsWithClock(clock) {
		return clock
	}
	for _, midnight := range []string{" 00:00:00", "T00:00:00", " 00:00", " 0:00"} {
		date = strings.TrimSuffix(date, midnight)
	}
	return date + " " + clock
}

// StartsWithClock reports whether text starts with a time of day instead of a date.
func StartsWithClock(text string) bool {
	s := scanner(text)
	_, _, isValid := s.scanClock()
	return isValid && (s == "" || strings.IndexByte(text[:min(len(text), 3)], ':') > 0)
}

// StartsWithDate reports whether text starts with a date.
func StartsWithDate(text string) bool {
	s := scanner(text)
	_, err := new(TimestampParser).scanDate(&s, 0)
	return err == nil
}

// parseISO reads the most common forms by position, which is much faster than parseText: a prefix of
// isoForm, whose T may be a space and whose offset may be negative or Z.
func parseISO(text string) (t Timestamp, isValid bool) {
	const isoForm = "9999-99-99T99:99:00+99:99"
	const clockIndex, secondsIndex, offsetIndex = 11, 16, 19
	isUTC := len(text) == offsetIndex+1 && text[offsetIndex] == 'Z'
	if isUTC {
		text = text[:offsetIndex]
	}
	if len(text) != secondsIndex && len(text) != offsetIndex && len(text) != len(isoForm) {
		return t, false
	}
	for index := range len(text) {
		actual, expected := text[index], isoForm[index]
		if expected == '9' && isDigit(actual) || actual == expected || expected == 'T' && actual == ' ' || expected == '+' && actual == '-' {
			continue
		}
		return t, false
	}
	dayMinute, err := convertDate(parseDigits(text[:4]), parseDigits(text[5:7]), parseDigits(text[8:10]))
	hour, minute := parseDigits(text[clockIndex:clockIndex+2]), parseDigits(text[clockIndex+3:secondsIndex])
	t, isValid = Timestamp{Minute: dayMinute + int32(hour*60+minute), Base: BaseWallClock}, err == nil && hour < 24 && minute < 60
	if isUTC {
		t.AssumeOffset(0)
	} else if len(text) == len(isoForm) {
		s := scanner(text[offsetIndex:])
		offsetMinutes, isOffsetValid := s.scanOffset()
		t.AssumeOffset(offsetMinutes)
		isValid = isValid && isOffsetValid
	}
	return t, isValid
}

func (p *TimestampParser) parseText(text string, line int) (Timestamp, error) {
	s := scanner(text)
	if digits := s.scanDigits(); len(digits) == 9 || len(digits) == 10 || len(digits) == 13 {
		if s.skipPrefix(".") {
			s.scanDigits()
		}
		if s == "" {
			return p.parseInteger(digits, line)
		}
	}
	s = scanner(text)
	dayMinute, err := p.scanDate(&s, line)
	if s := scanner(text); err != nil && len(s.scanDigits()) == len("45000") {
		return Timestamp{}, errors.New("it may be a spreadsheet's serial number; format the column as dates")
	} else if err != nil {
		return Timestamp{}, err
	}
	t := Timestamp{Minute: dayMinute, Base: BaseWallClock}
	if s.skipAny("Tt ,"); s == "" {
		t.IsDateOnly = true
		return t, nil
	}
	clockMinute, second, isValid := s.scanClock()
	t.Minute, t.Second, t.IsEndOfDay = t.Minute+clockMinute, second, clockMinute == minutesPerDay && second >= 0
	if s.skipAny(" "); isValid && s != "" {
		var offsetMinutes int16
		offsetMinutes, isValid = s.scanOffset()
		t.AssumeOffset(offsetMinutes)
		s.skipPrefix(" UTC") // as in "+0000 UTC"
	}
	if !isValid || s != "" {
		return t, errTimestampSyntax
	}
	return t, nil
}

// parseInteger reads Unix seconds or milliseconds, or YYYYMMDDHH.
func (p *TimestampParser) parseInteger(digits string, line int) (Timestamp, error) {
	if len(digits) == len("YYYYMMDDHH") && (!p.hasTenDigits || p.isDateAndHour) {
		t, err := p.parseText(digits+"00", line)
		if !p.hasTenDigits {
			p.hasTenDigits, p.isDateAndHour = true, err == nil
		}
		if err == nil {
			return t, nil
		} else if p.isDateAndHour {
			return t, errors.New("it is not YYYYMMDDHH like the first one; write the timestamps in the form 2026-01-31T18:00:00+01:00")
		}
	}
	seconds, err := strconv.ParseInt(digits[:min(len(digits), 10)], 10, 64)
	if err != nil {
		return Timestamp{}, err
	}
	const firstDateOf2021 = 21_01_01_00_00 // as Unix time, in July 2036
	if len(digits) == len("YYMMDDHHMM") && seconds >= firstDateOf2021 {
		return Timestamp{}, errors.New("it may be YYMMDDHHMM or a Unix time after 2035; write the timestamps in the form 2026-01-31T18:00:00+01:00")
	}
	return ConvertUnixTime(seconds)
}

// ConvertUnixTime converts seconds since 1970-01-01 UTC.
func ConvertUnixTime(seconds int64) (Timestamp, error) {
	if year := time.Unix(seconds, 0).UTC().Year(); year < minYear || year > maxYear {
		return Timestamp{}, fmt.Errorf("the Unix time %d is not in the years %d to %d", seconds, minYear, maxYear)
	}
	return Timestamp{Minute: int32((seconds + 30) / 60), Second: int8((seconds+30)%60 - 30), Base: BaseUTC}, nil
}

// scanDate returns the wall-clock minute at which the date starts.
func (p *TimestampParser) scanDate(s *scanner, line int) (int32, error) {
	original := *s
	if digits := s.scanDigits(); len(digits) >= 8 {
		*s = original[8:]
		return convertDate(parseDigits(digits[:4]), parseDigits(digits[4:6]), parseDigits(digits[6:8]))
	}
	*s = original
	s.skipWeekday()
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
	if p.DateOrder == YearFirst && !isFirstName {
		return convertDate(2000+first, second, year)
	}
	if len(third) == 2 {
		if p.DateOrder == "" && !isFirstName && !isSecondName && separator == "-" {
			return 0, fmt.Errorf("the position of the two-digit year is ambiguous; %s", p.Remedy)
		}
		p.observeShortDate([3]int{first, second, year}, isFirstName || isSecondName || separator == ".")
		year += 2000
	} else {
		p.yearStepBalance--
	}
	switch {
	case isFirstName:
		return convertDate(year, first, second)
	case isSecondName, separator == "." && p.DateOrder == "":
		return convertDate(year, second, first)
	}
	if err := p.observeDate(first, second, string(original), line); err != nil {
		return 0, err
	}
	if p.DateOrder == MonthFirst {
		return convertDate(year, first, second)
	}
	return convertDate(year, second, first)
}

// observeShortDate collects evidence on the position of a two-digit year. isConventional marks a form whose year is usually last.
func (p *TimestampParser) observeShortDate(date [3]int, isConventional bool) {
	if p.shortDate[0] == 0 && p.DateOrder == "" && !isConventional {
		_, err := convertDate(2000+date[0], date[1], date[2])
		p.mayBeYearFirst = err == nil && date[0] != date[2] && 2000+date[0] <= time.Now().Year()+1
	}
	switch {
	case date == p.shortDate:
	case date[2] == p.shortDate[2]:
		p.yearStepBalance--
	case date[0] == p.shortDate[0]:
		p.yearStepBalance++
	}
	p.shortDate = date
}

// observeDate fixes the date order at the first date with a field above 12.
func (p *TimestampParser) observeDate(first, second int, text string, line int) error {
	switch {
	case p.DateOrder != "":
	case first > 12:
		p.DateOrder = DayFirst
	case second > 12 && p.ambiguousDate != "":
		return fmt.Errorf("%w; %s", ErrMonthFirst, p.Remedy)
	case second > 12:
		p.DateOrder = MonthFirst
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

// ParseClock parses a time of day without a date, such as "18:30".
func ParseClock(text string) (minute int32, isValid bool) {
	s := scanner(text)
	minute, _, isValid = s.scanClock()
	return minute, isValid && s == "" && strings.Contains(text, ":")
}
