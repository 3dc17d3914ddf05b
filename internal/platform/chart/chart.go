// Package chart renders line charts as inline SVG, without scripts or style attributes. A page includes [Style],
// which uses its CSS variables --border and --muted, and calls [Chart.RenderHTML].
package chart

import (
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// ColorCount is the number of classes color-0, color-1, ... in [Style].
const ColorCount = 8

// Style is the style sheet of all charts.
//
//go:embed chart.css
var Style string

//go:embed chart.html
var templateSource string

var getTemplate = sync.OnceValue(func() *template.Template { return template.Must(template.New("chart").Parse(templateSource)) })

// Chart is a line chart in the coordinates of its data. The y axis is fitted to the lines.
type Chart struct {
	// Title is the accessible name. The page shows its own heading.
	Title          string
	XLabel, YLabel string
	MinX, MaxX     float64
	XTicks         []Tick
	// MinSpanFraction of the highest value is the least range by which the y ticks are spaced, so that noise is not magnified.
	MinSpanFraction float64
	Lines           []Line
	// ScaleLines are not drawn, but the y axis includes them, so that several charts can have one scale.
	ScaleLines []Line
}

// Tick is a labeled position on an axis.
type Tick struct {
	Position float64
	Label    string
}

// Line is one series. A line without points is omitted.
type Line struct {
	Label string
	// ColorIndex is taken modulo [ColorCount].
	ColorIndex           int
	IsDashed, HasMarkers bool
	Points               []Point
	Ranges               []Range
}

// Point is a value of a line. FollowsGap disconnects it from the previous one.
type Point struct {
	X, Y       float64
	FollowsGap bool
}

// Range is a vertical bar, such as a confidence interval.
type Range struct{ X, Low, High float64 }

// layout is the input of chart.html. Its positions are percentages of the plot area.
type layout struct {
	Chart          *Chart
	XTicks, YTicks []Tick
	Lines          []lineLayout
}

// lineLayout holds SVG path data.
type lineLayout struct {
	Line
	Path, RangePath string
	// MarkerPath has a segment of length zero per point, which a round line cap turns into a dot.
	MarkerPath string
}

// RenderHTML returns the chart with its legend, or "" if no line has a point.
func (c *Chart) RenderHTML() (template.HTML, error) {
	l := c.computeLayout()
	if len(l.Lines) == 0 {
		return "", nil
	}
	var text strings.Builder
	err := getTemplate().Execute(&text, l)
	return template.HTML(text.String()), err //nolint:gosec // The template has escaped the labels.
}

func (c *Chart) computeLayout() layout {
	l := layout{Chart: c}
	low, high := c.findValueBounds()
	if low > high {
		return l
	}
	step := chooseTickStep(max(high-low, math.Abs(high)*c.MinSpanFraction, 1e-4))
	firstTick := math.Floor(low / step)
	intervalCount := max(math.Ceil(high/step)-firstTick, 1)
	projectX := func(x float64) float64 { return convertToPercent((x - c.MinX) / (c.MaxX - c.MinX)) }
	projectY := func(y float64) float64 { return convertToPercent(1 - (y/step-firstTick)/intervalCount) }

	decimalCount := max(0, -int(math.Floor(math.Log10(step))))
	for index := range int(intervalCount) + 1 {
		value := (firstTick + float64(index)) * step
		l.YTicks = append(l.YTicks, Tick{projectY(value), strconv.FormatFloat(value, 'f', decimalCount, 64)})
	}
	for _, tick := range c.XTicks {
		l.XTicks = append(l.XTicks, Tick{projectX(tick.Position), tick.Label})
	}
	for _, line := range c.Lines {
		if len(line.Points) > 0 {
			l.Lines = append(l.Lines, newLineLayout(line, projectX, projectY))
		}
	}
	return l
}

// findValueBounds returns the extremes of all points and ranges. Without any, low exceeds high.
func (c *Chart) findValueBounds() (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, line := range slices.Concat(c.Lines, c.ScaleLines) {
		for _, point := range line.Points {
			low, high = min(low, point.Y), max(high, point.Y)
		}
		for _, bar := range line.Ranges {
			low, high = min(low, bar.Low), max(high, bar.High)
		}
	}
	return low, high
}

func newLineLayout(line Line, projectX, projectY func(float64) float64) lineLayout {
	var path, ranges, markers strings.Builder
	for index, point := range line.Points {
		command := 'L'
		if index == 0 || point.FollowsGap {
			command = 'M'
		}
		fmt.Fprintf(&path, "%c%v %v", command, projectX(point.X), projectY(point.Y))
		if line.HasMarkers {
			fmt.Fprintf(&markers, "M%v %vh0", projectX(point.X), projectY(point.Y))
		}
	}
	for _, bar := range line.Ranges {
		if bar.Low < bar.High {
			fmt.Fprintf(&ranges, "M%v %vV%v", projectX(bar.X), projectY(bar.Low), projectY(bar.High))
		}
	}
	line.ColorIndex %= ColorCount
	return lineLayout{line, path.String(), ranges.String(), markers.String()}
}

func convertToPercent(fraction float64) float64 { return math.Round(1000*fraction) / 10 }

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
