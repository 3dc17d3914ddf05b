package operations

import (
	"fmt"
	"slices"
	"strconv"

	"blindcohort/internal/platform/chart"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

const maxColumnTickCount = 7

// newLossChart plots one line for all slots: that of a single slot is mostly noise, and jumps when meters change slots.
func newLossChart(training *overview.Training) *chart.Chart {
	line := chart.Line{Label: "Mean of the released slots; bars hold 95% of the privacy noise", HasMarkers: true}
	for _, estimate := range training.Losses {
		column := slices.IndexFunc(training.Rounds, func(summary control.RoundSummary) bool { return summary.Round == estimate.Round })
		addPoint(&line, column, estimate.Loss)
		line.Ranges = append(line.Ranges, chart.Range{X: float64(column), Low: estimate.Loss - estimate.Margin, High: estimate.Loss + estimate.Margin})
	}
	return newColumnChart("Noised loss by round", "step", listSteps(training.Rounds), []chart.Line{line})
}

func newSizeChart(rounds []control.RoundSummary) *chart.Chart {
	var lines []chart.Line
	for column, summary := range rounds {
		for index, slot := range summary.Slots {
			if index == len(lines) {
				lines = append(lines, chart.Line{Label: fmt.Sprintf("Slot %d", index), ColorIndex: index, HasMarkers: true})
			}
			if slot.Released {
				addPoint(&lines[index], column, slot.Size)
			}
		}
	}
	return newColumnChart("Noised size of each slot by round", "step", listSteps(rounds), lines)
}

func listSteps(rounds []control.RoundSummary) (steps []string) {
	for _, summary := range rounds {
		steps = append(steps, overview.FormatStep(summary.Step))
	}
	return steps
}

// newPlotChart draws plot on the scale of all plots.
func newPlotChart(plot control.Plot, plots []control.Plot) *chart.Chart {
	var columns []string
	for _, line := range plot.Lines {
		for len(columns) < len(line.Values) {
			columns = append(columns, strconv.Itoa(len(columns)))
		}
	}
	c := newColumnChart(plot.Title, plot.AxisLabel, columns, listPlotLines(plot))
	for _, other := range plots {
		c.ScaleLines = append(c.ScaleLines, listPlotLines(other)...)
	}
	return c
}

func listPlotLines(plot control.Plot) []chart.Line {
	lines := make([]chart.Line, len(plot.Lines))
	for index, line := range plot.Lines {
		lines[index] = chart.Line{Label: line.Label, ColorIndex: line.SlotIndex, HasMarkers: true}
		for column, value := range line.Values {
			addPoint(&lines[index], column, float64(value))
			lines[index].Ranges = append(lines[index].Ranges, chart.Range{X: float64(column), Low: float64(value - line.Margin), High: float64(value + line.Margin)})
		}
	}
	return lines
}

// addPoint leaves a gap if line has no point in the previous column.
func addPoint(line *chart.Line, column int, value float64) {
	followsGap := len(line.Points) > 0 && line.Points[len(line.Points)-1].X != float64(column-1)
	line.Points = append(line.Points, chart.Point{X: float64(column), Y: value, FollowsGap: followsGap})
}

// newColumnChart returns a chart whose x coordinates are indexes into columns. The last column always has a tick.
func newColumnChart(title, xLabel string, columns []string, lines []chart.Line) *chart.Chart {
	c := &chart.Chart{Title: title, XLabel: xLabel, MinX: -0.5, MaxX: float64(len(columns)) - 0.5, MinSpanFraction: 0.1, Lines: lines}
	for index := len(columns) - 1; index >= 0; index -= (len(columns) + maxColumnTickCount - 1) / maxColumnTickCount {
		c.XTicks = append(c.XTicks, chart.Tick{Position: float64(index), Label: columns[index]})
	}
	return c
}
