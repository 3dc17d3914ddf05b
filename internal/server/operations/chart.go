package operations

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

const (
	maxColumnTickCount = 7
	// paletteSize is the number of slot colors in dashboard.css.
	paletteSize = 8
)

// chart is a line chart with labeled columns. Its positions are percentages of the plot area.
type chart struct {
	Label, Unit, AxisLabel  string
	ValueTicks, ColumnTicks []tick
	Series                  []series
}

type tick struct {
	Position float64
	Label    string
}

type series struct {
	Label string
	Color int
	Path  string // SVG path data, with a gap wherever a column has no sample
	// Markers has a segment of length zero per point, which a round line cap turns into a dot.
	Markers string
	Margins string // a vertical segment per point
}

// sample is a noised figure of one column, with the margin of its noise if that is known.
type sample struct{ value, margin float64 }

// samples is the input of one series.
type samples struct {
	label    string
	color    int
	byColumn map[int]sample
}

// newLossChart plots one line for all slots: that of a single slot is mostly noise, and jumps when meters change slots.
func newLossChart(training *overview.Training) chart {
	line := samples{"Mean of the released slots; bars hold 95% of the privacy noise", 0, map[int]sample{}}
	for _, estimate := range training.Losses {
		column := slices.IndexFunc(training.Rounds, func(summary control.RoundSummary) bool { return summary.Round == estimate.Round })
		line.byColumn[column] = sample{estimate.Loss, estimate.Margin}
	}
	return newChart("Noised loss by round", "step", listSteps(training.Rounds), []samples{line})
}

func newSizeChart(rounds []control.RoundSummary) chart {
	var lines []samples
	for column, summary := range rounds {
		for index, slot := range summary.Slots {
			if index == len(lines) {
				lines = append(lines, samples{fmt.Sprintf("Slot %d", index), index % paletteSize, map[int]sample{}})
			}
			if slot.Released {
				lines[index].byColumn[column] = sample{value: slot.Size}
			}
		}
	}
	return newChart("Noised size of each slot by round", "step", listSteps(rounds), lines)
}

func listSteps(rounds []control.RoundSummary) (steps []string) {
	for _, summary := range rounds {
		steps = append(steps, overview.FormatStep(summary.Step))
	}
	return steps
}

func newPlotChart(plot control.Plot) chart {
	var columns []string
	lines := make([]samples, len(plot.Lines))
	for index, line := range plot.Lines {
		lines[index] = samples{line.Label, line.SlotIndex % paletteSize, map[int]sample{}}
		for column, value := range line.Values {
			if lines[index].byColumn[column] = (sample{value: float64(value)}); column == len(columns) {
				columns = append(columns, strconv.Itoa(column))
			}
		}
	}
	c := newChart(plot.Title, plot.AxisLabel, columns, lines)
	c.Unit = plot.Unit
	return c
}

// newChart leaves out the lines without samples.
func newChart(label, axisLabel string, columns []string, lines []samples) chart {
	c := chart{Label: label, AxisLabel: axisLabel}
	if lines = slices.DeleteFunc(lines, func(line samples) bool { return len(line.byColumn) == 0 }); len(lines) == 0 {
		return c
	}
	low, high := math.Inf(1), math.Inf(-1)
	for _, line := range lines {
		for _, s := range line.byColumn {
			low, high = min(low, s.value-s.margin), max(high, s.value+s.margin)
		}
	}
	step := chooseTickStep(max(high-low, math.Abs(high)/10, 1e-3))
	firstTick := math.Floor(low / step)
	intervalCount := max(math.Ceil(high/step)-firstTick, 1)
	toY := func(value float64) float64 { return math.Round(1000*(1-(value/step-firstTick)/intervalCount)) / 10 }
	toX := func(index int) float64 { return math.Round(1000*(float64(index)+0.5)/float64(len(columns))) / 10 }

	decimalCount := max(0, -int(math.Floor(math.Log10(step))))
	for index := range int(intervalCount) + 1 {
		value := (firstTick + float64(index)) * step
		c.ValueTicks = append(c.ValueTicks, tick{toY(value), strconv.FormatFloat(value, 'f', decimalCount, 64)})
	}
	for index := len(columns) - 1; index >= 0; index -= (len(columns) + maxColumnTickCount - 1) / maxColumnTickCount {
		c.ColumnTicks = append(c.ColumnTicks, tick{toX(index), columns[index]})
	}
	for _, line := range lines {
		var path, markers, margins strings.Builder
		command := 'M'
		for index := range columns {
			s, ok := line.byColumn[index]
			if !ok {
				command = 'M'
				continue
			}
			fmt.Fprintf(&path, "%c%v %v", command, toX(index), toY(s.value))
			fmt.Fprintf(&markers, "M%v %vh0", toX(index), toY(s.value))
			if s.margin > 0 {
				fmt.Fprintf(&margins, "M%v %vV%v", toX(index), toY(s.value-s.margin), toY(s.value+s.margin))
			}
			command = 'L'
		}
		c.Series = append(c.Series, series{line.label, line.color, path.String(), markers.String(), margins.String()})
	}
	return c
}

// chooseTickStep returns 1, 2 or 5 times a power of ten that divides span into at most five intervals.
func chooseTickStep(span float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/5)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*5 >= span {
			return factor * power
		}
	}
	return 10 * power
}
