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
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// MeasureOptions holds the operator's choices. A zero field takes its value from this year's measurement, or else its default.
type MeasureOptions struct {
	LastDay                         weather.Date
	DayCount, HomeCount, RoundCount int
	MeanLoadKW                      float64
	// AllowsUntrained permits a measurement although no round has trained the models that define the groups.
	AllowsUntrained bool
	// AllowsNoWeather permits profiles that depend only on the calendar.
	AllowsNoWeather bool
}

// StartMeasurement starts a measurement of the load profiles, or continues this year's.
func (c *Client) StartMeasurement(ctx context.Context, options MeasureOptions) error {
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
	backup, err := c.GetBackup(ctx)
	if err != nil {
		return err
	}
	return c.CallCoordinator(ctx, func(coordinator control.Group) error {
		publicData, err := coordinator.GetPublicData(ctx)
		if err != nil {
			return err
		}
		request, err := options.newRequest(report.Status, backup, publicData, time.Now())
		if err != nil {
			return protocol.Errorf(protocol.Conflict, "%v", err) // so that it is not retried
		}
		return coordinator.StartMeasurement(ctx, request)
	})
}

// CheckMeasurementEnded returns an error if a training round would end a measurement that can still continue.
func (c *Client) CheckMeasurementEnded(ctx context.Context) error {
	report, err := c.GetReport(ctx)
	if err == nil && report.Measurement != nil && report.Measurement.IsInterrupted {
		return errors.New("training is not resumed: " + control.InterruptedMeasurementRemedy)
	}
	return err
}

// newRequest refuses a new measurement that cannot be right. The coordinator refuses other parameters for one that continues.
func (o MeasureOptions) newRequest(status *control.Status, backup *control.Backup, publicData []byte, now time.Time) (*control.MeasurementRequest, error) {
	forecaster, err := models.ParseParameters(status.Policy.Recipe.Model)
	if err != nil {
		return nil, fmt.Errorf("load profiles need the built-in forecaster: %w", err)
	}
	series, err := weather.Decode(publicData)
	if err != nil {
		return nil, err
	}
	last, stored := new(measurement.Record), profiles.Parameters{}
	if count := len(backup.Measurements); count > 0 && backup.Measurements[count-1].IsCurrent(now) {
		last = &backup.Measurements[count-1]
		if stored, err = profiles.ParseParameters(last); err != nil {
			return nil, err
		}
	}
	continues := last.HasResults() || last.StartUnix != 0 && status.IsMeasurementRound && status.Phase != protocol.PhaseIdle.String()
	if !continues && hasDefaultLastDay(last, stored) {
		stored.LastDay = 0
	}
	today := weather.ConvertToDate(now)
	parameters := profiles.Parameters{
		LastDay:    cmp.Or(o.LastDay, stored.LastDay, profiles.ChooseLastDay(series, today)),
		DayCount:   cmp.Or(o.DayCount, stored.DayCount, profiles.DefaultDayCount),
		Holidays:   forecaster.Holidays,
		MeanLoadKW: cmp.Or(o.MeanLoadKW, stored.MeanLoadKW, profiles.DefaultMeanLoadKW),
		HomeCount:  cmp.Or(o.HomeCount, stored.HomeCount, status.Policy.FleetSize),
	}
	request := &control.MeasurementRequest{RoundCount: cmp.Or(o.RoundCount, last.Progress.RoundLimit, countPlannedRounds(status), profiles.DefaultRoundCount)}
	if request.Record, err = parameters.NewRecord(now); err != nil {
		return nil, err
	}
	switch {
	case continues && parameters.LastDay == stored.LastDay && parameters.DayCount == stored.DayCount && parameters.MeanLoadKW == stored.MeanLoadKW:
		request.Record.IsVersion1, request.Record.ValueCount, request.Record.Parameters = last.IsVersion1, last.ValueCount, last.Parameters
	case continues:
	default:
		if err := parameters.CheckPeriod(series, today); err != nil {
			return nil, err
		}
		if err := o.checkWeatherAndGroups(status, backup, series, last); err != nil {
			return nil, err
		}
	}
	return request, nil
}

// checkWeatherAndGroups refuses a measurement without weather or trained groups, unless o permits that, or the request of last has.
func (o MeasureOptions) checkWeatherAndGroups(status *control.Status, backup *control.Backup, series *weather.Series, last *measurement.Record) error {
	if series.GetCoverage().DayCount == 0 && !o.AllowsNoWeather && (last.StartUnix == 0 || len(last.PublicData) > 0) {
		return errors.New("no weather is published, and each home can upload only once a year: publish the archived forecasts with " +
			"`blindcohort operator weather WEATHER_FILE`, or pass --allow-no-weather if the homes' load does not depend on the weather")
	}
	if status.Policy.Recipe.SlotCount > 1 && backup.Optimizer.CountTrainedSteps() == 0 && len(backup.Ancestors) == 0 && !o.AllowsUntrained && !control.HasGroups(last, &backup.Optimizer) {
		return errors.New("no round has trained the groups yet, and each home can upload only once a year: train them first, or pass --allow-untrained")
	}
	return nil
}

// hasDefaultLastDay reports whether the operator left the end of the period to the start of record.
func hasDefaultLastDay(record *measurement.Record, parameters profiles.Parameters) bool {
	series, err := weather.Decode(record.PublicData)
	return err == nil && parameters.LastDay == profiles.ChooseLastDay(series, weather.ConvertToDate(time.Unix(record.StartUnix, 0)))
}

func countPlannedRounds(status *control.Status) int {
	if status.Measurement == nil {
		return 0
	}
	return status.Measurement.PlannedRoundCount
}
