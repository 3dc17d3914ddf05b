package operations

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"blindcohort/internal/control"
)

// The plot area, in the coordinates of the chart's view box in dashboard.html.
const (
	plotLeft, plotRight = 52.0, 548.0
	plotTop, plotBottom = 10.0, 196.0
	maxRoundTickCount   = 8
	// paletteSize is the number of slot colors in dashboard.css.
	paletteSize = 8
)

// chart is a line chart of one noised figure, with a series per slot and a column per round.
type chart struct {
	Title, Caption         string
	ValueTicks, RoundTicks []tick
	Series                 []series
}

type tick struct {
	Position float64
	Label    string
}

type series struct {
	Color int
	Path  string // SVG path data, with a gap wherever the slot was refused
	// Markers has a segment of length zero per point, which a round line cap turns into a dot.
	Markers string
}

// newChart plots selectValue of the released slots. It has no series if none was released.
func newChart(title, caption string, history []control.RoundSummary, selectValue func(control.SlotSummary) float64) chart {
	c := chart{Title: title, Caption: caption}
	low, high, slotCount := math.Inf(1), math.Inf(-1), 0
	for _, summary := range history {
		for index, slot := range summary.Slots {
			if slot.Released {
				low, high, slotCount = min(low, selectValue(slot)), max(high, selectValue(slot)), max(slotCount, index+1)
			}
		}
	}
	if slotCount == 0 {
		return c
	}
	step := chooseTickStep(max(high-low, math.Abs(high)/10, 1e-3))
	firstTick := math.Floor(low / step)
	intervalCount := max(math.Ceil(high/step)-firstTick, 1)
	toY := func(value float64) float64 {
		return plotBottom - (value/step-firstTick)/intervalCount*(plotBottom-plotTop)
	}
	toX := func(index int) float64 {
		return plotLeft + (float64(index)+0.5)/float64(len(history))*(plotRight-plotLeft)
	}

	decimalCount := max(0, -int(math.Floor(math.Log10(step))))
	for index := range int(intervalCount) + 1 {
		value := (firstTick + float64(index)) * step
		c.ValueTicks = append(c.ValueTicks, tick{math.Round(toY(value)), strconv.FormatFloat(value, 'f', decimalCount, 64)})
	}
	for index := len(history) - 1; index >= 0; index -= (len(history) + maxRoundTickCount - 1) / maxRoundTickCount {
		c.RoundTicks = append(c.RoundTicks, tick{math.Round(toX(index)), history[index].Round.String()})
	}
	for slot := range slotCount {
		var path, markers strings.Builder
		command := 'M'
		for index, summary := range history {
			if slot >= len(summary.Slots) || !summary.Slots[slot].Released {
				command = 'M'
				continue
			}
			point := fmt.Sprintf("%.1f %.1f", toX(index), toY(selectValue(summary.Slots[slot])))
			fmt.Fprintf(&path, "%c%s", command, point)
			fmt.Fprintf(&markers, "M%sh0", point)
			command = 'L'
		}
		c.Series = append(c.Series, series{slot % paletteSize, path.String(), markers.String()})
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
