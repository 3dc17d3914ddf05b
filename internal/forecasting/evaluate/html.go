package evaluate

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"blindcohort/internal/forecasting/readings"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

// palette is the Okabe-Ito colors, which stay distinct under color blindness, with gray for yellow.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#222222", "#999999"}

// The plot area of a line chart, in the units of its view box.
const plotLeft, plotRight, plotTop, plotBottom = 60.0, 630.0, 12.0, 290.0

// bar shows by how much a method's error exceeds the best one. Its lengths are percentages of the track.
type bar struct {
	Label, Value, Color             string
	Length, RangeStart, RangeLength float64
}

type point struct{ X, Y float64 }

type line struct {
	Label, Color string
	IsDashed     bool
	Points       []point
	// Ranges holds the two ends of each vertical bar.
	Ranges [][2]point
}

type tick struct {
	Position float64
	Label    string
}

// lineChart is built in data coordinates; project converts it to those of the view box.
type lineChart struct {
	XLabel, YLabel string
	XTicks, YTicks []tick
	Lines          []line
	HasMarkers     bool
}

// WriteHTML writes the report as one page without external resources or scripts.
func (r *Report) WriteHTML(w io.Writer) error {
	return pageTemplate.Execute(w, map[string]any{
		"Dataset":      r.Dataset,
		"Summary":      r.summarize(),
		"Method":       r.describeMethod(),
		"Terms":        r.listTerms(),
		"HasRanges":    r.SeedCount > 1,
		"NoiseNote":    r.describeNoiseGain(),
		"Tables":       r.buildTables(),
		"Bars":         r.buildBars(),
		"EpsilonChart": r.buildEpsilonChart(),
		"ProfileChart": r.buildProfileChart(),
	})
}

func (r *Report) buildBars() (bars []bar) {
	names := r.rankMethods()
	best := r.Methods[names[0]].MAE
	low, high := best, best
	for _, name := range names {
		span := r.computeMAERange(name)
		low, high = min(low, span.low), max(high, span.high)
	}
	toPercent := func(mae float64) float64 { return 100 * (mae - low) / max(high-low, 1e-9) }
	for _, name := range names {
		color := palette[len(palette)-1]
		if strings.HasPrefix(name, MethodClustered) {
			color = palette[0]
		} else if strings.HasPrefix(name, MethodShared) {
			color = palette[1]
		}
		mae, span := r.Methods[name].MAE, r.computeMAERange(name)
		value := formatDifference(-computeGain(best, mae))
		if name == names[0] {
			value = "best"
		}
		bars = append(bars, bar{name, value, color, toPercent(mae), toPercent(span.low), toPercent(span.high) - toPercent(span.low)})
	}
	return bars
}

func (r *Report) buildEpsilonChart() *lineChart {
	const rangeOffset = 0.04 // keeps the bars of two lines apart
	chart := &lineChart{XLabel: "epsilon (logarithmic)", YLabel: "mae, kWh per hour", HasMarkers: true}
	shared, clustered := line{Label: MethodSharedPrivate, Color: palette[1]}, line{Label: MethodClusteredPrivate, Color: palette[0]}
	for index, result := range r.Epsilons {
		x := math.Log2(result.Epsilon)
		chart.XTicks = append(chart.XTicks, tick{x, fmt.Sprint(result.Epsilon)})
		shared.Points = append(shared.Points, point{x, result.SharedMAE})
		clustered.Points = append(clustered.Points, point{x, result.ClusteredMAE})
		addRange := func(l *line, x float64, selectMAE func(Pair) float64) {
			span := r.computeRange(func(e Errors) float64 { return selectMAE(e.Epsilons[index].Pair) })
			l.Ranges = append(l.Ranges, [2]point{{x, span.low}, {x, span.high}})
		}
		addRange(&shared, x-rangeOffset, func(p Pair) float64 { return p.SharedMAE })
		addRange(&clustered, x+rangeOffset, func(p Pair) float64 { return p.ClusteredMAE })
	}
	left, right := shared.Points[0].X-0.5, shared.Points[len(shared.Points)-1].X+0.5
	newLevel := func(name, color string, rangeX float64) line {
		mae, span := r.Methods[name].MAE, r.computeMAERange(name)
		return line{name + " (no noise)", color, true, []point{{left, mae}, {right, mae}}, [][2]point{{{rangeX, span.low}, {rangeX, span.high}}}}
	}
	chart.Lines = []line{shared, newLevel(MethodShared, shared.Color, right-2*rangeOffset), clustered, newLevel(MethodClustered, clustered.Color, right)}
	chart.project(left, right)
	return chart
}

func (r *Report) buildProfileChart() *lineChart {
	chart := &lineChart{XLabel: "hour of the day", YLabel: "mean net import, kWh"}
	for hour := 0; hour < readings.HoursPerDay; hour += 3 {
		chart.XTicks = append(chart.XTicks, tick{float64(hour), fmt.Sprintf("%02d:00", hour)})
	}
	for slot, profile := range r.Slots {
		if profile.HomeCount == 0 {
			continue
		}
		l := line{Label: fmt.Sprintf("slot %d (homes: %d)", slot, profile.HomeCount), Color: palette[slot%len(palette)], IsDashed: slot >= len(palette)}
		for hour, kWh := range profile.MeanKWh {
			l.Points = append(l.Points, point{float64(hour), kWh})
		}
		chart.Lines = append(chart.Lines, l)
	}
	chart.project(0, readings.HoursPerDay-1)
	return chart
}

// project maps x from [left, right] to the plot area, and fits a y axis with round ticks to the lines.
func (c *lineChart) project(left, right float64) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, l := range c.Lines {
		for _, p := range l.Points {
			low, high = min(low, p.Y), max(high, p.Y)
		}
		for _, ends := range l.Ranges {
			low, high = min(low, ends[0].Y), max(high, ends[1].Y)
		}
	}
	step, decimalCount := selectTickStep(max(high-low, 1e-4))
	first, last := math.Floor(low/step), math.Floor(high/step)+1
	projectX := func(x float64) float64 { return math.Round(plotLeft + (x-left)/(right-left)*(plotRight-plotLeft)) }
	projectY := func(y float64) float64 {
		return math.Round(plotBottom - (y/step-first)/(last-first)*(plotBottom-plotTop))
	}
	for index := first; index <= last; index++ {
		c.YTicks = append(c.YTicks, tick{projectY(index * step), fmt.Sprintf("%.*f", decimalCount, index*step)})
	}
	for index := range c.XTicks {
		c.XTicks[index].Position = projectX(c.XTicks[index].Position)
	}
	for _, l := range c.Lines {
		for index, p := range l.Points {
			l.Points[index] = point{projectX(p.X), projectY(p.Y)}
		}
		for index, ends := range l.Ranges {
			x := projectX(ends[0].X)
			l.Ranges[index] = [2]point{{x, projectY(ends[0].Y)}, {x, projectY(ends[1].Y)}}
		}
	}
}

// selectTickStep returns 1, 2 or 5 times a power of ten that divides span into at most 7 intervals.
func selectTickStep(span float64) (step float64, decimalCount int) {
	for exponent := int(math.Floor(math.Log10(span))) - 1; ; exponent++ {
		for _, factor := range []float64{1, 2, 5} {
			if step = factor * math.Pow10(exponent); span <= 7*step {
				return step, max(0, -exponent)
			}
		}
	}
}
