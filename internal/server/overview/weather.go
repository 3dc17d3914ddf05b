package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/control"
)

// DescribeWeatherDays returns a phrase such as "3 days (2027-01-09 to 2027-01-11)". days may be nil.
func DescribeWeatherDays(days *control.WeatherStatus) string {
	if days == nil {
		return "no day"
	}
	first, last := days.FirstDate.Format(time.DateOnly), days.LastDate.Format(time.DateOnly)
	switch {
	case days.DayCount == 1:
		return fmt.Sprintf("1 day (%s)", first)
	case days.MissingDayCount > 0:
		return fmt.Sprintf("%d days (%s to %s, with %d missing)", days.DayCount, first, last, days.MissingDayCount)
	}
	return fmt.Sprintf("%d days (%s to %s)", days.DayCount, first, last)
}

// GetWeatherEnd returns the end of the last published day, taken as a day in UTC. The report must have weather.
func (r *Report) GetWeatherEnd() time.Time { return r.Weather.LastDate.AddDate(0, 0, 1) }

// DescribeWeather says which days the published weather covers.
func (r *Report) DescribeWeather() string {
	if r.Weather == nil {
		return "none is published, so meters forecast from their readings alone"
	}
	text := DescribeWeatherDays(r.Weather)
	if time.Until(r.GetWeatherEnd()) < 24*time.Hour {
		text += "; meters forecast later days from their readings alone"
	}
	return text
}
