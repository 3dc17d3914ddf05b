package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// minWeatherFraction of the measured days must have weather, if any is published. Homes upload once a year, so a measurement
// on a part of the period cannot be repeated.
const minWeatherFraction = 0.9

// StartMeasurement starts a measurement of the load profiles, or continues this year's. A zero LastDay or HomeCount is derived
// from the cluster.
func (c *Client) StartMeasurement(ctx context.Context, parameters profiles.Parameters, roundCount int) error {
	report, err := c.waitForReport(ctx, 1, func(report *overview.Report) error {
		if len(report.QueuedChanges) > 0 && !report.IsMeasuring() {
			return errors.New("queued changes must be published first, which happens when the open round ends")
		}
		return nil
	})
	if err != nil {
		return err
	}
	if report.Policy == nil || report.Policy.ProfileYears == 0 {
		return errors.New(control.NoProfileBudgetRemedy)
	}
	forecaster, err := models.ParseParameters(report.Policy.Recipe.Model)
	if err != nil {
		return fmt.Errorf("load profiles need the built-in forecaster: %w", err)
	}
	parameters.Holidays = forecaster.Holidays
	parameters.HomeCount = cmp.Or(parameters.HomeCount, report.Policy.FleetSize)
	if !report.IsMeasuring() {
		if parameters.LastDay, err = chooseLastDay(parameters, report.Weather, weather.ConvertToDate(time.Now())); err != nil {
			return err
		}
	}
	request := &control.MeasurementRequest{RoundCount: roundCount}
	if request.Record, err = parameters.NewRecord(time.Now()); err != nil {
		return err
	}
	return c.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.StartMeasurement(ctx, request) })
}

// chooseLastDay returns the end of a period that the published weather covers. published may be nil.
func chooseLastDay(p profiles.Parameters, published *control.WeatherStatus, today weather.Date) (weather.Date, error) {
	if p.LastDay >= today {
		return 0, fmt.Errorf("--last-day is %s, expected a day before today, %s", p.LastDay, today)
	}
	if published == nil {
		return cmp.Or(p.LastDay, today-1), nil
	}
	first, last := weather.ConvertToDate(published.FirstDate.UTC()), weather.ConvertToDate(published.LastDate.UTC())
	p.LastDay = cmp.Or(p.LastDay, min(last, today-1))
	coveredCount := max(int(min(last, p.LastDay)-max(first, p.GetFirstDay()))+1-published.MissingDayCount, 0)
	if coveredCount < max(profiles.MinDayCount, int(minWeatherFraction*float64(p.DayCount))) {
		return 0, fmt.Errorf("the published weather has %d of the %d days from %s to %s, and each home can upload only once a year: "+
			"publish the archived forecasts of those days with `blindcohort operator weather WEATHER_FILE`, or measure a shorter period with --day-count",
			coveredCount, p.DayCount, p.GetFirstDay(), p.LastDay)
	}
	return p.LastDay, nil
}
