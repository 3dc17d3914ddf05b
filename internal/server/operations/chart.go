package operations

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

const (
	maxRoundTickCount = 7
	// paletteSize is the number of slot colors in dashboard.css.
	paletteSize = 8
)

// chart is a line chart with a column per round, labeled with its step. Its positions are percentages of the plot area.
type chart struct {
	Label                  string
	ValueTicks, RoundTicks []tick
	Series                 []series
}

type tick struct {
	Position float64
	Label    string
}

type series struct {
	Label string
	Color int
	Path  string // SVG path data, with a gap wherever a round has no sample
	// Markers has a segment of length zero per point, which a round line cap turns into a dot.
	Markers string
	Margins string // a vertical segment per point
}

// sample is a noised figure of one round, with the margin of its noise if that is known.
type sample struct{ value, margin float64 }

// samples is the input of one series.
type samples struct {
	label   string
	color   int
	byRound map[protocol.RoundID]sample
}

// newLossChart plots one line for all slots: that of a single slot is mostly noise, and jumps when meters change slots.
func newLossChart(training *overview.Training) chart {
	line := samples{"Mean of the released slots; bars hold 95% of the privacy noise", 0, map[protocol.RoundID]sample{}}
	for _, estimate := range training.Losses {
		line.byRound[estimate.Round] = sample{estimate.Loss, estimate.Margin}
	}
	return newChart("Noised loss by round", training.Rounds, []samples{line})
}

func newSizeChart(rounds []control.RoundSummary) chart {
	var lines []samples
	for _, summary := range rounds {
		for index, slot := range summary.Slots {
			if index == len(lines) {
				lines = append(lines, samples{fmt.Sprintf("Slot %d", index), index % paletteSize, map[protocol.RoundID]sample{}})
			}
			if slot.Released {
				lines[index].byRound[summary.Round] = sample{value: slot.Size}
			}
		}
	}
	return newChart("Noised size of each slot by round", rounds, lines)
}

// newChart leaves out the lines without samples.
func newChart(label string, rounds []control.RoundSummary, lines []samples) chart {
	c := chart{Label: label}
	if lines = slices.DeleteFunc(lines, func(line samples) bool { return len(line.byRound) == 0 }); len(lines) == 0 {
		return c
	}
	low, high := math.Inf(1), math.Inf(-1)
	for _, line := range lines {
		for _, s := range line.byRound {
			low, high = min(low, s.value-s.margin), max(high, s.value+s.margin)
		}
	}
	step := chooseTickStep(max(high-low, math.Abs(high)/10, 1e-3))
	firstTick := math.Floor(low / step)
	intervalCount := max(math.Ceil(high/step)-firstTick, 1)
	toY := func(value float64) float64 { return math.Round(1000*(1-(value/step-firstTick)/intervalCount)) / 10 }
	toX := func(index int) float64 { return math.Round(1000*(float64(index)+0.5)/float64(len(rounds))) / 10 }

	decimalCount := max(0, -int(math.Floor(math.Log10(step))))
	for index := range int(intervalCount) + 1 {
		value := (firstTick + float64(index)) * step
		c.ValueTicks = append(c.ValueTicks, tick{toY(value), strconv.FormatFloat(value, 'f', decimalCount, 64)})
	}
	for index := len(rounds) - 1; index >= 0; index -= (len(rounds) + maxRoundTickCount - 1) / maxRoundTickCount {
		c.RoundTicks = append(c.RoundTicks, tick{toX(index), overview.FormatStep(rounds[index].Step)})
	}
	for _, line := range lines {
		var path, markers, margins strings.Builder
		command := 'M'
		for index, summary := range rounds {
			s, ok := line.byRound[summary.Round]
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
