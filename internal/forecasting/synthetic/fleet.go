// Package synthetic generates the hourly readings of a plausible fleet of homes, and the weather
// forecast that goes with them.
//
// Call NewFleet once, then Fleet.Generate for each home. A home's readings are a function of the
// fleet's seed, its meter ID and its profile, and a day's values do not depend on the range of days
// requested, so a simulator can regenerate them instead of storing them.
//
// The package handles plaintext household data, so servers must never import it.
package synthetic

import (
	"fmt"
	"strconv"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// startYear is the calendar year of day 0.
const startYear = 2025

// Fleet holds the calendar and the weather that all homes share. Its time zone is UTC. It is immutable
// and safe for concurrent use.
type Fleet struct {
	seed     uint64
	start    time.Time
	days     []calendarDay // days[0] is day -1
	forecast *weather.Series
}

// Home identifies one home of a fleet.
type Home struct {
	MeterID uint32
	Profile Profile
	// Drift is nil if the home keeps its profile.
	Drift *Drift
	Defects
}

// Drift is a permanent change of profile, such as the installation of a heat pump.
type Drift struct {
	// Day is the first day with the new profile.
	Day     int
	Profile Profile
}

// GetProfile returns the home's profile on the given day.
func (h Home) GetProfile(day int) Profile {
	if h.Drift != nil && day >= h.Drift.Day {
		return h.Drift.Profile
	}
	return h.Profile
}

// NewFleet returns a fleet with the days 0 to dayCount-1. Day 0 is startDayOfYear, where 1 is 1 January.
// A larger dayCount extends the fleet without changing its earlier days.
func NewFleet(seed uint64, startDayOfYear, dayCount int) *Fleet {
	start := time.Date(startYear, time.January, startDayOfYear, 0, 0, 0, 0, time.UTC)
	random := newStream(seed, 0).derive(domainWeather, 0)
	days := generateCalendar(random, start, dayCount)
	var temperatureC, irradiance []float32
	for _, day := range days[1:] {
		temperatureC = append(temperatureC, day.forecastC[:]...)
		for _, kW := range day.forecastIrradiance {
			irradiance = append(irradiance, 1000*kW)
		}
	}
	return &Fleet{seed: seed, start: start, days: days, forecast: weather.NewSeriesFromHourly(start, temperatureC, irradiance)}
}

// GetWeather returns the day-ahead forecast of each of the fleet's days. It differs from the weather that
// the homes experience by 1.2 C and by the cloud cover. Use Series.Through to hide future days.
func (f *Fleet) GetWeather() *weather.Series {
	return f.forecast
}

// GetDayCount returns the number of days in the fleet.
func (f *Fleet) GetDayCount() int {
	return len(f.days) - 1
}

// GetDate returns midnight of the given day.
func (f *Fleet) GetDate(day int) time.Time {
	return f.start.AddDate(0, 0, day)
}

// Generate returns the home's readings for dayCount days from firstDay. An empty home's series has no
// days. Generate panics if the range is not within the fleet's days.
func (f *Fleet) Generate(home Home, firstDay, dayCount int) *readings.Hourly {
	if firstDay < 0 || dayCount < 0 || firstDay+dayCount > f.GetDayCount() {
		panic(fmt.Sprintf("synthetic: firstDay %d and dayCount %d exceed the fleet's %d days", firstDay, dayCount, f.GetDayCount()))
	}
	series := &readings.Hourly{MeterID: strconv.FormatUint(uint64(home.MeterID), 10), Start: f.GetDate(firstDay)}
	if home.IsEmpty {
		return series
	}
	series.KWh = make([]float32, dayCount*hoursPerDay)
	random := newStream(f.seed, home.MeterID)
	days := f.days[firstDay : firstDay+dayCount+1]
	unchangedDayCount := dayCount
	if home.Drift != nil {
		unchangedDayCount = min(max(home.Drift.Day-firstDay, 0), dayCount)
		newHousehold(random, home.Drift.Profile).fillDays(series.KWh[unchangedDayCount*hoursPerDay:], days[unchangedDayCount:])
	}
	newHousehold(random, home.Profile).fillDays(series.KWh, days[:unchangedDayCount+1])
	if home.HasOutliers {
		addOutliers(series.KWh, random, firstDay)
	}
	if home.GapFraction > 0 {
		home.addGaps(series.KWh, random, firstDay)
	}
	return series
}
