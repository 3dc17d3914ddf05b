package profiles

import (
	"fmt"

	"blindcohort/internal/forecasting/weather"
)

// minWeatherFraction of the measured days must have weather, if any is published. Homes upload once a year, so a measurement
// on a part of the period cannot be repeated.
const minWeatherFraction = 0.9

// ChooseLastDay returns the default end of the period: yesterday, or the last day of series if that is earlier.
func ChooseLastDay(series *weather.Series, today weather.Date) weather.Date {
	if coverage := series.GetCoverage(); coverage.DayCount > 0 {
		return min(coverage.Last, today-1)
	}
	return today - 1
}

// CheckPeriod returns an error if the meters no longer store the period, or if series, the published weather, covers too little of it.
func (p Parameters) CheckPeriod(series *weather.Series, today weather.Date) error {
	const reason, weatherRemedy = "and each home can upload only once a year", "publish the archived forecasts of those days with `blindcohort operator weather WEATHER_FILE`"
	if p.LastDay >= today {
		return fmt.Errorf("--last-day is %s, expected a day before today, %s", p.LastDay, today)
	}
	if oldestDay := today - storedDayCount; p.GetFirstDay() < oldestDay {
		remedy := "measure up to a later --last-day, for which `blindcohort operator weather WEATHER_FILE` must have published the weather"
		if dayCount := int(p.LastDay-oldestDay) + 1; dayCount >= MinDayCount {
			remedy += fmt.Sprintf(", or pass --day-count %d", dayCount)
		}
		return fmt.Errorf("the period from %s to %s starts before the %d days that meters store, %s: %s", p.GetFirstDay(), p.LastDay, storedDayCount, reason, remedy)
	}
	minCount := max(MinDayCount, int(minWeatherFraction*float64(p.DayCount)))
	if count := len(p.listDays(series, true)); count < minCount {
		return fmt.Errorf("the published weather has %d of the %d days from %s to %s, %s: %s, or measure a shorter period with --day-count",
			count, p.DayCount, p.GetFirstDay(), p.LastDay, reason, weatherRemedy)
	}
	if count := len(p.listDays(series, false)); count < minCount {
		return fmt.Errorf("the published weather has an irradiance on only %d of the %d days from %s to %s, %s: %s, with an irradiance on all or on none of them",
			count, p.DayCount, p.GetFirstDay(), p.LastDay, reason, weatherRemedy)
	}
	return nil
}
