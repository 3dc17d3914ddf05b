// Package weather holds the public weather data that meters receive with the models: a few values
// per local calendar day, past days and tomorrow's forecast alike. Weather is optional: a nil
// *Series is valid and has no days.
package weather

import (
	"fmt"
	"math"
	"slices"
	"time"

	"blindcohort/internal/protocol/daily"
)

const (
	recordSize    = 4 // the fields of a dayCode
	hoursPerDay   = 24
	secondsPerDay = hoursPerDay * 60 * 60

	// maxForecastDayCount is the number of days after today beyond which a date cannot be a weather forecast.
	maxForecastDayCount = 46

	// The resolution of a day's fields. A temperature code of 0 means that the day is missing.
	celsiusPerCode    = 0.5
	minCelsius        = -64
	irradiancePerCode = 2 // W/m²
	hoursPerCode      = 0.1

	// daylightPerDeviation is the width of a half sine divided by its standard deviation.
	daylightPerDeviation = 4.595
)

// Date is a local calendar date.
type Date = daily.Date

// ConvertToDate returns the calendar date of t in t's own time zone.
func ConvertToDate(t time.Time) Date {
	year, month, day := t.Date()
	return Date(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay)
}

// Day is the weather of one calendar day.
type Day struct {
	// TemperatureC is the mean outdoor temperature.
	TemperatureC float32
	// Irradiance is the solar irradiance of each local hour in kW/m², or zero if it is unknown.
	Irradiance [hoursPerDay]float32
}

// Series is the weather of consecutive days. It is immutable and safe for concurrent use.
type Series struct {
	first Date
	codes []dayCode
	days  []Day // decoded from codes
	// incompleteDates lists the days that [Load] has left out, in ascending order.
	incompleteDates []Date
	statedOffsets   map[datedOffset]bool // of the file that [Load] has read
}

// dayCode is the encoding of a day. The hourly irradiance is a half sine around noon.
type dayCode struct {
	temperature, meanIrradiance, noon, daylight uint8
}

func (d dayCode) decode() Day {
	day := Day{TemperatureC: minCelsius + celsiusPerCode*float32(d.temperature)}
	var sum float32
	for hour := range day.Irradiance {
		phase := (float64(hour) + 0.5 - hoursPerCode*float64(d.noon)) / max(1, hoursPerCode*float64(d.daylight))
		if math.Abs(phase) < 0.5 {
			day.Irradiance[hour] = float32(math.Cos(math.Pi * phase))
			sum += day.Irradiance[hour]
		}
	}
	for hour := range day.Irradiance {
		day.Irradiance[hour] *= float32(d.meanIrradiance) * irradiancePerCode * hoursPerDay / 1000 / max(sum, 0.1)
	}
	return day
}

func newSeries(first Date, codes []dayCode) *Series {
	s := &Series{first: first, codes: codes, days: make([]Day, len(codes))}
	for index, code := range codes {
		s.days[index] = code.decode()
	}
	return s
}

// NewSeriesFromHourly returns the series of hourly values that start at midnight of start's calendar day, 24
// per day. NaN marks a missing value. irradiance is in W/m² and may be nil.
func NewSeriesFromHourly(start time.Time, temperatureC, irradiance []float32) *Series {
	codes := make([]dayCode, len(temperatureC)/hoursPerDay)
	for dayIndex := range codes {
		var summary daySummary
		for hour := range hoursPerDay {
			index := dayIndex*hoursPerDay + hour
			summary[hour].temperature.addValue(float64(temperatureC[index]))
			if index < len(irradiance) {
				summary[hour].irradiance.addValue(max(0, float64(irradiance[index])))
			}
		}
		codes[dayIndex] = summary.encode()
	}
	return newSeries(ConvertToDate(start), codes)
}

// FindDay returns the weather of date, or nil if the series does not have it. The caller must not
// modify the result.
func (s *Series) FindDay(date Date) *Day {
	if s == nil {
		return nil
	}
	index := int64(date) - int64(s.first)
	if index < 0 || index >= int64(len(s.days)) || s.codes[index].temperature == 0 {
		return nil
	}
	return &s.days[index]
}

// HasIrradiance reports whether the irradiance of date is known. It may be zero all day.
func (s *Series) HasIrradiance(date Date) bool {
	return s.FindDay(date) != nil && s.codes[date-s.first].noon > 0
}

// TruncateAfter returns the part of the series that ends with the date last.
func (s *Series) TruncateAfter(last Date) *Series {
	if s == nil || last < s.first {
		return nil
	}
	count := min(int64(len(s.codes)), int64(last)-int64(s.first)+1)
	return &Series{first: s.first, codes: s.codes[:count], days: s.days[:count]}
}

// CheckLastDate refuses a series whose end is so far after today that it cannot be a forecast. [daily.Series.Merge] and
// [Series.Encode] would drop past days for it.
func (s *Series) CheckLastDate(today Date) error {
	if last := s.GetCoverage().Last; last > today+maxForecastDayCount {
		return fmt.Errorf("the last day %s is %d days after today, and only the %d days up to it would be published; correct or delete the rows after %s",
			last, last-today, daily.MaxDayCount, today+maxForecastDayCount)
	}
	return nil
}

// convertToRecords returns all days of s as a bundle's records.
func (s *Series) convertToRecords() *daily.Series {
	if s == nil {
		return new(daily.Series)
	}
	series := &daily.Series{First: s.first, RecordSize: recordSize}
	for _, code := range s.codes {
		series.Records = append(series.Records, code.temperature, code.meanIrradiance, code.noon, code.daylight)
	}
	return series
}

// GetCoverage returns the days that [Series.FindDay] finds.
func (s *Series) GetCoverage() daily.Coverage { return s.convertToRecords().GetCoverage() }

// Encode returns the last [daily.MaxDayCount] days in at most 1,610 bytes. A nil series has an
// empty encoding.
func (s *Series) Encode() []byte {
	series := s.convertToRecords()
	skippedCount := max(0, len(series.Records)/recordSize-daily.MaxDayCount)
	series.First, series.Records = series.First+Date(skippedCount), series.Records[skippedCount*recordSize:]
	return series.Encode()
}

// Decode is the inverse of [Series.Encode]. Empty data gives a nil series and no error.
func Decode(data []byte) (*Series, error) {
	series, err := daily.Decode(data)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	if series.RecordSize != recordSize {
		return nil, fmt.Errorf("weather: a day has %d bytes, expected %d", series.RecordSize, recordSize)
	}
	codes := make([]dayCode, 0, len(series.Records)/recordSize)
	for record := range slices.Chunk(series.Records, recordSize) {
		codes = append(codes, dayCode{record[0], record[1], record[2], record[3]})
	}
	return newSeries(series.First, codes), nil
}
