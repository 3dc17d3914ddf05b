package readings

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"blindcohort/internal/platform/csvfile"
)

// minReadingMinute is 1980-01-01. An earlier date is a clock that was never set.
const minReadingMinute = 3652 * minutesPerDay

// longIntervalMinutes is the shortest stated length that exceeds an hour and the jitter of both its bounds.
const longIntervalMinutes = 71

// timeForm is how a table's time cells are written. The first data row decides for all.
type timeForm uint8

const (
	formUnknown timeForm = iota
	formInstant
	formPeriod // a start and an end
	formNumber // the interval's number within its day
)

// timeReader reads the time of each row of a table.
type timeReader struct {
	*layout
	collector *collector
	parser    csvfile.TimestampParser
	form      timeForm
	firstLine int
	// lastDate is the date of rows that have none: that of a section row, or of the row above.
	lastDate string
	// row is nil for the timestamps of a header.
	row []string
	// Of the rows that have an end, some have one that equals their start, and some another.
	hasEqualEnd, hasOtherEnd bool
	// zoneConflict is the first of titleZones that would change a timestamp.
	titleZones   []csvfile.TitleZone
	zoneConflict *csvfile.TitleZone
}

// readSectionRow reports whether row has only a date, which then applies to the rows below it.
func (r *timeReader) readSectionRow(row []string) bool {
	date := ""
	for _, cell := range row {
		if cell != "" && date != "" {
			return false
		} else if cell != "" {
			date = cell
		}
	}
	if strings.Contains(date, ":") || !csvfile.StartsWithDate(date) || r.isWide() {
		return false
	}
	r.lastDate = date
	return true
}

// readSample returns a sample with the row's time.
func (r *timeReader) readSample(row []string, line int) (sample, error) {
	if r.date != absent && row[r.date] != "" {
		r.lastDate = row[r.date]
	}
	r.row = row
	s, err := r.parseSample(row[r.time], line)
	if err == nil && r.form == formInstant {
		s.setStatedMinutes(r.measureRow(row))
	}
	return s, err
}

// measureRow returns the minutes that row's end or duration states, or 0.
func (r *timeReader) measureRow(row []string) int32 {
	if r.end != absent && r.end != r.time && r.end < len(row) {
		if minutes, isValid := measurePeriod(row[r.time], row[r.end]); isValid {
			length := r.measureLongPeriod(row[r.time], row[r.end], minutes)
			isEqual := minutes == 0 && length == 0
			if r.hasEqualEnd, r.hasOtherEnd = r.hasEqualEnd || isEqual, r.hasOtherEnd || !isEqual; length >= longIntervalMinutes {
				return length
			} else if minutes > 60 {
				return 0
			}
			return minutes
		}
	}
	if r.duration == absent || r.duration >= len(row) {
		return 0
	}
	duration, _ := strconv.ParseInt(row[r.duration], 10, 32)
	if r.isDurationInSeconds || !r.isDurationInMinutes && duration > 60 && duration%300 == 0 {
		duration /= 60
	}
	return int32(duration)
}

// checkEnds fails if the time column is read as the start, and only repeats the end.
func (r *timeReader) checkEnds() error {
	if !r.hasEqualEnd || r.hasOtherEnd || r.collector.Timestamps == IntervalEnd || r.collector.Values == Cumulative {
		return nil
	}
	return fmt.Errorf("column %q equals column %q, so it is not the start of the intervals; if it is their end, pass --time-column %[2]q, and otherwise --ignore-column %[2]q",
		r.names[r.time], r.names[r.end])
}

// measureLongPeriod returns the minutes from start to end if they exceed an hour, and otherwise less than longIntervalMinutes.
// clockMinutes is the result of measurePeriod, which ignores their dates and offsets.
func (r *timeReader) measureLongPeriod(start, end string, clockMinutes int32) int32 {
	parser := r.parser // The end must not affect the file's date order.
	startTime, startErr := parser.Parse(start, 0)
	endTime, endErr := parser.Parse(end, 0)
	if startErr != nil || endErr != nil || startTime.Base != endTime.Base {
		// An end without a date may be a whole day later, as in 00:00 to 24:00 or to 23:59.
		if clockMinutes < -60 || endErr != nil && (clockMinutes == 0 || clockMinutes == -1) {
			return clockMinutes + minutesPerDay
		}
		return clockMinutes
	}
	minutes := endTime.Minute - startTime.Minute
	if minutes+int32(endTime.OffsetMinutes-startTime.OffsetMinutes) < longIntervalMinutes {
		return 0
	}
	return minutes
}

// setStatedMinutes counts the last minute of an interval, as in 00:00 to 00:14, and ignores an invalid length.
func (s *sample) setStatedMinutes(minutes int32) {
	if minutes%5 == 4 {
		minutes++
	}
	if minutes >= longIntervalMinutes || minutes >= 5 && isValidInterval(int(minutes)) {
		s.statedMinutes = uint16(min(minutes, math.MaxUint16))
	}
}

func (r *timeReader) parseSample(text string, line int) (s sample, err error) {
	if r.form == formUnknown {
		r.form = r.detectForm(text)
		defer func() {
			if err != nil {
				r.form = formUnknown
			}
		}()
	}
	switch r.form {
	case formPeriod:
		return r.parsePeriod(text, line)
	case formNumber:
		return r.parseNumber(text, line)
	default:
		return r.parseInstant(text, line)
	}
}

func (r *timeReader) detectForm(text string) timeForm {
	if _, isNumber := parseIntervalNumber(text); isNumber && !csvfile.StartsWithClock(text) && r.lastDate != "" {
		return formNumber
	}
	start, end, isPeriod := csvfile.SplitPeriod(text)
	// In "2026-01-31T06:00-07:00" the second part is an offset. Without the T, only its size tells.
	if len(end) == len("07:00") && text == start+"-"+end && !csvfile.StartsWithClock(text) {
		length, _ := measurePeriod(start, end)
		isPeriod = length > 0 && length <= 60 && strings.Count(start, ":") == 1 && !strings.Contains(start, "T")
	}
	if isPeriod {
		return formPeriod
	}
	return formInstant
}

// measurePeriod returns the minutes between two times of day, from -720 to 719.
func measurePeriod(start, end string) (minutes int32, isValid bool) {
	getMinute := func(text string) (int32, error) {
		t, err := (&csvfile.TimestampParser{DateOrder: DayFirst}).Parse(csvfile.JoinDateAndTime("2000-01-01", text), 0)
		if err != nil {
			t, err = (&csvfile.TimestampParser{DateOrder: MonthFirst}).Parse(text, 0)
		}
		return (t.Minute + int32(t.OffsetMinutes)) % minutesPerDay, err
	}
	startMinute, startErr := getMinute(start)
	endMinute, endErr := getMinute(end)
	return (endMinute-startMinute+minutesPerDay*3/2)%minutesPerDay - minutesPerDay/2, startErr == nil && endErr == nil
}

// parsePeriod uses the start. The end only has to be plausible, since exports disagree on how to write
// it when the clocks change.
func (r *timeReader) parsePeriod(text string, line int) (sample, error) {
	start, end, _ := csvfile.SplitPeriod(text)
	length, isValid := measurePeriod(start, end)
	if !isValid || length < -60 || length > 120 {
		return sample{}, fmt.Errorf("the period is %.80q, expected a start and an end at most an hour apart", text)
	}
	if r.collector.Timestamps = IntervalStart; r.time != absent {
		r.collector.startColumn = r.names[r.time]
	}
	s, err := r.parseInstant(start, line)
	s.setStatedMinutes(length)
	return s, err
}

// parseNumber leaves the conversion to resolveIntervalNumbers, which needs the whole file. Until then
// the sample's minute is the day's plus the number, which keeps the order of the rows.
func (r *timeReader) parseNumber(text string, line int) (sample, error) {
	number, isNumber := parseIntervalNumber(text)
	if !isNumber {
		return sample{}, fmt.Errorf("the interval number is %.40q, expected 0 to %d", text, maxIntervalNumber)
	}
	s, err := r.parseInstant(csvfile.JoinDateAndTime(r.lastDate, "00:00"), line)
	s.minute += int32(number)
	r.collector.hasIntervalNumbers = true
	if err == nil && number < len(r.collector.numberCounts) {
		r.collector.numberCounts[number]++
	}
	return s, err
}

func (r *timeReader) parseInstant(text string, line int) (sample, error) {
	if r.lastDate != "" {
		text = csvfile.JoinDateAndTime(r.lastDate, text)
	}
	t, err := r.parser.Parse(text, line)
	if err != nil && r.lastDate == "" && csvfile.StartsWithClock(text) {
		return sample{}, fmt.Errorf("the time %.40q has no date; pass --date-column", text)
	} else if err != nil {
		return sample{}, err
	}
	if t.Minute < minReadingMinute {
		return sample{}, fmt.Errorf("timestamp %.40q is before 1980", text)
	}
	if err := r.applyStatements(&t); err != nil {
		return sample{}, statementError{err}
	}
	r.zoneConflict = cmp.Or(r.zoneConflict, csvfile.FindZoneConflict(r.titleZones, t, r.collector.TimeZone))
	if t.IsEndOfDay {
		r.collector.endOfDayLine = cmp.Or(r.collector.endOfDayLine, line)
		r.collector.endOfDayCount++
	} else if (t.Minute+int32(t.OffsetMinutes))%minutesPerDay == 0 {
		r.collector.midnightCount++
	}
	if r.firstLine == 0 {
		r.firstLine, r.collector.timeBase = line, t.Base
	}
	if t.Base != r.collector.timeBase {
		return sample{}, fmt.Errorf("timestamp %.40q and that of line %d differ in kind; use offsets, local time or Unix time throughout", text, r.firstLine)
	}
	return sample{minute: t.Minute, second: t.Second, offsetMinutes: t.OffsetMinutes, line: uint32(line)}, nil
}

// statementError is about a readable timestamp that another statement of its table contradicts.
type statementError struct{ error }

// applyStatements gives t the offset that the header or its row states. It fails if they state another zone or another time.
func (r *timeReader) applyStatements(t *csvfile.Timestamp) error {
	if r.hasOffset {
		t.AssumeOffset(r.offsetMinutes)
	}
	// The row of a whole day, or of an interval's number, has only the midnight that starts it.
	isDay, zoneCell := r.isWide() || r.form == formNumber, ""
	if r.zone != absent && r.zone < len(r.row) && !isDay {
		zoneCell = r.row[r.zone]
	}
	if err := r.zoneStatements.ApplyTo(t, zoneCell); err != nil || isDay {
		return err
	}
	for _, other := range r.otherTimes {
		if other.Contradicts(r.row, *t, r.collector.TimeZone) {
			return fmt.Errorf("columns %q and %q have different times, %.40q and %.40q; name the intervals' column with --time-column",
				r.names[r.time], r.names[other.Index], r.row[r.time], r.row[other.Index])
		}
	}
	return nil
}
