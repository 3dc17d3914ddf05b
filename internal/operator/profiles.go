package operator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

// Profiles is the latest measurement of a backup that has results.
type Profiles struct {
	*profiles.Estimate
	Record *measurement.Record
	// HasEarlierGroups means that the backup's models have changed since the measurement.
	HasEarlierGroups bool
}

// NewProfiles returns an error if backup has no results.
func NewProfiles(backup *control.Backup) (p Profiles, err error) {
	if p.Record, err = measurement.FindLatest(backup.Measurements); err == nil {
		p.HasEarlierGroups = !control.HasGroups(p.Record, &backup.Optimizer)
		p.Estimate, err = profiles.NewEstimate(p.Record)
	}
	if err == nil && len(p.ListClippedGroups()) > 0 && p.CountCoveredHomes() == 0 {
		err = fmt.Errorf("the measurement of %s has no usable group.%s", p.Record.GetStartTime().Format(time.DateOnly), strings.TrimSuffix(p.DescribeOmissions(), "."))
	}
	return p, err
}

// FindFleetProfiles returns the latest results of backup whose groups cover the fleet, or else the latest results.
func FindFleetProfiles(backup *control.Backup) (Profiles, error) {
	for earlier := *backup; len(earlier.Measurements) > 0; earlier.Measurements = earlier.Measurements[:len(earlier.Measurements)-1] {
		if p, err := NewProfiles(&earlier); err == nil && p.CoversFleet() {
			return p, nil
		}
	}
	return NewProfiles(backup)
}

// DescribeSource says what the profiles were measured on.
func (p Profiles) DescribeSource() string {
	var coverage string
	if dayCount, isPartial := p.CountMeasuredDays(); isPartial {
		coverage = fmt.Sprintf(" In at least one group, most homes have readings on only %d of those days, so other seasons have no forecast.", dayCount)
	}
	if err := p.CheckOutages(); err != nil {
		coverage += fmt.Sprintf(" Note that %v.", err)
	}
	return fmt.Sprintf("The measurement of %s covers %s to %s. It has %d uploads (rounds: %d), %.0f%% of them in released groups, and is scaled to %d homes.%s",
		p.Record.GetStartTime().Format(time.DateOnly), p.GetFirstDay(), p.LastDay, p.Record.CountReceipts(), len(p.Record.Rounds),
		100*min(p.ComputeMeasuredShare(), 1), p.HomeCount, p.DescribeOmissions()+coverage)
}

// DescribeOmissions returns sentences about the homes that no group includes, each after a space. It is empty if there are none.
func (p Profiles) DescribeOmissions() (text string) {
	if !p.CoversFleet() {
		text = fmt.Sprintf(" Its groups have only %d of the %d homes.", p.CountCoveredHomes(), p.HomeCount)
	}
	if slotIndexes := p.ListClippedGroups(); len(slotIndexes) > 0 {
		text += fmt.Sprintf(" The groups %v are omitted, because their load is far above --mean-load %v and was clipped. "+
			"A further round can correct that, if enough homes have yet to upload.", slotIndexes, p.MeanLoadKW)
	}
	return text
}

// ListWarnings returns what a reader of the profiles must know.
func (p Profiles) ListWarnings() (warnings []string) {
	if p.HasEarlierGroups {
		warnings = append(warnings, "the models have changed since the measurement, so its groups may differ from the current slots")
	}
	if p.Record.IsVersion1 {
		warnings = append(warnings, "an earlier release started this measurement, and counted a home's days without readings as days without load")
	}
	return warnings
}

// PublishPlots shows the groups' daily shapes on the dashboard.
func (c *Client) PublishPlots(ctx context.Context, p Profiles) error {
	return c.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.SetPlots(ctx, p.newPlots()) })
}

// PublishMissingPlots is [Client.PublishPlots] if the dashboard lacks the plots of the latest results.
func (c *Client) PublishMissingPlots(ctx context.Context, p Profiles) error {
	report, err := c.waitForReport(ctx, 2, func(*overview.Report) error { return nil }) // a shorter history has no plots
	if err != nil || !report.LacksPlots() {
		return err
	}
	return c.PublishPlots(ctx, p)
}

func (p Profiles) newPlots() *control.Plots {
	const marginSigmas = 1.96
	plots := &control.Plots{
		StartUnix: p.Record.StartUnix, RoundCount: len(p.Record.Rounds),
		Caption: p.DescribeSource() + " Each line is a mean over the days on which most of its homes have readings. Bars hold 95% of the privacy noise.",
	}
	groups := p.DescribeGroups()
	addPlot := func(title, days string, getShape func(*profiles.Description) (shape *profiles.HourlyLoad, noiseSD float64)) {
		plot := control.Plot{Title: title, Unit: "kW per home" + days, AxisLabel: "hour, in the homes' local time"}
		for _, group := range groups {
			shape, noiseSD := getShape(&group)
			line := control.PlotLine{
				SlotIndex: group.Group, Label: fmt.Sprintf("Slot %d, %d homes, %d days", group.Group, group.HomeCount, group.DayCount), Margin: float32(marginSigmas * noiseSD),
			}
			for _, kWh := range shape {
				line.Values = append(line.Values, float32(kWh))
			}
			plot.Lines = append(plot.Lines, line)
		}
		plots.Plots = append(plots.Plots, plot)
	}
	if p.UsesWeather() {
		addPlot("Demand on cold days", ", on the coldest quarter of the days", func(d *profiles.Description) (*profiles.HourlyLoad, float64) { return d.ColdShape, d.ColdNoiseSD })
		addPlot("Demand on warm days", ", on the warmest quarter of the days", func(d *profiles.Description) (*profiles.HourlyLoad, float64) { return d.WarmShape, d.WarmNoiseSD })
	} else {
		addPlot("Demand on a mean day", "", func(d *profiles.Description) (*profiles.HourlyLoad, float64) { return d.Shape, d.NoiseSD })
	}
	return plots
}
