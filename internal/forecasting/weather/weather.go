// Package weather holds the public weather data that meters receive with the models: a few values
// per local calendar day, past days and tomorrow's forecast alike. Weather is optional: a nil
// *Series is valid and has no days.
package weather

import (
	"fmt"
	"math"
	"time"

	"blindcohort/internal/protocol/wire"
)

// MaxEncodedDayCount is the number of days that [Series.Encode] keeps: a year of training days, the
// four weeks before them and the forecast.
const MaxEncodedDayCount = 400

const (
	formatVersion = 1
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

// Date is a calendar date, as the number of days since 1970-01-01.
type Date int32

// DateOf returns the calendar date of t in t's own time zone.
func DateOf(t time.Time) Date {
	year, month, day := t.Date()
	return Date(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay)
}

// Midnight returns the start of d in UTC.
func (d Date) Midnight() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// String returns the date in the form 2026-01-31.
func (d Date) String() string { return d.Midnight().Format(time.DateOnly) }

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

func (d *dayCode) Code(c *wire.Codec) {
	wire.Uint8(c, &d.temperature)
	wire.Uint8(c, &d.meanIrradiance)
	wire.Uint8(c, &d.noon)
	wire.Uint8(c, &d.daylight)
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

// FromHourly returns the series of hourly values that start at midnight of start's calendar day, 24
// per day. NaN marks a missing value. irradiance is in W/m² and may be nil.
func FromHourly(start time.Time, temperatureC, irradiance []float32) *Series {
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
	return newSeries(DateOf(start), codes)
}

// Lookup returns the weather of date, or nil if the series does not have it. The caller must not
// modify the result.
func (s *Series) Lookup(date Date) *Day {
	if s == nil {
		return nil
	}
	index := int64(date) - int64(s.first)
	if index < 0 || index >= int64(len(s.days)) || s.codes[index].temperature == 0 {
		return nil
	}
	return &s.days[index]
}

// TruncateAfter returns the part of the series that ends with the date last.
func (s *Series) TruncateAfter(last Date) *Series {
	if s == nil || last < s.first {
		return nil
	}
	count := min(int64(len(s.codes)), int64(last)-int64(s.first)+1)
	return &Series{first: s.first, codes: s.codes[:count], days: s.days[:count]}
}

// CheckLastDate refuses a series whose end is so far after today that it cannot be a forecast. [Series.Merge] and
// [Series.Encode] would drop past days for it.
func (s *Series) CheckLastDate(today Date) error {
	if last := s.GetCoverage().Last; last > today+maxForecastDayCount {
		return fmt.Errorf("the last day %s is %d days after today, and only the %d days up to it would be published; correct or delete the rows after %s",
			last, last-today, MaxEncodedDayCount, today+maxForecastDayCount)
	}
	return nil
}

// encodedSeries is the wire format: version, first date, list of 4-byte days.
type encodedSeries struct {
	first Date
	codes []dayCode
}

func (e *encodedSeries) Code(c *wire.Codec) {
	c.Version(formatVersion)
	wire.Uint32(c, &e.first)
	wire.List(c, &e.codes)
}

// Encode returns the last [MaxEncodedDayCount] days in at most 1,609 bytes. A nil series has an
// empty encoding.
func (s *Series) Encode() []byte {
	if s == nil {
		return nil
	}
	skipped := max(0, len(s.codes)-MaxEncodedDayCount)
	return wire.Marshal(&encodedSeries{first: s.first + Date(skipped), codes: s.codes[skipped:]})
}

// Decode is the inverse of [Series.Encode]. Empty data gives a nil series and no error.
func Decode(data []byte) (*Series, error) {
	if len(data) == 0 {
		return nil, nil
	}
	var encoded encodedSeries
	if err := wire.Unmarshal(data, &encoded); err != nil {
		return nil, fmt.Errorf("weather: %w", err)
	}
	if len(encoded.codes) > MaxEncodedDayCount {
		return nil, fmt.Errorf("weather: series has %d days, expected at most %d", len(encoded.codes), MaxEncodedDayCount)
	}
	if int64(encoded.first)+int64(len(encoded.codes)) > math.MaxInt32 {
		return nil, fmt.Errorf("weather: %d days from day %d exceed the range of dates", len(encoded.codes), encoded.first)
	}
	return newSeries(encoded.first, encoded.codes), nil
}
