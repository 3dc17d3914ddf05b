package evaluate

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"blindcohort/internal/readings"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

// palette is the Okabe-Ito colors, which stay distinct under color blindness, with gray for yellow.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#222222", "#999999"}

// The plot area of a line chart, in the units of its view box.
const plotLeft, plotRight, plotTop, plotBottom = 60.0, 630.0, 12.0, 290.0

type bar struct {
	Label, Value, Color string
	Percent             float64
}

type point struct{ X, Y float64 }

type line struct {
	Label, Color string
	IsDashed     bool
	Points       []point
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
		"Tables":       r.buildTables(),
		"Bars":         r.buildBars(),
		"EpsilonChart": r.buildEpsilonChart(),
		"ProfileChart": r.buildProfileChart(),
	})
}

func (r *Report) buildBars() (bars []bar) {
	largest := math.SmallestNonzeroFloat64
	for _, result := range r.Methods {
		largest = max(largest, result.MAE)
	}
	for _, name := range r.listMethods() {
		color := palette[len(palette)-1]
		if strings.HasPrefix(name, MethodClustered) {
			color = palette[0]
		} else if strings.HasPrefix(name, MethodShared) {
			color = palette[1]
		}
		mae := r.Methods[name].MAE
		bars = append(bars, bar{Label: name, Value: formatKWh(mae), Color: color, Percent: 100 * mae / largest})
	}
	return bars
}

func (r *Report) buildEpsilonChart() *lineChart {
	chart := &lineChart{XLabel: "epsilon (logarithmic)", YLabel: "mae, kWh per hour", HasMarkers: true}
	shared, clustered := line{Label: MethodSharedPrivate, Color: palette[1]}, line{Label: MethodClusteredPrivate, Color: palette[0]}
	for _, result := range r.Epsilons {
		x := math.Log2(result.Epsilon)
		chart.XTicks = append(chart.XTicks, tick{x, fmt.Sprint(result.Epsilon)})
		shared.Points = append(shared.Points, point{x, result.SharedMAE})
		clustered.Points = append(clustered.Points, point{x, result.ClusteredMAE})
	}
	left, right := shared.Points[0].X-0.5, shared.Points[len(shared.Points)-1].X+0.5
	newLevel := func(name, color string) line {
		return line{Label: name + " (no noise)", Color: color, IsDashed: true, Points: []point{{left, r.Methods[name].MAE}, {right, r.Methods[name].MAE}}}
	}
	chart.Lines = []line{shared, newLevel(MethodShared, shared.Color), clustered, newLevel(MethodClustered, clustered.Color)}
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
