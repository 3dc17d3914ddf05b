package weather

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"blindcohort/internal/platform/csvfile"
)

const (
	maxFileSize     = 256 << 20 // after decompression
	maxFileDayCount = 100 * 366
	// minHourlyRowCount is the number of rows per day from which they cannot be daily values.
	minHourlyRowCount = 4
)

// ErrUnknownTimeZone is the error of [Load] for a file in UTC if the homes' zone is nil.
var ErrUnknownTimeZone = errors.New("the timestamps are in UTC, so the homes' local days are unknown; pass their zone, as in --time-zone Europe/Berlin or --time-zone UTC")

// Load reads a CSV file with the columns timestamp, temperature_c and optionally irradiance (W/m², the
// mean of the interval that starts at timestamp, or that ends there if Open-Meteo's names or one such as
// period_end say so). Timestamps that state an offset are converted to zone, the homes' time zone.
// The others are local time, and so are all if zone is nil. Incomplete days are left out; see [Series.DescribeIncompleteDays].
func Load(path string, zone *time.Location) (*Series, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("weather: %w", err)
	}
	defer file.Close()
	series, err := parseFile(file, zone)
	if err != nil {
		return nil, fmt.Errorf("weather file %s: %w", path, err)
	}
	return series, nil
}

func parseFile(file io.ReadSeeker, zone *time.Location) (*Series, error) {
	r, err := csvfile.RetryMonthFirst(file, "", func(dateOrder string) (*tableReader, error) {
		return readSamples(file, zone, dateOrder)
	})
	if err != nil {
		return nil, err
	}
	return r.buildSeries()
}

// tableReader collects the samples of a file.
type tableReader struct {
	columns
	rows       *csvfile.Rows
	zone       *time.Location
	timestamps csvfile.TimestampParser
	numbers    csvfile.NumberParser

	temperatures  sampleList // in °C
	irradiances   sampleList // in irradianceUnit
	statedOffsets map[datedOffset]bool

	zones       *csvfile.ZoneReader
	isOpenMeteo bool
	// hasLocalTime means that some row is not in UTC.
	hasLocalTime bool
	// hasIrradianceMark means that an irradiance has a point or comma. Only there can it separate thousands.
	hasIrradianceMark bool
	// hasClock means that some row is not at the start of its day.
	hasClock bool
	// hasUnusedClock means that a row without a time of day has one in another column.
	hasUnusedClock bool
	isPastTable    bool
	rowCount       int
}

func readSamples(input io.Reader, zone *time.Location, dateOrder string) (*tableReader, error) {
	r := &tableReader{zone: zone, statedOffsets: map[datedOffset]bool{}}
	if err := r.readHeader(input); err != nil {
		return nil, err
	}
	r.timestamps = csvfile.TimestampParser{DateOrder: dateOrder, Remedy: "write the dates in the form 2026-01-31"}
	r.numbers = csvfile.NewNumberParser("", r.rows.Separator, "write the numbers in the form 1234.5")
	r.qualities = map[int][]int{
		r.temperature: listQualityColumns(r.rows.Header, r.temperature, irradiancePattern()), r.irradiance: listQualityColumns(r.rows.Header, r.irradiance, temperaturePattern()),
	}
	_, r.isOpenMeteo = r.rows.FindOpenMeteoOffset()
	var err error
	if r.zones, err = r.rows.NewZoneReader(zone, r.time, r.date, r.hour); err == nil {
		err = cmp.Or(r.rows.VisitRows(r.visitRow), r.timestamps.CheckDateOrder())
	}
	hasSeveralEnergies := r.irradianceUnit.isEnergy && r.irradiances.hasDifferentDuplicates()
	r.temperatures, r.irradiances = r.temperatures.mergeDuplicates(), r.irradiances.mergeDuplicates().removeIrradianceCodes()
	switch {
	case r.temperatureUnit == 0 && r.temperature != absent:
		return nil, fmt.Errorf("column %.40q has no unit; rename it temperature_c, temperature_f or temperature_k", r.rows.Header[r.temperature])
	case err != nil:
		return nil, err
	case len(r.temperatures) == 0:
		return nil, errors.New("no rows with a temperature follow the header")
	case zone == nil && !r.hasLocalTime:
		return nil, ErrUnknownTimeZone
	case (r.irradiance != absent || r.hasUnusedClock) && !r.hasClock && r.rowCount >= minHourlyRowCount*len(r.temperatures):
		return nil, errors.New("each day has several rows but no times of day; rename their column time, or hour if it has numbers")
	case hasSeveralEnergies:
		return nil, fmt.Errorf("column %.40q has different energies for one timestamp, which may be parts of its interval; name the column of their minutes minute, or keep one row per timestamp",
			r.rows.Header[r.irradiance])
	case r.hasIrradianceMark:
		return r, r.numbers.CheckDecimalMark()
	}
	return r, nil
}

func (r *tableReader) readHeader(input io.Reader) error {
	text, err := csvfile.OpenText(input, csvfile.TextOptions{MaxSize: maxFileSize})
	if err != nil {
		return err
	}
	headerErr := fmt.Errorf("%w: expected UTF-8 text with the columns timestamp,temperature_c", csvfile.ErrNoHeader)
	r.rows, err = text.FindHeader(func(row []string, line int, _ rune) bool {
		var err error
		if r.columns, err = findColumns(row); err != nil && len(row) > 1 && !errors.Is(err, errNoTimeColumn) {
			headerErr = fmt.Errorf("line %d: %w", line, err)
		}
		return err == nil
	})
	if errors.Is(err, csvfile.ErrNoHeader) {
		return headerErr
	}
	return err
}

func (r *tableReader) visitRow(row []string) error {
	if r.isPastTable {
		return nil
	}
	err := r.addRow(row)
	if r.isOpenMeteo && errors.Is(err, csvfile.ErrHeaderChange) {
		return r.changeTable(row)
	}
	if err == nil || csvfile.IsSummaryRow(row) {
		return nil
	}
	if isUnitsRow, unitErr := r.applyUnitsRow(row); isUnitsRow || r.rows.IsTitleRow(row) {
		return unitErr
	}
	return err
}

// changeTable finds the hourly table of an Open-Meteo export. One row of current weather may precede it,
// and a daily table may follow it.
func (r *tableReader) changeTable(header []string) (err error) {
	if r.isPastTable = r.rowCount > 1; r.isPastTable {
		return nil
	}
	r.temperatures, r.irradiances = nil, nil
	r.rows.Header, r.rowCount = slices.Clone(header), 0
	r.columns, err = findColumns(header)
	return err
}

func (r *tableReader) addRow(row []string) error {
	if isHeader, err := r.rows.IsRepeatedHeader(row, r.time); isHeader {
		return err
	}
	if err := r.rows.CheckCellCount(row, 1+max(r.date, r.time, r.hour, r.minute, r.timeZone, r.temperature, r.irradiance)); err != nil {
		return err
	}
	t, timeErr := r.parseTimestamp(row)
	temperature, temperatureErr := r.parseValue(row, r.temperature, r.convertToCelsius, -90, 60, "°C")
	limit := float64(maxIrradiance)
	if r.irradianceUnit.isEnergy {
		limit *= hoursPerDay // the step is not known yet
	}
	irradiance, irradianceErr := r.parseValue(row, r.irradiance, func(value float64) float64 { return value * r.irradianceUnit.scale },
		-50, limit, "W/m²; correct that value, or "+irradianceUnitRemedy)
	if err := cmp.Or(timeErr, temperatureErr, irradianceErr); err != nil {
		return err
	}
	r.hasIrradianceMark = r.hasIrradianceMark || r.irradiance != absent && strings.ContainsAny(row[r.irradiance], ".,")
	localTime, isEnd := r.convertToLocalTime(t), r.isEnd || r.isOpenMeteo
	if t.IsEndOfDay && !isEnd && !r.isInstant && r.irradiance != absent {
		return errors.New("the hour 24 shows that the times are the ends of their intervals; rename the column hour_ending or period_end")
	}
	r.rowCount, r.hasClock = r.rowCount+1, r.hasClock || localTime.Hour() != 0
	r.hasUnusedClock = r.hasUnusedClock || t.IsDateOnly && slices.ContainsFunc(row, func(cell string) bool { _, isClock := csvfile.ParseClock(cell); return isClock })
	if t.Base != csvfile.BaseWallClock {
		r.statedOffsets[datedOffset{ConvertToDate(localTime), t.OffsetMinutes}] = true
	}
	s := sample{
		minute:        int32(ConvertToDate(localTime))*minutesPerDay + int32(localTime.Hour()*minutesPerHour+localTime.Minute()),
		writtenMinute: t.Minute + int32(t.OffsetMinutes),
	}
	r.temperatures.addSample(s, r.convertToCelsius(temperature))
	r.irradiances.addSample(s, max(0, irradiance))
	return nil
}

func (r *tableReader) parseTimestamp(row []string) (csvfile.Timestamp, error) {
	text := row[r.time]
	if r.date != absent {
		text = csvfile.JoinDateAndTime(row[r.date], formatClock(text))
	} else if r.hour != absent && !strings.Contains(text, ":") {
		clock := formatClock(row[r.hour])
		if r.minute != absent && clock != row[r.hour] {
			clock = fmt.Sprintf("%s:%02s", row[r.hour], row[r.minute])
		}
		text = csvfile.JoinDateAndTime(text, clock)
	}
	t, err := r.timestamps.Parse(text, r.rows.Line)
	if err == nil {
		err = r.zones.ApplyTo(&t, row)
	}
	if err != nil {
		return t, err
	}
	for _, other := range r.otherTimes {
		if other.Contradicts(row, t, r.zone) {
			return t, fmt.Errorf("columns %.40q and %.40q have different times, %.40q and %.40q; keep only the one for which the values hold",
				r.rows.Header[r.time], r.rows.Header[other.Index], row[r.time], row[other.Index])
		}
	}
	r.hasLocalTime = r.hasLocalTime || t.Base == csvfile.BaseWallClock || t.OffsetMinutes != 0
	return t, nil
}

// convertToLocalTime returns a time whose date and clock are the homes'.
func (r *tableReader) convertToLocalTime(t csvfile.Timestamp) time.Time {
	if t.Base != csvfile.BaseWallClock && r.zone != nil {
		return time.Unix(int64(t.Minute)*60, 0).In(r.zone)
	}
	return time.Unix((int64(t.Minute)+int64(t.OffsetMinutes))*60, 0).UTC()
}

// formatClock turns the number of an hour into a time of day.
func formatClock(text string) string {
	if len(text) <= len("23") {
		return text + ":00"
	}
	return text
}

// parseValue returns the value in the column's unit, or NaN for a missing value, a placeholder or an absent column.
func (r *tableReader) parseValue(row []string, index int, convert func(float64) float64, low, high float64, unit string) (float64, error) {
	if index == absent || csvfile.FindFaultyQuality(row, r.qualities[index]) != absent {
		return math.NaN(), nil
	}
	value, err := r.numbers.Parse(row[index], r.rows.Line)
	if err != nil {
		return 0, fmt.Errorf("column %.40q: %w", r.rows.Header[index], err)
	}
	converted := convert(value)
	isOutOfRange := converted < low || converted > high
	// -99 °F and 9999 Wh/m² are within the range, but are codes too.
	if (isOutOfRange || value < 0 || value >= 9999) && isMissingValueCode(value) {
		return math.NaN(), nil
	}
	if isOutOfRange {
		return 0, fmt.Errorf("%.40s is %.40q, expected %v to %v %s", r.rows.Header[index], row[index], low, high, unit)
	}
	return value, nil
}

// isMissingValueCode reports whether value has the form of -99, -999 or 999.9, which weather services write for a missing value.
func isMissingValueCode(value float64) bool {
	return math.Abs(value) >= 99 && strings.Trim(strconv.FormatFloat(value, 'f', -1, 32), "-9.") == ""
}
