package worker

import (
	"fmt"
	"time"

	"blindcohort/internal/learning/forecast"
	"blindcohort/internal/learning/weather"
	"blindcohort/internal/outputfile"
	"blindcohort/internal/readings"
)

// forecastFormat follows no symbolic link, with which any writer of the directory could redirect the forecast.
var forecastFormat = outputfile.Format{
	Name: "a forecast", Method: outputfile.ReplaceEntry, IsPublic: true,
	Matches: outputfile.MatchPrefix(`^timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh\b`),
}

// selectDays returns the days to forecast: the one in which the readings end and the next. Readings that
// arrive late, but are not stale, get every further day up to the clock's tomorrow.
func selectDays(home *readings.Home, now time.Time) (firstDayIndex, dayCount int) {
	start := home.Hourly.Start
	findDayIndex := func(t time.Time) int { return int(weather.DateOf(t.In(start.Location())) - weather.DateOf(start)) }
	firstDayIndex, dayCount = findDayIndex(home.End), 2
	if now.Sub(home.End) <= maxReadingsAge {
		dayCount += max(findDayIndex(now)-firstDayIndex, 0)
	}
	return firstDayIndex, dayCount
}

// formatForecast returns one CSV row per hour of each local day: 23 or 25 when the clocks change.
func formatForecast(days []forecast.Day, issueTime time.Time) []byte {
	content := []byte("timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh,issued_at\n")
	for _, day := range days {
		issuedAt := issueTime.In(day.Start.Location()).Format(time.RFC3339)
		for start := day.Start; start.Day() == day.Start.Day(); start = start.Add(time.Hour / 2) {
			if start.Minute() != 0 { // some clocks change by half an hour
				continue
			}
			hour := day.Hours[start.Hour()]
			content = fmt.Appendf(content, "%s,%.4f,%.4f,%.4f,%.4f,%s\n",
				start.Format(time.RFC3339), hour.Expected, hour.Low, hour.Median, hour.High, issuedAt)
		}
	}
	return content
}
