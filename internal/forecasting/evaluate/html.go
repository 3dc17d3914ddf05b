package evaluate

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/platform/chart"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

// These are color indexes of package chart.
const clusteredColorIndex, sharedColorIndex, baselineColorIndex = 0, 5, 7

// bar shows by how much a method's error exceeds the best one. Its lengths are percentages of the track.
type bar struct {
	Label, Value                    string
	ColorIndex                      int
	Length, RangeStart, RangeLength float64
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
		"ChartStyle":   template.CSS(chart.Style), //nolint:gosec // It is an embedded file.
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
		colorIndex := baselineColorIndex
		if strings.HasPrefix(name, MethodClustered) {
			colorIndex = clusteredColorIndex
		} else if strings.HasPrefix(name, MethodShared) {
			colorIndex = sharedColorIndex
		}
		mae, span := r.Methods[name].MAE, r.computeMAERange(name)
		value := formatDifference(-computeGain(best, mae))
		if name == names[0] {
			value = "best"
		}
		bars = append(bars, bar{name, value, colorIndex, toPercent(mae), toPercent(span.low), toPercent(span.high) - toPercent(span.low)})
	}
	return bars
}

func (r *Report) buildEpsilonChart() *chart.Chart {
	const rangeOffset = 0.04 // keeps the bars of two lines apart
	c := &chart.Chart{Title: "Error against epsilon", XLabel: "epsilon (logarithmic)", YLabel: "mae, kWh per hour"}
	for _, result := range r.Epsilons {
		c.XTicks = append(c.XTicks, chart.Tick{Position: math.Log2(result.Epsilon), Label: fmt.Sprint(result.Epsilon)})
	}
	c.MinX, c.MaxX = c.XTicks[0].Position-0.5, c.XTicks[len(c.XTicks)-1].Position+0.5
	addLines := func(privateName, noiselessName string, colorIndex int, offset float64, selectMAE func(Pair) float64) {
		private := chart.Line{Label: privateName, ColorIndex: colorIndex, HasMarkers: true}
		for index, tick := range c.XTicks {
			span := r.computeRange(func(e Errors) float64 { return selectMAE(e.Epsilons[index].Pair) })
			private.Points = append(private.Points, chart.Point{X: tick.Position, Y: selectMAE(r.Epsilons[index].Pair)})
			private.Ranges = append(private.Ranges, chart.Range{X: tick.Position + offset, Low: span.low, High: span.high})
		}
		mae, span := r.Methods[noiselessName].MAE, r.computeMAERange(noiselessName)
		c.Lines = append(c.Lines, private, chart.Line{
			Label: noiselessName + " (no noise)", ColorIndex: colorIndex, IsDashed: true,
			Points: []chart.Point{{X: c.MinX, Y: mae}, {X: c.MaxX, Y: mae}},
			Ranges: []chart.Range{{X: c.MaxX - rangeOffset + offset, Low: span.low, High: span.high}},
		})
	}
	addLines(MethodSharedPrivate, MethodShared, sharedColorIndex, -rangeOffset, func(p Pair) float64 { return p.SharedMAE })
	addLines(MethodClusteredPrivate, MethodClustered, clusteredColorIndex, rangeOffset, func(p Pair) float64 { return p.ClusteredMAE })
	return c
}

func (r *Report) buildProfileChart() *chart.Chart {
	c := &chart.Chart{Title: "Daily profile of each group", XLabel: "hour of the day", YLabel: "mean net import, kWh", MaxX: readings.HoursPerDay - 1}
	for hour := 0; hour < readings.HoursPerDay; hour += 4 {
		c.XTicks = append(c.XTicks, chart.Tick{Position: float64(hour), Label: fmt.Sprintf("%02d:00", hour)})
	}
	for slot, profile := range r.Slots {
		if profile.HomeCount == 0 {
			continue
		}
		line := chart.Line{Label: fmt.Sprintf("slot %d (homes: %d)", slot, profile.HomeCount), ColorIndex: slot, IsDashed: slot >= chart.ColorCount}
		for hour, kWh := range profile.MeanKWh {
			line.Points = append(line.Points, chart.Point{X: float64(hour), Y: kWh})
		}
		c.Lines = append(c.Lines, line)
	}
	return c
}
