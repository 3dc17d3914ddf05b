package operator

import (
	"context"
	"fmt"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/control"
)

// Profiles is the latest measurement of a backup that has results.
type Profiles struct {
	*profiles.Estimate
	Record *measurement.Record
}

// NewProfiles returns an error if backup has no results.
func NewProfiles(backup *control.Backup) (p Profiles, err error) {
	if p.Record, err = measurement.FindLatest(backup.Measurements); err == nil {
		p.Estimate, err = profiles.NewEstimate(p.Record)
	}
	return p, err
}

// DescribeSource says what the profiles were measured on.
func (p Profiles) DescribeSource() string {
	return fmt.Sprintf("The measurement of %s covers %s to %s. It has %d uploads (rounds: %d), %.0f%% of them in released groups, and is scaled to %d homes.",
		p.Record.GetStartTime().Format(time.DateOnly), p.GetFirstDay(), p.LastDay, p.Record.CountReceipts(), len(p.Record.Rounds),
		100*min(p.ComputeMeasuredShare(), 1), p.HomeCount)
}

// PublishPlots shows the groups' daily shapes on the dashboard.
func (c *Client) PublishPlots(ctx context.Context, p Profiles) error {
	plots := &control.Plots{StartUnix: p.Record.StartUnix, RoundCount: len(p.Record.Rounds), Caption: p.DescribeSource()}
	groups := p.DescribeGroups()
	addPlot := func(title string, getShape func(*profiles.Description) *profiles.HourlyLoad) {
		plot := control.Plot{Title: title, Unit: "kW per home", AxisLabel: "hour"}
		for _, group := range groups {
			line := control.PlotLine{SlotIndex: group.Group, Label: fmt.Sprintf("Slot %d, %d homes", group.Group, group.HomeCount)}
			for _, kWh := range getShape(&group) {
				line.Values = append(line.Values, float32(kWh))
			}
			plot.Lines = append(plot.Lines, line)
		}
		plots.Plots = append(plots.Plots, plot)
	}
	if p.UsesWeather() {
		addPlot("Demand on cold days", func(group *profiles.Description) *profiles.HourlyLoad { return group.ColdShape })
		addPlot("Demand on warm days", func(group *profiles.Description) *profiles.HourlyLoad { return group.WarmShape })
	} else {
		addPlot("Demand on a mean day", func(group *profiles.Description) *profiles.HourlyLoad { return group.Shape })
	}
	return c.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.SetPlots(ctx, plots) })
}
