package operations

import (
	"reflect"
	"regexp"
	"slices"
	"testing"

	"blindcohort/internal/platform/chart"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func TestPlotsShowTheirNoiseOnOneScale(t *testing.T) {
	newPlot := func(kW float32) control.Plot {
		return control.Plot{Lines: []control.PlotLine{{Values: []float32{kW, kW}, Margin: 0.5}}}
	}
	sent, received := &control.Plots{RoundCount: 2, Plots: []control.Plot{newPlot(1), newPlot(30)}}, new(control.Plots)
	if err := wire.Unmarshal(wire.Marshal(sent), received); err != nil || !reflect.DeepEqual(sent, received) {
		t.Fatalf("the decoded plots are %+v with error %v, expected %+v", received, err, sent)
	}
	var labels [2][]string
	for index, plot := range received.Plots {
		html, err := newPlotChart(plot, received.Plots).RenderHTML()
		if err != nil {
			t.Fatal(err)
		}
		labels[index] = regexp.MustCompile(`>[\d.]+<`).FindAllString(string(html), -1)
	}
	if !slices.Equal(labels[0], labels[1]) || !slices.Contains(labels[0], ">30<") {
		t.Errorf("the axes have the labels %v, expected the same ones, up to 30", labels)
	}
	if bar := newPlotChart(sent.Plots[0], nil).Lines[0].Ranges[0]; bar != (chart.Range{Low: 0.5, High: 1.5}) {
		t.Errorf("the first bar is %+v, expected 0.5 to 1.5", bar)
	}
}
