// Package homes gives the meters of a scenario their synthetic readings and their weather.
//
// Round 1 starts after Data.HistoryDays days, and each round adds Data.DaysPerRound. The days after the
// last round are held out.
package homes

import (
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/daily"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
)

const (
	// HeldOutDayCount is the number of days on which forecasts are scored.
	HeldOutDayCount = 14
	// LaterDayCount is the number of days on which load profiles are scored.
	LaterDayCount = 365
	// maxDayCount covers the days that a meter trains on, and their own history.
	maxDayCount = daily.MaxDayCount
	// forecastHistoryDayCount covers the days from which a forecast mixes the models, and their history.
	forecastHistoryDayCount = 56
)

// Homes generates readings on demand. It is immutable and safe for concurrent use.
type Homes struct {
	scenario   *scenario.Scenario
	population *population.Population
	fleet      *synthetic.Fleet
}

// New returns the homes of the population of s.
func New(s *scenario.Scenario, p *population.Population) *Homes {
	h := &Homes{scenario: s, population: p}
	h.fleet = synthetic.NewFleet(s.Seed, s.Data.StartDayOfYear, h.countDays(s.RoundCount)+max(HeldOutDayCount, s.CountProfileYears()*LaterDayCount))
	return h
}

// countDays returns the number of days that precede round. Measurement rounds add none.
func (h *Homes) countDays(round int) int {
	return h.scenario.Data.HistoryDays + (min(round, h.scenario.RoundCount)-1)*h.scenario.Data.DaysPerRound
}

// GenerateReadings returns the readings that meter id has in round.
func (h *Homes) GenerateReadings(id identity.MeterID, round int) *readings.Hourly {
	dayCount := min(h.countDays(round), maxDayCount)
	return h.fleet.Generate(h.describeHome(id, round), h.countDays(round)-dayCount, dayCount)
}

// GenerateTestReadings returns the latest readings of meter id followed by the held-out days, and the
// index of the first of those. The meter must have [population.DefectNone].
func (h *Homes) GenerateTestReadings(id identity.MeterID) (home *readings.Hourly, firstDayIndex int) {
	lastRound := h.scenario.RoundCount
	firstDayIndex = min(h.countDays(lastRound), forecastHistoryDayCount)
	return h.fleet.Generate(h.describeHome(id, lastRound), h.countDays(lastRound)-firstDayIndex, firstDayIndex+HeldOutDayCount), firstDayIndex
}

// GetMeasuredPeriod returns the last day and the number of the days with readings in a measurement round.
func (h *Homes) GetMeasuredPeriod() (lastDay weather.Date, dayCount int) {
	dayCount = h.countDays(h.scenario.RoundCount)
	return weather.ConvertToDate(h.fleet.GetDate(dayCount - 1)), dayCount
}

// GenerateLaterLoad returns the load of meter id on the days after the measurement, without the defects of its readings.
func (h *Homes) GenerateLaterLoad(id identity.MeterID) *readings.Hourly {
	home := h.describeHome(id, h.scenario.RoundCount)
	home.Defects = synthetic.Defects{}
	return h.fleet.Generate(home, h.countDays(h.scenario.RoundCount), LaterDayCount)
}

// GetWeather returns the weather that is known in round: the past days and the next day's forecast.
func (h *Homes) GetWeather(round int) *weather.Series {
	return h.fleet.GetWeather().TruncateAfter(weather.ConvertToDate(h.fleet.GetDate(h.countDays(round))))
}

// GetTestWeather returns the day-ahead weather forecasts of all days, the held-out ones included.
func (h *Homes) GetTestWeather() *weather.Series { return h.fleet.GetWeather() }

// describeHome returns the home with its last change of profile up to round. A change shows in the
// readings that its round adds.
func (h *Homes) describeHome(id identity.MeterID, round int) synthetic.Home {
	data, defect := &h.scenario.Data, h.population.GetMeter(id).Defect
	home := synthetic.Home{MeterID: uint32(id), Profile: h.population.GetProfile(id, 0), Defects: synthetic.Defects{
		IsEmpty:         defect == population.DefectEmpty,
		HasOutliers:     defect == population.DefectOutlier,
		GapFraction:     data.GapFraction,
		GapMeanHours:    data.GapMeanHours,
		IntervalMinutes: data.IntervalMinutes,
	}}
	for _, change := range h.population.ListGroupChanges(id) {
		if change.Round <= round {
			home.Profile = h.population.GetProfile(id, change.Round-1)
			home.Drift = &synthetic.Drift{Day: h.countDays(change.Round - 1), Profile: h.scenario.Groups[change.GroupIndex].Profile}
		}
	}
	return home
}
