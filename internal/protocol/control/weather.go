package control

import (
	"context"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/daily"
	"blindcohort/internal/protocol/wire"
)

// RouteMergeWeather is a route of the coordinator, for operators.
const RouteMergeWeather protocol.Route = "POST /weather-days/{request}/after/{previous}"

// MergeWeather adds the days of an encoded weather series to the bundle's as soon as no round is open; see [daily.Series.Merge].
func (g Group) MergeWeather(ctx context.Context, series []byte) error {
	return g.postChange(ctx, wire.Func(func(c *wire.Codec) { c.Bytes(&series) }), RouteMergeWeather)
}

// WeatherStatus says which of the homes' calendar days have weather. Each date is given as its midnight in UTC.
type WeatherStatus struct {
	FirstDate time.Time `json:"first_date"`
	LastDate  time.Time `json:"last_date"`
	DayCount  int       `json:"day_count"`
	// MissingDayCount is the number of days between the two dates that have none.
	MissingDayCount int `json:"missing_day_count"`
}

// NewWeatherStatus describes an encoded weather series. It returns nil if meters would find no day in it.
func NewWeatherStatus(encoded []byte) *WeatherStatus {
	series, err := daily.Decode(encoded)
	if err != nil {
		return nil
	}
	coverage := series.GetCoverage()
	if coverage.DayCount == 0 {
		return nil
	}
	return &WeatherStatus{coverage.First.GetMidnight(), coverage.Last.GetMidnight(), coverage.DayCount, int(coverage.Last-coverage.First) + 1 - coverage.DayCount}
}
