package chart

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestValuesStayInsideThePlot(t *testing.T) {
	for _, values := range [][]float64{{0}, {500}, {0.41, 0.41}, {-0.02, 0.7}, {230, 38000}, {0.3999, 0.4001}} {
		line := Line{HasMarkers: true}
		for index, value := range values {
			line.Points = append(line.Points, Point{X: float64(index), Y: value})
		}
		l := (&Chart{MaxX: 1, MinSpanFraction: 0.1, Lines: []Line{line}}).computeLayout()
		labels := map[string]bool{}
		for _, tick := range l.YTicks {
			labels[tick.Label] = true
		}
		if len(labels) != len(l.YTicks) || len(labels) < 2 || len(labels) > 7 {
			t.Errorf("values %v have ticks %v, expected 2 to 7 distinct ones", values, l.YTicks)
		}
		points := regexp.MustCompile(` ([^h]+)h0`).FindAllStringSubmatch(l.Lines[0].MarkerPath, -1)
		if len(points) != len(values) {
			t.Errorf("values %v have %d markers", values, len(points))
		}
		for _, point := range points {
			if y, err := strconv.ParseFloat(point[1], 64); err != nil || math.IsNaN(y) || y < 0 || y > 100 {
				t.Errorf("values %v have a point at y = %s, expected 0 to 100", values, point[1])
			}
		}
	}
}

func TestRenderHTMLDrawsGapsAndRangesAndEscapesLabels(t *testing.T) {
	c := Chart{MaxX: 2, Lines: []Line{
		{Label: "<b>", ColorIndex: ColorCount + 1, Points: []Point{{X: 0, Y: 2}, {X: 1, Y: 4}, {X: 2, Y: 6, FollowsGap: true}}, Ranges: []Range{{1, 0, 10}}},
		{Label: "empty"},
	}}
	text, err := c.RenderHTML()
	if err != nil {
		t.Fatal(err)
	}
	for part, isExpected := range map[string]bool{`d="M0 80L50 60M100 40"`: true, `d="M50 100V0"`: true, "color-1": true, "&lt;b&gt;": true, "<b>": false, "empty": false} {
		if strings.Contains(string(text), part) != isExpected {
			t.Errorf("the presence of %q is %t, expected %t, in %s", part, !isExpected, isExpected, text)
		}
	}
	if text, err := (&Chart{Lines: c.Lines[1:]}).RenderHTML(); text != "" || err != nil {
		t.Errorf("a chart without points is %q with error %v, expected an empty text", text, err)
	}
}
