package profiles

import (
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/weather"
)

// HourlyLoad holds kWh by local clock hour.
type HourlyLoad [hourCount]float64

// ComputeSum returns the kWh of a day with 24 hours.
func (l *HourlyLoad) ComputeSum() (sum float64) {
	for _, kWh := range l {
		sum += kWh
	}
	return sum
}

// Demand is the net import of all homes of one group on one day.
type Demand struct {
	Group     int
	HomeCount int
	Expected  HourlyLoad
	// NoiseSD is the standard deviation that the privacy noise gives Expected before shrinkage. It excludes the errors of the
	// weather forecast and of the regression.
	NoiseSD HourlyLoad
}

// UsesWeather reports whether the profiles depend on the weather, and not only on the calendar.
func (e *Estimate) UsesWeather() bool { return e.basis.hasWeather }

// HasAllSeasons reports whether the measured days span a year.
func (e *Estimate) HasAllSeasons() bool { return e.basis.hasSeasons }

// ForecastDemand returns the demand of each released group on date. series may be nil unless [Estimate.UsesWeather].
func (e *Estimate) ForecastDemand(series *weather.Series, holidays calendar.Holidays, date weather.Date) ([]Demand, error) {
	day, isFound := findConditions(series, holidays, date)
	switch {
	case !isFound && e.basis.hasWeather:
		return nil, fmt.Errorf("the weather has no complete day %s", date)
	case !day.hasIrradiance() && e.basis.needsIrradiance(date):
		return nil, fmt.Errorf("the weather has no irradiance on %s, and the profiles were measured with it: add an irradiance column", date)
	}
	var demands []Demand
	regressors := e.basis.computeRegressors(&day)
	for slotIndex, homeCount := range e.listReleasedGroups {
		g := &e.groups[slotIndex]
		demand := Demand{Group: slotIndex, HomeCount: int(math.Round(homeCount))}
		for hour := range regressors {
			load := regressors[hour].computeDot(&g.profile[hour])
			variance := g.computeNoiseVariance(hour, &regressors[hour]) + load*load*g.varianceSum/(g.sizeSum*g.sizeSum)
			demand.Expected[hour], demand.NoiseSD[hour] = homeCount*load, homeCount*math.Sqrt(variance)
		}
		demands = append(demands, demand)
	}
	return demands, nil
}

// needsIrradiance reports whether all measured days within two weeks of the season of date had irradiance, which those of
// a polar night have not. Without such days, the whole period decides.
func (b *basis) needsIrradiance(date weather.Date) bool {
	const yearDayCount, maxDistance = 365, 14
	isDarkInSeason := func(day conditions) bool {
		distance := max(date-day.date, day.date-date) % yearDayCount
		return min(distance, yearDayCount-distance) <= maxDistance && !day.hasIrradiance()
	}
	return slices.ContainsFunc(b.days, func(day conditions) bool { return day.hasIrradiance() }) && !slices.ContainsFunc(b.days, isDarkInSeason)
}

// ListExpected returns each group's expected kWh at hour.
func ListExpected(demands []Demand, hour int) []float64 {
	expected := make([]float64, len(demands))
	for index := range demands {
		expected[index] = demands[index].Expected[hour]
	}
	return expected
}

// ScaleToTotal adjusts the groups' loads to add up to totalKWh. Each takes a part of the difference in proportion to its
// magnitude, which also works if their sum is near zero or has another sign.
func ScaleToTotal(loads []float64, totalKWh float64) {
	const minWeight = 1e-9 // divides the total evenly among loads of zero
	var sum, weightSum float64
	for _, load := range loads {
		sum, weightSum = sum+load, weightSum+max(math.Abs(load), minWeight)
	}
	for index, load := range loads {
		loads[index] += (totalKWh - sum) * max(math.Abs(load), minWeight) / weightSum
	}
}
